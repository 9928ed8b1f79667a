//! Follows the alert feed for one endpoint: judges each slice, and delivers what passes.
//!
//! It takes a slice once triage has. An endpoint that is behind visits every slice in which it could have been sent something, so what
//! it gets does not depend on its lag.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Event, EventType, GroupChange, GroupEvent, Kind, Roster, Slice, SliceEvents};
use convoy_service::wire::{Cursor, Losses, towards_remains};
use convoy_service::{Charter, FeedPage, Result, ServiceError};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::assessed::{Assessed, Interned};
use super::delivery::Delivery;
use super::endpoints::{self, Endpoint};
use super::lane::{self, Gate};
use super::memory::{HeldEvent, Memory, Next};
use super::message::{Message, Writer};
use super::policy::{Judge, Notice, members_in};
use super::rosters::Rosters;
use super::state::{self, State, order};
use super::timeline::Timeline;
use super::voided::{self, Voiding};
use super::{restated, silences};
use crate::Dispatch;
use crate::board::Board;
use crate::losses::{self, exact_groups, next_with_groups};
use crate::rules::Rules;
use crate::store::{self, Stored};
use crate::triage::lost_groups;
use convoy_triage::{IncidentId, IncidentKind, is_end};

const FEED_WAIT: Duration = Duration::from_secs(10);
const RESTART_GAP: Duration = Duration::from_millis(200);

/// What the endpoints hold once between them.
#[derive(Default)]
pub struct Shared {
    rosters: Rosters,
    assessments: Arc<Interned>,
}

/// Runs both of an endpoint's lanes, and returns once it has been changed.
pub async fn run(
    dispatch: Arc<Dispatch>,
    timeline: Arc<Timeline>,
    shared: Arc<Shared>,
    endpoint: Stored<Endpoint>,
) {
    let (name, version, endpoint) = (endpoint.name, endpoint.version, Arc::new(endpoint.value));
    let parallel = lane::insist(|| endpoints::parallel(&*dispatch.service, &name)).await.into();
    let gate = Arc::new(Gate::new(parallel));
    let after = lane::insist(|| state::cursor(&*dispatch.service, &name)).await;
    let after = after.filter(|_| endpoint.filter.wants_ends());
    let voiding =
        Arc::new(after.map_or_else(Voiding::default, |it| Voiding::new(&timeline, None, it)));
    let mut must_void = voiding.is_owed().await;
    // In a task of its own, so that the work on a large slice does not delay it.
    let (mut alarms, stored) =
        (JoinSet::new(), Stored { name: name.clone(), version, value: endpoint.clone() });
    let of_both = (timeline.clone(), gate.clone(), voiding.clone());
    alarms.spawn(lane::own::run(dispatch.clone(), stored, of_both));
    loop {
        let outcome = async {
            let delivery = Delivery {
                timeline: timeline.clone(),
                sender: endpoint.sender().map_err(ServiceError::Rejected)?,
                parallel,
                gate: gate.clone(),
            };
            let mut runner = Runner::load(&dispatch, &shared, &name, &endpoint, delivery).await?;
            if must_void {
                runner.delivery.void(&mut runner.state, &voiding).await?;
                must_void = false;
            }
            let outcome = runner.follow(version).await;
            // Retention may have taken the slice's events, or only its groups, which may also be lost.
            if let Err(ServiceError::NotFound(_)) = outcome {
                runner.skip_expired().await?;
            }
            outcome
        };
        match outcome.await {
            Ok(()) => return,
            Err(error) => tracing::debug!(webhook = name, %error, "resuming from the saved cursor"),
        }
        sleep(RESTART_GAP).await;
    }
}

/// The first slice from this one on after which the feed is retained, and whose groups can be made.
pub async fn first_readable(dispatch: &Dispatch, slice: Slice) -> Result<Slice> {
    let oldest = slice.max(dispatch.service.status().await?.retained_from - 1);
    match exact_groups(dispatch, oldest).await {
        Err(ServiceError::NotFound(_)) => next_with_groups(&*dispatch.service, oldest).await,
        _ => Ok(oldest),
    }
}

