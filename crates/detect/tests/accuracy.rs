//! Convoys and near misses at the edge of what their fixes show.

use std::f64::consts::TAU;

use convoy_core::{Fix, Point, ReceivedBatch, Settings};
use convoy_detect::local::Local;
use rand::prelude::*;
use serde_json::Value;

#[path = "../../../tests/quality.rs"]
mod quality;

const START_S: i64 = 1_780_000_000;

/// The fixes of vehicles with such trackers, which are at `place_m` east and north for each member and second.
fn rows_of(
    intervals_s: &[usize],
    span_s: usize,
    mut place_m: impl FnMut(f64, f64) -> [f64; 2],
) -> Vec<(usize, Fix)> {
    let mut rows = Vec::new();
    for (member, &interval_s) in intervals_s.iter().enumerate() {
        for time_s in (7 * member % interval_s..span_s).step_by(interval_s) {
            let [lon, lat] = place_m(member as f64, time_s as f64).map(|it| 1.0 + it / 111_195.0);
            let time_ms = 1_000 * (START_S + time_s as i64);
            rows.push((member, Fix::new(time_ms, Point::from_degrees(lat, lon))));
        }
    }
    rows
}

fn events(rows: Vec<(usize, Fix)>) -> Vec<Value> {
    late_events(rows, |_| 0)
}

/// The events of fixes that arrive after their member's delay.
fn late_events(mut rows: Vec<(usize, Fix)>, delay_ms: impl Fn(usize) -> i64) -> Vec<Value> {
    rows.sort_by_key(|(member, fix)| fix.time_ms + delay_ms(*member));
    let (settings, mut lines) = (Settings::default(), Vec::new());
    let mut local = Local::new(settings, 2, settings.closed_at(rows[0].1.time_ms) + 1);
    for (member, fix) in rows {
        let mut batch = ReceivedBatch::default();
        let received_ms = fix.time_ms + delay_ms(member);
        batch.push(format!("m{member}").as_bytes(), &fix, received_ms).unwrap();
        local.seal(settings.closed_at(received_ms));
        local.ingest(&[batch]);
    }
    for slice in local.next()..settings.slice_of(local.latest_saved_ms().unwrap()) {
        local.seal(slice);
        local.detect_under(&local.plan(2), 2, |_| {}).write_lines(&settings, &mut lines);
    }
    serde_json::Deserializer::from_slice(&lines).into_iter().map(Result::unwrap).collect()
}

fn events_of(
    intervals_s: &[usize],
    span_s: usize,
    place_m: impl FnMut(f64, f64) -> [f64; 2],
) -> Vec<Value> {
    events(rows_of(intervals_s, span_s, place_m))
}

fn starts(events: &[Value]) -> usize {
    events.iter().filter(|event| event["type"] == "group.started").count()
}

/// The place so far along a road north that swings to either side and back once in a wave.
fn winding(swing_degrees: f64, wave_m: f64) -> impl Fn(f64) -> [f64; 2] {
    let step = |at: &mut [f64; 2], metre: u32| {
        let heading = swing_degrees.to_radians() * (TAU * f64::from(metre) / wave_m).sin();
        *at = [at[0] + heading.sin(), at[1] + heading.cos()];
        Some(*at)
    };
    let road = Vec::from_iter((0..20_000).scan([0.0; 2], step));
    move |along_m| road[along_m as usize]
}

#[test]
fn noise_hides_no_column_with_gaps_of_50_m_from_frequent_trackers() {
    for seed in 0..20 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let events = events_of(&[1 + seed as usize % 5; 5], 300, |member, time_s| {
            [0.0, 20.0 * time_s + 50.0 * member].map(|it| it + rng.random_range(-8.0..8.0))
        });
        assert_eq!(starts(&events), 1, "seed {seed}");
    }
}

