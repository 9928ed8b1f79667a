//! Finds the guarded vehicles that go silent while they move.
//!
//! A gap is judged by the fixes from before a slice's end. Those have all arrived by its close, so a
//! tracker's delay does not decide whether it is a silence. Later fixes only end it sooner.
//!
//! A silence's ID follows from its last fix. Only vehicles whose reports have begun to falter are
//! remembered; the others' fixes are all in each slice's evidence.

use std::collections::{BTreeMap, BTreeSet};

use convoy_core::evidence::{Ask, Evidence, PackedTrack, Tracks};
use convoy_core::{Fix, Millis, Settings, Vehicle};
use serde::{Deserialize, Serialize};

use crate::case::Case;
use crate::last_leg::{self, LEG_MS, was_driving};
use crate::machine::{Round, VIEW_MS};
use crate::outage::{Cause, Feed, Lapse, Pulse};
use crate::state::{State, walk};
use crate::{IncidentId, Reason, SilenceEnd, Subject, motion};

pub const OPEN_MS_MAX: Millis = 6 * 3_600_000;
/// Fixes are kept for this long before the last, to tell the speed from.
const KEPT_MS: Millis = 30_000;
/// Those in an outage get this much longer to report again.
const OUTAGE_WAIT_MS: Millis = 300_000;

/// Whether the cluster was taking fixes in the time before a slice's close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Intake {
    #[default]
    Open,
    /// Nobody saw that time, as when the cluster was down.
    Unknown,
    /// Some were refused, then or just before.
    Refusing,
    /// Nobody saw that time, and nothing had come for long. Triage [passes over](crate::Machine::pass_over) it.
    Stopped,
}

/// What a slice finds of the silences before it raises them.
#[derive(Default)]
pub struct Hearing {
    /// Those that are heard after the slice's end. If that is steadily, each has its first such fix.
    returns: BTreeMap<Vehicle, Option<Fix>>,
    /// Those of which the next slices will tell whether they are in an outage.
    undecided: BTreeSet<Vehicle>,
}

/// What is known of one guarded vehicle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// Its latest before the slice's end.
    fixes: Vec<Fix>,
    /// Those before a gap, while the later ones cannot tell if it drives.
    before_gap: Vec<Fix>,
    /// Whether the silence after its track has been judged.
    is_judged: bool,
    /// Whether that silence waits, since it may be the feed's.
    is_held: bool,
    /// Whether its tracker's own speed bears out a last leg that no other fix does.
    is_confirmed: bool,
    /// For how much longer the cluster must listen, if it has been deaf since the last fix.
    grace_ms: Option<Millis>,
}

/// Fixes that are further apart than this had a silence between them, and give no speed.
fn step_ms_max(settings: &Settings) -> Millis {
    settings.gap_ms_max + settings.lateness_ms
}

/// The longest gap that is no silence, for a tracker with such steps. A tunnel leaves one that is up to
/// two steps longer than itself, so a slow tracker gets that much more.
fn gap_ms_max(settings: &Settings, step_ms: Millis) -> Millis {
    settings.gap_ms_max + 2 * (step_ms - LEG_MS).max(0)
}

/// The end of a track, which gives its speed.
fn latest<'a>(settings: &Settings, track: &'a [Fix]) -> &'a [Fix] {
    let last_ms = track.last().map(|fix| fix.time_ms);
    let stale = track.partition_point(|fix| Some(fix.time_ms + KEPT_MS) <= last_ms);
    let first = match track {
        // It takes a third fix to show that a slow tracker stood before its last.
        [.., a, b, c]
            if (b.time_ms - a.time_ms).max(c.time_ms - b.time_ms) <= step_ms_max(settings) =>
        {
            stale.saturating_sub(1).min(track.len() - 3)
        }
        _ => stale.saturating_sub(1),
    };
    match &track[first..] {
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
    matches!(fixes, [first, .., last] if last.time_ms - first.time_ms >= LEG_MS)
        || was_driving(fixes)
}

