//! True thefts and honest stays from a seed, judged by the truck's true path.
//!
//! Each story draws a yard, a tracker and the instants of its events. The tracker has any rate, phase, delay and
//! noise, may go off with the engine, may be jammed, and may send its backlog later. The plan comes at any instant.

use std::ops::Range;

use convoy_core::{Fix, Millis, Settings};
use convoy_triage::{Local, Machine};
use rand::prelude::*;

use super::stage::{Orders, Story, breaches, normal, place, way};
use super::{planned, quality};

const STORIES: u64 = 1_500;
/// When each truck comes to stand. It has been driving since the start.
const PARKS_S: f64 = 400.0;
const PULL_MPS2: f64 = 1.0;
/// A tracker with a backlog sends it in this time.
const UPLOAD_S: f64 = 1.0;

/// A truck that drives east into a place, stands there, and drives off west or east.
struct Trip {
    east_m: f64,
    north_m: f64,
    mps: f64,
    leaves_s: f64,
    /// 1 for east, and -1 for back the way it came.
    onward: f64,
}

impl Trip {
    fn draw(random: &mut StdRng, [east_m, north_m]: [f64; 2], leaves_s: f64) -> Self {
        let (mps, onward) = (random.random_range(5.0..15.0), *[-1.0, 1.0].choose(random).unwrap());
        Self { east_m, north_m, mps, leaves_s, onward }
    }

    fn at(&self, s: f64) -> [f64; 2] {
        let gone_m = |s: f64| {
            let pulled_s = s.clamp(0.0, self.mps / PULL_MPS2);
            PULL_MPS2 * pulled_s * pulled_s / 2.0 + self.mps * (s - pulled_s).max(0.0)
        };
        let way_m = self.onward * gone_m(s - self.leaves_s) - gone_m(PARKS_S - s);
        [self.east_m + way_m, self.north_m]
    }
}

#[derive(Debug)]
struct Tracker {
    every_s: f64,
    phase_s: f64,
    delay_s: f64,
    noise_m: f64,
    /// When it takes no fixes.
    off_s: Range<f64>,
    /// When it has no network. It may store those fixes, and send them at the end.
    jammed_s: Range<f64>,
    has_backlog: bool,
    /// By how much its last fix before `off_s` is wrong.
    thrown_m: [f64; 2],
}

impl Tracker {
    fn draw(random: &mut StdRng) -> Self {
        let every_s = *[1.0, 2.0, 5.0, 10.0, 15.0, 20.0, 25.0, 30.0, 30.0].choose(random).unwrap();
        Self {
            every_s,
            phase_s: random.random_range(0.0..every_s),
            delay_s: random.random_range(0.0..45.0),
            noise_m: random.random_range(1.0..5.0),
            off_s: 0.0..0.0,
            jammed_s: 0.0..0.0,
            has_backlog: false,
            thrown_m: [0.0; 2],
        }
    }

    /// The seconds of its fixes.
    fn seconds(&self, until_s: f64) -> impl Iterator<Item = f64> {
        let all = (0..).map(|count| self.phase_s + self.every_s * f64::from(count));
        all.take_while(move |s| *s < until_s).filter(|s| !self.off_s.contains(s))
    }

    /// The second of its first fix from an instant on.
    fn next_s(&self, s: f64) -> f64 {
        s + (self.phase_s - s).rem_euclid(self.every_s)
    }

