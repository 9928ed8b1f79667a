//! Cleaning, positions and slack for one vehicle.

use convoy_core::geo::{LAT_E7_MAX, METRES_PER_E7};
use convoy_core::{Fix, Point, Segment, Settings};
use convoy_detect::track::{Judgement, clean, segment};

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
    let segment = segment(&settings, 10, Judgement::First, &fixes(steps))?;
    Some([0, 1].map(|end| {
        let share = f64::from(segment.slack[end]) / f64::from(Segment::STEPS_A_RADIUS);
        let north_m = f64::from(segment.ends[end].lat_e7) * METRES_PER_E7;
        (north_m.round() as i64, (share * settings.radius_m).round() as i64)
    }))
}

fn kept(settings: Settings, steps: &[(f64, f64)]) -> Vec<i64> {
    clean(&settings, &fixes(steps)).iter().map(|fix| fix.time_ms / 1_000).collect()
}

#[test]
fn an_end_has_slack_for_its_time_from_the_fixes() {
    // A pace of 20 + 1 m/s, and a doubt of 10 s × 20 s, times a span of 30 s, over 800 s².
    let steps = [(60.0, 0.0), (90.0, 600.0), (120.0, 1200.0), (150.0, 1800.0)];
    assert_eq!(ends(Settings::default(), &steps), Some([(800, 158), (1000, 158)]));
    let steps = [(90.0, 600.0), (100.0, 800.0), (110.0, 1000.0)];
    assert_eq!(ends(Settings::default(), &steps), Some([(800, 11), (1000, 11)]));
}

#[test]
fn a_missing_fix_widens_the_mean_beyond_what_any_steady_tracker_gets() {
    let reach_m = |times_s: &[f64]| {
        let view = fixes(&Vec::from_iter(times_s.iter().map(|&time_s| (time_s, 15.0 * time_s))));
        let found = segment(&Settings::default(), 10, Judgement::Second, &view).unwrap();
        Segment::reach_m(60.0, found.slack[2])
    };
    assert!(reach_m(&[35.0, 65.0, 95.0, 125.0, 155.0]) < 80.0);
    assert_eq!(reach_m(&[35.0, 65.0, 125.0, 155.0]), 300.0);
}

#[test]
fn slack_stops_at_its_most() {
    let (small, steps) =
        (Settings { radius_m: 1.0, ..Settings::default() }, [(60.0, 0.0), (120.0, 1200.0)]);
    let found = segment(&small, 10, Judgement::First, &fixes(&steps)).unwrap();
    assert_eq!(found.slack, Segment::SLACK_MAX);
    assert_eq!(found.slack.map(|slack| Segment::reach_m(1.0, slack)), [16.0, 16.0, 5.0]);
}

#[test]
fn the_mean_is_35_s_before_the_end_and_15_s_once_the_slice_is_judged_for_good() {
    // The run starts late, so the earlier positions are reckoned backwards.
    let view = fixes(&[(95.0, 950.0), (105.0, 1050.0), (115.0, 1150.0)]);
    let north_m = |settings: Settings, judgement| {
        let mean = segment(&settings, 10, judgement, &view).unwrap().mean;
        (f64::from(mean.lat_e7) * METRES_PER_E7).round()
    };
    assert_eq!(north_m(Settings::default(), Judgement::First), 750.0);
    assert_eq!(north_m(Settings::default(), Judgement::Second), 950.0);
    assert_eq!(north_m(Settings::default().with_first_rule(), Judgement::First), 950.0);
}

#[test]
fn a_jump_counts_from_the_end_of_a_leg() {
    let jumps = |steps: &[(f64, f64)]| {
        segment(&Settings::default(), 10, Judgement::First, &fixes(steps)).unwrap().jumps
    };
    assert_eq!(jumps(&[(70.0, 9e3), (80.0, 9e3), (90.0, 0.0), (120.0, 0.0)]), 1);
    assert_eq!(jumps(&[(80.0, 9e3), (90.0, 0.0), (120.0, 0.0)]), 0);
    assert_eq!(jumps(&[(70.0, 0.0), (75.0, 0.0), (80.0, 9e3), (90.0, 0.0), (120.0, 0.0)]), 0);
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
    // Its pace is that of its first 7 s, 8.4 + 1 m/s. The end's doubt is 11 s × 16 s, over 15 s.
    assert_eq!(ends(Settings::default(), &slow), Some([(12, 11), (32, 111)]));
    let fast = [(97.0, 0.0), (99.0, 40.0)];
    assert_eq!(ends(Settings::default(), &fast), Some([(60, 11), (260, 200)]));
}

#[test]
fn a_spike_goes_but_a_jump_stays() {
    let settings = Settings::default();
    let spike = [(0.0, 0.0), (10.0, 801.0), (20.0, 0.0), (30.0, 0.0)];
    assert_eq!(kept(settings, &spike), [0, 20, 30]);
    assert_eq!(kept(settings, &spike[..3]), [0, 20]);
    assert_eq!(kept(settings, &[(0.0, 0.0), (10.0, 801.0)]), [0]);
    assert_eq!(kept(settings, &[(0.0, 0.0), (10.0, 799.0)]), [0, 10]);
    assert_eq!(kept(settings, &[(0.0, 0.0), (10.0, 801.0), (20.0, 801.0)]), [0, 10, 20]);
    assert_eq!(
        kept(Settings { speed_mps_max: 30.0, ..settings }, &[(0.0, 0.0), (10.0, 401.0)]),
        [0]
    );
}

#[test]
fn a_true_fix_after_stale_ones_stays() {
    let stale = |time_s: f64| if (44.0..=48.0).contains(&time_s) { 40.0 } else { time_s };
    let steps = Vec::from_iter((0..=56).step_by(4).map(f64::from).map(|it| (it, 14.0 * stale(it))));
    assert_eq!(kept(Settings::default(), &steps).last_chunk(), Some(&[52, 56]));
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
    let end = segment(&Settings::default(), 10, Judgement::First, &view).unwrap().ends[1];
    assert_eq!(end, Point { lat_e7: LAT_E7_MAX, lon_e7: -1_799_999_500 });
}

/// At 22 m/s round a right angle, one vehicle with a fix every second and one with a fix every 30 s.
#[test]
fn a_slow_tracker_misses_a_corner_but_its_mean_does_not() {
    let fix = |time_s: i64| {
        let e7 = (22.0 * (time_s - 100) as f64 / METRES_PER_E7) as i32;
        Fix::new(time_s * 1_000, Point { lat_e7: e7.min(0), lon_e7: e7.max(0) })
    };
    let [fast, slow] = [1, 30].map(|interval_s| {
        let view = Vec::from_iter((25..180).step_by(interval_s).map(fix));
        segment(&Settings::default(), 10, Judgement::Second, &view).unwrap()
    });
    assert!(fast.ends[0].distance_m(slow.ends[0]) > 230.0);
    assert!(fast.mean.distance_m(slow.mean) < 50.0, "{}", fast.mean.distance_m(slow.mean));
    assert_eq!(fast.slack, [48, 48, 0]);
}
