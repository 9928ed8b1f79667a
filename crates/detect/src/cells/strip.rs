//! The links within one strip, which fits in a core's cache.
//!
//! Its segments are sorted from west to east, and a segment's *place* is its position in that order. Sixteen
//! at a time are compared with the sixteen that lie one place back, then two, and so on while any is in reach.
//! Most segments of a cluster get a first link from the coarse test alone. After that, only a pair that may
//! join two sets is looked at singly.
//!
//! That is quadratic where many lie within reach of one meridian. Such stretches are *left over*, as is the
//! antimeridian, which the order does not wrap around.

use std::ops::Range;

use convoy_core::Segment;
use fearless_simd::{f32x16, i16x32, i32x16, mask32x16, prelude::*, u32x16};

use super::fields::{Fields, LANES, Points};
use super::order::Sorter;
use super::scale::Gauge;
use super::sets::Sets;

/// A stretch is left over if so many segments lie within reach to the west of one.
const WINDOW_MAX: usize = 256;
/// With more than this for a third of its segments, the sweep over a grid is quicker.
const WINDOW_USUAL_MAX: usize = 112;
/// One in so many segments is counted to tell that.
const SAMPLE_STEP: usize = 16;
/// How many places back are tried between two checks of the reach.
const STRIDE: usize = 4;
/// How many places back a first link is looked for.
const FIRST_LINKS_MAX: usize = 12;
/// The place of the first segment. Looking back from it finds padding.
const FIRST: usize = WINDOW_MAX + LANES;
/// The columns of the padding at both ends, which are out of any reach.
const FAR_WEST: i32 = i32::MIN / 2;
const FAR_EAST: i32 = i32::MAX / 2;
/// Its square fits a word, and is above that of any coarse distance that matters.
const REACH_UNITS_MAX: f32 = 46_000.0;

/// The start, the end and the mean as coarse positions, and the squares of their reaches.
struct Coarse<S: Simd> {
    positions: [u32x16<S>; 3],
    reaches: [u32x16<S>; 3],
}

impl<S: Simd> Coarse<S> {
    /// The lanes that may be neighbours. It leaves out none that are.
    #[inline(always)]
    fn may_link(&self, other: &Self, gauge: &Gauge) -> mask32x16<S> {
        let start = square(self.positions[0], other.positions[0]);
        let end = square(self.positions[1], other.positions[1]);
        let mean = square(self.positions[2], other.positions[2]);
        let by_slack = start.simd_le(self.reaches[0].max(other.reaches[0]))
            & end.simd_le(self.reaches[1].max(other.reaches[1]))
            & mean.simd_le(self.reaches[2].max(other.reaches[2]));
        by_slack | start.max(end).simd_le(gauge.maybe[0]) & mean.simd_le(gauge.maybe[1])
    }
}

/// The lanes that are neighbours at face value, unless an end is far or their columns are out of reach.
#[inline(always)]
fn seem_linked<S: Simd>(a: &Coarse<S>, b: &Coarse<S>, gauge: &Gauge) -> mask32x16<S> {
    let (a, b) = (a.positions, b.positions);
    square(a[0], b[0]).max(square(a[1], b[1])).simd_lt(gauge.surely[0])
        & square(a[2], b[2]).simd_lt(gauge.surely[1])
}

/// The square of the distance between coarse positions.
#[inline(always)]
fn square<S: Simd>(a: u32x16<S>, b: u32x16<S>) -> u32x16<S> {
    let step = a.bitcast::<i16x32<S>>() - b.bitcast::<i16x32<S>>();
    step.pairwise_dot_product(step).bitcast()
}

#[inline(always)]
fn coarse_position<S: Simd>([lat, lon]: Points<S>, gauge: &Gauge) -> u32x16<S> {
    let east = (lon >> gauge.lon_bits) * gauge.lon_factor;
    let north = lat >> gauge.scale.unit_bits;
    (east & !0xffff | north & 0xffff).cast_unsigned()
}

#[inline(always)]
fn squared_reach<S: Simd>(slack: i32x16<S>, gauge: &Gauge) -> u32x16<S> {
    let reach = slack.to_float::<f32x16<S>>() * gauge.step_reach + gauge.least_reach;
    let reach = reach.min(REACH_UNITS_MAX);
    (reach * reach + 1.0).to_int::<i32x16<S>>().cast_unsigned()
}

#[inline(always)]
fn is_far<S: Simd>(end: Points<S>, mean: Points<S>, gauge: &Gauge) -> mask32x16<S> {
    let north = (end[0] - mean[0]).abs().cast_unsigned();
    let east = (end[1] - mean[1]).abs().cast_unsigned();
    north.max(east).simd_gt(gauge.far_e7 as u32)
}

