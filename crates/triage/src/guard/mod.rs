//! Guards the vehicles that are watched or have a plan. `docs/guard.md` is the manual.
//!
//! Each rule makes a finding of every fix, which raises or ends that rule's alert. A vehicle's row is
//! saved only when it changes, and it does not while the vehicle drives and reports as it should.
//! Without a limit from a plan, a stop or a dark tracker is raised only in a lonely place.

mod accuracy;
mod asleep;
mod behind;
pub mod calls;
mod check;
mod corridor;
mod crossing;
mod dark;
mod erased;
mod exit;
mod fence;
mod inquiry;
mod lonely;
mod memo;
pub mod plan;
mod presence;
pub mod rule;
mod same_way;
mod scene;
mod sides;
pub mod stored;
pub mod tail;
mod tail_limits;
mod track;
mod twin;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use convoy_core::evidence::{Ask, Evidence, PackedTrack};
use convoy_core::{Fix, Millis, Vehicle};
use serde::{Deserialize, Serialize};

pub use self::inquiry::Inquiry;
use self::rule::Rule;
use crate::case::Case;
use crate::machine::Round;
use crate::state::{State, walk};
use crate::{IncidentId, SilenceEnd, Subject};

/// How far back the guard asks for fixes, such as those of a truck's company or of its tail.
pub const LOOK_BACK_MS: Millis = 3_600_000;

/// What is known of one guarded vehicle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Guard {
    /// Whether two of its fixes have been seen.
    has_past: bool,
    pub(crate) contact: dark::Contact,
    /// Fixes that the next slice's evidence lacks, and that may decide a crossing or a leap.
    clues: Vec<Fix>,
    detours: sides::Sides,
    exits: exit::Exits,
    visits: fence::Visits,
    trace: track::Trace,
    site: Option<lonely::Site>,
    /// The rules whose open alerts rest on a plan's limit.
    limited: BTreeSet<Rule>,
    /// Only earlier releases put anything in it.
    pub(crate) alarms: crate::ledger::legacy::Heard,
    tail: tail::Tail,
    /// The fix of a late tracker that its next turn needs, if the evidence will lack it.
    before_turn: Option<Fix>,
    twin: twin::Twin,
    /// Since when it is guarded. A stop that nobody has seen counts from then at the earliest.
    began_ms: Option<Millis>,
    /// Its latest late position, until it is heard again. A shard that is short of memory may forget that.
    late: Option<Fix>,
}

/// The guard's part of one slice.
#[derive(Default)]
pub struct Patrol {
    /// Those that are guarded at some instant from the slice's start through its close, and perhaps
    /// some more that have never been heard.
    pub vehicles: BTreeSet<Vehicle>,
    /// Those that no longer are, while later fixes may yet bear out a breach from before.
    pub leaving: BTreeSet<Vehicle>,
    /// Whether there are any of either kind.
    has_any: bool,
    /// All that are zones of risk at some instant that bears on the slice, and perhaps more.
    risk_zones: BTreeSet<String>,
    /// Those that are forgotten with this slice.
    pub released: Vec<Vehicle>,
    /// The open alerts of single vehicles.
    open: BTreeMap<Vehicle, Vec<IncidentId>>,
    /// What is raised unless the vehicle has company.
    pub doubts: Vec<Breach>,
    pub glances: Vec<(Vehicle, tail::Glance)>,
    /// Those whose ways are to be compared with their suspects', each with the turns at stake.
    suspicious: Vec<(usize, Vehicle)>,
    pub inquiries: Vec<(Inquiry, Ask)>,
    exits: Vec<accuracy::Leaving>,
    /// Those that may be frozen or parked, each with the first of its repeats.
    repeaters: Vec<(Millis, Vehicle)>,
}

impl Patrol {
    fn open(&self, vehicle: &Vehicle, subject: Subject) -> impl Iterator<Item = &IncidentId> {
        self.open.get(vehicle).into_iter().flatten().filter(move |it| it.subject == subject)
    }

    /// The rules that have open alerts.
    fn broken(&self, vehicle: &Vehicle) -> Vec<Rule> {
        self.open.get(vehicle).into_iter().flatten().filter_map(|it| it.subject.rule()).collect()
    }

    /// Whether an open alert tells of any breach of a rule.
    fn is_told(&self, vehicle: &Vehicle, rule: Rule) -> bool {
        !matches!(rule, Rule::Corridor | Rule::Exit | Rule::Entry | Rule::Leap)
            && self.broken(vehicle).contains(&rule)
    }
}

/// A broken rule, with the fix and the words of its finding.
type Breach = (Vehicle, Rule, Fix, String);

impl Guard {
    /// Whether time alone can raise it. After a week, every limit has passed.
    pub fn is_waiting(&self, now_ms: Millis) -> bool {
        self.contact.last.last().is_some_and(|it| now_ms - it.time_ms <= 8 * crate::places::DAY_MS)
    }
}

impl Round {
    /// From the slice's start through its close.
    fn due_ms(&self) -> Range<Millis> {
        self.settings.start_of(self.slice)..self.ruled_ms().end
    }

    fn raise_once(&mut self, breach: Breach) {
        if !self.patrol.is_told(&breach.0, breach.1) {
            raise(self, breach);
        }
    }
}