struct Runner<'a> {
    dispatch: &'a Dispatch,
    shared: &'a Shared,
    endpoint: &'a Arc<Endpoint>,
    charter: Arc<Charter>,
    assessed: Assessed,
    delivery: Delivery,
    state: State<'a>,
    /// The groups of the last slice judged, from the first time that they were needed.
    roster: Option<Arc<Roster>>,
    /// Those of the page in hand.
    losses: Losses,
    /// Its slices, if it has only what is left of them.
    remains: Option<RangeInclusive<Slice>>,
}

impl<'a> Runner<'a> {
    async fn load(
        dispatch: &'a Dispatch,
        shared: &'a Shared,
        name: &'a str,
        endpoint: &'a Arc<Endpoint>,
        delivery: Delivery,
    ) -> Result<Self> {
        let service = &*dispatch.service;
        let state = State::load(service, name).await?;
        let (charter, through) = (service.charter()?, state.progress.after.through());
        let assessed =
            Assessed::load(service, shared.assessments.clone(), charter.settings, through).await?;
        Ok(Self {
            dispatch,
            shared,
            endpoint,
            charter,
            assessed,
            delivery,
            state,
            roster: None,
            losses: Losses::default(),
            remains: None,
        })
    }

    /// Goes on for as long as the endpoint has this version.
    async fn follow(&mut self, version: u64) -> Result<()> {
        let (service, key) =
            (&*self.dispatch.service, [endpoints::PREFIX, self.state.name].concat());
        loop {
            let after = self.state.progress.after.through();
            let page = self.next_page().await?;
            if page.through <= after {
                continue;
            }
            let through = page.through.min(self.dispatch.triage.reach(after + 1).await);
            self.delivery.timeline.confirm(through).await;
            self.charter = service.charter()?;
            let rules = self.dispatch.rules.current(service).await?;
            // The cursor and the zones' names may have changed together with the endpoint, so this
            // comes after both have been read.
            if store::get::<()>(service, &key).await?.is_none_or(|it| it.version != version) {
                return Ok(());
            }
            self.follow_move(&rules).await?;
            self.losses = page.losses;
            let mut slices = page.slices.into_iter().peekable();
            while self.state.progress.after.through() < through {
                let limit = slices.peek().map_or(through, |it| it.slice.min(through));
                let slice = self.next_slice(limit).await?;
                let events = slices.next_if(|events| events.slice == slice);
                let events =
                    events.unwrap_or_else(|| Arc::new(SliceEvents { slice, events: Vec::new() }));
                self.take(&rules, events).await?;
                self.state.save_if_due().await?;
            }
            self.state.save().await?;
        }
    }

    /// It stops at a lost file, until an admin gives it the cursor that leads into what is left.
    async fn next_page(&mut self) -> Result<FeedPage> {
        let (dispatch, cursor) = (self.dispatch, self.state.progress.after);
        let after = cursor.through();
        let page = match dispatch.service.feed(Some(after), FEED_WAIT).await {
            Err(ServiceError::Rejected(_)) if cursor.is_in_remains() => {
                self.roster = Some(losses::groups(dispatch, after).await?);
                losses::feed(dispatch, after, FEED_WAIT).await?
            }
            Err(ServiceError::Rejected(loss)) => {
                let problem = towards_remains(&loss, after);
                super::delivery::note_failure(&mut self.state, problem, Vec::new()).await?;
                return Err(ServiceError::Rejected(loss));
            }
            page => page?,
        };
        self.remains = cursor.is_in_remains().then_some(after + 1..=page.through);
        Ok(page)
    }

    fn first_index(&self, slice: Slice) -> u32 {
        match &self.remains {
            Some(remains) if remains.contains(&slice) => Cursor::REMAINS_INDEX,
            _ => self.losses.first_index(slice),
        }
    }

    /// How many of some slices that have been reached may have lost events or assessments.
    fn lost_among(&self, slices: RangeInclusive<Slice>) -> i64 {
        let of_events = match &self.remains {
            Some(remains) => slices.clone().filter(|it| remains.contains(it)).count() as i64,
            None => self.losses.count_among(slices.clone()),
        };
        self.assessed.lost_among(slices).max(of_events)
    }