#[inline(always)]
fn places_from<S: Simd>(simd: S, first: usize) -> u32x16<S> {
    u32x16::from_fn(simd, |lane| lane as u32) + first as u32
}

/// The values of sixteen places, and of those that they can look back at.
#[derive(Clone, Copy)]
struct Window<'a, T>(&'a [T; WINDOW_MAX + LANES]);

impl<'a, T> Window<'a, T> {
    #[inline(always)]
    fn at(values: &'a [T], first: usize) -> Self {
        Self(values[first - WINDOW_MAX..].first_chunk().expect("both ends are padded"))
    }

    #[inline(always)]
    fn back(self, by: usize) -> &'a [T] {
        &self.0[WINDOW_MAX - by..][..LANES]
    }
}

/// The [`Coarse`] values of all places.
#[derive(Default)]
struct Table {
    positions: [Vec<u32>; 3],
    reaches: [Vec<u32>; 3],
}

impl Table {
    #[inline(always)]
    fn windows(&self, first: usize) -> [Window<'_, u32>; 6] {
        let ([a, b, c], [d, e, f]) = (&self.positions, &self.reaches);
        [
            Window::at(a, first),
            Window::at(b, first),
            Window::at(c, first),
            Window::at(d, first),
            Window::at(e, first),
            Window::at(f, first),
        ]
    }
}

#[inline(always)]
fn coarse_back<S: Simd>(simd: S, windows: &[Window<u32>; 6], by: usize) -> Coarse<S> {
    let mut vectors = [u32x16::splat(simd, 0); 6];
    for (vector, window) in vectors.iter_mut().zip(windows) {
        *vector = u32x16::from_slice(simd, window.back(by));
    }
    let [a, b, c, d, e, f] = vectors;
    Coarse { positions: [a, b, c], reaches: [d, e, f] }
}

/// The work on one strip after another. It is kept for its memory.
#[derive(Default)]
pub struct Strip {
    sorter: Sorter,
    /// Each segment's column, as a key to sort by.
    keys: Vec<u32>,
    /// The index of the segment at each place from [`FIRST`] on, padded to whole vectors.
    order: Vec<u32>,
    table: Table,
    columns: Vec<i32>,
    /// The same, but [`FAR_WEST`] for a segment whose ends cannot be compared coarsely.
    sure_columns: Vec<i32>,
    /// For each place, one of the same set that is no later.
    parents: Vec<u32>,
    /// The places of the segments whose means reach further than face value.
    wide: Vec<usize>,
    /// Places, which may overlap.
    left_over: Vec<Range<usize>>,
    /// The place after the last segment.
    end: usize,
}

impl Strip {
    /// Whether a strip is too dense to gain from being linked here. It goes by a sample.
    pub fn is_dense(&mut self, gauge: &Gauge, segments: &[Segment]) -> bool {
        if segments.len() <= WINDOW_USUAL_MAX {
            return false;
        }
        // Stretches that are one reach wide share counters, but too few to matter.
        let counts = &mut self.keys;
        let len = (segments.len() / SAMPLE_STEP).next_power_of_two();
        counts.clear();
        counts.resize(len, 0);
        for segment in segments.iter().step_by(SAMPLE_STEP) {
            let column = segment.mean.lon_e7 >> gauge.scale.column_bits();
            counts[column.div_euclid(gauge.face_columns) as usize & (len - 1)] += 1;
        }
        let windows = counts.iter().map(|&count| count as usize * SAMPLE_STEP);
        3 * windows.filter(|&window| window > WINDOW_USUAL_MAX).sum::<usize>() > segments.len()
    }

    /// Joins all neighbours, but perhaps two that are both [left over](Self::left_over).
    #[inline(always)]
    pub fn link<S: Simd>(&mut self, simd: S, gauge: &Gauge, segments: &[Segment]) {
        self.sort(gauge, segments);
        self.load(simd, gauge, segments);
        self.sweep(simd, gauge, segments);
        self.link_wide(simd, gauge, segments);
        self.leave_the_seam(gauge);
    }

    #[inline(always)]
    fn sort(&mut self, gauge: &Gauge, segments: &[Segment]) {
        let bits = gauge.scale.column_bits();
        self.keys.clear();
        self.keys.extend(segments.iter().map(|it| (it.mean.lon_e7 as u32 ^ 1 << 31) >> bits));
        self.sorter.sort(&self.keys, &mut self.order);
        self.order.resize(segments.len().next_multiple_of(LANES), 0);
        self.end = FIRST + segments.len();
    }