impl State {
    /// Finds the vehicles that a slice follows.
    pub fn muster(&self, round: &mut Round) {
        let ruled_ms = round.ruled_ms();
        let due_ms = round.due_ms();
        let mut all = round.rules.guardable(due_ms.clone());
        all.extend(self.guards.keys().cloned());
        all.sort();
        all.dedup();
        let of_alerts = BTreeSet::from_iter(self.alerts.keys().map(|it| &it.vehicle));
        let (mut known, mut due, mut has_new) = (walk(&self.guards), Vec::new(), false);
        for vehicle in all {
            let has_row = known(&vehicle).is_some();
            let is_new = !has_row && !of_alerts.contains(&vehicle);
            // Most of a slice would go into the orders of those that never report. So once one new vehicle
            // is known to be guarded, the rest are asked about on trust. The question is no wider for it.
            if is_new && has_new {
                due.push(vehicle);
                continue;
            }
            let orders = round.orders(&vehicle);
            if orders.first_guarded_ms(&due_ms).is_some() {
                has_new |= !has_row;
                due.push(vehicle);
            } else if has_row {
                match orders.first_guarded_ms(&ruled_ms) {
                    Some(_) => _ = round.patrol.leaving.insert(vehicle),
                    None => round.patrol.released.push(vehicle),
                }
            }
        }
        // Built in one go, its nodes are full.
        round.patrol.vehicles = due.into_iter().collect();
        round.patrol.risk_zones = round.rules.risk_zones(ruled_ms);
    }

    /// Lets go of those that were mustered on trust, have been heard, and are not guarded after all.
    pub fn confirm_muster(&self, round: &mut Round, evidence: &Evidence) {
        let heard = evidence.tracks.keys().chain(evidence.rests.keys());
        for vehicle in heard.filter(|it| !self.guards.contains_key(*it)) {
            if round.patrol.vehicles.contains(vehicle)
                && round.orders(vehicle).first_guarded_ms(&round.due_ms()).is_none()
            {
                round.patrol.vehicles.remove(vehicle);
            }
        }
    }

    /// Takes the guarded vehicles' fixes and alarms.
    pub fn patrol(&mut self, round: &mut Round, evidence: &Evidence) {
        let renewed = self.forget_erased(round, evidence);
        self.copy_alarms(round, evidence);
        let mut vehicles = std::mem::take(&mut round.patrol.vehicles);
        round.patrol.released.iter().for_each(|it| _ = self.guards.remove(it));
        // The ledger ends the alerts of alarms.
        let is_own = |it: Subject| it.is_of_triage() && it.rule() != Some(Rule::Alarm);
        for id in self.alerts.keys().filter(|it| is_own(it.subject)) {
            // Nothing is left by which to tell when such a breach is over.
            let needs_past = id.subject.rule().is_some_and(|it| it != Rule::Dark);
            if needs_past && renewed.contains(&id.vehicle) {
                self.end_breach(round, id, SilenceEnd::Erased, None);
                continue;
            }
            let is_raised =
                round.cases.get(id).is_some_and(|it| it.assessment.raised == round.slice);
            if id.subject != Subject::Silent && !is_raised && !vehicles.contains(&id.vehicle) {
                self.end_breach(round, id, SilenceEnd::Unguarded, None);
            } else {
                round.patrol.open.entry(id.vehicle.clone()).or_default().push(id.clone());
            }
        }
        vehicles.extend(round.patrol.leaving.iter().cloned());
        round.patrol.has_any = !vehicles.is_empty();
        let (mut known, mut changed) = (walk(&self.guards), Vec::new());
        let mut tracks = walk(&evidence.tracks);
        for vehicle in vehicles {
            let (before, seen) = (known(&vehicle).map(Arc::as_ref), tracks(&vehicle));
            // Plans may name a million vehicles that never report.
            let is_known = before.is_some() || round.patrol.open.contains_key(&vehicle);
            if !is_known && seen.is_none() && !evidence.rests.contains_key(&vehicle) {
                continue;
            }
            let mut guard = before.cloned().unwrap_or_default();
            let seen = seen.map(PackedTrack::unpack).unwrap_or_default();
            self.check(round, (&seen, evidence), &vehicle, &mut guard);
            if before != Some(&guard) {
                changed.push((vehicle, Arc::new(guard)));
            }
        }
        drop(known);
        round.choose_doubts();
        round.inquire_into_repeats();
        round.inquire_into_exits();
        changed.into_iter().for_each(|(vehicle, guard)| self.guards.put(vehicle, guard));
        self.choose_glances(round);
    }

    /// Ends a rule's alerts. `at` is the vehicle's last fix.
    fn clear(&self, round: &mut Round, vehicle: &Vehicle, rule: Rule, at: Option<&Fix>) {
        let Some(open) = round.patrol.open.get_mut(vehicle) else { return };
        for id in Vec::from_iter(open.extract_if(.., |it| it.subject == Subject::Guard(rule))) {
            let since_ms =
                self.alerts[&id].last.as_ref().and_then(|it| Some(it.silence?.last_fix_ms));
            let is_dark = rule == Rule::Dark && at.map(|it| it.time_ms) <= since_ms;
            let why = if is_dark { SilenceEnd::MayBeDark } else { SilenceEnd::Kept(rule) };
            self.end_breach(round, &id, why, at);
        }
    }

    fn end_breach(&self, round: &mut Round, id: &IncidentId, why: SilenceEnd, at: Option<&Fix>) {
        let mut case = Case::new(round.slice, id, self.alerts[id].clone());
        case.end_silence(round, why, at.map(|it| it.point));
        round.cases.insert(id.clone(), case);
    }
}

fn raise(round: &mut Round, (vehicle, rule, fix, words): Breach) {
    let id = IncidentId { born: round.slice, vehicle, subject: Subject::Guard(rule) };
    let mut case = Case::of_silence(round.slice, &id, fix);
    case.alert.breach = Some(words);
    round.cases.insert(id, case);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "N1047")]
    fn open_n1047_the_rows_of_a_million_guarded_vehicles_fit_the_room_beyond_a_nodes_memory() {
        assert!(std::hint::black_box(1_000_000) * size_of::<Guard>() <= 256 << 20, "N1047");
    }
}
