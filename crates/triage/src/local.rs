//! Triage in one process, on fixes that it keeps itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::evidence::{Evidence, Recording};
use convoy_core::{Event, Millis, Settings, Slice, SliceEvents, Vehicle};

use crate::first_day::REACH_MS;
use crate::ledger::local::Ledger;
use crate::ledger::{AlarmEntry, Terms};
use crate::{Entry, Input, Intake, Machine, Rules, Seed};

/// How often the fixes are dropped that no question can reach any more.
const FORGET_SLICES: Slice = 60;
/// Only on the first day do questions reach further back than this.
const KEPT_MS: Millis = crate::guard::LOOK_BACK_MS;

/// What a slice depends on besides the fixes and the events.
#[derive(Clone)]
pub struct Conditions {
    pub rules: Arc<dyn Rules>,
    pub intake: Intake,
    /// The vehicles whose shards saved nothing, while the cluster refused some fixes and saved others.
    pub unreached: BTreeSet<Vehicle>,
}

impl Conditions {
    /// Those of a file, or of a cluster that takes every fix.
    pub fn open(rules: Arc<dyn Rules>) -> Self {
        Self { rules, intake: Intake::Open, unreached: BTreeSet::new() }
    }
}

pub struct Local {
    /// Add every timely fix that was received before a slice's close, and then have it take the slice.
    pub fixes: Recording,
    /// It is away only within [`Self::take`].
    machine: Option<Machine>,
    ledger: Ledger,
}

impl Local {
    /// One that begins after a slice which had no groups.
    pub fn new(settings: &Settings, slice: Slice) -> Self {
        let machine = Machine::new(settings, slice, Default::default(), Seed::default());
        Self::resume(settings, machine)
    }

    /// One that goes on from a saved state, which may be an earlier release's.
    pub fn resume(settings: &Settings, machine: Machine) -> Self {
        let ledger = Ledger::Own(machine.alarm_sheets(settings));
        Self { fixes: Recording::default(), machine: Some(machine), ledger }
    }

    /// Has it take a cluster's entries in place of deciding alarms itself. Give each before its row's slice is taken.
    pub fn follow_alarms(&mut self, settings: &Settings, entries: Vec<AlarmEntry>) {
        if let Ledger::Own(_) = self.ledger {
            self.ledger = Ledger::Given(Default::default());
        }
        if let Ledger::Given(audit) = &mut self.ledger {
            entries.into_iter().for_each(|it| audit.add(settings, it));
        }
    }

    /// The first way in which those entries have differed from the stored rows.
    pub fn alarm_fault(&self) -> Option<&str> {
        match &self.ledger {
            Ledger::Own(_) => None,
            Ledger::Given(audit) => audit.fault.as_deref(),
        }
    }

    pub fn machine(&mut self) -> &mut Machine {
        self.machine.as_mut().expect("it is back after each slice")
    }

    /// Takes a slice, unless it has. Those between had neither events nor fixes in view. Gives the entries of each that has any.
    pub fn reach(
        &mut self,
        settings: Settings,
        mut conditions: impl FnMut(Slice) -> Conditions,
        events: &SliceEvents,
    ) -> BTreeMap<Slice, Vec<Entry>> {
        let mut found = BTreeMap::new();
        while self.machine().slice() < events.slice - 1 {
            let slice = self.machine().slice() + 1;
            let next_ms = self.fixes.next_arrival_ms(settings.close_of(slice - 1));
            let empty =
                next_ms.map_or(Slice::MAX, |it| settings.closed_at(it)).min(events.slice - 1);
            let empty = self.ledger.next_slice().map_or(empty, |it| empty.min(it - 1));
            // A tag that changes in the last of them bears on the fixes to come.
            let empty =
                empty - crate::slices(&settings, crate::IN_DOUBT_MS + settings.lateness_ms) - 1;
            if empty >= slice && self.machine().is_idle(&settings) {
                self.machine().skip_to(&settings, empty, Default::default());
                continue;
            }
            let stopped =
                (slice..events.slice).take_while(|it| conditions(*it).intake == Intake::Stopped);
            match stopped.last() {
                Some(last) => self.machine().pass_over(&settings, last),
                None => _ = found.insert(slice, self.take_under(settings, conditions(slice), &[])),
            }
        }
        if self.machine().slice() < events.slice {
            found.insert(
                events.slice,
                self.take_under(settings, conditions(events.slice), &events.events),
            );
        }
        found.retain(|_, entries| !entries.is_empty());
        found
    }

    /// Takes the next slice, in which no fix was refused.
    pub fn take(
        &mut self,
        settings: Settings,
        rules: Arc<dyn Rules>,
        events: &[Event],
    ) -> Vec<Entry> {
        self.take_under(settings, Conditions::open(rules), events)
    }

    pub fn take_under(
        &mut self,
        settings: Settings,
        Conditions { rules, intake, unreached }: Conditions,
        events: &[Event],
    ) -> Vec<Entry> {
        if intake == Intake::Stopped {
            let slice = self.machine().slice() + 1;
            self.machine().pass_over(&settings, slice);
            return Vec::new();
        }
        let open_from = self.machine().slice() + 1;
        let terms = Terms { settings: &settings, rules: &*rules, open_from };
        let alarms = self.ledger.take(terms, &self.fixes);
        let input = Input { events, settings, rules, intake };
        let machine = self.machine.take().expect("it is back after each slice");
        let mut turn = machine.take(input);
        turn.hear(alarms);
        let (machine, entries) = turn.run(|ask| Evidence {
            unreached: unreached.clone(),
            ..self.fixes.answer(&settings, ask)
        });
        let (slice, now_ms) = (machine.slice(), settings.end_of(machine.slice()));
        if slice % FORGET_SLICES == 0 {
            let first_day_ms = REACH_MS + settings.duration_ms;
            let kept_ms = if machine.is_in_first_day(now_ms) { first_day_ms } else { 0 };
            let from_ms = now_ms - kept_ms.max(KEPT_MS + settings.gap_ms_max);
            self.fixes.forget_before(&settings, from_ms, slice + 1);
        }
        self.machine = Some(machine);
        entries
    }
}
