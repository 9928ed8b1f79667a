//! Finds the watched vehicles that go silent while they move. It does no I/O.
//!
//! A silence is a function of the saved fixes, and so is its ID. So whoever finds it, and however
//! often, it is one alert.

use std::collections::HashMap;

use convoy_core::{Fix, Millis, Settings, Slice, Vehicle};

use super::assessment::{Assessment, Silence, SilenceEnd};
use super::facts::{self, Tracks};
use super::grace::Graces;
use super::last_leg::{self, LEG_MS, was_driving};
use crate::board::incident::{IncidentId, Subject};

pub const OPEN_MS_MAX: Millis = 6 * 3_600_000;
/// Fixes are kept for this long before the last, to tell the speed from.
const KEPT_MS: Millis = 30_000;
/// If more than this many go silent on the move at once, and more than still report, the feed may have failed.
const OUTAGE_VEHICLES_MIN: usize = 20;
/// They then get this much longer to report again, and so many of the rest are raised after a slice.
const OUTAGE_WAIT_MS: Millis = 300_000;
const OUTAGE_RAISED_MAX: usize = 100;

/// What is known of one watched vehicle.
#[derive(Default)]
struct Watch {
    /// Its latest.
    fixes: Vec<Fix>,
    /// Those before a gap, while the later ones cannot tell if it drives.
    before_gap: Vec<Fix>,
    /// No fix before this has been missed that could matter.
    read_ms: Millis,
    /// Whether the silence after its track has been judged.
    is_judged: bool,
    /// Whether that silence waits, since it may be the feed's.
    is_held: bool,
}

impl Watch {
    /// The fixes that its silence follows. A lone fix that gets past a jammer begins no new silence,
    /// so it must neither end this one nor keep it from being raised.
    fn track(&self) -> &[Fix] {
        if self.before_gap.is_empty() { &self.fixes } else { &self.before_gap }
    }

    fn last_ms(&self) -> Option<Millis> {
        self.track().last().map(|fix| fix.time_ms)
    }

    fn heard_ms(&self) -> Option<Millis> {
        self.fixes.last().map(|fix| fix.time_ms)
    }

    /// Whether a silence after its track may yet be raised.
    fn waits(&self) -> bool {
        !self.is_judged && was_driving(self.track())
    }

    fn is_back_since(&self, time_ms: Millis) -> bool {
        self.last_ms() > Some(time_ms) && tells(self.track())
    }

    /// Takes all its fixes of a span that begins at `from_ms` and is complete up to `read_ms`.
    fn take(&mut self, settings: &Settings, fixes: &[Fix], from_ms: Millis, read_ms: Millis) {
        let before_ms = self.last_ms();
        let mut all = [&self.before_gap, &self.fixes, fixes].concat();
        if from_ms <= self.read_ms {
            self.read_ms = self.read_ms.max(read_ms);
        } else if spans(fixes, KEPT_MS) {
            // They give the speed by themselves, so what was missed before them does not matter.
            (all, self.read_ms) = (fixes.to_vec(), read_ms);
        }
        all.sort_by_key(|fix| fix.time_ms);
        all.dedup_by_key(|fix| fix.time_ms);
        let mut until_gaps = (1..all.len())
            .rev()
            .filter(|next| all[*next].time_ms - all[next - 1].time_ms > step_ms_max(settings))
            .map(|next| latest(settings, &all[..next]));
        self.fixes = latest(settings, &all).to_vec();
        let before_gap = if tells(&self.fixes) { None } else { until_gaps.find(|it| tells(it)) };
        self.before_gap = before_gap.unwrap_or_default().to_vec();
        self.is_judged &= before_ms == self.last_ms();
        self.is_held &= before_ms == self.last_ms();
    }
}

/// The end of a track, which gives its speed.
fn latest<'a>(settings: &Settings, track: &'a [Fix]) -> &'a [Fix] {
    let last_ms = track.last().map(|fix| fix.time_ms);
    let stale = track.partition_point(|fix| Some(fix.time_ms + KEPT_MS) <= last_ms);
    match &track[stale.saturating_sub(1)..] {
        // Fixes on both sides of a gap give no speed, unless they show that it has stayed put.
        kept @ [first, second, ..]
            if second.time_ms - first.time_ms > step_ms_max(settings)
                && (kept.len() > 2 || last_leg::are_apart(first, second)) =>
        {
            &kept[1..]
        }
        kept => kept,
    }
}

