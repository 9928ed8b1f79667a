//! Cleaning, positions and slack for one vehicle.

use convoy_core::geo::{LAT_E7_MAX, METRES_PER_E7};
use convoy_core::{Fix, Point, Segment, Settings};
use convoy_detect::track::{Path, clean, segment};

/// Fixes on a meridian, from seconds and metres north.
fn fixes(steps: &[(f64, f64)]) -> Vec<Fix> {
    let fix = |&(time_s, north_m): &(f64, f64)| {
        let lat_e7 = (north_m / METRES_PER_E7).round() as i32;
        Fix::new((time_s * 1e3).round() as i64, Point { lat_e7, lon_e7: 1 })
    };
    steps.iter().map(fix).collect()
}

/// Metres north and metres of slack, at 100 s and at 110 s.
fn ends(settings: Settings, steps: &[(f64, f64)]) -> Option<[(i64, i64); 2]> {
    let segment = segment(&settings, 10, Path::Straight, &fixes(steps))?;
    Some([0, 1].map(|end| {
        let share = f64::from(segment.slack[end]) / f64::from(Segment::SLACK_FULL);
        let north_m = f64::from(segment.ends[end].lat_e7) * METRES_PER_E7;
        (north_m.round() as i64, (share * settings.radius_m).round() as i64)
    }))
}

fn kept(settings: Settings, steps: &[(f64, f64)]) -> Vec<i64> {
    clean(&settings, &fixes(steps)).iter().map(|fix| fix.time_ms / 1_000).collect()
}

#[test]
fn a_steady_drive_has_no_slack() {
    let steps = [(60.0, 0.0), (90.0, 600.0), (120.0, 1200.0), (150.0, 1800.0)];
    assert_eq!(ends(Settings::default(), &steps), Some([(800, 0), (1000, 0)]));
}

#[test]
fn slack_follows_the_sharper_bend_and_stops_at_the_radius() {
    // Velocities of 18, 20 and 0 m/s over 20 s each: A is 1 m/s².
    let steps = [(79.0, 0.0), (99.0, 360.0), (119.0, 760.0), (139.0, 760.0)];
    let radius = |radius_m| Settings { radius_m, ..Settings::default() };
    assert_eq!(ends(radius(60.0), &steps).map(|ends| ends.map(|end| end.0)), Some([380, 580]));
    let slack_m = |settings: Settings| {
        let slack = segment(&settings, 10, Path::Straight, &fixes(&steps)).unwrap().slack;
        slack.map(|steps| (f64::from(steps) / 65_535.0 * settings.radius_m * 10.0).round() / 10.0)
    };
    assert_eq!(slack_m(radius(60.0)), [9.5, 49.5]);
    assert_eq!(slack_m(radius(30.0)), [9.5, 30.0]);
}

#[test]
fn a_leg_bridges_the_longest_gap_and_no_more() {
    for gap_s in [65.0, 20.0] {
        let settings = Settings { gap_ms_max: gap_s as i64 * 1_000, ..Settings::default() };
        assert!(ends(settings, &[(95.0, 0.0), (95.0 + gap_s, 0.0)]).is_some());
        assert!(ends(settings, &[(95.0, 0.0), (95.001 + gap_s, 0.0)]).is_none());
    }
}

#[test]
fn dead_reckoning_lasts_its_longest_and_no_more() {
    for reckon_s in [35.0, 12.0] {
        let settings = Settings { reckon_ms_max: reckon_s as i64 * 1_000, ..Settings::default() };
        assert!(ends(settings, &[(70.0, 0.0), (110.0 - reckon_s, 0.0)]).is_some());
        assert!(ends(settings, &[(70.0, 0.0), (109.999 - reckon_s, 0.0)]).is_none());
    }
    assert!(ends(Settings::default(), &[(100.0, 0.0)]).is_none());
}

#[test]
fn dead_reckoning_takes_its_velocity_over_five_seconds() {
    let slow = [(90.0, -50.0), (94.0, 0.0), (97.0, 9.0), (99.0, 10.0)];
    assert_eq!(ends(Settings::default(), &slow), Some([(12, 4), (32, 44)]));
    let fast = [(97.0, 0.0), (99.0, 40.0)];
    assert_eq!(ends(Settings::default(), &fast), Some([(60, 8), (260, 60)]));
}

