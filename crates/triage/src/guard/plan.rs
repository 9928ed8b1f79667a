//! What a dispatcher expects of a guarded vehicle.

use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Alarms, Millis, Point};
use serde::{Deserialize, Serialize};

use crate::legs::{LazyLegIndex, LegIndex, widened};

/// Whether a zone was crossed can hang on the next three fixes. So long is a vehicle followed after its guard.
pub const IN_DOUBT_MS: Millis = 120_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub span_ms: Range<Millis>,
    pub corridor: Option<Corridor>,
    pub stop_ms_max: Option<Millis>,
    pub dark_ms_max: Option<Millis>,
    /// Where it may stand for any time. Each zone is given by its ID.
    pub stop_zones: Vec<String>,
    /// Those that it must not leave once it is in them. It may stand there too.
    pub secure_zones: Vec<String>,
    pub forbidden_zones: Vec<String>,
    /// Those that raise an alert, besides the ones that always do.
    pub alarms: Alarms,
    /// Whether it names its vehicles, which may then follow each other.
    pub is_team: bool,
    /// Whether a tenant has saved it. It then permits nothing that the service guards against.
    #[serde(skip)]
    pub is_tenants: bool,
    /// Whether its vehicles have it by a tag that their tenant has set. It then permits nothing that the
    /// service guards against otherwise.
    #[serde(skip)]
    pub is_declared: bool,
}

/// The places within half a width of a line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Corridor {
    /// The stored form has a number with each corner, which nothing reads.
    corners: Arc<[(Point, u64)]>,
    pub width_m: u32,
    #[serde(skip)]
    legs: LazyLegIndex<()>,
}

impl Corridor {
    pub fn new(line: &[Point], width_m: u32) -> Self {
        Self {
            corners: line.iter().map(|it| (*it, 0)).collect(),
            width_m,
            legs: Default::default(),
        }
    }

    pub fn line(&self) -> impl ExactSizeIterator<Item = Point> {
        self.corners.iter().map(|it| it.0)
    }

    /// The legs that may come within some metres of a place.
    fn legs_near(&self, place: Point, reach_m: f64) -> impl Iterator<Item = [Point; 2]> {
        let index =
            self.legs.get_or_init(|| LegIndex::new([((), &Vec::from_iter(self.line())[..])]));
        let runs = index.near(widened([place; 2], reach_m));
        runs.flat_map(|((), run)| self.corners[run].windows(2)).map(|it| [it[0].0, it[1].0])
    }

    /// Whether a place is within some part of its width.
    pub fn holds(&self, place: Point, part: f64) -> bool {
        let reach_m = part * f64::from(self.width_m) / 2.0;
        self.legs_near(place, reach_m)
            .any(|[from, to]| place.distance_to_leg_m(from, to) <= reach_m)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_index_misses_no_leg_anywhere_on_the_map() {
        for mut at in [[50.0, 8.0], [-84.0, 100.0], [65.0, 179.99], [0.0, -179.99]] {
            // Near the pole the walk is narrow, so nearly every place is in it.
            let inside_max = if at[0] < -80.0 { 990 } else { 900 };
            let mut random = StdRng::seed_from_u64(0);
            let mut step = || {
                at = at.map(|it| it + random.random_range(-0.01..0.01));
                Point::from_degrees(at[0], (at[1] + 540.0) % 360.0 - 180.0)
            };
            let line = Vec::from_iter((0..1_000).map(|_| step()));
            let (corridor, mut inside) = (Corridor::new(&line, 600), 0);
            for place in line.iter().map(|it| Point::from_degrees(it.lat() + 0.02, it.lon())) {
                let is_in =
                    line.windows(2).any(|it| place.distance_to_leg_m(it[0], it[1]) <= 300.0);
                assert_eq!(corridor.holds(place, 1.0), is_in);
                inside += usize::from(is_in);
            }
            assert!((100..inside_max).contains(&inside), "{inside}");
        }
    }

    #[test]
    fn a_route_that_winds_just_out_of_reach_costs_few_legs() {
        let place = Point::from_degrees(51.0, 9.0);
        let corner = |at: i32| [f64::from(at % 2 * 6_000 - 3_000), 600.0 + f64::from(at) / 100.0];
        let line = Vec::from_iter((0..10_000).map(|at| place.moved_m(corner(at))));
        let corridor = Corridor::new(&line, 1_000);
        assert_eq!(corridor.legs_near(place, 500.0).count(), 0);
        assert!(corridor.holds(place.moved_m([0.0, 101.0]), 1.0));
    }

    #[test]
    #[should_panic(expected = "N1048")]
    fn open_n1048_a_route_that_is_wound_round_a_place_costs_few_legs() {
        let place = Point::from_degrees(51.0, 9.0);
        let corner = |at: i32| <[f64; 2]>::from((f64::from(at) / 40.0).sin_cos());
        let line =
            Vec::from_iter((0..10_000).map(|at| place.moved_m(corner(at).map(|it| 530.0 * it))));
        assert!(Corridor::new(&line, 1_000).legs_near(place, 500.0).count() < 1_000, "N1048");
    }
}