/// Whether these fixes are enough to tell if a vehicle drives.
fn tells(fixes: &[Fix]) -> bool {
    spans(fixes, LEG_MS) || was_driving(fixes)
}

/// What a successor carries on from.
#[derive(Clone, Default)]
pub struct Handover {
    /// From when it needs the fixes.
    pub needed_ms: Millis,
    /// The same, but for the vehicles that wait or are behind. It tells when the last look was.
    pub unjudged_ms: Millis,
    pub graces: Graces,
    /// Every silence that follows an earlier fix has been judged. What is read of its track may be too
    /// short to judge it again.
    pub judged_ms: Millis,
}

pub struct Lookout {
    watches: HashMap<Vehicle, Watch>,
    /// From when the fixes of a vehicle that has no watch yet are needed, if not only the latest.
    needed_ms: Option<Millis>,
    /// From when the fixes are needed of the silences that have not been judged.
    unjudged_ms: Millis,
    /// The end of the latest slice that had closed at its last look.
    looked_ms: Option<Millis>,
    graces: Graces,
    /// That of its predecessor's [`Handover`].
    judged_ms: Millis,
    /// Whether the cluster refuses all fixes.
    pub is_refusing: bool,
}

fn spans(fixes: &[Fix], span_ms: Millis) -> bool {
    matches!(fixes, [first, .., last] if last.time_ms - first.time_ms >= span_ms)
}

/// Fixes that are further apart than this had a silence between them, and give no speed.
fn step_ms_max(settings: &Settings) -> Millis {
    settings.gap_ms_max + settings.lateness_ms
}

/// How long before a slice's end the fixes may lie that show a later silence.
fn reach_ms(settings: &Settings) -> Millis {
    settings.gap_ms_max + KEPT_MS + step_ms_max(settings)
}

impl Lookout {
    /// One that carries on from another's [`Self::handover`].
    pub fn new(Handover { needed_ms, unjudged_ms, graces, judged_ms }: Handover) -> Self {
        Self {
            watches: HashMap::new(),
            needed_ms: Some(needed_ms),
            unjudged_ms,
            looked_ms: None,
            graces,
            judged_ms,
            is_refusing: false,
        }
    }

    /// It holds once all silences up to a slice are on record.
    pub fn handover(&self, settings: &Settings, slice: Slice) -> Handover {
        let behind = self.behind(settings, slice).map(|(_, read_ms)| read_ms);
        let waiting = self.watches.values().filter(|it| it.waits()).filter_map(Watch::last_ms);
        let track_ms = reach_ms(settings) - settings.gap_ms_max;
        let judged_ms = behind
            .chain(waiting)
            .fold(self.unjudged_ms + track_ms, Millis::min)
            .max(self.judged_ms);
        let (unjudged_ms, graces) = (self.unjudged_ms, self.graces.clone());
        Handover { needed_ms: judged_ms - track_ms, unjudged_ms, graces, judged_ms }
    }