impl Watch {
    /// The fixes that its silence follows. A lone fix that gets past a jammer begins no new silence,
    /// so it must neither end this one nor keep it from being raised.
    fn track(&self) -> &[Fix] {
        if self.before_gap.is_empty() { &self.fixes } else { &self.before_gap }
    }

    pub(crate) fn last(&self) -> Option<Fix> {
        self.track().last().copied()
    }

    fn heard_ms(&self) -> Millis {
        self.fixes.last().map_or(Millis::MIN, |fix| fix.time_ms)
    }

    fn was_driving(&self) -> bool {
        self.is_confirmed || was_driving(self.track())
    }

    fn take(&mut self, settings: &Settings, fixes: &[Fix]) {
        let (before, heard_ms) = (self.last(), self.heard_ms());
        let mut all = [&self.before_gap, &self.fixes, fixes].concat();
        all.sort_by_key(|fix| fix.time_ms);
        all.dedup_by_key(|fix| fix.time_ms);
        let mut until_gaps = (1..all.len())
            .rev()
            .filter(|next| all[*next].time_ms - all[next - 1].time_ms > step_ms_max(settings))
            .map(|next| latest(settings, &all[..next]));
        self.fixes = latest(settings, &all).to_vec();
        let before_gap = if tells(&self.fixes) { None } else { until_gaps.find(|it| tells(it)) };
        self.before_gap = before_gap.unwrap_or_default().to_vec();
        if before != self.last() {
            (self.is_judged, self.is_held, self.is_confirmed) = (false, false, false);
        }
        self.grace_ms.take_if(|_| self.fixes.last().is_some_and(|it| it.time_ms > heard_ms));
    }

    /// Time in which the cluster may have taken none of its fixes is not its silence.
    fn listen(&mut self, settings: &Settings, is_deaf: bool) {
        match &mut self.grace_ms {
            // The cluster may hear again only at the very end of the first slice that counts.
            grace_ms @ None if is_deaf => *grace_ms = Some(settings.gap_ms_max + settings.slice_ms),
            Some(left_ms) if !is_deaf => *left_ms = (*left_ms - settings.slice_ms).max(0),
            _ => {}
        }
    }

    /// How long its tracker last took between two fixes, if it reports steadily.
    fn step_ms(&self, settings: &Settings) -> Option<Millis> {
        let steps_ms =
            last_leg::leg(self.track()).windows(2).map(|it| it[1].time_ms - it[0].time_ms);
        steps_ms.max().filter(|step_ms| *step_ms <= step_ms_max(settings))
    }

    fn gap_ms_max(&self, settings: &Settings) -> Millis {
        gap_ms_max(settings, self.step_ms(settings).unwrap_or(0))
    }

    /// Whether half of that has passed.
    fn falters(&self, round: &Round) -> bool {
        self.heard_ms() < round.end_ms() - self.gap_ms_max(&round.settings) / 2
    }

    fn pulse(&self, round: &Round) -> Option<Pulse> {
        let last = self.fixes.last()?;
        Some(Pulse {
            heard_ms: last.time_ms,
            expected_ms: last.time_ms + self.step_ms(&round.settings)?,
            has_stopped: self.falters(round),
            place: last.point,
            lapse: None,
        })
    }

    /// The longest step between its latest fixes, if by the next longest it faltered there.
    fn lapse(&self, settings: &Settings) -> Option<Lapse> {
        let times_ms = || self.before_gap.iter().chain(&self.fixes).map(|fix| fix.time_ms);
        let steps = || times_ms().zip(times_ms().skip(1));
        let (heard_ms, back_ms) = steps().max_by_key(|(from_ms, to_ms)| to_ms - from_ms)?;
        let others = steps().filter(|(from_ms, _)| *from_ms != heard_ms);
        let step_ms = others.map(|(from_ms, to_ms)| to_ms - from_ms).max()?;
        let lapse = Lapse { heard_ms, expected_ms: heard_ms + step_ms, back_ms };
        (back_ms - heard_ms > gap_ms_max(settings, step_ms) / 2).then_some(lapse)
    }

