//! Follows the alert feed for one endpoint: judges each slice, and delivers what passes.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Event, GroupChange, Roster, Slice, SliceEvents, Vehicle};
use convoy_service::wire::Cursor;
use convoy_service::{Result, ServiceError};
use tokio::time::sleep;

use super::delivery::Delivery;
use super::endpoints::{self, Endpoint};
use super::policy::{Held, Judge, Memory, Notice, members_in};
use super::rosters::Rosters;
use super::state::State;
use crate::Dispatch;
use crate::board::incident::IncidentId;
use crate::locate::{self, WITNESSES};
use crate::rules::Rules;
use crate::store::Stored;

const FEED_WAIT: Duration = Duration::from_secs(10);
const RESTART_GAP: Duration = Duration::from_millis(200);

pub async fn run(dispatch: Arc<Dispatch>, rosters: Arc<Rosters>, endpoint: Stored<Endpoint>) {
    let (name, endpoint) = (endpoint.name, Arc::new(endpoint.value));
    loop {
        let outcome =
            async { Runner::load(&dispatch, &rosters, &name, &endpoint).await?.follow().await };
        if let Err(error) = outcome.await {
            tracing::debug!(webhook = name, %error, "resuming from the saved cursor");
        }
        sleep(RESTART_GAP).await;
    }
}

struct Runner<'a> {
    dispatch: &'a Dispatch,
    rosters: &'a Rosters,
    endpoint: &'a Arc<Endpoint>,
    delivery: Delivery,
    state: State<'a>,
    /// The groups of the last slice judged, from the first time that they were needed.
    roster: Option<Arc<Roster>>,
}

impl<'a> Runner<'a> {
    async fn load(
        dispatch: &'a Dispatch,
        rosters: &'a Rosters,
        name: &'a str,
        endpoint: &'a Arc<Endpoint>,
    ) -> Result<Self> {
        let service = &*dispatch.service;
        let delivery = Delivery {
            charter: service.charter()?,
            sender: endpoint.sender().map_err(ServiceError::Rejected)?,
            parallel: endpoints::parallel(service, name).await?.into(),
        };
        let state = State::load(service, name).await?;
        Ok(Self { dispatch, rosters, endpoint, delivery, state, roster: None })
    }

    async fn follow(mut self) -> Result<()> {
        let service = &*self.dispatch.service;
        loop {
            let after = self.state.progress.after.through();
            let page = match service.feed(Some(after), FEED_WAIT).await {
                Err(ServiceError::NotFound(_)) => {
                    self.skip_expired().await?;
                    continue;
                }
                page => page?,
            };
            if page.through <= after {
                continue;
            }
            let rules = self.dispatch.rules.current(service).await?;
            let mut slices = page.slices;
            if slices.last().is_none_or(|last| last.slice < page.through) {
                slices.push(Arc::new(SliceEvents { slice: page.through, events: Vec::new() }));
            }
            for events in slices {
                self.take(&rules, events).await?;
            }
            self.state.save().await?;
        }
    }

    async fn skip_expired(&mut self) -> Result<()> {
        let oldest = self.dispatch.service.status().await?.retained_from - 1;
        let lost_slices = oldest - self.state.progress.after.through();
        if lost_slices <= 0 {
            return Err(ServiceError::Unavailable("the feed cannot be read yet".into()));
        }
        let webhook = self.state.name;
        tracing::warn!(webhook, lost_slices, "retention deleted undelivered alerts");
        self.state.progress.lost_slices += lost_slices;
        self.roster = None;
        self.state.advance(Memory::default(), Cursor::after_slice(oldest)).await?;
        self.state.save().await
    }