    /// Follows these vehicles and no others. New ones are followed from `from_ms` on.
    pub fn watch<'a>(&mut self, vehicles: impl Iterator<Item = &'a Vehicle>, from_ms: Millis) {
        let read_ms = self.needed_ms.take().unwrap_or(from_ms);
        let mut known = std::mem::take(&mut self.watches);
        let new = || Watch { read_ms, ..Watch::default() };
        self.watches =
            vehicles.map(|it| (it.clone(), known.remove(it).unwrap_or_else(new))).collect();
    }

    /// Takes the fixes from `from_ms` on, which are complete up to `read_ms`. Nothing is learnt of a
    /// vehicle that is missing from them: its shard gave no answer.
    pub fn take(&mut self, settings: &Settings, tracks: &Tracks, from_ms: Millis, read_ms: Millis) {
        for (vehicle, fixes) in tracks {
            if let Some(watch) = self.watches.get_mut(vehicle) {
                watch.take(settings, fixes, from_ms, read_ms);
            }
        }
    }

    /// The vehicles that have not been read up to a slice's end, each with from when its fixes are missing.
    pub fn behind(
        &self,
        settings: &Settings,
        slice: Slice,
    ) -> impl Iterator<Item = (&Vehicle, Millis)> {
        let (all, end_ms) = (self.watches.iter(), settings.end_of(slice));
        all.map(|(vehicle, watch)| (vehicle, watch.read_ms)).filter(move |it| it.1 < end_ms)
    }

    /// The silences that have come to be longer than a track can bridge, each as its first assessment.
    /// Each is returned once, so the caller must see that it is recorded. `read_ms` is the end of the
    /// latest slice that has closed.
    pub fn look(&mut self, settings: &Settings, slice: Slice, read_ms: Millis) -> Vec<Assessment> {
        let end_ms = settings.end_of(slice);
        let before_ms =
            self.looked_ms.replace(read_ms).unwrap_or(self.unjudged_ms + reach_ms(settings));
        let now_ms = read_ms + settings.lateness_ms;
        self.graces.pass(settings, now_ms, read_ms - before_ms, self.is_refusing);
        self.unjudged_ms = end_ms - reach_ms(settings);
        let heard = self.watches.values().filter(|it| it.heard_ms() >= Some(end_ms)).count();
        let mut silent = Vec::new();
        for (vehicle, watch) in &mut self.watches {
            // One whose fixes are always read late is judged as far as they have been.
            let heard_from_ms = end_ms.min(watch.read_ms) - settings.gap_ms_max;
            let is_silent =
                watch.heard_ms().is_some_and(|it| it < heard_from_ms && !self.graces.cover(it))
                    && (watch.read_ms >= end_ms || self.graces.served_ms < heard_from_ms);
            if is_silent && !watch.is_judged {
                watch.is_judged =
                    watch.last_ms() < Some(self.judged_ms) || !was_driving(watch.track());
                silent.extend((!watch.is_judged).then_some((vehicle, watch)));
            }
        }
        let (mut suspect, mut found) = (0, Vec::new());
        let overdue_ms = end_ms - settings.gap_ms_max - OUTAGE_WAIT_MS;
        silent.sort_unstable_by_key(|(vehicle, watch)| (watch.last_ms(), *vehicle));
        // A successor finds the silences of many slices in one look, but they did not begin at once.
        let due = |it: &Watch| it.last_ms().map(|ms| settings.slice_of(ms + settings.gap_ms_max));
        for at_once in silent.chunk_by_mut(|a, b| due(a.1) == due(b.1)) {
            let is_outage = is_outage(suspect + at_once.len(), heard);
            for (vehicle, watch) in at_once {
                let is_suspect = is_outage || watch.is_held;
                suspect += usize::from(is_suspect);
                watch.is_held = is_suspect
                    && (watch.last_ms() >= Some(overdue_ms) || found.len() >= OUTAGE_RAISED_MAX);
                watch.is_judged = !watch.is_held;
                if watch.is_judged {
                    found.push(first_assessment(settings, slice, vehicle, watch.track()));
                }
            }
        }
        found
    }

    /// Why an open silence ends now, if it does.
    pub fn end_of(
        &self,
        settings: &Settings,
        slice: Slice,
        id: &IncidentId,
        silence: &Silence,
    ) -> Option<SilenceEnd> {
        let Some(watch) = self.watches.get(&id.vehicle) else { return Some(SilenceEnd::Unwatched) };
        if watch.is_back_since(silence.last_fix_ms) {
            return Some(SilenceEnd::Reported);
        }
        ((slice - id.born) * settings.slice_ms >= OPEN_MS_MAX).then_some(SilenceEnd::TimedOut)
    }
}

fn is_outage(silent: usize, heard: usize) -> bool {
    silent > OUTAGE_VEHICLES_MIN.max(heard)
}