    #[inline(always)]
    fn load<S: Simd>(&mut self, simd: S, gauge: &Gauge, segments: &[Segment]) {
        let len = self.columns.len().max(self.end + 2 * LANES);
        for values in self.table.positions.iter_mut().chain(&mut self.table.reaches) {
            values.resize(len, 0);
        }
        self.columns.resize(len, FAR_WEST);
        self.sure_columns.resize(len, FAR_WEST);
        self.parents.resize(len, 0);
        self.wide.clear();
        self.left_over.clear();
        for (first, indexes) in (FIRST..).step_by(LANES).zip(self.order.as_chunks().0) {
            let Fields { start, end, mean, slack } = Fields::gather(simd, segments, indexes);
            let here = first..first + LANES;
            for (values, point) in self.table.positions.iter_mut().zip([start, end, mean]) {
                coarse_position(point, gauge).store_slice(&mut values[here.clone()]);
            }
            // A far segment may be the neighbour of any whose mean is near.
            let is_far = is_far(start, mean, gauge) | is_far(end, mean, gauge);
            let far_reaches = [u32::MAX, u32::MAX, gauge.maybe[1]];
            for point in 0..3 {
                let reach = squared_reach(slack[point], gauge);
                let reach = is_far.select(reach.max(far_reaches[point]), reach);
                reach.store_slice(&mut self.table.reaches[point][here.clone()]);
            }
            let columns = mean[1] >> gauge.scale.column_bits();
            columns.store_slice(&mut self.columns[here.clone()]);
            let sure_columns = is_far.select(i32x16::splat(simd, FAR_WEST), columns);
            sure_columns.store_slice(&mut self.sure_columns[here]);
            let mut wide = slack[2].simd_gt(i32::from(Segment::FACE_VALUE[2])).to_bitmask();
            while wide != 0 {
                self.wide.push(first + wide.trailing_zeros() as usize);
                wide &= wide - 1;
            }
        }
        self.wide.truncate(self.wide.partition_point(|&place| place < self.end));
        // The padding must be out of its own reach too.
        let padding = i32x16::from_fn(simd, |lane| FAR_EAST + ((lane as i32) << 24));
        padding.store_slice(&mut self.columns[self.end..][..LANES]);
        padding.store_slice(&mut self.sure_columns[self.end..][..LANES]);
    }

    /// Links each segment to those within face value to its west. All along, the parents of the places that are
    /// still in reach are roots, so a comparison tells whether two are in one set.
    #[inline(always)]
    fn sweep<S: Simd>(&mut self, simd: S, gauge: &Gauge, segments: &[Segment]) {
        let mut doubts = [Doubt::default(); WINDOW_MAX];
        for first in (FIRST..self.end).step_by(LANES) {
            let columns = Window::at(&self.columns, first);
            let west = i32x16::from_slice(simd, columns.back(0)) - gauge.face_columns;
            places_from(simd, first).store_slice(&mut self.parents[first..][..LANES]);
            if i32x16::from_slice(simd, columns.back(WINDOW_MAX)).simd_ge(west).any_true() {
                self.leave_over(first, west[0]);
                continue;
            }
            self.link_surely(simd, gauge, first);
            let (count, reach) = self.find_doubts(simd, gauge, first, &mut doubts);
            for &doubt in &doubts[..count] {
                self.settle(simd, gauge, segments, [first - reach, first], doubt);
            }
        }
    }

    /// Leaves over sixteen places, and those to their west down to a column.
    fn leave_over(&mut self, first: usize, west: i32) {
        let end = self.end.min(first + LANES);
        match self.left_over.last_mut() {
            Some(places) if places.end == first => places.end = end,
            _ => self.left_over.push(self.columns[..first].partition_point(|&it| it < west)..end),
        }
    }

    /// Gives each of sixteen places one link that needs no exact test, if it can. No branch depends on the data.
    #[inline(always)]
    fn link_surely<S: Simd>(&mut self, simd: S, gauge: &Gauge, first: usize) {
        let windows = self.table.windows(first);
        let columns = Window::at(&self.sure_columns, first);
        let own = coarse_back(simd, &windows, 0);
        let own_columns = i32x16::from_slice(simd, columns.back(0));
        let is_far = own_columns.simd_eq(FAR_WEST);
        let west = is_far.select(i32x16::splat(simd, i32::MAX), own_columns - gauge.face_columns);
        // Counted from sixteen places before the first.
        let places = places_from(simd, LANES);
        let mut partners = places;
        for by in 1..=FIRST_LINKS_MAX {
            let is_linked = i32x16::from_slice(simd, columns.back(by)).simd_ge(west)
                & seem_linked(&own, &coarse_back(simd, &windows, by), gauge);
            partners = is_linked.select(places - by as u32, partners);
        }
        let parents: &mut [u32; 2 * LANES] =
            self.parents[first - LANES..].first_chunk_mut().expect("both ends are padded");
        for (lane, partner) in partners.to_array().into_iter().enumerate() {
            parents[LANES + lane] = parents[partner as usize % (2 * LANES)];
        }
    }

