//! Tests one segment against a vector's worth of others at once.
//!
//! The test runs in `f32`, with one cosine for each lane. It settles a pair only if the pair is
//! clear of the reach by more than that can be wrong; the exact test takes the thin band between.
//! So the answer does not depend on the processor's vector instructions. Longitudes are not
//! wrapped, so a pair on both sides of the antimeridian is missed.

use convoy_core::Segment;
use convoy_core::geo::{EARTH_RADIUS_M, METRES_PER_E7, cos_lat};
use fearless_simd::{f32x4, i32x4, prelude::*};

use super::sets::Sets;

pub const LANES_MAX: usize = 16;
const BATCH_LEN: usize = 64;
/// An upper bound on the tangent of a latitude on the map.
const TAN_LAT_MAX: f64 = 11.5;

/// The furthest apart that any two positions of neighbours can be.
pub fn longest_reach_m(radius_m: f64) -> f64 {
    Segment::reach_m(radius_m, Segment::SLACK_MAX[0])
}

/// The settings, in the form that the vector test uses. Reaches are in 1e-7 degrees of latitude, and
/// made larger by the test's error.
pub struct Reach {
    radius_m: f64,
    /// With no slack, and for each step of it.
    least_e7: f32,
    step_e7: f32,
    /// Those of [`Segment::FACE_VALUE`], squared.
    face_value: [f32; 3],
    /// A pair within this share of the enlarged reach, squared, is surely within the true one.
    sure_share: f32,
}

impl Reach {
    pub fn new(radius_m: f64) -> Self {
        // The exact test takes its cosine midway, up to half the longest reach from a lane's own.
        let error = TAN_LAT_MAX * 0.5 * longest_reach_m(radius_m) / EARTH_RADIUS_M * 1.05 + 2e-5;
        let e7 = |slack| Segment::reach_m(radius_m, slack) / METRES_PER_E7 * (1.0 + error);
        Self {
            radius_m,
            least_e7: e7(0) as f32,
            step_e7: (e7(1) - e7(0)) as f32,
            face_value: Segment::FACE_VALUE.map(|slack| e7(slack).powi(2) as f32),
            sure_share: ((1.0 - error) / (1.0 + error)).powi(2) as f32,
        }
    }
}

/// A segment with its reach worked out, ready to be copied to every lane.
#[derive(Clone, Copy, Default)]
pub struct Candidate {
    pub segment: Segment,
    /// The square of the reach at each point, by its own slack. A fourth fills a vector.
    reaches: [f32; 4],
}

impl Candidate {
    #[inline(always)]
    pub fn prepare<S: Simd>(&mut self, simd: S, reach: &Reach) {
        let [.., slack]: &[[u16; 4]; 4] = bytemuck::cast_ref(&self.segment);
        let slack: f32x4<S> = i32x4::from_slice(simd, &slack.map(i32::from)).to_float();
        let reaches = slack * reach.step_e7 + reach.least_e7;
        self.reaches = (reaches * reaches).to_array();
    }
}

/// One of the three points of every lane's segment.
struct Points<S: Simd> {
    lat_e7: S::i32s,
    lon_e7: S::i32s,
    cos: S::f32s,
    reaches: S::f32s,
}

impl<S: Simd> Points<S> {
    #[inline(always)]
    fn new(simd: S, members: &[Candidate], which: usize) -> Self {
        let (mut lat, mut lon, mut reaches) = ([0; LANES_MAX], [0; LANES_MAX], [0.0; LANES_MAX]);
        for (lane, member) in members.iter().take(S::f32s::LEN).enumerate() {
            let point = member.segment.points()[which];
            (lat[lane], lon[lane], reaches[lane]) =
                (point.lat_e7, point.lon_e7, member.reaches[which]);
        }
        let (lanes, mut cos) = (S::f32s::LEN, [0.0; LANES_MAX]);
        for lane in 0..lanes {
            cos[lane] = cos_lat(f64::from(lat[lane])) as f32;
        }
        Self {
            lat_e7: S::i32s::from_slice(simd, &lat[..lanes]),
            lon_e7: S::i32s::from_slice(simd, &lon[..lanes]),
            cos: S::f32s::from_slice(simd, &cos[..lanes]),
            reaches: S::f32s::from_slice(simd, &reaches[..lanes]),
        }
    }

    /// The squares of each lane's distance and reach.
    #[inline(always)]
    fn measure(&self, other: &Candidate, which: usize) -> (S::f32s, S::f32s) {
        let point = other.segment.points()[which];
        let north: S::f32s = (self.lat_e7 - point.lat_e7).to_float();
        let east = (self.lon_e7 - point.lon_e7).to_float::<S::f32s>() * self.cos;
        (east.mul_add(east, north * north), self.reaches.max(other.reaches[which]))
    }
}

/// Consecutive segments, and the ID of the first.
pub type Stretch<'a> = (&'a [Candidate], u32);

