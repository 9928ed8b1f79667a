//! Takes the machine through the published slices, and commits what it finds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{Millis, Roster, Settings, Slice, SliceEvents};
use convoy_service::{
    Append, Charter, ClusterStatus, FOURTH_VERSION, Ledger, LedgerEntry, RecordChange, Result,
    Service, ServiceError,
};
use convoy_triage::{Entry, IncidentId, Input, Intake, Machine, Seed, Step, Turn};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::checkpoint::{self, Checkpoint, Save};
use super::entries::Note;
use super::inputs::Recorder;
use super::intake::Witness;
use super::meetings::{Meeting, Meetings};
use super::{RETRY_GAP, alarms, departures, legacy, lost_groups};
use crate::board::{self, Board};
use crate::ledger::{self, hour_of};
use crate::rules::Rules;
use crate::{Dispatch, losses};

const FEED_WAIT: Duration = Duration::from_secs(10);
/// How long a new coordinator waits for the earlier meetings, which may lie in an object store.
const MEETINGS_WAIT: Duration = Duration::from_millis(250);
/// While it catches up, it commits this often, so that alerts go out meanwhile.
const COMMIT_GAP: Duration = Duration::from_millis(500);
/// New triage begins this far back, so that it has the slices that were published before it could.
const HEAD_START_MS: Millis = 180_000;
/// So much of a stop is taken slice by slice, which ends its groups and its alerts of alarms.
const STOP_TAKEN_MS: Millis = 660_000;
/// A question's IDs are copied many times on their way to the shards. A part has room for all the watched vehicles.
const ASKED_MAX: usize = 128 << 10;

pub struct Driver {
    dispatch: Arc<Dispatch>,
    checkpoint: Checkpoint,
    witness: Witness,
    inputs: Recorder,
    meetings: Arc<Mutex<Meetings>>,
    _recalling: JoinSet<()>,
    /// The meetings that have yet to be entered in their ledger.
    met: Arc<Mutex<Vec<LedgerEntry>>>,
    /// No slice up to this one has any fix in its evidence.
    empty_through: Option<Slice>,
    /// For how long the latest slices have been empty, with nobody there to see them.
    stopped_ms: Millis,
    alarms: alarms::Reader,
    lost: lost_groups::Keys,
}

async fn roster(dispatch: &Dispatch, slice: Slice) -> Result<Roster> {
    if slice < dispatch.service.charter()?.first_slice {
        return Ok(Roster::default());
    }
    Ok(Arc::unwrap_or_clone(losses::groups(dispatch, slice).await?))
}

/// The slice after which new triage begins. An earlier release may have `looked` at some.
pub fn first_cursor(status: &ClusterStatus, looked: Option<Slice>) -> Slice {
    let Charter { settings, first_slice, .. } = status.charter;
    let slice = looked.unwrap_or(status.published - HEAD_START_MS / settings.slice_ms);
    slice.max(status.retained_from.max(first_slice) - 1).min(status.published)
}

/// The first machine of a cluster, and the changes that go with its first commit.
async fn begin(dispatch: &Dispatch) -> Result<(Machine, Vec<RecordChange>)> {
    let service = &*dispatch.service;
    let (status, (looked, seed, removals)) =
        tokio::try_join!(service.status(), legacy::read(service))?;
    let Charter { settings, first_slice, .. } = status.charter;
    let slice = first_cursor(&status, looked);
    let open = move |board: &Board| {
        let open = board.iter().filter(|(id, it)| {
            let is_as_then =
                id.group().is_none() || it.timeline.back().is_none_or(|it| it.0 <= slice);
            let is_open = it.closes(&settings).is_none_or(|closed| closed > slice);
            it.is_alert() && id.born <= slice && is_as_then && is_open
        });
        open.map(|(id, it)| (id.clone(), it.life.clone(), it.assessment.as_deref().cloned()))
            .collect()
    };
    let alerts = if slice < first_slice { Vec::new() } else { dispatch.board.read(open).await? };
    let (roster, settings) = (roster(dispatch, slice).await?, status.charter.at(slice).settings);
    Ok((Machine::new(&settings, slice, roster, Seed { alerts, ..seed }), removals))
}