    fn record(&self, local: &mut Local, trip: &Trip, until_s: f64, seed: u64) {
        let (settings, to_ms) = (Settings::default(), |s: f64| (1e3 * s) as Millis);
        for s in self.seconds(until_s) {
            // Each fix has its own noise, whichever others are sent.
            let mut random = StdRng::seed_from_u64(seed << 32 | to_ms(s) as u64);
            let is_last = s < self.off_s.start && s + self.every_s >= self.off_s.start;
            let (truth, thrown) = (trip.at(s), if is_last { self.thrown_m } else { [0.0; 2] });
            let seen = [0, 1].map(|it| truth[it] + thrown[it] + self.noise_m * normal(&mut random));
            let fix = Fix::new(to_ms(s), place(seen));
            let at_ms = match self.jammed_s.contains(&s) {
                true if self.has_backlog => to_ms(self.jammed_s.end + UPLOAD_S),
                true => continue,
                false => to_ms(s + self.delay_s),
            };
            match at_ms < settings.close_of(settings.slice_of(fix.time_ms)) {
                true => local.fixes.add(b"v0", [(fix, at_ms)]),
                false => local.fixes.add_kept(b"v0", fix, at_ms),
            }
        }
    }
}

/// A square around the origin.
struct Yard {
    half_m: i32,
}

impl Yard {
    fn draw(random: &mut StdRng) -> Self {
        Self { half_m: random.random_range(30..300) }
    }

    /// A place in it, at least 15 m from the fence.
    fn spot(&self, random: &mut StdRng) -> [f64; 2] {
        let most_m = f64::from(self.half_m - 15);
        [(); 2].map(|()| random.random_range(-most_m..most_m))
    }