/// Consecutive segments, one in each lane.
pub struct Block<'a, S: Simd> {
    simd: S,
    reach: &'a Reach,
    members: &'a [Candidate],
    first: u32,
    /// A bit for each lane that has a member.
    filled: u16,
    points: [Points<S>; 3],
}

impl<'a, S: Simd> Block<'a, S> {
    #[inline(always)]
    pub fn new(simd: S, reach: &'a Reach, (members, first): Stretch<'a>) -> Self {
        let points = [
            Points::new(simd, members, 0),
            Points::new(simd, members, 1),
            Points::new(simd, members, 2),
        ];
        let filled = ((1_u32 << members.len()) - 1) as u16;
        Self { simd, reach, members, first, filled, points }
    }

    /// The lanes that may be a candidate's neighbours, and those that surely are, as bits.
    #[inline(always)]
    fn test(&self, other: &Candidate) -> [u16; 2] {
        let (start, start_reach) = self.points[0].measure(other, 0);
        let (end, end_reach) = self.points[1].measure(other, 1);
        let (mean, mean_reach) = self.points[2].measure(other, 2);
        let ([_, ends_face, mean_face], share) = (self.reach.face_value, self.reach.sure_share);
        let ends = start.max(end);
        let near = start.simd_le(start_reach) & end.simd_le(end_reach) & mean.simd_le(mean_reach)
            | ends.simd_le(ends_face) & mean.simd_le(mean_face);
        let sure = start.simd_le(start_reach * share)
            & end.simd_le(end_reach * share)
            & mean.simd_le(mean_reach * share)
            | ends.simd_le(ends_face * share) & mean.simd_le(mean_face * share);
        [near.to_bitmask() as u16 & self.filled, sure.to_bitmask() as u16]
    }

    /// A looser [`Self::test`], which leaves out the ends.
    #[inline(always)]
    fn may_be_near(&self, other: &Candidate) -> u16 {
        let (start, start_reach) = self.points[0].measure(other, 0);
        let (mean, mean_reach) = self.points[2].measure(other, 2);
        let near =
            start.simd_le(start_reach) & mean.simd_le(mean_reach.max(self.reach.face_value[2]));
        near.to_bitmask() as u16 & self.filled
    }

    /// Settles a lane that may be a neighbour.
    #[inline(always)]
    fn confirm(&self, lane: u32, sure: u16, other: &Candidate) -> bool {
        sure >> lane & 1 == 1
            || self.members[lane as usize].segment.is_neighbour(&other.segment, self.reach.radius_m)
    }

    /// Calls `each` with the IDs of a member and of a later neighbour, for every such pair.
    #[inline(always)]
    pub fn list(&self, (others, first): Stretch, each: &mut impl FnMut(u32, u32)) {
        for (other, id) in others.iter().zip(first..) {
            let [mut near, sure] = self.test(other);
            while near != 0 {
                let lane = near.trailing_zeros();
                near &= near - 1;
                if self.first + lane < id && self.confirm(lane, sure, other) {
                    each(self.first + lane, id);
                }
            }
        }
    }

    /// The root of each lane's set.
    #[inline(always)]
    pub fn roots(&self, sets: &mut Sets) -> S::u32s {
        let mut roots = [u32::MAX; LANES_MAX];
        for (root, id) in roots.iter_mut().zip(self.first..self.first + self.members.len() as u32) {
            *root = sets.root(id);
        }
        S::u32s::from_slice(self.simd, &roots[..S::u32s::LEN])
    }

    /// Joins each member to its neighbours, and keeps `roots` up to date.
    #[inline(always)]
    pub fn link(&self, (others, first): Stretch, roots: &mut S::u32s, sets: &mut Sets) {
        for (others, first) in others.chunks(BATCH_LEN).zip((first..).step_by(BATCH_LEN)) {
            // Whether a candidate is a hit cannot be predicted, so this loop does not branch on it.
            let mut hits = 0_u64;
            let parents = sets.parents(first, others.len());
            for (at, (other, &parent)) in others.iter().zip(parents).enumerate() {
                let open = self.may_be_near(other) & roots.simd_ne(parent).to_bitmask() as u16;
                hits |= u64::from(open != 0) << at;
            }
            while hits != 0 {
                let at = hits.trailing_zeros();
                hits &= hits - 1;
                let ([near, sure], mut root) =
                    (self.test(&others[at as usize]), sets.root(first + at));
                let mut open = near & roots.simd_ne(root).to_bitmask() as u16;
                while open != 0 {
                    let lane = open.trailing_zeros();
                    open &= open - 1;
                    if self.confirm(lane, sure, &others[at as usize]) {
                        let lanes_root = roots.as_slice()[lane as usize];
                        let joined = roots.simd_eq(root) | roots.simd_eq(lanes_root);
                        root = sets.join_roots(root, lanes_root);
                        *roots = joined.select(S::u32s::splat(self.simd, root), *roots);
                        open &= !joined.to_bitmask() as u16;
                    }
                }
            }
        }
    }
}