    /// Notes the pairs that may join two sets. Gives their count, and how many places back are in reach.
    /// Each note is written before it is known to count, since a branch on that could not be predicted.
    #[inline(always)]
    fn find_doubts<S: Simd>(
        &self,
        simd: S,
        gauge: &Gauge,
        first: usize,
        doubts: &mut [Doubt; WINDOW_MAX],
    ) -> (usize, usize) {
        let windows = self.table.windows(first);
        let columns = Window::at(&self.columns, first);
        let roots = Window::at(&self.parents, first);
        let own = coarse_back(simd, &windows, 0);
        let own_roots = u32x16::from_slice(simd, roots.back(0));
        let west = i32x16::from_slice(simd, columns.back(0)) - gauge.face_columns;

        // Most of a strip's height is out of reach, which the ends alone show.
        let (mut near, mut reach) = (0, 0);
        while reach <= WINDOW_MAX - STRIDE
            && i32x16::from_slice(simd, columns.back(reach + 1)).simd_ge(west).any_true()
        {
            for by in reach + 1..reach + 1 + STRIDE {
                let other = coarse_back(simd, &windows, by);
                let is_near = square(own.positions[1], other.positions[1])
                    .simd_le(own.reaches[1].max(other.reaches[1]));
                let is_apart = own_roots.simd_ne(u32x16::from_slice(simd, roots.back(by)));
                let lanes = (is_near & is_apart).to_bitmask() as u16;
                doubts[near % WINDOW_MAX] = Doubt { lanes, by: by as u16 };
                near += usize::from(lanes != 0);
            }
            reach += STRIDE;
        }

        let mut count = 0;
        for at in 0..near {
            let Doubt { lanes, by } = doubts[at];
            let is_in_reach = i32x16::from_slice(simd, columns.back(by.into())).simd_ge(west);
            let may_link = own.may_link(&coarse_back(simd, &windows, by.into()), gauge);
            let lanes = lanes & (is_in_reach & may_link).to_bitmask() as u16;
            doubts[count % WINDOW_MAX] = Doubt { lanes, by };
            count += usize::from(lanes != 0);
        }
        (count, reach)
    }

    /// Joins those of a doubt's pairs that are neighbours. The places from `from` on are in reach of the sixteen from `first` on.
    #[inline(always)]
    fn settle<S: Simd>(
        &mut self,
        simd: S,
        gauge: &Gauge,
        segments: &[Segment],
        [from, first]: [usize; 2],
        Doubt { lanes, by }: Doubt,
    ) {
        let (mut lanes, by) = (u64::from(lanes), usize::from(by));
        let windows = self.table.windows(first);
        let columns = Window::at(&self.sure_columns, first);
        let westmost = i32x16::from_slice(simd, columns.back(0))
            .min(i32x16::from_slice(simd, columns.back(by)));
        let (own, other) = (coarse_back(simd, &windows, 0), coarse_back(simd, &windows, by));
        let sure = (westmost.simd_ne(FAR_WEST) & seem_linked(&own, &other, gauge)).to_bitmask();
        loop {
            let own_roots = u32x16::from_slice(simd, &self.parents[first..][..LANES]);
            let other_roots = u32x16::from_slice(simd, &self.parents[first - by..][..LANES]);
            lanes &= own_roots.simd_ne(other_roots).to_bitmask();
            if lanes == 0 {
                return;
            }
            let lane = lanes.trailing_zeros() as usize;
            lanes &= lanes - 1;
            let place = first + lane;
            if sure >> lane & 1 == 0
                && !are_neighbours(gauge, segments, &self.order, [place, place - by])
            {
                continue;
            }
            let (a, b) = (self.parents[place], self.parents[place - by]);
            let (kept, gone) = (a.min(b), a.max(b));
            let in_reach = &mut self.parents[from / LANES * LANES..first + LANES];
            for roots in in_reach.as_chunks_mut().0 {
                let before = u32x16::load_array_ref(simd, roots);
                before.simd_eq(gone).select(u32x16::splat(simd, kept), before).store_array(roots);
            }
            if (gone as usize) < from {
                self.parents[gone as usize] = kept;
            }
        }
    }