    fn edges(&self) -> [(&'static str, [i32; 4]); 1] {
        [("yard", [-1, -1, 1, 1].map(|it| it * self.half_m))]
    }

    fn secured(&self) -> Orders {
        planned(&self.edges(), |it| it.secure_zones = vec!["yard".into()])
    }
}

/// A span of which as many last seconds as minutes.
fn span_s(random: &mut StdRng, most_s: f64) -> f64 {
    most_s.powf(random.random())
}

fn throw_m(random: &mut StdRng) -> [f64; 2] {
    let (north, east) = random.random_range(0.0..std::f64::consts::TAU).sin_cos();
    let far_m = 80.0 * span_s(random, 10.0);
    [east * far_m, north * far_m]
}

/// The rules that are broken, if the orders come at an instant. With odd seeds, triage restarts after each slice.
fn raised(
    mut local: Local,
    orders: Orders,
    planned_s: f64,
    until_s: f64,
    seed: u64,
) -> Vec<String> {
    let before = Orders { is_watched: seed % 4 >= 2, plan: None, ..orders.clone() };
    let story = Story::new(0, way(&[]), before).then(planned_s as i64, orders);
    let mut entries = Vec::new();
    for slice in 0..until_s as i64 / 10 {
        entries.extend(story.take(&mut local, slice));
        if seed % 2 == 1 {
            let saved = postcard::to_stdvec(&local.machine().save(true)).unwrap();
            let saved = postcard::from_bytes(&saved).unwrap();
            *local.machine() = Machine::load([saved], Default::default());
        }
    }
    breaches(&entries).into_iter().map(|it| it.1).collect()
}

struct Case {
    orders: Orders,
    planned_s: f64,
    trip: Trip,
    tracker: Tracker,
}

impl Case {
    fn raises(&self, rule: &str, seed: u64) -> bool {
        let Tracker { off_s, jammed_s, .. } = &self.tracker;
        let last_s = [self.trip.leaves_s, self.planned_s, off_s.end, jammed_s.end];
        let until_s = last_s.into_iter().fold(0.0, f64::max) + 260.0;
        let mut local = Local::new(&Settings::default(), -1);
        self.tracker.record(&mut local, &self.trip, until_s + 60.0, seed);
        raised(local, self.orders.clone(), self.planned_s, until_s, seed).contains(&rule.into())
    }
}

/// The seeds for which a story is judged wrongly.
fn wrong(is_right: impl Fn(&mut StdRng, u64) -> bool) -> Vec<u64> {
    (0..STORIES).filter(|seed| !is_right(&mut StdRng::seed_from_u64(*seed), *seed)).collect()
}

fn assert_rate(name: &str, wrong: &[u64]) {
    println!("{name}: seeds {wrong:?}");
    quality::assert_as_stated(&[(name, wrong.len(), STORIES as usize)]);
}

/// A truck parks in its yard, where its tracker takes at least one fix, and is driven off under its plan.
/// A tracker that does not miss a fix after that one takes a second, since one alone may be wild.
fn theft(random: &mut StdRng, sleeps: bool) -> Case {
    let (yard, mut tracker) = (Yard::draw(random), Tracker::draw(random));
    let seen_s = tracker.next_s(PARKS_S) + span_s(random, 300.0) - 0.9;
    let stays_s = 2.0 * tracker.every_s.max(8.0) + span_s(random, 900.0);
    let (leaves_s, spot) = (seen_s + stays_s, yard.spot(random));
    if sleeps {
        tracker.off_s = seen_s..leaves_s + span_s(random, 60.0);
    }
    if random.random() {
        tracker.jammed_s = leaves_s..leaves_s + span_s(random, 600.0);
    }
    let planned_s = (leaves_s - span_s(random, leaves_s) + 1.0).floor();
    Case { orders: yard.secured(), planned_s, trip: Trip::draw(random, spot, leaves_s), tracker }
}

#[test]
fn every_theft_from_a_yard_raises_exit_with_or_without_its_backlog() {
    let missed = [false, true].map(|sleeps| {
        wrong(|random, seed| {
            let mut case = theft(random, sleeps);
            [false, true].into_iter().all(|has_backlog| {
                case.tracker.has_backlog = has_backlog;
                case.raises("exit", seed)
            })
        })
    });
    assert_eq!(missed, [[0; 0]; 2]);
}

#[test]
fn a_wild_last_fix_hides_as_many_thefts_as_stated_and_a_backlog_hides_no_more() {
    let missed = wrong(|random, seed| {
        let mut case = theft(random, true);
        // The one before the wild fix is in the yard too.
        case.tracker.off_s.start += case.tracker.every_s;
        case.tracker.thrown_m = throw_m(random);
        let is_raised = case.raises("exit", seed);
        case.tracker.has_backlog = true;
        case.raises("exit", seed) && is_raised
    });
    assert_rate("wild-fix-hides-theft", &missed);
}

#[test]
fn a_truck_that_stays_in_its_yard_raises_no_exit() {
    let invented = wrong(|random, seed| {
        let mut case = theft(random, seed % 3 > 0);
        case.trip.onward = 0.0;
        case.tracker.has_backlog = random.random();
        case.tracker.thrown_m = if random.random() { throw_m(random) } else { [0.0; 2] };
        !case.raises("exit", seed)
    });
    assert_eq!(invented, [0; 0]);
}

/// It parks 50 to 500 m outside, may have a wild last fix in any direction, sleeps, and drives on.
#[test]
fn a_truck_that_parks_beside_its_yard_raises_as_many_exits_as_stated() {
    let invented = wrong(|random, seed| {
        let mut case = theft(random, true);
        let half_m = f64::from(case.orders.zones[0].1[2]);
        case.trip.north_m = half_m + random.random_range(50.0..500.0);
        case.tracker.has_backlog = random.random();
        case.tracker.thrown_m = throw_m(random);
        !case.raises("exit", seed)
    });
    assert_rate("wild-fix-makes-exit", &invented);
}

/// It was 30 m outside up to five minutes before its plan, and has a gap that begins at any time after it sets off.
#[test]
fn a_truck_that_left_before_its_plan_raises_as_many_exits_as_stated() {
    let invented = wrong(|random, seed| {
        let mut case = theft(random, false);
        let (half_m, trip) = (f64::from(case.orders.zones[0].1[2]), &case.trip);
        let mut seconds = (trip.leaves_s as i32..).map(f64::from);
        let out_s = seconds.find(|s| trip.at(*s)[0].abs() > half_m + 30.0).unwrap();
        case.planned_s = out_s + random.random_range(0.0..300.0_f64).ceil();
        let gap_s = out_s + random.random_range(0.0..300.0);
        case.tracker.jammed_s = gap_s..gap_s + span_s(random, 600.0);
        case.tracker.has_backlog = random.random();
        let is_raised = case.raises("exit", seed);
        // Two fixes outside before the plan leave no doubt.
        let is_plain = case.planned_s.min(gap_s) > out_s + 2.0 * case.tracker.every_s.max(8.0);
        assert!(!(is_plain && is_raised), "seed {seed}");
        !is_raised
    });
    assert_rate("exit-before-plan", &invented);
}

/// A truck stops in a depot that is none of its stop zones, and its tracker goes off with the engine.
fn halt(random: &mut StdRng, limit_s: f64, stands_s: f64) -> Case {
    let (yard, mut tracker) = (Yard::draw(random), Tracker::draw(random));
    let orders = planned(&yard.edges(), |it| it.stop_ms_max = Some(1_000 * limit_s as Millis));
    let (leaves_s, spot) = (PARKS_S + stands_s, yard.spot(random));
    // It is seen to slow down. One that falls silent at speed raises `silent` or `dark`.
    let seen_s = tracker.next_s(PARKS_S) + tracker.every_s.max(10.0) + span_s(random, 100.0);
    tracker.off_s = seen_s..leaves_s + random.random_range(0.0..40.0);
    Case { orders, planned_s: 0.0, trip: Trip::draw(random, spot, leaves_s), tracker }
}

#[test]
fn a_stop_is_raised_by_its_length_though_the_tracker_goes_off() {
    let wrong = wrong(|random, seed| {
        let limit_s = random.random_range(300.0..900.0_f64).round();
        // The first fix at the place and the first after it blur a stop's length.
        let (long_s, short_s) = (limit_s + 60.0 + span_s(random, 600.0), limit_s - 90.0);
        halt(random, limit_s, long_s).raises("stop", seed)
            && !halt(random, limit_s, short_s).raises("stop", seed)
    });
    assert_eq!(wrong, [0; 0]);
}

#[test]
fn a_theft_is_raised_though_a_second_tracker_stays_in_the_yard() {
    let missed = wrong(|random, seed| {
        let case = theft(random, false);
        let until_s = case.trip.leaves_s + 900.0;
        let mut local = Local::new(&Settings::default(), -1);
        case.tracker.record(&mut local, &case.trip, until_s + 60.0, seed);
        let (stays, other) = (Trip { onward: 0.0, ..case.trip }, Tracker::draw(random));
        other.record(&mut local, &stays, until_s + 60.0, !seed);
        let raised = raised(local, case.orders, case.planned_s, until_s, seed);
        raised.iter().any(|it| it == "exit" || it == "leap")
    });
    assert_eq!(missed, [0; 0]);
}

/// Three in a hundred of its fixes are 80 m to 8 km off, for half an hour, while it stands or drives.
#[test]
fn wild_fixes_pass_for_a_second_tracker_as_often_as_stated() {
    let invented = wrong(|random, seed| {
        let (tracker, leaves_s) = (Tracker::draw(random), random.random_range(400.0..1_800.0));
        let trip = Trip::draw(random, [0.0; 2], leaves_s);
        let mut local = Local::new(&Settings::default(), -1);
        let mut was_wild = false;
        for s in tracker.seconds(1_860.0) {
            // Two in a row of a slow tracker are a leap by themselves.
            was_wild = !was_wild && random.random_ratio(3, 100);
            let far = f64::from(was_wild) * span_s(random, 10.0);
            let (truth, thrown) = (trip.at(s), throw_m(random));
            let seen = [0, 1].map(|it| truth[it] + far * thrown[it] + 3.0 * normal(random));
            let fix = Fix::new((1e3 * s) as Millis, place(seen));
            local.fixes.add(b"v0", [(fix, fix.time_ms)]);
        }
        !raised(local, planned(&[], |_| {}), 0.0, 1_800.0, seed).contains(&"leap".into())
    });
    assert_rate("wild-fixes-make-leap", &invented);
}
