//! Trucks that go silent, alone and together, with trackers of any rate, phase and delay.

use std::collections::BTreeSet;

use convoy_core::{Fix, Millis, Slice, Vehicle};
use convoy_triage::{Entry, IncidentKind, Local, Reason};
use rand::prelude::*;

use super::stage::{Orders, Story, in_words, off, place, seeds, way};
use super::{NEVER, motorway, planned, watched};

fn silences(entries: &[Entry]) -> impl Iterator<Item = &Entry> {
    entries.iter().filter(|it| it.kind == IncidentKind::Silent && it.raised.is_some())
}

fn slices(entries: &[Entry]) -> Vec<Slice> {
    silences(entries).map(|it| it.assessment.slice).collect()
}

/// Plays a watched truck with just these fixes, each of which arrives at once.
fn play(fixes: impl IntoIterator<Item = Fix>) -> Vec<Entry> {
    let (story, mut local) =
        (Story::new(0, motorway(), watched()), Local::new(&Default::default(), -1));
    local.fixes.add(b"v0", fixes.into_iter().map(|fix| (fix, fix.time_ms)));
    (0..150).flat_map(|slice| story.take(&mut local, slice)).collect()
}

fn east(s: i64, east_m: i64) -> Fix {
    Fix::new(1_000 * s, place([east_m as f64, 0.0]))
}

#[test]
fn lateness_does_not_decide_whether_a_gap_is_a_silence() {
    let mut counts = Vec::new();
    for gap_s in [4, 45, 65, 80, 110, 130] {
        let story = Story::new(400, off(100, 100 + gap_s, motorway()), watched());
        let mut count = 0;
        for seed in 0..20 {
            let [prompt, late] = [false, true].map(|is_late| slices(&story.play(seed, is_late)));
            assert_eq!(prompt, late, "a gap of {gap_s} s, seed {seed}");
            count += prompt.len();
        }
        counts.push(count);
    }
    assert!(counts[..2] == [0; 2] && counts[4..] == [20; 2], "{counts:?}");
}

#[test]
fn a_gap_that_is_already_over_starts_and_ends_in_one_slice() {
    let entries =
        play((0..1_600).step_by(5).filter(|s| !(101..180).contains(s)).map(|s| east(s, 20 * s)));
    assert!(matches!(&entries[..], [it] if it.raised.is_some() && it.has_ended), "{entries:?}");
}

#[test]
fn a_slow_tracker_may_miss_a_fix() {
    for every_s in [40, 60, 90, 105] {
        let driving = || (0..1_700).step_by(every_s).map(|s| east(s, 20 * s));
        let without = |missed: std::ops::Range<usize>| {
            let fixes = driving().enumerate().filter(|(index, _)| !missed.contains(index));
            slices(&play(fixes.map(|(_, fix)| fix))).len()
        };
        assert_eq!([5..5, 5..6, 5..99].map(without), [0, 0, 1], "every {every_s} s");
    }
}

#[test]
fn a_truck_that_has_only_a_plan_is_silent_as_a_watched_one_is() {
    let story = |orders| Story::new(900, off(100, 700, motorway()), orders);
    for seed in seeds() {
        let [of_watch, of_plan] =
            [watched(), planned(&[], |_| {})].map(|it| story(it).play(seed, seed % 2 == 1));
        assert_eq!((slices(&of_plan), in_words(&of_plan)), (slices(&of_watch), String::new()));
        assert_eq!(of_plan[0].assessment.priority(), 60);
        assert_eq!((silences(&of_plan).count(), of_plan.last().unwrap().has_ended), (1, true));
    }
    let ended = story(planned(&[], |_| {})).then(400, Orders::default()).play(0, false);
    let end = ended.last().unwrap().assessment.silence.unwrap().ended.unwrap();
    assert_eq!(end.1.words(), "it is no longer guarded");
}

