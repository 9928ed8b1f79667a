//! What a census says of input that is too coarse or skewed to show a group.

use convoy_core::{Fix, Point, Settings};
use convoy_formats::Census;

use crate::support::{NOON_MS, Row, batch_of, traffic};

fn notes(mut rows: Vec<Row>) -> String {
    rows.sort_by_key(|it| it.1.time_ms);
    let mut census = Census::judging(Settings::default(), |_, _, _| true);
    census.add(&[batch_of(&rows)]);
    String::from_iter(census.to_string().lines().skip(1))
}

/// A truck that drives east at 20 m/s, and stands for the third minute of every five.
fn drive(every_s: i64) -> Vec<Row> {
    let row = |at_s: i64| {
        let driven_s = at_s / 300 * 240 + (at_s % 300).min(120) + (at_s % 300 - 180).max(0);
        let point = Point { lat_e7: 340_000_000, lon_e7: -1_182_000_000 + 2_167 * driven_s as i32 };
        let time_ms = NOON_MS + at_s * 1000;
        ("truck".into(), Fix::new(time_ms, point), time_ms + 1000)
    };
    (0..900 / every_s).map(|step| row(step * every_s)).collect()
}

#[test]
fn sound_tracks_get_no_note() {
    assert_eq!(notes(traffic(300, 60)), "");
    for every_s in [1, 5, 30] {
        assert_eq!(notes(drive(every_s)), "", "{every_s} s");
    }
}

#[test]
fn a_coarse_grid_a_fast_clock_and_restamped_copies_are_each_named() {
    for every_s in [2, 5, 30] {
        let mut coarse = drive(every_s);
        coarse.iter_mut().for_each(|it| it.1.point.lon_e7 -= it.1.point.lon_e7 % 10_000);
        assert!(notes(coarse).contains("steps of 92 m"), "{every_s} s");

        let mut ahead = drive(every_s);
        ahead.iter_mut().for_each(|it| it.1.time_ms += 18_000);
        assert!(notes(ahead).contains("received 17 s before"), "{every_s} s");

        let mut copies = drive(every_s);
        for (at, (_, fix, received_ms)) in copies.iter_mut().enumerate() {
            fix.time_ms += 300 + at as i64 * 1_237 % 4_700;
            *received_ms = fix.time_ms;
        }
        assert!(notes([drive(every_s), copies].concat()).contains("come twice"), "{every_s} s");
    }
}

#[test]
fn counts_of_seconds_that_may_be_times_of_day_are_named() {
    let from = |first_s: i64| {
        let mut rows = drive(5);
        for (_, fix, received_ms) in &mut rows {
            fix.time_ms += first_s * 1000 - NOON_MS;
            *received_ms = fix.time_ms;
        }
        notes(rows)
    };
    assert!(from(123_519).contains("--date-column"));
    assert_eq!(from(0), "");
}