impl Driver {
    pub async fn load(dispatch: &Arc<Dispatch>) -> Result<(Self, Machine)> {
        let service = &*dispatch.service;
        let (checkpoint, saves) = Checkpoint::take_over(service).await?;
        let (meetings, mut recalling) = (Arc::<Mutex<Meetings>>::default(), JoinSet::new());
        let count = Meetings::count(service).await?;
        recalling.spawn(Meetings::recall(meetings.clone(), dispatch.clone(), count));
        timeout(MEETINGS_WAIT, recalling.join_next()).await.ok();
        let (slice, (witness, met, empty_through)) = (checkpoint.slice(), Default::default());
        let (dispatch, _recalling) = (dispatch.clone(), recalling);
        let inputs = Recorder::after(checkpoint.ending());
        let mut driver = Self {
            dispatch,
            checkpoint,
            witness,
            inputs,
            meetings,
            _recalling,
            met,
            empty_through,
            stopped_ms: 0,
            alarms: alarms::Reader::load(service, slice).await?,
            lost: lost_groups::Keys::load(service).await?,
        };
        if saves.is_empty() {
            let (mut machine, changes) = begin(&driver.dispatch).await?;
            departures::recall(service, &mut machine).await;
            let machine = driver.commit(machine, Vec::new(), changes).await?;
            return Ok((driver, machine));
        }
        let status = service.status().await?;
        driver.witness.see(&status);
        // Retention may have deleted slices before their turn came.
        let from = slice.max(status.retained_from - 1);
        let (roster, settings) =
            (roster(&driver.dispatch, from).await?, status.charter.at(from).settings);
        let load = move || {
            let saves =
                saves.iter().map(|it| checkpoint::unpack(it)).collect::<Result<Vec<_>>>()?;
            if from == slice {
                let mut machine = Machine::load(saves, roster);
                machine.mend_roster();
                return Ok(machine);
            }
            let mut machine = Machine::load(saves, Roster::default());
            machine.skip_to(&settings, from, roster);
            Result::Ok(machine)
        };
        let mut machine = driver.dispatch.ranking.run(load).await?;
        if from > slice || status.charter.version_at(slice) < FOURTH_VERSION {
            departures::recall(service, &mut machine).await;
        }
        Ok((driver, machine))
    }