    /// The first slice in which a message may be due, if none before `limit` has events.
    async fn next_slice(&mut self, limit: Slice) -> Result<Slice> {
        let next = self.state.progress.after.through() + 1;
        if next == limit || !self.state.memory().held.is_empty() {
            return Ok(next);
        }
        let assessed = self.assessed.next_slice(&*self.dispatch.service).await?;
        let restart = self.losses.restarts.iter().copied().find(|it| *it >= next);
        let reset = self.losses.reset_after(next - 1);
        Ok(assessed.into_iter().chain(restart).chain(reset).fold(limit, Slice::min).max(next))
    }

    /// Brings the memory to the cursor, if an admin has moved that back or into another slice.
    async fn follow_move(&mut self, rules: &Rules) -> Result<()> {
        let (from, to) = (self.state.progress.remembered(), self.state.progress.after);
        let (slice, is_forward) = (to.through(), order(from) <= order(to));
        if is_forward && from.through() == slice {
            return Ok(());
        }
        let mut memory = self.memory_at(rules, slice, is_forward).await?;
        if is_forward {
            // What triage has raised up to there is skipped too.
            self.concerns(rules, slice, &mut memory).await?;
            self.tell_silences(rules, slice, false).await?;
        }
        self.state.advance(&memory, Cursor::after_slice(slice));
        Ok(())
    }

    /// What still holds of the memory at another slice, which the assessments have reached. That of
    /// the silences is moved in place.
    async fn memory_at(&mut self, rules: &Rules, slice: Slice, is_forward: bool) -> Result<Memory> {
        let mut memory = self.state.memory().clone();
        memory.told.extend(self.state.silences().told.clone());
        if memory == Memory::default() {
            return Ok(memory);
        }
        let before = &match self.roster(slice).await {
            // A replay may begin before the cluster's first slice.
            Err(ServiceError::NotFound(_)) if !is_forward => Arc::default(),
            roster => roster?,
        };
        self.assessed.next_slice(&*self.dispatch.service).await?;
        let (filter, assessed) = (&self.endpoint.filter, &self.assessed.latest);
        let judge = Judge::new(&self.charter, (filter, rules), slice, assessed, before);
        memory.move_to(&judge, &self.assessed.open_at(slice), is_forward);
        self.state.replace_silences(memory.split_silences());
        Ok(memory)
    }

    async fn skip_expired(&mut self) -> Result<()> {
        let after = self.state.progress.after.through();
        let oldest = first_readable(self.dispatch, after).await?;
        let lost_slices = oldest - after;
        if lost_slices <= 0 {
            return Err(ServiceError::Unavailable("the feed cannot be read yet".into()));
        }
        let (service, webhook) = (&*self.dispatch.service, self.state.name);
        self.roster = None;
        self.assessed =
            Assessed::load(service, self.shared.assessments.clone(), self.charter.settings, oldest)
                .await?;
        let rules = self.dispatch.rules.current(service).await?;
        self.delivery.timeline.confirm(oldest).await;
        self.restate_silences(&rules, oldest).await?;
        let memory = self.memory_at(&rules, oldest, true).await?;
        tracing::warn!(webhook, lost_slices, "undelivered alerts have expired or are lost");
        self.state.progress.lost_slices += lost_slices;
        self.state.advance(&memory, Cursor::after_slice(oldest));
        self.state.save().await
    }

    /// The groups of the slice before, if these events need them to name their members.
    async fn groups_before(&self, slice: Slice, events: &[Event]) -> Result<Option<Arc<Roster>>> {
        let has_past = |event: &Event| match event {
            Event::Group(event) => !matches!(event.change, GroupChange::Started { .. }),
            Event::Trip(_) | Event::Warning(_) => false,
        };
        if !events.iter().any(has_past) {
            return Ok(None);
        }
        Ok(Some(exact_groups(self.dispatch, slice - 1).await?))
    }