    /// The first fix after its last, if with these later ones it reports steadily again.
    fn return_in(&self, settings: &Settings, later: &[Fix]) -> Option<Fix> {
        let mut ahead = self.clone();
        ahead.take(settings, later);
        let last_ms = self.last().map(|fix| fix.time_ms);
        let first = ahead.track().iter().find(|fix| Some(fix.time_ms) > last_ms);
        first.copied().filter(|_| tells(ahead.track()))
    }

    /// Whether its silence is to be judged now.
    fn is_due(&self, round: &Round) -> bool {
        !self.is_judged
            && self.heard_ms() < round.end_ms() - self.gap_ms_max(&round.settings)
            && self.grace_ms.is_none_or(|it| it == 0)
    }

    /// Whether later slices need more of it than their evidence has. `next` is its first later fix.
    fn is_needed(&self, round: &Round, next: Option<&Fix>) -> bool {
        let times_ms = Vec::from_iter(self.fixes.iter().chain(next).map(|fix| fix.time_ms));
        let is_brisk = times_ms.windows(2).all(|it| it[1] - it[0] <= VIEW_MS - KEPT_MS);
        let reports = next.is_some() && is_brisk && tells(&self.fixes);
        let is_over = self.is_judged
            && self.heard_ms() < round.end_ms() - step_ms_max(&round.settings).max(VIEW_MS);
        !reports && !is_over
    }
}

impl State {
    /// Takes the guarded vehicles' fixes.
    pub fn keep_watch(&mut self, round: &mut Round, evidence: &Evidence) {
        let is_deaf = round.intake != Intake::Open && !evidence.has_saved;
        self.head.deaf_slice = is_deaf.then_some(round.slice).or(self.head.deaf_slice);
        let open = self.alerts.keys().filter(|id| id.subject == Subject::Silent);
        let open = BTreeSet::from_iter(open.map(|id| &id.vehicle));
        let guarded =
            BTreeSet::from_iter(round.patrol.vehicles.iter().chain(&round.patrol.leaving));
        self.watches.retain(|vehicle, _| guarded.contains(vehicle));
        // The slowest tracker that stopped with them has been missed by then.
        let lapsed_from_ms = round.end_ms() - 2 * step_ms_max(&round.settings);
        self.lapses.retain(|id, it| guarded.contains(id) && it.expected_ms >= lapsed_from_ms);
        let (mut known, mut tracks) = (walk(&self.watches), walk(&evidence.tracks));
        let (mut changed, mut pulses) = (Vec::new(), Vec::new());
        for vehicle in guarded {
            let before = known(vehicle);
            let mut watch = before.cloned().unwrap_or_default();
            let seen = tracks(vehicle).map(PackedTrack::unpack).unwrap_or_default();
            let (past, later) =
                seen.split_at(seen.partition_point(|it| it.time_ms < round.end_ms()));
            if !past.is_empty() {
                watch.take(&round.settings, past);
            }
            // A flood that is refused must not hide the vehicles of a quiet shard for good.
            let is_turned_away = round.intake == Intake::Refusing
                && evidence.unreached.contains(vehicle)
                && watch.heard_ms() > round.end_ms() - round.settings.gap_ms_max - OUTAGE_WAIT_MS;
            if !watch.is_judged {
                watch.listen(&round.settings, is_deaf || is_turned_away);
            }
            if let Some(lapse) = watch.lapse(&round.settings)
                && lapse.expected_ms >= lapsed_from_ms
            {
                self.lapses.put(vehicle.clone(), lapse);
            }
            let lapse = self.lapses.get(vehicle).copied();
            pulses.extend(watch.pulse(round).map(|pulse| Pulse { lapse, ..pulse }));
            if !later.is_empty() && (open.contains(vehicle) || watch.falters(round)) {
                round
                    .hearing
                    .returns
                    .insert(vehicle.clone(), watch.return_in(&round.settings, later));
            }
            let is_needed = open.contains(vehicle) || watch.is_needed(round, later.first());
            match is_needed && !watch.fixes.is_empty() {
                true => changed.push((vehicle.clone(), Some(watch))),
                false => changed.extend(before.map(|_| (vehicle.clone(), None))),
            }
        }
        drop(known);
        for (vehicle, watch) in changed {
            match watch {
                Some(watch) => self.watches.put(vehicle, watch),
                None => _ = self.watches.remove(&vehicle),
            }
        }
        self.hold_in_outages(round, pulses);
    }