#[test]
fn a_truck_that_is_cut_off_one_fix_after_setting_off_is_silent_at_a_low_priority() {
    let priority = |entries: &[Entry]| silences(entries).map(|it| it.assessment.priority()).max();
    let cruising = priority(&play((0..=300).step_by(30).map(|s| east(s, 14 * s))));
    for (every_s, speed_cms) in
        [15, 30].into_iter().flat_map(|it| [(it, None), (it, Some(0)), (it, Some(1_400))])
    {
        let parked = (0..=300).step_by(every_s).map(|s| east(s, 0));
        let last = Fix { speed_cms, ..east(300 + every_s as i64, 80) };
        let entries = play(parked.chain([last]));
        let owed = [(None, Some(50)), (Some(0), None), (Some(1_400), cruising)];
        assert!(owed.contains(&(speed_cms, priority(&entries))), "{every_s} s: {entries:?}");
        let is_marked = |it: &Entry| it.assessment.reasons.contains(&(Reason::MayBeParked, 0));
        assert_eq!(entries.iter().any(is_marked), speed_cms.is_none());
        // Only a sure silence stands in for `dark`.
        assert_eq!(in_words(&entries), if speed_cms == Some(1_400) { "" } else { "dark" });
    }
    let story = Story::new(500, off(335, NEVER, way(&[(300, 0, 0), (400, 1_400, 0)])), watched());
    assert!(seeds().all(|seed| slices(&story.play(seed, false)).len() == 1));
}

/// Watched trucks, of which some lose their carrier at 400 s.
struct Outage {
    trucks: usize,
    /// The first so many are cut off, for so long.
    victims: usize,
    lasts_ms: Millis,
    /// By up to how much later each of them is cut off, and for up to how much longer.
    ragged_ms: [Millis; 2],
    /// The seconds between two fixes, of which each tracker has one.
    rates_s: Vec<Millis>,
    /// Whether those drive far from the others.
    is_regional: bool,
    /// From when the last truck is jammed.
    jammed_ms: Option<Millis>,
}

fn some_rates_s(random: &mut StdRng) -> Vec<Millis> {
    let mut rates_s = vec![1, 5, 10, 15, 20, 30, 45, 60];
    rates_s.shuffle(random);
    rates_s.truncate(random.random_range(1..=4));
    rates_s
}

impl Outage {
    fn random(random: &mut StdRng) -> Self {
        let trucks = random.random_range(60..160);
        let victims = trucks * random.random_range(60..if trucks < 120 { 100 } else { 80 }) / 100;
        let lasts_ms = random.random_range(20_000..280_000);
        let (is_regional, rates_s) = (random.random(), some_rates_s(random));
        Self { trucks, victims, lasts_ms, ragged_ms: [0; 2], rates_s, is_regional, jammed_ms: None }
    }

    /// The trucks that raise a silence, each with its slice.
    fn play(&self, random: &mut StdRng) -> Vec<(Vehicle, Slice)> {
        let colleagues = Vec::from_iter((0..self.trucks).map(|it| format!("t{it:03}").into()));
        let mut local = Local::new(&Default::default(), -1);
        for (number, truck) in colleagues.iter().enumerate() {
            let is_jammed = number + 1 == self.trucks && self.jammed_ms.is_some();
            let every_s = if is_jammed { 10 } else { *self.rates_s.choose(random).unwrap() };
            let every_ms = 1_000 * every_s;
            let (phase_ms, delay_ms) =
                (random.random_range(0..every_ms), random.random_range(0..=45_000));
            let is_victim = number < self.victims;
            let north_m = random.random_range(0.0..90e3)
                + if is_victim && self.is_regional { 400e3 } else { 0.0 };
            let speed_mps = if is_jammed || random.random_ratio(3, 4) { 20.0 } else { 0.0 };
            let [later_ms, longer_ms] =
                self.ragged_ms.map(|ms| if ms == 0 { 0 } else { random.random_range(0..ms) });
            let from_ms = 400_000 + later_ms;
            let cut_off_ms = from_ms..from_ms + self.lasts_ms + longer_ms;
            let is_sent = |ms: &Millis| match self.jammed_ms.filter(|_| is_jammed) {
                Some(jammed_ms) => *ms < jammed_ms,
                None => !is_victim || !cut_off_ms.contains(ms),
            };
            let row = |ms: Millis| {
                (Fix::new(ms, place([speed_mps * ms as f64 / 1e3, north_m])), ms + delay_ms)
            };
            let times_ms = (phase_ms..1_100_000).step_by(every_ms as usize).filter(is_sent);
            local.fixes.add(Vehicle::as_bytes(truck), times_ms.map(row));
        }
        let story = Story::new(0, motorway(), Orders { colleagues, ..Orders::default() });
        let entries = Vec::from_iter((0..100).flat_map(|slice| story.take(&mut local, slice)));
        silences(&entries)
            .map(|it| (it.assessment.incident.vehicle.clone(), it.assessment.slice))
            .collect()
    }
}