    /// Gives a slice's messages and the memory after it, and carries the roster past it.
    async fn judge(
        &mut self,
        rules: &Arc<Rules>,
        events: &Arc<SliceEvents>,
    ) -> Result<(Vec<Notice>, Memory)> {
        if self.roster.is_none() {
            self.roster = self.groups_before(events.slice, &events.events).await?;
        }
        let before = self.roster.clone().unwrap_or_default();
        let (charter, assessed) = (self.charter.clone(), self.assessed.latest.clone());
        let (mut memory, lane) = (self.state.memory().clone(), &self.dispatch.lane);
        let (endpoint, rules, judged) = (self.endpoint.clone(), rules.clone(), events.clone());
        let remembered = self.state.progress.remembered();
        let after = remembered.index.filter(|_| remembered.slice == events.slice);
        let first_index = self.first_index(events.slice);
        let decide = move || {
            let judge =
                Judge::new(&charter, (&endpoint.filter, &rules), judged.slice, &assessed, &before);
            (memory.take(&judge, &judged, first_index, after), memory)
        };
        let decided = lane.run(decide).await;
        if let Some(roster) = self.roster.take() {
            self.roster = Some(self.shared.rosters.advance(lane, roster, events.clone()).await);
        }
        Ok(decided)
    }

    /// Delivers a slice's events, the held ones that it lets go, and what triage raises after it.
    async fn take(&mut self, rules: &Arc<Rules>, events: Arc<SliceEvents>) -> Result<()> {
        let (slice, first_index) = (events.slice, self.first_index(events.slice));
        self.assessed.reach(&*self.dispatch.service, slice).await?;
        self.restate_silences(rules, slice).await?;
        let (mut notices, mut memory) = self.judge(rules, &events).await?;
        let lost_between = self.lost_among(self.state.progress.after.through() + 1..=slice - 1);
        let progress = &mut self.state.progress;
        if progress.after.slice < slice {
            // The slices between had nothing to send, unless it is lost.
            progress.lost_slices += lost_between;
            progress.reach(Cursor::after_slice(slice - 1));
        }
        let skipped = notices.partition_point(|it| Some(it.index) <= progress.after.index);
        let learnt = Vec::from_iter(notices.drain(..skipped).flat_map(|it| it.learnt));
        if let Some(first) = notices.first_mut() {
            first.learnt.splice(..0, learnt);
        }
        let writer = Writer { charter: &self.charter, rules, assessed: &self.assessed.latest };
        let mut messages = notices
            .into_iter()
            .map(|it| writer.of_event(&events.events[(it.index - first_index) as usize], it));
        self.delivery.deliver(&mut self.state, &mut messages).await?;
        if let Some(last) = events.events.len().checked_sub(1) {
            self.state.advance(&memory, Cursor { slice, index: Some(first_index + last as u32) });
        }
        self.end_lost_groups(rules, slice, &mut memory).await?;
        self.restate(rules, slice, &memory).await?;
        if !memory.held.is_empty() {
            let (held, roster) =
                (Vec::from_iter(memory.held.keys().cloned()), self.roster(slice).await?);
            self.release(rules, slice, &roster, &held, &mut memory).await?;
        }
        let messages = self.concerns(rules, slice, &mut memory).await?;
        self.delivery.deliver(&mut self.state, &mut messages.into_iter()).await?;
        let ends = memory.held.iter().filter(|(_, held)| held.next() == Some(Next::End));
        let ends = Vec::from_iter(ends.map(|(id, _)| id.clone()));
        if !ends.is_empty() {
            self.release(rules, slice, &Roster::default(), &ends, &mut memory).await?;
        }
        self.tell_silences(rules, slice, true).await?;
        self.state.progress.lost_slices += self.lost_among(slice..=slice);
        self.state.advance(&memory, Cursor::after_slice(slice));
        Ok(())
    }

    /// Starts the open silences and breaches again, for each timeline that the endpoint enters on its way
    /// into this slice.
    async fn restate_silences(&mut self, rules: &Rules, slice: Slice) -> Result<()> {
        if !self.endpoint.filter.wants_ends() {
            return Ok(());
        }
        let after = self.state.progress.after;
        let writer = Writer { charter: &self.charter, rules, assessed: &self.assessed.latest };
        for first in voided::among(&self.delivery.timeline.descent, after.slice + 1..=slice) {
            silences::restate(&writer, [first, slice], &mut self.state, &self.delivery).await?;
        }
        Ok(())
    }