#[test]
fn a_winding_road_makes_no_convoy_of_a_column_with_wide_gaps() {
    let reported = |intervals_s: [usize; 5], gap_m: f64| {
        let on_road = |wave_m: u32| {
            let road = winding(70.0, wave_m.into());
            starts(&events_of(&intervals_s, 600, |member, time_s| {
                road(18.0 * time_s + gap_m * member)
            }))
        };
        (1_500..3_500).step_by(200).map(on_road).sum::<usize>()
    };
    for (intervals_s, wide_m) in [([3, 30, 3, 30, 3], 80.0), ([20; 5], 80.0), ([30; 5], 90.0)] {
        assert_eq!([55.0, wide_m].map(|it| reported(intervals_s, it)), [10, 0], "{intervals_s:?}");
    }
}

#[test]
fn trackers_that_start_at_a_placeholder_or_drift_there_are_suspect() {
    for (from_m, apart_m) in [(0.0, 0.0), (500.0, 0.0), (0.0, 3.0), (500.0, 3.0)] {
        let events = events_of(&[10; 5], 400, |member, time_s| {
            [member * f64::max(from_m - 5.0 * time_s, apart_m), 0.0]
        });
        let start = events.iter().find(|event| event["type"] == "group.started").unwrap();
        assert_eq!(start["suspect"] == true, apart_m == 0.0, "from {from_m} m to {apart_m} m");
    }
}

/// A convoy that drives straight on for so long, while one tracker loses the fixes in a span.
fn with_a_hole(span_s: usize, hole_s: std::ops::Range<i64>) -> Vec<Value> {
    let mut rows = rows_of(&[30; 5], span_s, |member, time_s| [0.0, 20.0 * time_s + 30.0 * member]);
    rows.retain(|(member, fix)| *member > 0 || !hole_s.contains(&(fix.time_ms / 1_000 - START_S)));
    events(rows)
}

/// The second at which the first event of a type comes.
fn second_of(events: &[Value], kind: &str) -> i64 {
    let event = events.iter().find(|event| event["type"] == kind).unwrap();
    10 * event["slice"].as_i64().unwrap() + 10 - START_S
}

/// The second at which a seed's convoy is reported, if it is. It has been together from the start.
fn start_of_a_convoy(seed: u64, loss: f64) -> Option<i64> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let rates_s = [1..=5, 1..=30, 12..=20, 30..=30].choose(rng).unwrap().clone();
    let intervals_s = [(); 5].map(|()| rng.random_range(rates_s.clone()));
    let delays_ms = [(); 5].map(|()| rng.random_range(0..45_000));
    let road = winding(rng.random_range(0.0..70.0), rng.random_range(500.0..3_500.0));
    let speed_mps = rng.random_range(8.0..25.0);
    let gap_m = rng.random_range(20.0..50.0);
    let mut rows = rows_of(&intervals_s, 400, |member, time_s| {
        road(speed_mps * time_s + gap_m * member).map(|it| it + rng.random_range(-6.0..6.0))
    });
    rows.retain(|_| !rng.random_bool(loss));
    let events = late_events(rows, |member| delays_ms[member]);
    (starts(&events) > 0).then(|| second_of(&events, "group.started"))
}

#[test]
fn convoys_are_missed_or_late_as_often_as_stated() {
    const SEEDS: usize = 300;
    let [whole, lossy] = [0.0, 0.05].map(|loss| {
        let starts_s = Vec::from_iter((0..SEEDS as u64).map(|seed| start_of_a_convoy(seed, loss)));
        // Its last tracker is first heard after up to 30 s.
        let late = starts_s.iter().flatten().filter(|&&start_s| start_s > 30 + 180 + 20).count();
        (starts_s.iter().filter(|it| it.is_none()).count(), late)
    });
    quality::assert_as_stated(&[
        ("convoy-missed", whole.0, SEEDS),
        ("convoy-late", whole.1, SEEDS),
        ("lossy-convoy-missed", lossy.0, SEEDS),
        ("lossy-convoy-late", lossy.1, SEEDS),
    ]);
}