    /// Waits for the next slices, takes some, and commits them.
    pub async fn advance(&mut self, mut machine: Machine) -> Result<Machine> {
        let dispatch = self.dispatch.clone();
        let (service, after) = (&*dispatch.service, machine.slice());
        let page = patiently(|| losses::feed(&dispatch, after, FEED_WAIT)).await?;
        if page.through <= after {
            return Ok(machine);
        }
        let entered = dispatch.alarms.reach(after + 1).await;
        self.alarms.catch_up(service).await?;
        let (began, charter) = (Instant::now(), service.charter()?);
        let (status, rules) = tokio::try_join!(service.status(), dispatch.rules.current(service))?;
        self.witness.see(&status);
        let through = page.through.min(entered);
        self.note_rules(charter.settings, after + 1, rules.clone()).await;

        let (mut slices, mut found) = (page.slices.into_iter().peekable(), Vec::new());
        let ruled_ms = super::rules_needed_ms(&charter.settings, after + 1);
        let watches = rules.may_guard_after(ruled_ms);
        while machine.slice() < through {
            // A cluster that has been stopped for months publishes millions of empty slices.
            let empty = slices.peek().map_or(through, |it| through.min(it.slice - 1));
            let empty = self.alarms.next_slice().map_or(empty, |it| empty.min(it - 1));
            let reset = page.losses.reset_after(machine.slice());
            let empty = reset.map_or(empty, |reset| empty.min(reset - 1));
            let needs_fixes = watches || machine.is_guarding();
            let empty = if needs_fixes { self.empty_through.min(Some(empty)) } else { Some(empty) };
            // New rules may begin the guard of a vehicle that is dark, so their first slice is taken.
            let changes = rules.past.after(charter.settings.close_of(machine.slice()));
            let unchanged = changes.first().map(|it| charter.settings.closed_at(it.until_ms - 1));
            let empty = empty.map(|it| it.min(unchanged.unwrap_or(it)));
            let empty = empty.filter(|_| machine.slice() > after);
            match empty.filter(|it| *it > machine.slice() + 1) {
                Some(last) if machine.is_idle(&charter.settings) => {
                    machine.skip_to(&charter.at(last).settings, last, Roster::default());
                    continue;
                }
                Some(last)
                    if self.stopped_ms >= STOP_TAKEN_MS
                        && machine.may_pass_over()
                        && self.is_stopped(last) =>
                {
                    let hearing = (Intake::Stopped, BTreeSet::new());
                    self.inputs.intake(&charter.settings, machine.slice() + 1, hearing);
                    machine.pass_over(&charter.settings, last);
                    continue;
                }
                _ => {}
            }
            let slice = machine.slice() + 1;
            let mut events = slices.next_if(|it| it.slice == slice).unwrap_or_default();
            if page.losses.restarts.contains(&slice) {
                let mut all = SliceEvents { slice, ..Arc::unwrap_or_clone(events) };
                let end = move || (machine.end_the_rest(&mut all), Arc::new(all), machine);
                let lost;
                (lost, events, machine) = dispatch.ranking.run(end).await;
                self.lost.write(service, slice, &lost).await?;
            }
            let entries;
            (machine, entries) = self.take(machine, &charter, events, rules.clone()).await?;
            found.extend(entries.into_iter().map(Note::Entry));
            found.extend(machine.visits().iter().cloned().map(Note::Visit));
            if reset == Some(slice) {
                found.extend(machine.open_entries().map(Note::Restated));
            }
            if began.elapsed() > COMMIT_GAP {
                break;
            }
        }
        let mut changes = Vec::from_iter(self.alarms.save());
        changes.extend(self.lost.expire(status.retained_from));
        // Boards may have taken an hour that is long past for one that has nothing more for them.
        let raised = found.iter().filter(|it| it.raises());
        let hours = BTreeSet::from_iter(raised.map(|it| hour_of(&charter.settings, it.slice())));
        if hours.first().is_some_and(|it| *it < hour_of(&charter.settings, page.published)) {
            changes.push(board::backlog::reopen(service, &hours).await?);
        }
        let (entries, slice) = (found.len(), machine.slice());
        let machine = self.commit(machine, found, changes).await?;
        tracing::debug!(slice, slices = slice - after, entries, took = ?began.elapsed(), "triaged");
        Ok(machine)
    }

    /// Whether the cluster has saved nothing from the last slice taken through this one, and nobody saw that time.
    fn is_stopped(&self, slice: Slice) -> bool {
        Some(slice) <= self.empty_through && self.witness.has_missed(slice)
    }

    /// Notes the rules from a slice on, for the ledger of inputs.
    async fn note_rules(&mut self, settings: Settings, slice: Slice, rules: Arc<Rules>) {
        let mut inputs = std::mem::take(&mut self.inputs);
        let work = move || {
            inputs.rules(&settings, slice, rules);
            inputs
        };
        self.inputs = self.dispatch.ranking.run(work).await;
    }

    async fn take(
        &mut self,
        machine: Machine,
        charter: &Charter,
        events: Arc<SliceEvents>,
        rules: Arc<Rules>,
    ) -> Result<(Machine, Vec<Entry>)> {
        let slice = machine.slice() + 1;
        let (settings, intake) = (charter.at(slice).settings, self.witness.intake(slice));
        let begin = move || machine.take(Input { events: &events.events, settings, rules, intake });
        let mut turn = Box::new(self.dispatch.ranking.run(begin).await);
        turn.hear(self.alarms.take(slice));
        let mut evidence = self.evidence(turn.ask()).await?;
        self.stopped_ms =
            if self.is_stopped(slice) { self.stopped_ms + settings.slice_ms } else { 0 };
        // Which shard a vehicle was on is not in the saved fixes, and counts only in this case.
        evidence.unreached.retain(|_| intake == Intake::Refusing && evidence.has_saved);
        self.inputs.intake(&settings, slice, (intake, evidence.unreached.clone()));
        loop {
            let (meetings, met) = (self.meetings.clone(), self.met.clone());
            let mut earlier = move |id: &IncidentId, raised, members: &[_]| {
                let (meeting, mut meetings) =
                    (Meeting::new(id.clone(), raised, members), meetings.lock());
                met.lock().push(ledger::entry(hour_of(&settings, slice), String::new(), &meeting));
                let before = meetings.before(&meeting);
                meetings.add(meeting);
                before
            };
            let answer = move || {
                let mut step = turn.answer(evidence, &mut earlier);
                while let Step::Asks(next) = step {
                    if !next.ask().is_empty() {
                        return Step::Asks(next);
                    }
                    let nothing = next.ask().nothing();
                    step = Turn::answer(next, nothing, &mut earlier);
                }
                step
            };
            match self.dispatch.ranking.run(answer).await {
                Step::Asks(next) => turn = next,
                Step::Done(machine, entries) => return Ok((*machine, entries)),
            }
            evidence = self.evidence_for(&turn).await?;
        }
    }