    async fn tell_silences(&mut self, rules: &Rules, slice: Slice, sends: bool) -> Result<()> {
        let (charter, assessed, nobody) =
            (&*self.charter, &*self.assessed.latest, Roster::default());
        let judge = Judge::new(charter, (&self.endpoint.filter, rules), slice, assessed, &nobody);
        let writer = Writer { charter, rules, assessed };
        silences::tell((&judge, &writer), &mut self.state, sends.then_some(&self.delivery)).await
    }

    /// If the groups restart in this slice, delivers the ends that the feed lacks, and then word of that.
    async fn end_lost_groups(
        &mut self,
        rules: &Rules,
        slice: Slice,
        memory: &mut Memory,
    ) -> Result<()> {
        if !self.losses.restarts.contains(&slice) {
            return Ok(());
        }
        self.roster = None;
        let lost = lost_groups::read(&*self.dispatch.service, slice).await?;
        let writer = Writer { charter: &self.charter, rules, assessed: &self.assessed.latest };
        let (told, types) = (memory.end_groups_before(slice), &self.endpoint.filter.types);
        if !types.is_empty() && !types.contains(&EventType::GroupEnded) {
            return Ok(());
        }
        let write = |id| {
            let group = lost.groups.get(&id)?;
            let mut message = writer.of_lost_end(slice, id, group);
            message.receipt.learnt.push(memory.entry(&message.incident));
            Some(message)
        };
        let ends = told.into_iter().filter_map(write);
        let mut messages =
            Vec::from_iter(ends.chain([writer.of_restart(&self.losses, slice)])).into_iter();
        self.delivery.deliver(&mut self.state, &mut messages).await
    }

    /// At the reset that follows a restore or a stale copy, delivers the starts that [`restated`] is about.
    async fn restate(&mut self, rules: &Rules, slice: Slice, memory: &Memory) -> Result<()> {
        let went_back = self.losses.reset_at(slice).and_then(|reset| reset.lost_from);
        let Some(lost_from) = went_back.filter(|_| self.endpoint.filter.wants_ends()) else {
            return Ok(());
        };
        let roster = self.roster(slice).await?;
        let episodes = self.dispatch.service.open_episodes(slice).await?;
        let writer = Writer { charter: &self.charter, rules, assessed: &self.assessed.latest };
        let parting = restated::parting(&self.delivery.timeline.descent, lost_from, slice);
        let starts = restated::starts(memory, parting, &roster, episodes);
        let mut messages = starts.iter().map(|start| writer.of_restated([parting, slice], start));
        self.delivery.deliver(&mut self.state, &mut messages).await
    }

    /// The groups of the slice that has just been judged.
    async fn roster(&mut self, slice: Slice) -> Result<Arc<Roster>> {
        if self.roster.is_none() {
            self.roster = Some(exact_groups(self.dispatch, slice).await?);
        }
        Ok(self.roster.clone().unwrap_or_default())
    }

