//! Finds the watched vehicles that go silent while they move.
//!
//! A silence's ID follows from its last fix. Only vehicles whose reports have begun to falter are
//! remembered; the others' fixes are all in each slice's evidence.

use std::collections::BTreeSet;

use convoy_core::evidence::{Ask, Evidence, Tracks};
use convoy_core::{Fix, Millis, Settings, Vehicle};
use serde::{Deserialize, Serialize};

use crate::case::Case;
use crate::last_leg::{self, LEG_MS, was_driving};
use crate::machine::{Round, VIEW_MS};
use crate::state::{State, walk};
use crate::{IncidentId, SilenceEnd, Subject, motion};

pub const OPEN_MS_MAX: Millis = 6 * 3_600_000;
/// Fixes are kept for this long before the last, to tell the speed from.
const KEPT_MS: Millis = 30_000;
/// If more than this many go silent on the move at once, and more than still report, the feed may have failed.
const OUTAGE_VEHICLES_MIN: usize = 20;
/// They then get this much longer to report again, and so many of the rest are raised in a slice.
const OUTAGE_WAIT_MS: Millis = 300_000;
const OUTAGE_RAISED_MAX: usize = 100;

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

/// What is known of one watched vehicle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// Its latest.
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

    /// Whether its silence is to be judged now.
    fn is_due(&self, round: &Round) -> bool {
        !self.is_judged
            && self.heard_ms() < round.end_ms() - round.settings.gap_ms_max
            && self.grace_ms.is_none_or(|it| it == 0)
    }

    /// Whether later slices need more of it than their evidence has.
    fn is_needed(&self, round: &Round) -> bool {
        let is_brisk =
            self.fixes.windows(2).all(|it| it[1].time_ms - it[0].time_ms <= VIEW_MS - KEPT_MS);
        let reports = self.heard_ms() >= round.end_ms() && is_brisk && tells(&self.fixes);
        let is_over = self.is_judged
            && self.heard_ms() < round.end_ms() - step_ms_max(&round.settings).max(VIEW_MS);
        !reports && !is_over
    }
}

impl State {
    /// Takes the watched vehicles' fixes.
    pub fn keep_watch(&mut self, round: &mut Round, evidence: &Evidence) {
        let is_deaf = round.intake != Intake::Open && !evidence.has_saved;
        self.head.deaf_slice = is_deaf.then_some(round.slice).or(self.head.deaf_slice);
        let open = self.alerts.keys().filter(|id| id.subject == Subject::Silent);
        let open = BTreeSet::from_iter(open.map(|id| &id.vehicle));
        self.watches.retain(|vehicle, _| round.watched.binary_search(vehicle).is_ok());
        let (mut known, mut tracks) = (walk(&self.watches), walk(&evidence.tracks));
        let mut changed = Vec::new();
        for vehicle in std::mem::take(&mut round.watched) {
            let before = known(&vehicle);
            let mut watch = before.cloned().unwrap_or_default();
            if let Some(fixes) = tracks(&vehicle) {
                watch.take(&round.settings, fixes);
            }
            // A flood that is refused must not hide the vehicles of a quiet shard for good.
            let is_turned_away = round.intake == Intake::Refusing
                && evidence.unreached.contains(&vehicle)
                && watch.heard_ms() > round.end_ms() - round.settings.gap_ms_max - OUTAGE_WAIT_MS;
            if !watch.is_judged {
                watch.listen(&round.settings, is_deaf || is_turned_away);
            }
            round.heard += usize::from(watch.heard_ms() >= round.end_ms());
            match !watch.fixes.is_empty() && (open.contains(&vehicle) || watch.is_needed(round)) {
                true => changed.push((vehicle, Some(watch))),
                false => changed.extend(before.map(|_| (vehicle, None))),
            }
        }
        drop(known);
        for (vehicle, watch) in changed {
            match watch {
                Some(watch) => self.watches.put(vehicle, watch),
                None => _ = self.watches.remove(&vehicle),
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
        let Some(silence) = self.alerts[id].last.as_ref().and_then(|it| it.silence) else { return };
        let watch = self.watches.get(&id.vehicle).filter(|it| tells(it.track()));
        let later =
            watch.into_iter().flat_map(Watch::track).find(|it| it.time_ms > silence.last_fix_ms);
        let (why, place) = match later {
            _ if !round.rules.is_watched(&id.vehicle) => (SilenceEnd::Unwatched, None),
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
            it.is_due(round) && !it.was_driving() && last_leg::seems_to_drive(it.track())
        });
        let (vehicles, times_ms): (_, Vec<_>) =
            doubtful.filter_map(|(id, it)| Some((id.clone(), it.last()?.time_ms))).unzip();
        let (first_ms, last_ms) =
            times_ms.iter().min().zip(times_ms.iter().max()).unwrap_or((&0, &0));
        let times_ms = *first_ms..last_ms + 1;
        Ask { slice: round.slice, times_ms, vehicles, with_speeds: true, ..Ask::default() }
    }

    /// Raises the silences that have come to be longer than a track can bridge.
    pub fn raise_silences(&mut self, round: &mut Round, with_speeds: &Tracks) {
        let due = self.watches.iter().filter(|(_, it)| it.is_due(round));
        let mut due = Vec::from_iter(due.map(|(id, it)| (id.clone(), it.clone())));
        for (vehicle, watch) in &mut due {
            let (last_ms, given) = (watch.last().map(|it| it.time_ms), with_speeds.get(vehicle));
            let last = given.into_iter().flatten().find(|it| Some(it.time_ms) == last_ms);
            watch.is_confirmed |= last.is_some_and(last_leg::says_it_drives);
            watch.is_judged = !watch.was_driving();
        }
        due.sort_by_key(|(_, watch)| watch.heard_ms());
        let silent = due.iter().filter(|(_, it)| !it.is_judged).count();
        let is_outage = silent > OUTAGE_VEHICLES_MIN.max(round.heard);
        let (overdue_ms, mut raised) =
            (round.end_ms() - round.settings.gap_ms_max - OUTAGE_WAIT_MS, 0);
        for (vehicle, mut watch) in due {
            if let Some(last) = watch.last().filter(|_| !watch.is_judged) {
                watch.is_held = (is_outage || watch.is_held)
                    && (last.time_ms >= overdue_ms || raised >= OUTAGE_RAISED_MAX);
                watch.is_judged = !watch.is_held;
                raised += usize::from(watch.is_judged);
                if watch.is_judged {
                    self.raise_silence(round, &vehicle, last, watch.track());
                }
            }
            self.watches.put(vehicle, watch);
        }
    }

    fn raise_silence(&self, round: &mut Round, vehicle: &Vehicle, last: Fix, track: &[Fix]) {
        let born = round.settings.slice_of(last.time_ms + round.settings.gap_ms_max);
        let id = IncidentId { born, vehicle: vehicle.clone(), subject: Subject::Silent };
        // An earlier release may have raised it.
        if !self.alerts.contains_key(&id) {
            let mut case = Case::of_silence(round.slice, &id, last);
            let leg = [(vehicle.clone(), last_leg::of(track).to_vec())].into();
            case.assessment.motion = motion(&leg, std::slice::from_ref(vehicle), last.time_ms);
            round.cases.insert(id, case);
        }
    }
}