    /// Answers one of a slice's later questions, which may reach far back.
    async fn evidence_for(&mut self, turn: &Turn) -> Result<Evidence> {
        let (dispatch, ask) = (self.dispatch.clone(), turn.ask());
        let read = self.evidence(ask);
        if !turn.can_be_put_off() {
            return read.await;
        }
        let found = dispatch
            .store_reads
            .unless_failing(&*dispatch.service, ask.times_ms.start, read)
            .await?;
        Ok(found.unwrap_or_else(|| Evidence { is_given_up: true, ..ask.nothing() }))
    }

    async fn evidence(&mut self, ask: &Ask) -> Result<Evidence> {
        let is_present = ask.times_ms.end == Millis::MAX;
        if ask.is_empty() {
            return Ok(ask.nothing());
        } else if is_present && Some(ask.slice) <= self.empty_through {
            // It has no fixes in view, but its sleepers' are older.
            let of_sleepers =
                Ask { slice: ask.slice, sleepers: ask.sleepers.clone(), ..Ask::default() };
            if of_sleepers.is_empty() {
                return Ok(ask.nothing());
            }
            let Evidence { rests, last_late, .. } =
                ask_in_parts(&*self.dispatch.service, &of_sleepers).await?;
            return Ok(Evidence { rests, last_late, ..ask.nothing() });
        }
        let evidence = ask_in_parts(&*self.dispatch.service, ask).await?;
        if is_present {
            self.empty_through = evidence.empty_through.filter(|_| ask.with_alarms);
        }
        Ok(evidence)
    }

    async fn commit(
        &mut self,
        mut machine: Machine,
        found: Vec<Note>,
        changes: Vec<RecordChange>,
    ) -> Result<Machine> {
        let (service, is_whole) = (&*self.dispatch.service, self.checkpoint.wants_whole());
        let settings = service.charter()?.settings;
        let inputs = std::mem::take(&mut self.inputs.entries);
        self.checkpoint.enter(service, inputs, self.inputs.ending.clone()).await?;
        // A meeting that is entered twice does no harm.
        let met = std::mem::take(&mut *self.met.lock());
        for entries in checkpoint::runs(met) {
            service
                .append(Vec::new(), Append { ledger: Ledger::Meetings, if_last: None, entries })
                .await?;
        }
        let pack = move || {
            let entries = found.into_iter().map(|it| it.encode(&settings)).collect();
            (Save::of(&mut machine, is_whole), entries, machine)
        };
        let (save, entries, machine) = self.dispatch.ranking.run(pack).await;
        self.checkpoint.commit(service, (machine.slice(), save), entries, changes).await?;
        Ok(machine)
    }
}

async fn ask_in_parts(service: &dyn Service, ask: &Ask) -> Result<Evidence> {
    let mut all = None::<Evidence>;
    for part in ask.parts(ASKED_MAX) {
        let evidence = patiently(|| service.evidence(part.clone())).await?;
        all = all.into_iter().chain([evidence]).reduce(Evidence::merge);
    }
    Ok(all.expect("a question has a part"))
}

/// Repeats a read for a few seconds, which costs less than going back to the checkpoint.
async fn patiently<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + FEED_WAIT;
    loop {
        match read().await {
            Err(ServiceError::Overloaded(_) | ServiceError::Unavailable(_))
                if Instant::now() < deadline =>
            {
                sleep(RETRY_GAP).await
            }
            outcome => return outcome,
        }
    }
}
