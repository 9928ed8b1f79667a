//! A k-d tree over segments, for crowds in which listing the links would take quadratic time.
//!
//! A segment is a point with nine coordinates: three positions and their slacks. Two boxes are compared as
//! wholes, and opened only if some of their pairs may be neighbours, some may not, and they are not
//! yet known to be in one set. A box is split only when it is first opened, so a crowd that is a
//! few cliques is never sorted any further.

use std::ops::Range;

use convoy_core::geo::{LON_E7_MAX, METRES_PER_E7, cos_lat};
use convoy_core::{Point, Segment};
use fearless_simd::{Level, dispatch, i32x4, i32x8, prelude::*};

use super::sets::Sets;

const LEAF_LEN_MAX: usize = 12;
/// How many pairs of two whole sets are tried before their boxes are opened.
const PROBES: usize = 8;
/// Covers the rounding in which a box's bounds may differ from the neighbour test.
const ROUNDING: f64 = 1e-12;

/// Latitude, longitude and slack of the start, of the end and of the mean; an ID, and padding.
pub type Item = [i32; 12];
const ID: usize = 9;

#[inline]
pub fn item_of(segment: &Segment, id: u32) -> Item {
    let mut item = [0; 12];
    for ((axes, point), slack) in item.chunks_mut(3).zip(segment.points()).zip(segment.slack) {
        axes.copy_from_slice(&[point.lat_e7, point.lon_e7, slack.into()]);
    }
    item[ID] = id as i32;
    item
}

fn segment_of(item: &Item) -> Segment {
    let point = |at: usize| Point { lat_e7: item[at], lon_e7: item[at + 1] };
    let slack = [item[2] as u16, item[5] as u16, item[8] as u16];
    Segment { ends: [point(0), point(3)], mean: point(6), slack, jumps: 0 }
}

#[inline]
fn are_neighbours(a: &Item, b: &Item, radius_m: f64) -> bool {
    segment_of(a).is_neighbour(&segment_of(b), radius_m)
}

#[derive(Clone, Copy)]
struct Bounds {
    low: Item,
    high: Item,
}

/// Which of the pairs between two boxes are neighbours.
#[derive(PartialEq)]
enum Pairs {
    None,
    Unknown,
    All,
}

impl Bounds {
    #[inline(always)]
    fn of<S: Simd>(simd: S, items: &[Item]) -> Self {
        let (mut low, mut high) = (i32x8::splat(simd, i32::MAX), i32x8::splat(simd, i32::MIN));
        let (mut low_rest, mut high_rest) =
            (i32x4::splat(simd, i32::MAX), i32x4::splat(simd, i32::MIN));
        for item in items {
            let (most, rest) =
                (i32x8::from_slice(simd, &item[..8]), i32x4::from_slice(simd, &item[8..]));
            (low, high) = (low.min(most), high.max(most));
            (low_rest, high_rest) = (low_rest.min(rest), high_rest.max(rest));
        }
        let join = |most: [i32; 8], rest: [i32; 4]| {
            std::array::from_fn(|axis| if axis < 8 { most[axis] } else { rest[axis - 8] })
        };
        Self {
            low: join(low.to_array(), low_rest.to_array()),
            high: join(high.to_array(), high_rest.to_array()),
        }
    }

    fn is_point(&self) -> bool {
        self.low[..ID] == self.high[..ID]
    }

    /// The longest axis, and its length in metres.
    fn longest(&self, radius_m: f64) -> (usize, f64) {
        let lon_m = METRES_PER_E7 * cos_lat(f64::from(self.low[0])).max(0.01);
        let units_m = [METRES_PER_E7, lon_m, radius_m / f64::from(Segment::STEPS_A_RADIUS)];
        let length_m =
            |axis: usize| f64::from(self.high[axis].abs_diff(self.low[axis])) * units_m[axis % 3];
        let longer = |a: (usize, f64), b: (usize, f64)| if b.1 > a.1 { b } else { a };
        (0..ID).map(|axis| (axis, length_m(axis))).fold((0, 0.0), longer)
    }