#[test]
fn an_outage_of_most_trucks_raises_no_silence_at_any_rates_and_phases() {
    for seed in seeds() {
        let mut random = StdRng::seed_from_u64(seed);
        assert_eq!(Outage::random(&mut random).play(&mut random), [], "seed {seed}");
    }
}

/// Three in five of a fleet's fast and slow trackers stop within 20 s, for one to two minutes.
fn short_ragged_outage(random: &mut StdRng) -> Outage {
    let (lasts_ms, longer_ms) =
        if random.random() { (50_000, 60_000) } else { (random.random_range(50_000..110_000), 0) };
    let rates_s = [&[10, 60][..], &[5, 60], &[10, 60, 60], &[10, 30, 60], &[10, 45], &[10, 90]];
    Outage {
        trucks: 150,
        victims: 90,
        lasts_ms,
        ragged_ms: [20_000, longer_ms],
        rates_s: rates_s.choose(random).unwrap().to_vec(),
        is_regional: false,
        jammed_ms: None,
    }
}

#[test]
fn a_short_outage_raises_no_silence_though_trackers_are_back_before_slow_ones_are_missed() {
    for seed in 0..seeds().end / 3 {
        let mut random = StdRng::seed_from_u64(seed);
        assert_eq!(short_ragged_outage(&mut random).play(&mut random), [], "seed {seed}");
    }
}

#[test]
fn a_lone_jammed_truck_raises_its_silence_during_and_after_a_short_outage() {
    for seed in 0..seeds().end / 3 {
        let mut random = StdRng::seed_from_u64(seed);
        let is_regional = seed % 2 == 0;
        let first_ms = if is_regional { 400_000 } else { 460_000 };
        let jammed_ms = random.random_range(first_ms..600_000);
        let outage =
            Outage { is_regional, jammed_ms: Some(jammed_ms), ..short_ragged_outage(&mut random) };
        let raised = outage.play(&mut random);
        let due = (jammed_ms + 65_000) / 10_000;
        let is_right = |(truck, slice): &(Vehicle, Slice)| truck == "t149" && *slice <= due + 1;
        assert!(raised.iter().any(is_right), "seed {seed}: {raised:?}");
    }
}

#[test]
fn an_outage_that_lasts_raises_each_truck_that_was_driving_once() {
    for seed in 0..10 {
        let mut random = StdRng::seed_from_u64(seed);
        let outage = Outage { lasts_ms: 900_000, ..Outage::random(&mut random) };
        let raised = outage.play(&mut random);
        let trucks = BTreeSet::from_iter(raised.iter().map(|it| &it.0));
        assert!(trucks.len() == raised.len() && raised.len() > outage.victims / 2, "seed {seed}");
        assert!(raised.iter().all(|it| it.1 >= 70), "seed {seed}: {raised:?}");
    }
}

#[test]
fn an_outage_of_thousands_delays_each_silence_by_five_minutes_only() {
    let mut random = StdRng::seed_from_u64(0);
    let (trucks, victims, lasts_ms, rates_s) = (3_000, 2_000, 900_000, vec![10]);
    let raised = Outage { trucks, victims, lasts_ms, rates_s, ..Outage::random(&mut random) }
        .play(&mut random);
    let slices = BTreeSet::from_iter(raised.iter().map(|it| it.1));
    assert!(raised.len() > 1_400 && slices.iter().all(|it| (74..=76).contains(it)), "{slices:?}");
}

#[test]
fn a_lone_jammed_truck_raises_its_silence_during_an_outage_elsewhere() {
    for seed in seeds() {
        let mut random = StdRng::seed_from_u64(seed);
        // In the same region and at the same time, it has sent what the outage's trucks have.
        let is_regional = seed % 2 == 0;
        let jammed_ms =
            400_000 + if is_regional { 0 } else { random.random_range(100_000..200_000) };
        let (trucks, victims) = (120, random.random_range(70..95));
        let outage = Outage {
            trucks,
            victims,
            lasts_ms: 280_000,
            ragged_ms: [0; 2],
            rates_s: some_rates_s(&mut random),
            is_regional,
            jammed_ms: Some(jammed_ms),
        };
        let raised = outage.play(&mut random);
        let due = (jammed_ms + 65_000) / 10_000;
        let is_right =
            matches!(&raised[..], [(truck, slice)] if truck == "t119" && *slice <= due + 1);
        assert!(is_right, "seed {seed}: {raised:?}");
    }
}