    /// The messages of the groups that have become alerts without an event in the feed.
    async fn concerns(
        &mut self,
        rules: &Rules,
        slice: Slice,
        memory: &mut Memory,
    ) -> Result<Vec<Message>> {
        let assessed = self.assessed.latest.clone();
        for id in self.assessed.dropped.drain(..).filter(|id| !assessed.contains_key(id)) {
            memory.told.remove(&id);
        }
        let has_concern = assessed.values().any(|it| it.concern.is_some());
        let roster = if has_concern { self.roster(slice).await? } else { Arc::default() };
        let filter = &self.endpoint.filter;
        let judge = Judge::new(&self.charter, (filter, rules), slice, &assessed, &roster);
        let writer = Writer { charter: &self.charter, rules, assessed: &assessed };
        let wants = |wanted| filter.types.is_empty() || filter.types.contains(&wanted);
        let (mut messages, mut rosters) = (Vec::new(), BTreeMap::from([(slice, roster.clone())]));
        let mut late = Vec::new();
        let mut add = |mut message: Message, memory: &Memory| {
            message.receipt.learnt.push(memory.entry(&message.incident));
            messages.push(message);
        };
        for assessment in assessed.values() {
            let id = &assessment.incident;
            if let Some(bygone) = &assessment.bygone {
                if memory.hear(&judge, assessment, IncidentKind::Stationary, &bygone.members) {
                    let both = writer.of_bygone(assessment, bygone).into_iter().flatten();
                    let types = [EventType::GroupChanged, EventType::GroupEnded];
                    let wanted = both.zip(types).filter(|it| wants(it.1));
                    let mut wanted = Vec::from_iter(wanted.map(|it| it.0));
                    // The endpoint has been told only once it has the last.
                    wanted
                        .last_mut()
                        .into_iter()
                        .for_each(|it| it.receipt.learnt.push(memory.entry(id)));
                    late.extend(wanted);
                }
                continue;
            }
            let Some(id) = assessment.concern.and(id.group()) else { continue };
            let group = roster.groups.get(&id);
            let is_due = match group.map(|it| (IncidentKind::from(it.kind), &it.vehicles)) {
                Some((kind, members)) => {
                    !kind.is_alert() && memory.hear(&judge, assessment, kind, members)
                }
                None => memory.hear_last(&judge, &assessment.incident),
            };
            if is_due && wants(EventType::GroupChanged) {
                // The message is dated when the alert was raised, which may be some slices back.
                if let Entry::Vacant(unknown) = rosters.entry(assessment.raised) {
                    let read = exact_groups(self.dispatch, assessment.raised);
                    let found = self.if_readable(assessment.raised, group.is_some(), read).await?;
                    unknown.insert(found.unwrap_or_else(|| roster.clone()));
                }
                let then = rosters[&assessment.raised].groups.get(&id).or(group);
                let message = then.and_then(|then| writer.of_concern(assessment, then, slice));
                message.into_iter().for_each(|it| add(it, memory));
            }
        }
        messages.extend(late);
        Ok(messages)
    }

    /// Delivers those of some held events that are no longer withheld.
    async fn release(
        &mut self,
        rules: &Rules,
        slice: Slice,
        roster: &Roster,
        ids: &[IncidentId],
        memory: &mut Memory,
    ) -> Result<()> {
        let (filter, assessed) = (&self.endpoint.filter, &*self.assessed.latest);
        let judge = Judge::new(&self.charter, (filter, rules), slice, assessed, roster);
        let release = |id| Some((id, memory.release(&judge, id, &members_in(roster, id))?));
        let mut released = Vec::from_iter(ids.iter().filter_map(release));
        released.sort_by_key(|(_, held)| (held.slice, held.index));
        for of_slice in released.chunk_by(|a, b| a.1.slice == b.1.slice) {
            let has_copy = |id, held: &HeldEvent| {
                let kept = self.state.memory().held.get(id).filter(|it| it.start.is_some());
                kept.is_some_and(|it| it.event.cursor() == held.cursor())
            };
            let can_be_remade = of_slice.iter().all(|(id, held)| match id.group() {
                Some(group) => roster.groups.contains_key(&group),
                None => has_copy(*id, held),
            });
            let read = self.held_events(of_slice);
            let found = self.if_readable(of_slice[0].1.slice, can_be_remade, read).await?;
            let (stored, before) = found.unzip();
            let mut stored = stored.unwrap_or_default();
            let (mut known, mut events) = (Vec::new(), Vec::new());
            for (id, held) in of_slice {
                let event = match stored.remove(*id) {
                    None => self.remade(id, held, roster).await?,
                    stored => stored,
                };
                known.extend(event.is_some().then(|| held.clone()));
                events.extend(event);
            }
            self.state.progress.lost_slices += i64::from(known.len() < of_slice.len());
            let before = before.as_deref().unwrap_or(roster);
            self.deliver_held((rules, slice), &known, &events, before, memory).await?;
        }
        Ok(())
    }

