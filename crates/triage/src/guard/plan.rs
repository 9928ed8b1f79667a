//! What a dispatcher expects of a guarded vehicle.

use std::ops::Range;
use std::sync::Arc;

use convoy_core::{Alarms, Millis, Point};
use serde::{Deserialize, Serialize};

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
    /// Each corner, and how many metres along the line it is.
    corners: Arc<[(Point, u64)]>,
    pub width_m: u32,
}

impl Corridor {
    pub fn new(line: &[Point], width_m: u32) -> Self {
        let mut corners = Vec::<(Point, u64)>::new();
        for &point in line {
            let along_m = corners.last().map(|it| it.1 + it.0.distance_m(point).ceil() as u64);
            corners.push((point, along_m.unwrap_or(0)));
        }
        Self { corners: corners.into(), width_m }
    }

    pub fn line(&self) -> impl ExactSizeIterator<Item = Point> {
        self.corners.iter().map(|it| it.0)
    }

    /// Whether a place is within some part of its width.
    pub fn holds(&self, place: Point, part: f64) -> bool {
        let (reach_m, mut rest) = (part * f64::from(self.width_m) / 2.0, &self.corners[..]);
        while let [(from, along_m), (to, _), ..] = *rest {
            if place.distance_to_leg_m(from, to) <= reach_m {
                return true;
            }
            // The line needs about this long to come near. Far distances are rough, so take half.
            let clear_m = along_m + ((place.distance_m(from) - reach_m) / 2.0) as u64;
            rest = &rest[(rest.partition_point(|it| it.1 <= clear_m) - 1).max(1)..];
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn skipping_along_a_line_misses_no_leg() {
        let (mut random, mut at) = (StdRng::seed_from_u64(0), [50.0, 8.0]);
        let mut step = || {
            at = at.map(|it| it + random.random_range(-0.01..0.01));
            Point::from_degrees(at[0], at[1])
        };
        let line = Vec::from_iter((0..1_000).map(|_| step()));
        let (corridor, mut inside) = (Corridor::new(&line, 600), 0);
        for place in line.iter().map(|it| Point::from_degrees(it.lat() + 0.02, it.lon())) {
            let is_in = line.windows(2).any(|it| place.distance_to_leg_m(it[0], it[1]) <= 300.0);
            assert_eq!(corridor.holds(place, 1.0), is_in);
            inside += usize::from(is_in);
        }
        assert!((100..900).contains(&inside), "{inside}");
    }
}