#[test]
fn a_member_that_is_unheard_harms_its_convoy_as_often_as_stated() {
    assert_eq!(starts(&with_a_hole(310, 0..0)), 1);
    assert_eq!(starts(&with_a_hole(900, 300..360)), 1);
    let start_s = |hole_s| second_of(&with_a_hole(600, hole_s), "group.started");
    // Each of these loses one fix, two or four, at one of three times.
    let holes_s = |from_s: i64| {
        let lengths_s = move |at_s: i64| [30, 60, 120].map(|length_s| at_s..at_s + length_s);
        [from_s, from_s + 30, from_s + 60].into_iter().flat_map(lengths_s)
    };
    let missed = holes_s(90).filter(|it| starts(&with_a_hole(310, it.clone())) == 0).count();
    let late = holes_s(90).filter(|it| start_s(it.clone()) > start_s(0..0) + 20).count();
    let twice = holes_s(300).filter(|it| starts(&with_a_hole(900, it.clone())) != 1).count();
    quality::assert_as_stated(&[
        ("hole-missed", missed, 9),
        ("hole-late", late, 9),
        ("hole-new-id", twice, 9),
    ]);
}

/// Whether two columns of three on winding roads, 100 m apart, are reported.
fn parallel_roads_are_reported(wave_m: u32) -> bool {
    let road = winding(70.0, wave_m.into());
    let events = events_of(&[30; 6], 600, |member, time_s| {
        let [east_m, north_m] = road(20.0 * time_s + 15.0 * (member % 3.0));
        [east_m + 100.0 * (member / 3.0).floor(), north_m]
    });
    starts(&events) > 0
}

/// Whether a column is that opens a gap of 120 m every two minutes.
fn a_recurring_gap_is_reported(interval_s: usize) -> bool {
    let events = events_of(&[interval_s; 5], 600, |member, time_s| {
        let lag_m = 90.0 * (TAU * (time_s % 120.0).min(40.0) / 80.0).sin().powi(2);
        [0.0, 20.0 * time_s - 30.0 * member - if member < 3.0 { 0.0 } else { lag_m }]
    });
    starts(&events) > 0
}

/// Whether one is that is together for 150 s.
fn a_short_meeting_is_reported(interval_s: usize) -> bool {
    let events = events_of(&[interval_s; 5], 600, |member, time_s| {
        let gap_m = ((time_s - 300.0).abs() - 15.0).max(30.0);
        [0.0, 25.0 * time_s - 30.0 * member.min(3.0) - if member < 4.0 { 0.0 } else { gap_m }]
    });
    starts(&events) > 0
}

#[test]
fn near_misses_are_reported_as_often_as_stated() {
    assert!(!a_recurring_gap_is_reported(5) && !a_short_meeting_is_reported(5));
    let parallel = (500..1_500).step_by(50).filter(|&it| parallel_roads_are_reported(it)).count();
    quality::assert_as_stated(&[
        ("parallel-roads", parallel, 20),
        ("recurring-gap", (1..=30).filter(|&it| a_recurring_gap_is_reported(it)).count(), 30),
        ("short-meeting", (1..=30).filter(|&it| a_short_meeting_is_reported(it)).count(), 30),
    ]);
}

#[test]
fn frequent_bends_hide_a_convoy_with_a_slow_tracker_as_often_as_stated() {
    let is_missed = |wave_m: &u32| {
        let road = winding(70.0, (*wave_m).into());
        let place_m = |member, time_s| road(22.0 * time_s + 15.0 * member);
        assert_eq!(starts(&events_of(&[3; 5], 600, place_m)), 1);
        starts(&events_of(&[3, 3, 3, 3, 30], 600, place_m)) != 1
    };
    let missed = (500..1_500).step_by(50).filter(is_missed).count();
    quality::assert_as_stated(&[("frequent-bends", missed, 20)]);
}

#[test]
#[should_panic(expected = "G11")]
fn open_g11_a_convoy_that_scatters_ends_within_half_a_minute() {
    let events = events_of(&[5; 5], 600, |member, time_s| {
        [10.0 * (member - 2.0) * (time_s - 300.0).max(0.0), 15.0 * time_s + 30.0 * member]
    });
    assert!(second_of(&events, "group.ended") <= 340, "G11");
}
