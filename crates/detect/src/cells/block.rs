//! Tests one segment against a vector's worth of others at once.
//!
//! The test runs in `f32`, with one cosine for each lane. It settles a pair only if the pair is
//! clear of the reach by more than that can be wrong; the exact test takes the thin band between.
//! So the answer does not depend on the processor's vector instructions. Longitudes are not
//! wrapped, so a pair on both sides of the antimeridian is missed.

use convoy_core::Segment;
use convoy_core::geo::{EARTH_RADIUS_M, METRES_PER_E7, cos_lat};
use fearless_simd::prelude::*;

use super::sets::Sets;

pub const LANES_MAX: usize = 16;
const BATCH_LEN: usize = 64;
/// An upper bound on the tangent of a latitude on the map.
const TAN_LAT_MAX: f64 = 11.5;

/// The settings, in the form that the vector test uses.
pub struct Reach {
    radius_m: f64,
    /// One step of slack in 1e-7 degrees of latitude, made larger by the test's error.
    step_e7: f32,
    /// A pair within this share of the enlarged reach, squared, is surely within the true one.
    sure_share: f32,
}

impl Reach {
    pub fn new(radius_m: f64) -> Self {
        // The exact test takes its cosine midway, up to half the longest reach from a lane's own.
        let error = TAN_LAT_MAX * 1.5 * radius_m / EARTH_RADIUS_M * 1.01 + 2e-5;
        let step_e7 = radius_m / METRES_PER_E7 / f64::from(Segment::SLACK_FULL);
        let sure_share = ((1.0 - error) / (1.0 + error)).powi(2) as f32;
        Self { radius_m, step_e7: (step_e7 * (1.0 + error)) as f32, sure_share }
    }
}

/// A segment with its reach worked out, ready to be copied to every lane.
#[derive(Clone, Copy, Default)]
pub struct Candidate {
    pub segment: Segment,
    /// At each end, half the radius plus the slack, in 1e-7 degrees of latitude.
    halves_e7: [f32; 2],
}

impl Candidate {
    #[inline(always)]
    pub fn prepare(&mut self, reach: &Reach) {
        let half =
            |slack: u16| (f32::from(slack) + f32::from(Segment::SLACK_FULL) / 2.0) * reach.step_e7;
        self.halves_e7 = [half(self.segment.slack[0]), half(self.segment.slack[1])];
    }
}

/// One end of every lane's segment.
struct End<S: Simd> {
    lat_e7: S::i32s,
    lon_e7: S::i32s,
    cos: S::f32s,
    half_e7: S::f32s,
}

impl<S: Simd> End<S> {
    #[inline(always)]
    fn new(simd: S, members: &[Candidate], end: usize) -> Self {
        let (mut lat, mut lon, mut half) = ([0; LANES_MAX], [0; LANES_MAX], [f32::NAN; LANES_MAX]);
        for (lane, member) in members.iter().take(S::f32s::LEN).enumerate() {
            let point = member.segment.ends[end];
            (lat[lane], lon[lane], half[lane]) =
                (point.lat_e7, point.lon_e7, member.halves_e7[end]);
        }
        let (lanes, mut cos) = (S::f32s::LEN, [0.0; LANES_MAX]);
        for lane in 0..lanes {
            cos[lane] = cos_lat(f64::from(lat[lane])) as f32;
        }
        Self {
            lat_e7: S::i32s::from_slice(simd, &lat[..lanes]),
            lon_e7: S::i32s::from_slice(simd, &lon[..lanes]),
            cos: S::f32s::from_slice(simd, &cos[..lanes]),
            half_e7: S::f32s::from_slice(simd, &half[..lanes]),
        }
    }

    /// The squares of each lane's distance and reach. An empty lane's reach is NaN.
    #[inline(always)]
    fn measure(&self, other: &Candidate, end: usize) -> (S::f32s, S::f32s) {
        let point = other.segment.ends[end];
        let north: S::f32s = (self.lat_e7 - point.lat_e7).to_float();
        let east = (self.lon_e7 - point.lon_e7).to_float::<S::f32s>() * self.cos;
        let reach = self.half_e7 + other.halves_e7[end];
        (east.mul_add(east, north * north), reach * reach)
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
    ends: [End<S>; 2],
}

impl<'a, S: Simd> Block<'a, S> {
    #[inline(always)]
    pub fn new(simd: S, reach: &'a Reach, (members, first): Stretch<'a>) -> Self {
        let ends = [End::new(simd, members, 0), End::new(simd, members, 1)];
        Self { simd, reach, members, first, ends }
    }

    /// The lanes that may be a candidate's neighbours, and those that surely are, as bits.
    #[inline(always)]
    fn test(&self, other: &Candidate) -> [u16; 2] {
        let (start, start_reach) = self.ends[0].measure(other, 0);
        let (end, end_reach) = self.ends[1].measure(other, 1);
        let share = self.reach.sure_share;
        let near = start.simd_le(start_reach) & end.simd_le(end_reach);
        let sure = start.simd_le(start_reach * share) & end.simd_le(end_reach * share);
        [near.to_bitmask() as u16, sure.to_bitmask() as u16]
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
            let (mut lanes, mut hits) = ([[0; 2]; BATCH_LEN], 0u64);
            let parents = sets.parents(first, others.len());
            for (at, (other, &parent)) in others.iter().zip(parents).enumerate() {
                let [near, sure] = self.test(other);
                let open = near & roots.simd_ne(parent).to_bitmask() as u16;
                lanes[at % BATCH_LEN] = [open, sure];
                hits |= u64::from(open != 0) << at;
            }
            while hits != 0 {
                let at = hits.trailing_zeros();
                hits &= hits - 1;
                let ([near, sure], mut root) = (lanes[at as usize], sets.root(first + at));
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