    /// The groups of the slice before, if these events need them to name their members.
    async fn groups_before(&self, slice: Slice, events: &[Event]) -> Result<Option<Arc<Roster>>> {
        let has_past = |event: &Event| match event {
            Event::Group(event) => !matches!(event.change, GroupChange::Started { .. }),
            Event::Trip(_) => false,
        };
        if !events.iter().any(has_past) {
            return Ok(None);
        }
        Ok(Some(self.dispatch.service.groups(Some(slice - 1)).await?.1))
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
        let time_ms = self.delivery.charter.settings.close_of(events.slice);
        let (mut memory, lane) = (self.state.memory().clone(), &self.dispatch.lane);
        let (endpoint, rules, judged) = (self.endpoint.clone(), rules.clone(), events.clone());
        let decide = move || {
            let judge = Judge { filter: &endpoint.filter, rules: &rules, time_ms, before: &before };
            (memory.take(&judge, &judged), memory)
        };
        let decided = lane.run(decide).await;
        if let Some(roster) = self.roster.take() {
            self.roster = Some(self.rosters.advance(lane, roster, events.clone()).await);
        }
        Ok(decided)
    }

    /// Delivers a slice's events, and then the held ones that it lets go.
    async fn take(&mut self, rules: &Arc<Rules>, events: Arc<SliceEvents>) -> Result<()> {
        let slice = events.slice;
        let (notices, mut memory) = self.judge(rules, &events).await?;
        let after = &mut self.state.progress.after;
        if after.slice < slice {
            // The slices between had no events.
            *after = Cursor::after_slice(slice - 1);
        }
        let due = notices.into_iter().filter(|it| Some(it.index) > after.index);
        let messages = due.map(|it| (&events.events[it.index as usize], it)).collect();
        self.delivery.deliver(&mut self.state, rules, messages).await?;
        if !memory.held.is_empty() {
            self.release(rules, slice, &mut memory).await?;
        }
        self.state.advance(memory, Cursor::after_slice(slice)).await
    }

    async fn release(&mut self, rules: &Rules, slice: Slice, memory: &mut Memory) -> Result<()> {
        let (service, settings) = (&*self.dispatch.service, self.delivery.charter.settings);
        let roster = match &self.roster {
            Some(roster) => roster,
            None => self.roster.insert(service.groups(Some(slice)).await?.1),
        };
        let held: Vec<_> =
            memory.held.keys().map(|id| (id.clone(), members_in(roster, id))).collect();
        let witnesses = held.iter().map(|(_, all)| all.iter().take(WITNESSES).cloned().collect());
        let witnesses: Vec<Vec<Vehicle>> = witnesses.collect();
        let places = locate::places(service, &settings, slice, &witnesses).await;
        let (filter, time_ms) = (&self.endpoint.filter, settings.close_of(slice));
        let judge = Judge { filter, rules, time_ms, before: &Roster::default() };
        let released = held.iter().zip(places);
        let mut released: Vec<_> = released
            .filter_map(|((id, members), place)| memory.release(&judge, id, members, place))
            .collect();
        released.sort_by_key(|held| (held.slice, held.index));
        for of_slice in released.chunk_by(|a, b| a.slice == b.slice) {
            match self.deliver_held(rules, of_slice).await {
                Err(ServiceError::NotFound(_)) => self.state.progress.lost_slices += 1,
                delivered => delivered?,
            }
        }
        Ok(())
    }

    /// Delivers held events of one slice as they were then, with the members that they had then.
    async fn deliver_held(&mut self, rules: &Rules, released: &[Held]) -> Result<()> {
        let (service, slice) = (&*self.dispatch.service, released[0].slice);
        let page = service.feed(Some(slice - 1), Duration::ZERO).await?;
        let events = page.slices.first().filter(|events| events.slice == slice);
        let events = released.iter().map(|held| events?.events.get(held.index as usize).cloned());
        let events = events.collect::<Option<Vec<Event>>>();
        let events =
            events.ok_or_else(|| ServiceError::Unavailable("the feed is behind".into()))?;
        let before = &self.groups_before(slice, &events).await?.unwrap_or_default();
        let time_ms = self.delivery.charter.settings.close_of(slice);
        let judge = Judge { filter: &self.endpoint.filter, rules, time_ms, before };
        let wanted = released.iter().zip(&events).filter(|it| judge.wants_type(it.1));
        let messages = wanted.map(|(held, event)| {
            let vehicles = judge.members(&IncidentId::of(event), event);
            (event, Notice { slice, index: held.index, vehicles, released_at: Some(held.place) })
        });
        let messages = messages.collect();
        self.delivery.deliver(&mut self.state, rules, messages).await
    }
}