    /// Awaits a read of an earlier slice. It gives none if that has expired or is lost, or if it
    /// is dispensable and in a failing store.
    async fn if_readable<T>(
        &self,
        slice: Slice,
        is_dispensable: bool,
        read: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let Dispatch { service, store_reads, .. } = self.dispatch;
        let from_ms = self.charter.settings.start_of(slice);
        let found = match is_dispensable {
            true => store_reads.unless_failing(&**service, from_ms, read).await,
            false => read.await.map(Some),
        };
        match found {
            Err(ServiceError::Rejected(_) | ServiceError::NotFound(_)) => Ok(None),
            found => found,
        }
    }

    /// A held event that cannot be read, made from what is known of its incident now.
    async fn remade(
        &self,
        id: &IncidentId,
        held: &HeldEvent,
        now: &Roster,
    ) -> Result<Option<Event>> {
        let Some(id) = id.group() else {
            if let Some(start) = self.state.memory().held.get(id).and_then(|it| it.start.clone()) {
                return Ok(Some(Event::Trip(*start)));
            }
            // Release 0.4.0 held it, and kept no copy.
            let id = id.clone();
            let start = move |board: &Board| Some(Event::Trip(*board.get(&id)?.trip.clone()?));
            return Ok(self.dispatch.board.read(start).await?.filter(|event| !is_end(event)));
        };
        let Some(group) = now.groups.get(&id) else { return Ok(None) };
        let change = match id.born == held.slice {
            true => GroupChange::Started {
                vehicles: group.vehicles.clone(),
                from: Vec::new(),
                suspect: false,
            },
            false => GroupChange::Changed { joined: Vec::new(), left: Vec::new(), was: group.kind },
        };
        let kind = if held.is_alert { Kind::Convoy } else { group.kind };
        let (size, place) = (group.vehicles.len() as u32, held.raised_at);
        Ok(Some(Event::Group(GroupEvent { id, kind, size, place, change })))
    }

    /// What the feed still has of one slice's held events, and the groups before it. In a slice that
    /// has been numbered anew, they are found by their incidents.
    async fn held_events(
        &self,
        released: &[(&IncidentId, HeldEvent)],
    ) -> Result<(BTreeMap<IncidentId, Event>, Arc<Roster>)> {
        let (service, slice) = (&*self.dispatch.service, released[0].1.slice);
        let page = service.feed(Some(slice - 1), Duration::ZERO).await?;
        if page.through < slice {
            return Err(ServiceError::Unavailable("the feed is behind".into()));
        }
        let all = page
            .slices
            .first()
            .filter(|it| it.slice == slice)
            .map_or(&[][..], |it| it.without_warnings());
        let events: Vec<_> = if page.losses.first_index(slice) == 0 {
            released.iter().filter_map(|it| all.get(it.1.index as usize)).cloned().collect()
        } else {
            let ids = BTreeSet::from_iter(released.iter().map(|it| it.0));
            all.iter().filter(|it| ids.contains(&IncidentId::of(it))).cloned().collect()
        };
        let before = self.groups_before(slice, &events).await?.unwrap_or_default();
        Ok((events.into_iter().map(|it| (IncidentId::of(&it), it)).collect(), before))
    }

    async fn deliver_held(
        &mut self,
        (rules, now): (&Rules, Slice),
        released: &[HeldEvent],
        events: &[Event],
        before: &Roster,
        memory: &Memory,
    ) -> Result<()> {
        let Some(&HeldEvent { slice, .. }) = released.first() else { return Ok(()) };
        let (charter, assessed) = (&*self.charter, &*self.assessed.latest);
        let judge = Judge::new(charter, (&self.endpoint.filter, rules), slice, assessed, before);
        let wanted = released.iter().zip(events).filter(|it| judge.wants_type(it.1));
        let messages = wanted.map(|(held, event)| {
            let (id, index) = (IncidentId::of(event), held.index);
            let (vehicles, learnt) = (judge.members(&id, event), vec![memory.entry(&id)]);
            let notice =
                Notice { slice, index, vehicles, released_at: Some((held.place, now)), learnt };
            Writer { charter, rules, assessed }.of_event(event, notice)
        });
        let mut messages = Vec::from_iter(messages).into_iter();
        self.delivery.deliver(&mut self.state, &mut messages).await
    }
}
