//! Guards the vehicles that are watched or have a plan. `docs/guard.md` is the manual.
//!
//! Each rule makes a finding of every fix, which raises or ends that rule's alert. A vehicle's row is
//! saved only when it changes, and it does not while the vehicle drives and reports as it should.
//! Without a limit from a plan, a stop or a dark tracker is raised only in a lonely place.

mod asleep;
mod behind;
pub mod calls;
mod check;
mod corridor;
mod crossing;
mod dark;
mod erased;
mod fence;
mod inquiry;
mod lonely;
pub mod plan;
pub mod rule;
mod same_way;
mod scene;
pub mod stored;
pub mod tail;
pub mod tenures;
mod track;
pub mod watch_spans;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{Fix, Millis, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

pub use self::inquiry::Inquiry;
use self::plan::{Plan, Plans};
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
    detours: corridor::Detours,
    secured: fence::Secured,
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
}

/// The guard's part of one slice.
#[derive(Default)]
pub struct Patrol {
    /// The guarded vehicles, each with its plans that are in force or about to be.
    pub vehicles: Plans,
    /// All their plans.
    plans: Arc<Plans>,
    /// Those that are guarded besides, for the last fixes of a watch that has ended.
    pub leaving: BTreeSet<Vehicle>,
    /// Those whose guard ends with this slice.
    pub released: Vec<Vehicle>,
    /// The open alerts of single vehicles.
    open: BTreeMap<Vehicle, Vec<IncidentId>>,
    /// What is raised unless the vehicle has company.
    pub doubts: Vec<Breach>,
    pub glances: Vec<(Vehicle, tail::Glance)>,
    /// Those whose ways are to be compared with their suspects', each with the turns at stake.
    suspicious: Vec<(usize, Vehicle)>,
    pub inquiries: Vec<(Inquiry, Ask)>,
    /// Those that may be frozen or parked, each with the first of its repeats.
    repeaters: Vec<(Millis, Vehicle)>,
}

/// Those of some plans that are in force in a slice, or by its close.
fn due(settings: &Settings, slice: Slice, plans: &[Arc<Plan>]) -> Vec<Arc<Plan>> {
    let (start_ms, close_ms) = (settings.start_of(slice), settings.close_of(slice));
    let due = plans.iter().filter(|it| it.span_ms.start < close_ms && start_ms < it.span_ms.end);
    due.cloned().collect()
}

impl Patrol {
    pub fn new(settings: &Settings, slice: Slice, plans: Arc<Plans>, watched: &[Vehicle]) -> Self {
        let mut vehicles = Plans::from_iter(watched.iter().map(|it| (it.clone(), Vec::new())));
        let planned = plans.iter().map(|(id, all)| (id.clone(), due(settings, slice, all)));
        vehicles.extend(planned.filter(|it| !it.1.is_empty()));
        Self { vehicles, plans, ..Self::default() }
    }

    fn open(&self, vehicle: &Vehicle, subject: Subject) -> impl Iterator<Item = &IncidentId> {
        self.open.get(vehicle).into_iter().flatten().filter(move |it| it.subject == subject)
    }

    /// The rules that have open alerts.
    fn broken(&self, vehicle: &Vehicle) -> Vec<Rule> {
        self.open.get(vehicle).into_iter().flatten().filter_map(|it| it.subject.rule()).collect()
    }

    /// Whether an open alert tells of any breach of a rule.
    fn is_told(&self, vehicle: &Vehicle, rule: Rule) -> bool {
        !matches!(rule, Rule::Corridor | Rule::Entry | Rule::Leap)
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
    fn raise_once(&mut self, breach: Breach) {
        if !self.patrol.is_told(&breach.0, breach.1) {
            raise(self, breach);
        }
    }
}

impl State {
    /// Takes the guarded vehicles' fixes and alarms.
    pub fn patrol(&mut self, round: &mut Round, evidence: &Evidence) {
        let renewed = self.forget_erased(round, evidence);
        self.copy_alarms(round, &evidence.tracks);
        let mut vehicles = std::mem::take(&mut round.patrol.vehicles);
        self.note_leaving(&round.patrol.leaving);
        vehicles.extend(round.patrol.leaving.iter().map(|it| (it.clone(), Vec::new())));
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
            round.patrol.open.entry(id.vehicle.clone()).or_default().push(id.clone());
            let is_raised =
                round.cases.get(id).is_some_and(|it| it.assessment.raised == round.slice);
            let is_unguarded = !vehicles.contains_key(&id.vehicle);
            if id.subject != Subject::Silent && !is_raised && is_unguarded {
                self.end_breach(round, id, SilenceEnd::Unguarded, None);
            }
        }
        let (mut known, mut changed) = (walk(&self.guards), Vec::new());
        let (mut tracks, mut watches) = (walk(&evidence.tracks), walk(&self.watch_spans));
        // A crossing may be confirmed after the plan that forbade it has been replaced.
        let all_plans = round.patrol.plans.clone();
        let mut all_plans = walk(&all_plans);
        for vehicle in vehicles.into_keys() {
            let before = known(&vehicle);
            let mut guard = before.cloned().unwrap_or_default();
            let seen = tracks(&vehicle).map_or(&[][..], |it| it);
            let plans = all_plans(&vehicle).map_or(&[][..], |it| it);
            self.check(
                round,
                (seen, evidence),
                (&vehicle, plans, watches(&vehicle).copied()),
                &mut guard,
            );
            if before != Some(&guard) {
                changed.push((vehicle, guard));
            }
        }
        drop((known, watches));
        round.choose_doubts();
        round.inquire_into_repeats();
        changed.into_iter().for_each(|(vehicle, guard)| self.guards.put(vehicle, guard));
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