fn first_assessment(
    settings: &Settings,
    slice: Slice,
    vehicle: &Vehicle,
    track: &[Fix],
) -> Assessment {
    let (last, members) = (track[track.len() - 1], [vehicle.clone()]);
    let leg = [(vehicle.clone(), last_leg::of(track).to_vec())].into();
    let born = settings.slice_of(last.time_ms + settings.gap_ms_max);
    Assessment {
        incident: IncidentId { born, vehicle: vehicle.clone(), subject: Subject::Silent },
        slice,
        raised: slice,
        raised_at: Some(last.point),
        called: slice,
        place: last.point,
        concern: None,
        silence: Some(Silence { last_fix_ms: last.time_ms, ended: None }),
        motion: facts::motion(&leg, &members, last.time_ms),
        others_near: None,
        reasons: Vec::new(),
        earlier: Vec::new(),
        ruling: None,
        bygone: None,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use convoy_core::Point;

    use super::*;

    /// Vehicles report every 10 s until 100 s. Nobody looks during some slices, and then a successor
    /// does. Returns the silences that are found, each with the slice in which it is.
    fn found(settings: Settings, speeds_mps: &[f64], unseen: Range<Slice>) -> Vec<(Slice, String)> {
        let vehicles = Vec::from_iter((0..speeds_mps.len()).map(|it| format!("v{it}").into()));
        let saved = |from_ms: Millis, slice: Slice| -> Tracks {
            let track = |speed: &f64| {
                let times = (0..=10.min(slice + 4)).filter(|tens| tens * 10_000 >= from_ms);
                let place = |tens| Point::from_degrees(0.0, speed * 10.0 * tens as f64 / 111_195.0);
                times.map(|it| Fix::new(it * 10_000, place(it))).collect()
            };
            vehicles.iter().cloned().zip(speeds_mps.iter().map(track)).collect()
        };
        let (mut handover, mut found) = (Handover::default(), Vec::new());
        let mut lookout = Lookout::new(handover.clone());
        for slice in (0..70).filter(|slice| !unseen.contains(slice)) {
            if slice == unseen.end {
                lookout = Lookout::new(handover.clone());
            }
            let (from_ms, end_ms) = (settings.start_of(slice - 5), settings.end_of(slice));
            lookout.watch(vehicles.iter(), from_ms);
            lookout.take(&settings, &saved(from_ms, slice), from_ms, end_ms);
            if let Some(from_ms) = lookout.behind(&settings, slice).map(|it| it.1).min() {
                lookout.take(&settings, &saved(from_ms, slice), from_ms, end_ms);
            }
            found.extend(
                lookout
                    .look(&settings, slice, end_ms)
                    .iter()
                    .map(|it| (slice, it.incident.to_string())),
            );
            handover = lookout.handover(&settings, slice);
        }
        found
    }

    /// Vehicles each have a speed, and report every 10 s until a time. Each slice has a new coordinator.
    /// Returns the slice in which each silence is first found.
    fn found_by_successors(vehicles: &[(f64, Slice)]) -> HashMap<Vehicle, Slice> {
        let (settings, mut handover) = (Settings::default(), Handover::default());
        let mut found = HashMap::new();
        for slice in 0..70 {
            let track = |(number, &(speed, last)): (usize, &(f64, Slice))| {
                let place = |tens| Point::from_degrees(0.0, speed * 10.0 * tens as f64 / 111_195.0);
                let fixes = (0..=last.min(slice + 1)).map(|it| Fix::new(it * 10_000, place(it)));
                let needed = fixes.filter(|fix| fix.time_ms >= handover.needed_ms);
                (format!("v{number}").into(), needed.collect())
            };
            let tracks: Tracks = vehicles.iter().enumerate().map(track).collect();
            let (mut lookout, end_ms) = (Lookout::new(handover.clone()), settings.end_of(slice));
            lookout.watch(tracks.keys(), end_ms);
            lookout.take(&settings, &tracks, handover.needed_ms, end_ms);
            for silence in lookout.look(&settings, slice, end_ms) {
                found.entry(silence.incident.vehicle).or_insert(slice);
            }
            handover = lookout.handover(&settings, slice);
        }
        found
    }

    #[test]
    fn parked_vehicles_are_no_failure_of_the_feed() {
        let vehicles = [vec![(20.0, 10)], vec![(0.0, 10); 300]].concat();
        assert_eq!(found_by_successors(&vehicles), [("v0".into(), 16)].into());
    }

    #[test]
    fn a_successor_does_not_take_the_silences_of_many_slices_for_a_failure_of_the_feed() {
        let vehicles = Vec::from_iter((0..100).map(|number| (20.0, 10 + number / 10)));
        let due = (0..100).map(|number| (format!("v{number}").into(), 16 + number / 10));
        assert_eq!(found_by_successors(&vehicles), due.collect());
    }

    #[test]
    fn a_successor_does_not_take_held_silences_for_a_break() {
        let found = found_by_successors(&[(20.0, 10); 30]);
        assert_eq!((found.len(), BTreeSet::from_iter(found.into_values())), (30, [46].into()));
    }

    #[test]
    fn only_a_vehicle_that_was_moving_is_missed() {
        assert_eq!(found(Settings::default(), &[20.0, 0.5], 0..0), [(16, "silent-16-v0".into())]);
    }

    /// A watch that has taken fixes at these seconds, each so many metres east.
    fn watch(seconds: impl IntoIterator<Item = i64>, east_m: impl Fn(f64) -> f64) -> Watch {
        let point = |second| Point::from_degrees(0.0, east_m(second as f64) / 111_195.0);
        let fixes = Vec::from_iter(seconds.into_iter().map(|it| Fix::new(it * 1_000, point(it))));
        let mut watch = Watch::default();
        watch.take(&Settings::default(), &fixes, 0, Millis::MAX);
        watch
    }

    #[test]
    fn a_successor_reads_back_until_it_has_all_that_a_verdict_needs() {
        for (span_s, is_behind) in [(10, true), (30, false)] {
            let mut watch = watch([], |_| 0.0);
            watch.read_ms = 0;
            let fixes = [100, 100 + span_s].map(|it| Fix::new(it * 1_000, Point::default()));
            watch.take(&Settings::default(), &fixes, 100_000, 200_000);
            assert_eq!(watch.read_ms < 200_000, is_behind);
        }
    }

    #[test]
    fn a_lone_fix_does_not_end_a_silence() {
        let is_back = |later: &[i64], speed: f64| {
            watch([0, 10].iter().chain(later).copied(), |it| speed * it).is_back_since(10_000)
        };
        assert!(!is_back(&[400], 20.0) && !is_back(&[400, 401], 20.0));
        assert!(is_back(&[400, 405], 20.0) && is_back(&[400, 410], 0.0) && is_back(&[90], 20.0));
        assert!(is_back(&[400, 520], 0.0) && !is_back(&[400, 520], 20.0));
    }

    /// So many vehicles drive until 100 s, and are later heard at these tens of seconds. Nobody looks
    /// during some slices, and then a successor does. Returns the slices in which the silences are born.
    fn born_despite(count: usize, later: &[Slice], unseen: Range<Slice>) -> Vec<Slice> {
        let (settings, mut handover) = (Settings::default(), Handover::default());
        let (mut lookout, mut found) = (Lookout::new(handover.clone()), BTreeSet::new());
        for slice in (0..90).filter(|slice| !unseen.contains(slice)) {
            let saved = |from_ms: Millis| -> Tracks {
                let times = (0..=10).chain(later.iter().copied());
                let times = times.filter(|it| *it <= slice + 4 && it * 10_000 >= from_ms);
                let fix = |it| Fix::new(it * 10_000, Point::from_degrees(0.0, 0.002 * it as f64));
                let track = Vec::from_iter(times.map(fix));
                (0..count).map(|it| (format!("v{it}").into(), track.clone())).collect()
            };
            if slice == unseen.end {
                lookout = Lookout::new(handover.clone());
            }
            let (from_ms, end_ms) = (settings.start_of(slice - 5), settings.end_of(slice));
            lookout.watch(saved(0).keys(), from_ms);
            lookout.take(&settings, &saved(from_ms), from_ms, end_ms);
            if let Some(from_ms) = lookout.behind(&settings, slice).map(|it| it.1).min() {
                lookout.take(&settings, &saved(from_ms), from_ms, end_ms);
            }
            found.extend(lookout.look(&settings, slice, end_ms).into_iter().map(|it| it.incident));
            handover = lookout.handover(&settings, slice);
        }
        found.into_iter().map(|it| it.born).collect()
    }

    #[test]
    fn a_lone_fix_does_not_cancel_a_silence_that_has_yet_to_be_raised() {
        for unseen in [0..0, 12..32, 12..50, 35..35] {
            for count in [1, 30] {
                for later in [&[30][..], &[25, 40]] {
                    let born = born_despite(count, later, unseen.clone());
                    assert_eq!(born, vec![16; count], "{unseen:?} {later:?}");
                }
            }
        }
        assert_eq!(born_despite(1, &[30, 31], 12..32), [37]);
        // The first fix of a slow tracker that is back.
        assert_eq!(born_despite(1, &Vec::from_iter((38..99).step_by(6)), 12..28), [0; 0]);
    }

    #[test]
    fn many_silences_at_once_are_all_raised_in_the_end_even_by_a_successor() {
        for unseen in [0..0, 18..18, 30..33, 47..47] {
            let found = found(Settings::default(), &[20.0; 250], unseen.clone());
            assert_eq!(BTreeSet::from_iter(found.iter().map(|it| &it.1)).len(), 250);
            let slices = found.chunk_by(|a, b| a.0 == b.0).map(|it| (it[0].0, it.len()));
            // A successor finds again what was raised beside those still held. The sentry drops that.
            let expected: &[_] = match unseen.end {
                47 => &[(46, 100), (47, 100), (48, 100), (49, 50)],
                _ => &[(46, 100), (47, 100), (48, 50)],
            };
            assert_eq!(Vec::from_iter(slices), expected);
        }
    }

    #[test]
    fn a_short_failure_of_the_feed_raises_only_the_vehicle_that_stays_silent() {
        let vehicles = Vec::from_iter((0..100).map(|it| format!("v{it}").into()));
        let (settings, mut lookout, mut found) =
            (Settings::default(), Lookout::new(Handover::default()), Vec::new());
        let fix =
            |tens: i64| Fix::new(tens * 10_000, Point::from_degrees(0.0, 0.002 * tens as f64));
        for slice in 0..70 {
            let track = |again| (0..=slice + 1).filter(move |it| *it < 10 || *it >= again).map(fix);
            let again = [999].into_iter().chain((30..34).cycle());
            let tracks = vehicles.iter().cloned().zip(again.map(|it| track(it).collect()));
            lookout.watch(vehicles.iter(), 0);
            lookout.take(&settings, &tracks.collect(), 0, settings.end_of(slice));
            found.extend(lookout.look(&settings, slice, settings.end_of(slice)));
        }
        assert_eq!(Vec::from_iter(found.iter().map(|it| &it.incident.vehicle)), ["v0"]);
    }

    #[test]
    fn a_silence_is_found_once_although_the_shards_still_have_its_last_fixes() {
        let settings = Settings { gap_ms_max: 30_000, ..Settings::default() };
        assert_eq!(found(settings, &[20.0], 0..0), [(13, "silent-13-v0".into())]);
    }

    #[test]
    fn after_a_stop_of_the_cluster_a_vehicle_gets_time_to_report_again() {
        let (settings, vehicles) = (Settings::default(), ["back".into(), "gone".into()]);
        let fix =
            |tens: i64| Fix::new(tens * 10_000, Point::from_degrees(0.0, 0.002 * tens as f64));
        let (mut lookout, mut found) = (Lookout::new(Handover::default()), Vec::new());
        for slice in (0..10).chain(100..120) {
            let track = |again| (0..=slice).filter(move |it| *it < 10 || *it >= again).map(fix);
            let tracks = vehicles.iter().cloned().zip([103, 999].map(|it| track(it).collect()));
            lookout.watch(vehicles.iter(), 0);
            lookout.take(&settings, &tracks.collect(), 0, settings.end_of(slice));
            found.extend(lookout.look(&settings, slice, settings.end_of(slice)));
        }
        assert_eq!(Vec::from_iter(found.iter().map(|it| &it.incident.vehicle)), ["gone"]);
    }

    /// Two vehicles drive. One is cut off at 100 s, and the other is heard in all slices but the deaf
    /// ones. In those the cluster refuses fixes, or else nobody looks. Returns the silences, each with
    /// the slice in which it is first found.
    fn found_round(
        deaf: &[Range<Slice>],
        refuses: bool,
        has_successors: bool,
    ) -> Vec<(Vehicle, Slice)> {
        let (settings, vehicles) = (Settings::default(), ["back".into(), "gone".into()]);
        let is_deaf = |slice: &Slice| deaf.iter().any(|it| it.contains(slice));
        // Its fixes are 40 s late, so it is heard again only a while after each deaf time.
        let is_saved = |tens: &Slice| (0..4).all(|back| !is_deaf(&(tens - back)));
        let fix = |it: i64| Fix::new(it * 10_000, Point::from_degrees(0.0, 0.002 * it as f64));
        let (mut lookout, mut found) = (Lookout::new(Handover::default()), Vec::new());
        for slice in (0..99).filter(|it| refuses || !is_deaf(it)) {
            let track = |last: Slice| (0..=last.min(slice)).filter(is_saved).map(fix).collect();
            let tracks = vehicles.iter().cloned().zip([999, 10].map(track)).collect();
            lookout.watch(vehicles.iter(), 0);
            lookout.take(&settings, &tracks, 0, settings.end_of(slice));
            lookout.is_refusing = is_deaf(&slice);
            let silences = lookout.look(&settings, slice, settings.end_of(slice));
            found.extend(silences.into_iter().map(|it| (it.incident.vehicle, slice)));
            if has_successors {
                lookout = Lookout::new(lookout.handover(&settings, slice));
            }
        }
        found.dedup_by(|a, b| a.0 == b.0);
        found
    }

    #[test]
    fn a_time_in_which_the_cluster_took_no_fixes_is_nobodys_silence() {
        // A short outage, two in a row, and full disks.
        let stories = [
            ([12..17, 0..0], false, 24),
            ([12..21, 22..36], false, 42),
            ([12..60, 0..0], true, 66),
        ];
        for (deaf, refuses, slice) in stories {
            for has_successors in [false, true] {
                let found = found_round(&deaf, refuses, has_successors);
                assert_eq!(found, [("gone".into(), slice)], "{deaf:?} {has_successors}");
            }
        }
    }

    #[test]
    fn a_vehicle_whose_fixes_are_always_read_late_is_judged_as_far_as_they_go() {
        let (settings, vehicles) = (Settings::default(), ["gone".into(), "going".into()]);
        let fix = |it: i64| Fix::new(it * 10_000, Point::from_degrees(0.0, 0.002 * it as f64));
        let (mut lookout, mut found) = (Lookout::new(Handover::default()), Vec::new());
        for slice in 9..60 {
            let track = |last: Slice| (0..=last.min(slice - 9)).map(fix).collect();
            let tracks = vehicles.iter().cloned().zip([10, 999].map(track)).collect();
            lookout.watch(vehicles.iter(), 0);
            lookout.take(&settings, &tracks, 0, settings.end_of(slice - 9));
            let silences = lookout.look(&settings, slice, settings.end_of(slice));
            found.extend(silences.iter().map(|it| (slice, it.incident.to_string())));
        }
        assert_eq!(found, [(25, "silent-16-gone".into())]);
    }

    #[test]
    fn a_successor_does_not_judge_again_from_the_end_of_a_track() {
        let (settings, vehicles) = (Settings::default(), ["parked".into()]);
        let east = |it| if it == 30 { 80.0 / 111_195.0 } else { 0.0 };
        let fix = |it: i64| Fix::new(it * 10_000, Point::from_degrees(0.0, east(it)));
        let mut handover = Handover::default();
        for slice in 30..70 {
            let (from_ms, end_ms) = (handover.needed_ms, settings.end_of(slice));
            let track = (0..=30).map(fix).filter(|it| it.time_ms >= from_ms).collect();
            let mut lookout = Lookout::new(handover);
            lookout.watch(vehicles.iter(), end_ms);
            lookout.take(&settings, &[(vehicles[0].clone(), track)].into(), from_ms, end_ms);
            assert_eq!(lookout.look(&settings, slice, end_ms), [], "{slice}");
            handover = lookout.handover(&settings, slice);
        }
    }

    #[test]
    fn rounds_that_are_always_slow_still_raise_a_silence() {
        let slow = Vec::from_iter((4..33).map(|it| 3 * it..3 * it + 2));
        assert!(found_round(&slow, false, false).contains(&("gone".into(), 35)));
    }

    #[test]
    fn a_successor_finds_the_same_silence_whenever_it_takes_over() {
        for (first, length) in (0..25).flat_map(|first| [0, 2, 30].map(|length| (first, length))) {
            let found = found(Settings::default(), &[20.0, 0.5], first..first + length);
            assert_eq!(
                BTreeSet::from_iter(found.into_iter().map(|it| it.1)),
                ["silent-16-v0".to_owned()].into()
            );
        }
    }
}