#[test]
fn a_spike_goes_but_a_jump_stays() {
    let settings = Settings::default();
    let spike = [(0.0, 0.0), (10.0, 801.0), (20.0, 0.0), (30.0, 0.0)];
    assert_eq!(kept(settings, &spike), [0, 20, 30]);
    // All are judged before any is dropped, so a last fix that follows a spike is one too.
    assert_eq!(kept(settings, &spike[..3]), [0]);
    assert_eq!(kept(settings, &[(0.0, 0.0), (10.0, 801.0)]), [0]);
    assert_eq!(kept(settings, &[(0.0, 0.0), (10.0, 799.0)]), [0, 10]);
    assert_eq!(kept(settings, &[(0.0, 0.0), (10.0, 801.0), (20.0, 801.0)]), [0, 10, 20]);
    assert_eq!(
        kept(Settings { speed_mps_max: 30.0, ..settings }, &[(0.0, 0.0), (10.0, 401.0)]),
        [0]
    );
}

#[test]
fn only_the_worst_of_a_glitch_goes() {
    let off = |metres| [(0.0, 0.0), (5.0, 0.0), (10.0, metres), (15.0, 0.0), (20.0, 0.0)];
    assert_eq!(kept(Settings::default(), &off(84.0)), [0, 5, 10, 15, 20]);
    assert_eq!(kept(Settings::default(), &off(86.0)), [0, 5, 15, 20]);
    assert_eq!(kept(Settings::default(), &off(400.0)), [0, 5, 15, 20]);
}

#[test]
fn positions_cross_the_antimeridian_and_stay_on_the_map() {
    let fix = |time_s: i64, lat_e7, lon_e7| Fix::new(time_s * 1_000, Point { lat_e7, lon_e7 });
    let view = [fix(90, LAT_E7_MAX - 1_000, 1_799_998_500), fix(100, LAT_E7_MAX, 1_799_999_500)];
    let end = segment(&Settings::default(), 10, Path::Straight, &view).unwrap().ends[1];
    assert_eq!(end, Point { lat_e7: LAT_E7_MAX, lon_e7: -1_799_999_500 });
}

/// At 22 m/s, with a fix every 30 s. The corner is at the origin, and is reached at 100 s.
#[test]
fn a_position_is_bent_towards_a_sharp_corner_and_towards_no_other() {
    let start = |path, turn_degrees: f64| {
        let fix = |time_s: i64| {
            let (sin, cos) =
                if time_s < 100 { (0.0, 1.0) } else { turn_degrees.to_radians().sin_cos() };
            let e7 = |share: f64| (22.0 * (time_s - 100) as f64 * share / METRES_PER_E7) as i32;
            Fix::new(time_s * 1_000, Point { lat_e7: e7(cos), lon_e7: e7(sin) })
        };
        let segment = segment(&Settings::default(), 10, path, &[55, 85, 115, 145].map(fix));
        segment.unwrap().ends[0].distance_m(Point::default()).round()
    };
    assert_eq!([Path::Straight, Path::Cornered].map(|path| start(path, 90.0)), [233.0, 81.0]);
    for turn_degrees in [0.0, 30.0] {
        assert_eq!(start(Path::Cornered, turn_degrees), start(Path::Straight, turn_degrees));
    }
}

/// A vehicle turns by 30° between fixes, which is no corner.
#[test]
fn a_position_is_bent_towards_a_long_curve() {
    const RADIUS_M: f64 = 1_450.0;
    let fix = |time_s: i64| {
        let (sin, cos) = (25.0 * (time_s - 100) as f64 / RADIUS_M).sin_cos();
        let [lat_e7, lon_e7] = [sin, 1.0 - cos].map(|it| (RADIUS_M * it / METRES_PER_E7) as i32);
        Fix::new(time_s * 1_000, Point { lat_e7, lon_e7 })
    };
    let [straight_m, bent_m] = [Path::Straight, Path::Cornered].map(|path| {
        let segment = segment(&Settings::default(), 10, path, &[55, 85, 115, 145].map(fix));
        segment.unwrap().ends[0].distance_m(Point::default())
    });
    assert!(bent_m < straight_m - 10.0, "{bent_m} m off, and {straight_m} m on the line");
}