    /// Lets each wide segment search on both sides, as far as a mean can reach.
    #[inline(always)]
    fn link_wide<S: Simd>(&mut self, simd: S, gauge: &Gauge, segments: &[Segment]) {
        let mut sets = Sets::of_parents(std::mem::take(&mut self.parents));
        let columns = &self.columns[..self.end];
        let mut around = FIRST..FIRST;
        for &place in &self.wide {
            around.start =
                seek(simd, &self.columns, around.start, columns[place] - gauge.wide_columns);
            around.end = seek(
                simd,
                &self.columns,
                around.end.max(place),
                columns[place] + gauge.wide_columns + 1,
            );
            if around.len() > 4 * WINDOW_MAX {
                self.left_over.push(around.clone());
                continue;
            }
            let mut own = coarse_back(simd, &self.table.windows(place), 0);
            for vector in own.positions.iter_mut().chain(&mut own.reaches) {
                *vector = u32x16::splat(simd, vector[0]);
            }
            let mut root = sets.root(place as u32);
            for first in around.clone().step_by(LANES) {
                let others = coarse_back(simd, &self.table.windows(first), 0);
                let parents = u32x16::from_slice(simd, sets.parents(first as u32, LANES));
                let exists = places_from(simd, first).simd_lt(around.end as u32);
                let mut lanes =
                    (own.may_link(&others, gauge) & parents.simd_ne(root) & exists).to_bitmask();
                while lanes != 0 {
                    let other = first + lanes.trailing_zeros() as usize;
                    lanes &= lanes - 1;
                    let other_root = sets.root(other as u32);
                    if other_root != root
                        && are_neighbours(gauge, segments, &self.order, [place, other])
                    {
                        root = sets.join_roots(root, other_root);
                    }
                }
            }
        }
        self.parents = sets.into_parents();
    }

    fn leave_the_seam(&mut self, gauge: &Gauge) {
        let columns = &self.columns[..self.end];
        if columns[FIRST] < -gauge.seam_column {
            self.left_over.push(FIRST..columns.partition_point(|&it| it < -gauge.seam_column));
        }
        if columns[self.end - 1] >= gauge.seam_column {
            self.left_over.push(columns.partition_point(|&it| it < gauge.seam_column)..self.end);
        }
    }

    /// Numbers the sets from `first` on, writes each segment's number at its index, and gives the next number.
    pub fn number(&mut self, first: u32, numbers: &mut [u32]) -> u32 {
        let (mut next, parents) = (first, &mut self.parents[..self.end]);
        for (place, &index) in (FIRST..self.end).zip(&self.order) {
            // A parent comes before its child, so it holds its number already.
            let parent = parents[place] as usize;
            let number = std::hint::select_unpredictable(parent == place, next, parents[parent]);
            next += u32::from(parent == place);
            parents[place] = number;
            numbers[index as usize] = number;
        }
        next
    }

    /// The indexes of the segments among which links may have been missed, each once.
    pub fn left_over(&mut self) -> impl Iterator<Item = usize> {
        self.left_over.sort_unstable_by_key(|places| places.start);
        let mut done = 0;
        let places = self.left_over.iter().flat_map(move |places| {
            let start = places.start.max(done);
            done = places.end.max(done);
            start..done
        });
        places.map(|place| self.order[place - FIRST] as usize)
    }
}

/// The lanes that may be neighbours of the places so far back, and are in other sets than those.
#[derive(Clone, Copy, Default)]
struct Doubt {
    lanes: u16,
    by: u16,
}

#[inline(never)]
fn are_neighbours(gauge: &Gauge, segments: &[Segment], order: &[u32], places: [usize; 2]) -> bool {
    let a = &segments[order[places[0] - FIRST] as usize];
    let b = &segments[order[places[1] - FIRST] as usize];
    a.is_neighbour(b, gauge.scale.radius_m)
}

/// The first place, from one on, that is in a column or east of it. The padding ends the search.
#[inline(always)]
fn seek<S: Simd>(simd: S, columns: &[i32], mut place: usize, column: i32) -> usize {
    loop {
        let is_west = i32x16::from_slice(simd, &columns[place..][..LANES]).simd_lt(column);
        let passed = is_west.to_bitmask().trailing_ones() as usize;
        place += passed;
        if passed < LANES {
            return place;
        }
    }
}