    /// Holds them as soon as they falter, since others may be back before the slowest fall due.
    fn hold_in_outages(&mut self, round: &mut Round, pulses: Vec<Pulse>) {
        let unheld = self.watches.iter().filter(|(_, it)| !it.is_judged && !it.is_held);
        let stopped = unheld.filter_map(|(vehicle, watch)| {
            Some((vehicle.clone(), watch.pulse(round).filter(|pulse| pulse.has_stopped)?))
        });
        let stopped = Vec::from_iter(stopped);
        if stopped.is_empty() {
            return;
        }
        let feed = Feed::new(pulses, round.settings.gap_ms_max / 2);
        for (vehicle, pulse) in stopped {
            match feed.cause(&pulse) {
                Cause::Own => {}
                Cause::Undecided => _ = round.hearing.undecided.insert(vehicle),
                Cause::Outage => {
                    self.watches.edit(&vehicle).expect("it has a pulse").is_held = true
                }
            }
        }
    }

    /// Whether a vehicle has gone silent on the move, and that has yet to be raised.
    pub fn awaits_silence(&self, vehicle: &Vehicle) -> bool {
        self.watches.get(vehicle).is_some_and(|it| !it.is_judged && it.was_driving())
    }

    pub fn end_silences(&self, round: &mut Round) {
        for id in self.alerts.keys().filter(|id| id.subject == Subject::Silent) {
            self.end_silence(round, id);
        }
    }

    fn end_silence(&self, round: &mut Round, id: &IncidentId) {
        let Some(last) = &self.alerts[id].last else { return };
        let Some(silence) = last.silence else { return };
        let is_guarded = round.patrol.vehicles.contains(&id.vehicle);
        let was_watched = last.reasons.iter().any(|it| matches!(it.0, Reason::Watched(_)));
        let watch = self.watches.get(&id.vehicle).filter(|it| tells(it.track()));
        let track = watch.into_iter().flat_map(Watch::track);
        let ahead = round.hearing.returns.get(&id.vehicle).into_iter().flatten();
        let later = track.chain(ahead).find(|it| it.time_ms > silence.last_fix_ms);
        let (why, place) = match later {
            _ if !is_guarded && was_watched => (SilenceEnd::Unwatched, None),
            _ if !is_guarded => (SilenceEnd::Unguarded, None),
            Some(fix) => (SilenceEnd::Reported, Some(fix.point)),
            None if (round.slice - id.born) * round.settings.slice_ms < OPEN_MS_MAX => return,
            None => (SilenceEnd::TimedOut, None),
        };
        let mut case = Case::new(round.slice, id, self.alerts[id].clone());
        case.end_silence(round, why, place);
        round.cases.insert(id.clone(), case);
    }