    fn pairs(&self, other: &Self, radius_m: f64) -> Pairs {
        let (mut near_m2, mut far_m2) = ([0.0; 3], [0.0; 3]);
        for (which, lat) in [0, 3, 6].into_iter().enumerate() {
            let spans = |axis: usize| {
                let up = f64::from(other.low[axis]) - f64::from(self.high[axis]);
                let down = f64::from(self.low[axis]) - f64::from(other.high[axis]);
                (up.max(down).max(0.0), -up.min(down))
            };
            let ((lat_near, lat_far), (lon_near, lon_far)) = (spans(lat), spans(lat + 1));
            let lon_near = lon_near.min(2.0 * f64::from(LON_E7_MAX) - lon_far);
            let sum = |a: &Item, b: &Item| f64::from(a[lat]) + f64::from(b[lat]);
            let (south, north) = (sum(&self.low, &other.low), sum(&self.high, &other.high));
            let distance_m2 = |lat: f64, lon: f64, twice_lat_e7: f64| {
                (lat.powi(2) + (lon * cos_lat(twice_lat_e7 * 0.5)).powi(2)) * METRES_PER_E7.powi(2)
            };
            near_m2[which] = distance_m2(lat_near, lon_near, north.max(-south)) * (1.0 - ROUNDING);
            far_m2[which] =
                distance_m2(lat_far, lon_far, south.max(-north).max(0.0)) * (1.0 + ROUNDING);
        }
        let is_in_reach = |distances_m2: [f64; 3], a: &Item, b: &Item| {
            Segment::is_in_reach(
                distances_m2,
                [2, 5, 8].map(|axis| a[axis].max(b[axis]) as u16),
                radius_m,
            )
        };
        if !is_in_reach(near_m2, &self.high, &other.high) {
            Pairs::None
        } else if is_in_reach(far_m2, &self.low, &other.low) {
            Pairs::All
        } else {
            Pairs::Unknown
        }
    }
}

struct Node {
    bounds: Bounds,
    items: Range<usize>,
    /// The first of two nodes, or 0 before the split.
    children: usize,
    /// Whether all the items are known to be in one set.
    whole: bool,
    leaf: bool,
    axis: usize,
    length_m: f64,
}

impl Node {
    /// Which of two boxes to open, if they are not both leaves. Even a leaf is opened if it has
    /// several sets and faces a single one. Else a crowd would be searched to its last leaf for the
    /// sake of each leaf that has a passer-by among some of its members.
    fn opens_before(&self, other: &Self) -> bool {
        let is_mixed =
            |leaf: &Self, facing: &Self| facing.whole && !leaf.whole && !leaf.bounds.is_point();
        match (self.leaf, other.leaf) {
            (true, _) => is_mixed(self, other),
            (_, true) => !is_mixed(other, self),
            _ => self.length_m >= other.length_m,
        }
    }
}

pub struct Tree {
    radius_m: f64,
    items: Vec<Item>,
    nodes: Vec<Node>,
}

impl Tree {
    pub fn new(radius_m: f64, items: Vec<Item>) -> Self {
        let mut tree = Self { radius_m, items, nodes: Vec::new() };
        if !tree.items.is_empty() {
            tree.add_node(0..tree.items.len(), false);
        }
        tree
    }

    /// Joins the sets of every two IDs whose segments are neighbours.
    pub fn connect(&mut self, sets: &mut Sets) {
        if !self.items.is_empty() {
            self.link_within(0, sets);
        }
    }

    /// Fills `found` with the IDs of a segment's neighbours, up to `limit` of them.
    pub fn neighbours(&mut self, segment: &Segment, limit: usize, found: &mut Vec<u32>) {
        let item = item_of(segment, 0);
        found.clear();
        self.search(0, &Bounds { low: item, high: item }, limit, found);
    }

    fn search(&mut self, node: usize, query: &Bounds, limit: usize, found: &mut Vec<u32>) {
        let Node { bounds, items, leaf, axis, .. } = &self.nodes[node];
        let room = limit - found.len();
        let is_near = |item: &&Item| are_neighbours(item, &query.low, self.radius_m);
        let items = self.items[items.clone()].iter();
        match bounds.pairs(query, self.radius_m) {
            Pairs::None => {}
            Pairs::All => found.extend(items.take(room).map(|item| item[ID] as u32)),
            Pairs::Unknown if *leaf => {
                let items = items.take(room.max(LEAF_LEN_MAX)).filter(is_near);
                found.extend(items.take(room).map(|item| item[ID] as u32));
            }
            Pairs::Unknown => {
                let high_first = query.low[*axis] > bounds.low[*axis].midpoint(bounds.high[*axis]);
                let children = self.children(node);
                for side in [high_first, !high_first] {
                    if found.len() < limit {
                        self.search(children[usize::from(side)], query, limit, found);
                    }
                }
            }
        }
    }

    fn add_node(&mut self, items: Range<usize>, whole: bool) {
        let bounds = dispatch!(Level::new(), simd => Bounds::of(simd, &self.items[items.clone()]));
        let (axis, length_m) = bounds.longest(self.radius_m);
        let leaf = items.len() <= LEAF_LEN_MAX || bounds.is_point();
        let whole = whole || items.len() == 1;
        self.nodes.push(Node { bounds, items, children: 0, whole, leaf, axis, length_m });
    }

