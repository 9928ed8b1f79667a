//! How a group moves, from its members' fixes.

use convoy_core::evidence::{Course, Tracks};
use convoy_core::{Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Below this, a heading would be noise.
const HEADING_KMH_MIN: f64 = 3.0;
/// Members whose velocities differ by more cannot stay together for long.
const ALIKE_MPS_MAX: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Motion {
    pub speed_kmh: u32,
    /// Clockwise from north. A group that stands has none.
    pub heading_deg: Option<u32>,
    /// Between the two members that are furthest apart.
    pub length_m: u32,
}

fn offset_m(course: &Course, origin: Point, time_ms: Millis) -> [f64; 2] {
    let (offset, ahead_ms) = (origin.offset_m(course.fix.point), time_ms - course.fix.time_ms);
    [0, 1].map(|axis| offset[axis] + course.velocity[axis] * ahead_ms as f64 / 1000.0)
}

fn median(mut values: Vec<f64>) -> f64 {
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

/// `None` if no member has two fixes. The length is that at `time_ms`.
pub fn motion(tracks: &Tracks, members: &[Vehicle], time_ms: Millis) -> Option<Motion> {
    let courses = members.iter().filter_map(|member| Course::of(tracks.get(member)?, time_ms));
    let courses: Vec<Course> = courses.collect();
    let origin = courses.first()?.fix.point;
    // The drift of parked vehicles has no common direction, so it cancels.
    let [east, north] =
        [0, 1].map(|axis| median(courses.iter().map(|it| it.velocity[axis]).collect()));
    let speed_kmh = (east * east + north * north).sqrt() * 3.6;
    let heading_deg = (east.atan2(north).to_degrees() + 360.0).round() as u32 % 360;
    let offsets: Vec<_> = courses.iter().map(|it| offset_m(it, origin, time_ms)).collect();
    let gaps =
        offsets.iter().flat_map(|a| offsets.iter().map(|b| (a[0] - b[0]).hypot(a[1] - b[1])));
    Some(Motion {
        speed_kmh: speed_kmh.round() as u32,
        heading_deg: (speed_kmh >= HEADING_KMH_MIN).then_some(heading_deg),
        length_m: gaps.fold(0.0, f64::max).round() as u32,
    })
}

/// Whether a chain of steps of up to `radius_m` joins all the members that have a course.
pub(crate) fn are_together(
    tracks: &Tracks,
    members: &[Vehicle],
    time_ms: Millis,
    radius_m: f64,
) -> bool {
    let courses = members.iter().filter_map(|member| Course::of(tracks.get(member)?, time_ms));
    let courses: Vec<Course> = courses.collect();
    let mut apart =
        Vec::from_iter(courses.iter().map(|it| offset_m(it, courses[0].fix.point, time_ms)));
    let mut reached = Vec::from_iter(apart.pop());
    while let Some([east, north]) = reached.pop() {
        reached.extend(apart.extract_if(.., |it| (it[0] - east).hypot(it[1] - north) <= radius_m));
    }
    apart.is_empty()
}

/// Whether the members that have a course all go about one way, at about one speed.
pub(crate) fn move_alike(tracks: &Tracks, members: &[Vehicle], time_ms: Millis) -> bool {
    let courses = members.iter().filter_map(|member| Course::of(tracks.get(member)?, time_ms));
    let all = Vec::from_iter(courses.map(|it| it.velocity));
    all.iter().all(|a| all.iter().all(|b| (a[0] - b[0]).hypot(a[1] - b[1]) <= ALIKE_MPS_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;
    use convoy_core::Fix;

    #[test]
    fn members_that_report_at_different_instants_are_compared_at_one() {
        let members = ["a0", "a1", "a2", "a3", "a4"].map(Vehicle::from);
        let track = |(member, vehicle): (i64, &Vehicle)| {
            let fix = |time_s: i64| {
                let west_m = (20 * time_s - 25 * member) as f64;
                Fix::new(time_s * 1000, Point::from_degrees(0.0, -west_m / 111_195.0))
            };
            (vehicle.clone(), (member * 7..100).step_by(30).map(fix).collect())
        };
        let tracks = (0..).zip(&members).map(track).collect();
        let expected = Motion { speed_kmh: 72, heading_deg: Some(270), length_m: 100 };
        assert_eq!(motion(&tracks, &members, 50_000), Some(expected));
        assert_eq!(motion(&Tracks::new(), &members, 50_000), None);
    }
}
