//! A vehicle's movement over one slice, and the test that makes two of them neighbours.
//!
//! Fixes 30 s apart cannot place a vehicle within the radius at an instant, but they can place its mean
//! position over a minute. So a pair is judged as sharply as its slower tracker allows: by the ends
//! alone if those are near at face value, and otherwise by the ends and the means, each with slack.

use crate::Point;
use crate::geo::METRES_PER_E7;

const MOVING_M: f64 = 20.0;
/// What every reach allows for the noise of fixes, in steps of slack: about a fortieth of the radius.
const NOISE: u16 = 6;
/// An end rests on one or two fixes, whose noise does not average out as in the mean. So it has this much slack
/// at least, but under a small radius no more than so many steps.
const END_NOISE_M: f64 = 12.0;
const END_NOISE_MAX: u16 = 48;

/// Where a vehicle was at a slice's start, at its end and on average, and how unsure each position is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Segment {
    pub ends: [Point; 2],
    /// Its mean position over about a minute.
    pub mean: Point,
    /// Of each of [`Self::points`], in steps of which [`Self::STEPS_A_RADIUS`] make a radius.
    pub slack: [u16; 3],
    /// 1 if it came to its end by an impossible step within its view, else 0. No link depends on it.
    pub jumps: u16,
}

impl Segment {
    pub const STEPS_A_RADIUS: u16 = 256;
    /// With these, two ends may be 16 radii apart, and two means 5.
    pub const SLACK_MAX: [u16; 3] = {
        let (end, mean) = (15 * Self::STEPS_A_RADIUS - NOISE, 4 * Self::STEPS_A_RADIUS - NOISE);
        [end, end, mean]
    };
    /// What any pair is allowed: no slack at the ends, and 3 radii between the means.
    pub const FACE_VALUE: [u16; 3] = [0, 0, 2 * Self::STEPS_A_RADIUS - NOISE];

    /// A vehicle that surely stands at one place.
    pub fn standing(at: Point) -> Self {
        Self { ends: [at; 2], mean: at, ..Self::default() }
    }

    /// The same with slack for the noise of its ends. Cluster versions up to 3 gave none.
    #[inline]
    pub fn allowing_for_noise(self, radius_m: f64) -> Self {
        let steps = (END_NOISE_M * f64::from(Self::STEPS_A_RADIUS) / radius_m) as u16;
        let ([start, end, mean], least) = (self.slack, steps.min(END_NOISE_MAX));
        Self { slack: [start.max(least), end.max(least), mean], ..self }
    }

    /// The start, the end and the mean.
    #[inline(always)]
    pub fn points(&self) -> [Point; 3] {
        [self.ends[0], self.ends[1], self.mean]
    }

    /// How far apart two positions may be, given the larger of their slacks.
    #[inline(always)]
    pub fn reach_m(radius_m: f64, slack: u16) -> f64 {
        let steps = f64::from(Self::STEPS_A_RADIUS + NOISE + slack);
        radius_m * (steps * (1.0 / f64::from(Self::STEPS_A_RADIUS)))
    }

    /// The furthest apart that the means of two neighbours can be.
    pub fn mean_reach_m(radius_m: f64) -> f64 {
        Self::reach_m(radius_m, Self::SLACK_MAX[2])
    }

    /// The neighbour test on the squares of the three distances, and the larger of each two slacks.
    #[inline(always)]
    pub fn is_in_reach(distances_m2: [f64; 3], slack: [u16; 3], radius_m: f64) -> bool {
        let is_within = |slack: [u16; 3]| {
            (0..3).all(|at| {
                let reach_m = Self::reach_m(radius_m, slack[at]);
                distances_m2[at] <= reach_m * reach_m
            })
        };
        is_within(slack) || is_within(Self::FACE_VALUE)
    }

    #[inline]
    pub fn is_neighbour(&self, other: &Self, radius_m: f64) -> bool {
        let (own, others) = (self.points(), other.points());
        let (mut distances_m2, mut slack) = ([0.0; 3], [0; 3]);
        for at in 0..3 {
            distances_m2[at] = own[at].distance_m2(others[at]);
            slack[at] = self.slack[at].max(other.slack[at]);
        }
        Self::is_in_reach(distances_m2, slack, radius_m)
    }

    /// What a border segment chooses its core by, the least first: the larger distance of their ends,
    /// and then the core's coordinates.
    pub fn rank_from(&self, border: &Self) -> (f64, [Point; 3]) {
        let [start, end] = [0, 1].map(|end| self.ends[end].distance_m2(border.ends[end]));
        (start.max(end), self.points())
    }

    /// Whether its end is more than a few seconds from a fix.
    #[inline]
    pub fn is_vague(&self) -> bool {
        self.slack[1] >= Self::STEPS_A_RADIUS / 4
    }

    /// Whether the vehicle moved 20 m or more.
    #[inline]
    pub fn is_moving(&self) -> bool {
        self.ends[0].distance_m2(self.ends[1]) >= MOVING_M * MOVING_M
    }

    /// Whether its end is at least so far from its mean.
    #[inline]
    pub fn is_ahead_of_its_mean(&self, by_m: f64) -> bool {
        self.ends[1].distance_m2(self.mean) >= by_m * by_m
    }

    /// Bounds on [`Self::is_moving`] from whole numbers alone: whether it surely holds, and whether
    /// it may. They agree for most segments.
    #[inline]
    pub fn moving_bounds(&self) -> [bool; 2] {
        const MOVING_E7: u32 = (MOVING_M / METRES_PER_E7) as u32;
        let [start, end] = self.ends;
        let (north, east) = (start.lat_e7.abs_diff(end.lat_e7), start.lon_e7.abs_diff(end.lon_e7));
        [north > MOVING_E7 + 1, north.saturating_add(east) >= MOVING_E7 - 1]
    }
}