    /// A node's two halves, cut at the middle of its longest axis.
    fn children(&mut self, node: usize) -> [usize; 2] {
        if self.nodes[node].children == 0 {
            self.nodes[node].children = self.nodes.len();
            let Node { bounds, ref items, whole, axis, .. } = self.nodes[node];
            let Range { start, end } = *items;
            let middle = ((i64::from(bounds.low[axis]) + i64::from(bounds.high[axis])) >> 1) as i32;
            let (items, mut low) = (&mut self.items[start..end], 0);
            for index in 0..items.len() {
                let is_low = items[index][axis] <= middle;
                items.swap(low, index);
                low += usize::from(is_low);
            }
            self.add_node(start..start + low, whole);
            self.add_node(start + low..end, whole);
        }
        let first = self.nodes[node].children;
        if self.nodes[node].whole {
            (self.nodes[first].whole, self.nodes[first + 1].whole) = (true, true);
        }
        [first, first + 1]
    }

    fn first_id(&self, node: usize) -> u32 {
        self.items[self.nodes[node].items.start][ID] as u32
    }

    fn are_one_set(&self, a: usize, b: usize, sets: &mut Sets) -> bool {
        let whole = self.nodes[a].whole && self.nodes[b].whole;
        whole && sets.root(self.first_id(a)) == sets.root(self.first_id(b))
    }

    fn make_whole(&mut self, node: usize, sets: &mut Sets) {
        if !std::mem::replace(&mut self.nodes[node].whole, true) {
            let items = &self.items[self.nodes[node].items.clone()];
            items.iter().fold(items[0][ID] as u32, |root, item| sets.join(root, item[ID] as u32));
        }
    }

    fn link_within(&mut self, node: usize, sets: &mut Sets) {
        let Node { bounds, leaf, .. } = &self.nodes[node];
        if bounds.pairs(bounds, self.radius_m) == Pairs::All {
            self.make_whole(node, sets);
        } else if *leaf {
            self.link_leaves(node, node, sets);
        } else {
            let [low, high] = self.children(node);
            self.link_within(low, sets);
            self.link_within(high, sets);
            self.link_between(low, high, sets);
            self.nodes[node].whole = self.are_one_set(low, high, sets);
        }
    }

    fn link_between(&mut self, a: usize, b: usize, sets: &mut Sets) {
        if self.are_one_set(a, b, sets) {
            return;
        }
        let (first, second) = (&self.nodes[a], &self.nodes[b]);
        match first.bounds.pairs(&second.bounds, self.radius_m) {
            Pairs::None => {}
            Pairs::Unknown if first.leaf && second.leaf => self.link_leaves(a, b, sets),
            Pairs::Unknown if !(first.whole && second.whole && self.probe(first, second)) => {
                let (opened, other) = if first.opens_before(second) { (a, b) } else { (b, a) };
                let axis = self.nodes[opened].axis;
                let high_first =
                    self.nodes[other].bounds.low[axis] > self.nodes[opened].bounds.low[axis];
                let children = self.children(opened);
                for side in [high_first, !high_first] {
                    self.link_between(children[usize::from(side)], other, sets);
                }
                self.nodes[opened].whole = self.are_one_set(children[0], children[1], sets);
            }
            Pairs::All | Pairs::Unknown => {
                self.make_whole(a, sets);
                self.make_whole(b, sets);
                sets.join(self.first_id(a), self.first_id(b));
            }
        }
    }

    /// Whether a few pairs, tried blindly, hold a link.
    fn probe(&self, a: &Node, b: &Node) -> bool {
        let pairs = self.items[a.items.clone()].iter().zip(&self.items[b.items.clone()]);
        pairs.take(PROBES).any(|(a, b)| are_neighbours(a, b, self.radius_m))
    }

    /// A leaf's items. A longer leaf is one point and one set, for which its first item stands.
    fn leaf_items(&self, node: usize) -> &[Item] {
        let items = &self.items[self.nodes[node].items.clone()];
        if items.len() > LEAF_LEN_MAX { &items[..1] } else { items }
    }

    fn link_leaves(&mut self, a: usize, b: usize, sets: &mut Sets) {
        for (index, item) in self.leaf_items(a).iter().enumerate() {
            let mut root = sets.root(item[ID] as u32);
            for other in &self.leaf_items(b)[if a == b { index + 1 } else { 0 }..] {
                let id = other[ID] as u32;
                if sets.root(id) != root && are_neighbours(item, other, self.radius_m) {
                    root = sets.join(root, id);
                }
            }
        }
        for node in [a, b] {
            let root = sets.root(self.first_id(node));
            self.nodes[node].whole =
                self.leaf_items(node).iter().all(|item| sets.root(item[ID] as u32) == root);
        }
    }
}
