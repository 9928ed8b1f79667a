//! More stops and dark trackers at once than a slice looks into.

use std::collections::BTreeMap;

use convoy_core::{Fix, Slice, Vehicle};
use convoy_triage::Local;

use crate::stage::{Orders, Story, Way, off, place, way};
use crate::{dark_after, planned};

/// A fleet whose trackers report every 10 s.
struct Fleet {
    local: Local,
    orders: Orders,
    length_s: i64,
}

impl Fleet {
    fn new(length_s: i64, orders: Orders) -> Self {
        let mut fleet = Self { local: Local::new(&Default::default(), -1), orders, length_s };
        // A cluster that hears nobody blames no tracker.
        fleet.add("heard", &way(&[(0, 0, -9_000)]));
        fleet
    }

    fn add(&mut self, name: &str, way: &Way) {
        let fix = |s: i64| Some((Fix::new(1_000 * s, place(way(s as f64)?)), 1_000 * s));
        self.local.fixes.add(name.as_bytes(), (0..self.length_s + 60).step_by(10).filter_map(fix));
    }

    fn watch(&mut self, name: &str, way: &Way) {
        self.add(name, way);
        self.orders.colleagues.push(name.into());
    }

    /// Watched trucks switch off after 100 s, each twenty of them beside three vans.
    fn park(&mut self, trucks: i32) {
        for number in 0..trucks {
            let east_m = number / 20 * 1_000;
            let spot = way(&[(0, east_m + number % 20 * 10, 0)]);
            self.watch(&format!("a{number:04}"), &off(100, i32::MAX, spot));
            if number % 20 < 3 {
                let spot = way(&[(0, east_m + number % 20 * 70, 80)]);
                self.add(&format!("van{number}"), &spot);
            }
        }
    }

    /// The slice in which each vehicle is first raised for a breach.
    fn raised(mut self) -> BTreeMap<Vehicle, Slice> {
        let (story, mut raised) = (Story::new(0, way(&[]), self.orders), BTreeMap::new());
        for entry in (0..self.length_s / 10).flat_map(|it| story.take(&mut self.local, it)) {
            let id = entry.assessment.incident;
            if id.subject.rule().is_some() {
                raised.entry(id.vehicle).or_insert(id.born);
            }
        }
        raised
    }
}

#[test]
fn parked_trucks_neither_hide_nor_delay_a_breach_of_a_plan() {
    let limits = planned(&[], |it| [it.dark_ms_max, it.stop_ms_max] = [Some(90_000); 2]);
    let dark = off(330, 470, way(&[(0, 0, 9_000), (1_000, 20_000, 9_000)]));
    let stop =
        way(&[(0, 0, 9_000), (320, 6_400, 9_000), (460, 6_400, 9_000), (960, 16_400, 9_000)]);
    for truck in [dark, stop] {
        let [alone, beside] = [0, 1_600].map(|parked| {
            let mut fleet = Fleet::new(600, limits.clone());
            fleet.add("v0", &truck);
            fleet.park(parked);
            fleet.raised()
        });
        assert_eq!((alone.len(), &beside), (1, &alone));
    }
}

#[test]
fn thousands_that_go_dark_for_just_too_long_are_all_raised() {
    let mut fleet = Fleet::new(300, dark_after(60));
    for number in 0..4_000 {
        let road = way(&[(0, 0, 500 * number), (1_000, 20_000, 500 * number)]);
        let name = format!("a{number:04}");
        fleet.add(&name, &off(110, 170, road));
        fleet.orders.sharers.push(name.into());
    }
    assert_eq!(fleet.raised().len(), 4_000);
}

/// The vans beside `robbed` came after it, which only an inquiry shows.
#[test]
fn thousands_of_parked_trucks_delay_a_lonely_one_by_under_a_minute() {
    let [alone, beside] = [0, 3_000].map(|parked| {
        let mut fleet = Fleet::new(600, Orders::default());
        fleet.park(parked);
        fleet.watch("lonely", &off(100, i32::MAX, way(&[(0, 0, 9_000)])));
        for number in 0..3 {
            let late = off(0, 200, way(&[(0, 70 * number, 29_080)]));
            fleet.add(&format!("late{number}"), &late);
        }
        fleet.watch("robbed", &off(100, i32::MAX, way(&[(0, 0, 29_000)])));
        fleet.raised()
    });
    assert!(alone.contains_key("lonely") && alone.contains_key("robbed"), "{alone:?}");
    assert!(beside.keys().eq(alone.keys()), "{beside:?}");
    assert!(alone.iter().all(|(id, slice)| beside[id] < slice + 6), "{beside:?} {alone:?}");
}

#[test]
fn hundreds_of_stops_in_each_slice_hide_no_frozen_tracker() {
    let mut fleet = Fleet::new(400, Orders::default());
    // Each brakes gently, and its tracker holds the place. The truck's freezes with the first 600, and thaws after 100 s.
    for number in 0..2_400 {
        let (halt_s, north_m) = (200 + number / 600 * 10, 500 * number);
        let marks = [(0, -10 * halt_s), (halt_s - 20, -100), (halt_s - 10, -25), (halt_s, 0)];
        fleet.watch(&format!("van{number}"), &way(&marks.map(|(s, east_m)| (s, east_m, north_m))));
    }
    let fix = |s: i64| {
        let held_s = if (192..=290).contains(&s) { 191 } else { s };
        let point = place([20.0 * held_s as f64, -20_000.0]);
        (Fix { speed_cms: Some(2_000), ..Fix::new(1_000 * s, point) }, 1_000 * s)
    };
    fleet.local.fixes.add(b"truck", (0..460).step_by(10).map(fix));
    fleet.orders.colleagues.push("truck".into());
    assert_eq!(fleet.raised(), [("truck".into(), 26)].into());
}