    /// Asks for the last fixes of the silent vehicles whose places cannot tell if they were driving.
    pub fn ask_for_speeds(&self, round: &Round) -> Ask {
        let doubtful = self.watches.iter().filter(|(_, it)| {
            it.is_due(round) && !it.was_driving() && last_leg::may_drive(it.track())
        });
        let (vehicles, times_ms): (_, Vec<_>) =
            doubtful.filter_map(|(id, it)| Some((id.clone(), it.last()?.time_ms))).unzip();
        let (first_ms, last_ms) =
            times_ms.iter().min().zip(times_ms.iter().max()).unwrap_or((&0, &0));
        let times_ms = *first_ms..last_ms + 1;
        Ask { slice: round.slice, times_ms, vehicles, with_speeds: true, ..Ask::default() }
    }

    /// Whether a gap that is already over may have been the cluster's or the feed's.
    fn excuses(&self, settings: &Settings, watch: &Watch) -> bool {
        let deaf_until_ms = self.head.deaf_slice.map(|slice| settings.close_of(slice));
        watch.is_held || watch.grace_ms.is_some() || deaf_until_ms > Some(watch.heard_ms())
    }

    /// Raises the silences that have come to be longer than a track can bridge.
    pub fn raise_silences(&mut self, round: &mut Round, with_speeds: &Tracks) {
        let within_ms = round.settings.start_of(round.slice)..round.end_ms();
        let due = self.watches.iter().filter(|(vehicle, watch)| {
            let is_back = round.hearing.returns.contains_key(*vehicle);
            watch.is_due(round)
                && round.orders(vehicle).first_guarded_ms(&within_ms).is_some()
                && !round.hearing.undecided.contains(*vehicle)
                && !(is_back && self.excuses(&round.settings, watch))
        });
        let due = Vec::from_iter(due.map(|(id, it)| (id.clone(), it.clone())));
        let overdue_ms = round.end_ms() - round.settings.gap_ms_max - OUTAGE_WAIT_MS;
        for (vehicle, mut watch) in due {
            let last = watch.last().expect("a watch has a fix");
            let mut given = with_speeds.get(&vehicle).into_iter().flatten();
            let with_speed = given.find(|it| it.time_ms == last.time_ms && it.speed_cms.is_some());
            watch.is_confirmed |= with_speed.is_some_and(last_leg::says_it_drives);
            // One wild last fix looks the same as setting off, unless the tracker gives its speed.
            let may_have_set_off = with_speed.is_none() && last_leg::may_drive(watch.track());
            let is_silent = watch.was_driving() || may_have_set_off;
            let waits = watch.is_held && last.time_ms >= overdue_ms;
            if is_silent && !waits {
                self.raise_silence(round, &vehicle, &watch, last);
            }
            watch.is_judged = !(is_silent && waits);
            watch.is_held &= !watch.is_judged;
            self.watches.put(vehicle, watch);
        }
    }

    fn raise_silence(&self, round: &mut Round, vehicle: &Vehicle, watch: &Watch, last: Fix) {
        let born = round.settings.slice_of(last.time_ms + round.settings.gap_ms_max);
        let id = IncidentId { born, vehicle: vehicle.clone(), subject: Subject::Silent };
        // An earlier release may have raised it.
        if self.alerts.contains_key(&id) {
            return;
        }
        let mut case = Case::of_silence(round.slice, &id, last);
        let leg = [(vehicle.clone(), last_leg::of(watch.track()).to_vec())].into();
        case.assessment.motion = motion(&leg, std::slice::from_ref(vehicle), last.time_ms);
        case.may_be_parked = !watch.was_driving();
        // It stands in for `dark`, which has a breach's points. A watch has enough of its own.
        let ranked_ms = case.breach_ms(round).unwrap_or(round.end_ms());
        if watch.was_driving() && !round.rules.at(ranked_ms).tags(vehicle).watched {
            case.alert.breach = Some("it went silent while it moved".into());
        }
        if let Some(&Some(back)) = round.hearing.returns.get(vehicle) {
            case.end_silence(round, SilenceEnd::Reported, Some(back.point));
        }
        round.cases.insert(id, case);
    }
}
