//! Follows some incidents from their births through the stored feed and assessments.
//!
//! A board of their own takes what a board that had been there all along would have taken, so the
//! result is the same. One pass serves them all, and the time in which none was open is skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Event, GroupChange, Millis, Roster, Slice, SliceEvents};
use convoy_service::Result;

use super::period;
use crate::board::Board;
use crate::board::incident::Incident;
use crate::ledger::hour_of;
use crate::triage::entries;
use crate::{Dispatch, losses};
use convoy_triage::IncidentId;
use convoy_triage::alarm::lapse_slices;

/// A group can stand for months. This much is read of the start of its life, and of the end.
const SPAN_MS: Millis = 48 * 3_600_000;

/// Incidents, each with a slice that must not be skipped, or else `Slice::MAX`.
pub type Wanted = BTreeMap<IncidentId, Slice>;

pub struct Trace {
    board: Board,
    wanted: Arc<Wanted>,
    /// Those whose births have yet to be read.
    unborn: BTreeSet<IncidentId>,
    /// The groups to take from the roster of a later slice, with what is known of them.
    resting: BTreeMap<Slice, Vec<(IncidentId, Option<Incident>)>>,
    /// Those of which no more is skipped.
    in_last_span: BTreeSet<IncidentId>,
    /// The slice before the oldest that is retained.
    oldest: Slice,
}

impl Trace {
    pub async fn new(dispatch: &Dispatch, wanted: Wanted, oldest: Slice) -> Result<Self> {
        let service = &*dispatch.service;
        let (charter, rules) = (service.charter()?, dispatch.rules.current(service).await?);
        let mut board = Board::new(charter.settings, oldest, &Roster::default(), rules);
        board.obey(&charter);
        let (expired, unborn): (BTreeSet<_>, _) =
            wanted.keys().cloned().partition(|id| id.born <= oldest && id.group().is_some());
        let expired = Vec::from_iter(expired.into_iter().map(|id| (id, None)));
        let resting = BTreeMap::from_iter((!expired.is_empty()).then_some((oldest, expired)));
        let (wanted, in_last_span) = (Arc::new(wanted), BTreeSet::new());
        Ok(Self { board, wanted, unborn, resting, in_last_span, oldest })
    }

    /// Those that exist, as they were after the last slice read.
    pub fn found(&self) -> Vec<(IncidentId, Incident)> {
        let whole = |it: &Incident| it.clone().traced();
        self.wanted.keys().filter_map(|id| Some((id.clone(), whole(self.board.get(id)?)))).collect()
    }

    fn open(&self) -> impl Iterator<Item = &IncidentId> {
        self.wanted.keys().filter(|id| self.board.get(id).is_some_and(|it| it.ended.is_none()))
    }

    /// The slice after which there is something to read, if there is.
    fn next(&self) -> Option<Slice> {
        let open = self.open().next().map(|_| self.board.published);
        let birth = self.unborn.first().map(|id| id.born.saturating_sub(1));
        let next = open.into_iter().chain(birth).chain(self.resting.keys().next().copied()).min();
        next.map(|next| next.max(self.board.published))
    }

    /// Reads on to a published slice.
    pub async fn reach(mut self, dispatch: &Dispatch, through: Slice) -> Result<Self> {
        let (service, settings, mut assessed) = (&*dispatch.service, self.board.settings, None);
        while let Some(after) = self.next().filter(|next| *next <= through) {
            self.board.replay(&[], after);
            self.resume(dispatch).await?;
            if after == through {
                break;
            }
            let hour = hour_of(&settings, after + 1);
            let hour_end = period::before(&settings, hour + 1).min(through);
            if assessed.replace(hour) != Some(hour) {
                self.skip_ahead(dispatch, through).await?;
                let born = self.wanted.keys().filter(|id| id.born <= hour_end);
                let keys = BTreeSet::from_iter(born.map(IncidentId::to_string));
                let found = entries::read(service, 0, hour..=hour, Vec::from_iter(keys)).await?;
                self.board.expect(found.entries);
            }
            let page = losses::feed(dispatch, after, Duration::from_secs(1)).await?;
            let stop = self.resting.keys().next().map_or(hour_end, |it| hour_end.min(*it));
            let fold = move || {
                self.take(&page.slices, stop.min(page.through));
                self
            };
            self = dispatch.lane.run(fold).await;
        }
        Ok(self)
    }

    fn take(&mut self, slices: &[Arc<SliceEvents>], through: Slice) {
        let due = slices.iter().take_while(|it| it.slice <= through).map(|it| {
            let events = it.events.iter().filter(|event| concerns(event, &self.wanted));
            Arc::new(SliceEvents { slice: it.slice, events: events.cloned().collect() })
        });
        self.board.replay(&Vec::from_iter(due), through);
        // A silence shows with its first assessment, and so does an episode whose start has expired.
        let (oldest, patience) = (self.oldest, lapse_slices(&self.board.settings));
        self.unborn.retain(|id| {
            let is_in_feed = id.born > oldest && !id.subject.is_of_triage();
            let due = if is_in_feed { id.born } else { id.born.max(oldest) + patience };
            through < due && self.board.get(id).is_none()
        });
    }

    /// Takes up the groups that are due, as they are in the roster.
    async fn resume(&mut self, dispatch: &Dispatch) -> Result<()> {
        let slice = self.board.published;
        let Some(due) = self.resting.remove(&slice) else { return Ok(()) };
        let roster = losses::groups(dispatch, slice).await?;
        for (id, known) in due {
            let Some(group) = id.group().and_then(|it| roster.groups.get(&it)) else { continue };
            let incident = match known {
                Some(known) => known.resumed(slice, group),
                None => Incident::under_way(id.born, group),
            };
            self.board.put(id, incident);
        }
        Ok(())
    }

    /// Sets aside the groups whose first span has been read, until their last.
    async fn skip_ahead(&mut self, dispatch: &Dispatch, through: Slice) -> Result<()> {
        let (settings, now) = (self.board.settings, self.board.published);
        let span = SPAN_MS / settings.slice_ms;
        let is_due = |id: &&IncidentId| {
            id.group().is_some()
                && id.born.max(self.oldest) + span <= now
                && !self.in_last_span.contains(*id)
        };
        for id in Vec::from_iter(self.open().filter(is_due).cloned()) {
            let last =
                last_seen(dispatch, &id, now..through, span / 4).await?.min(self.wanted[&id]);
            // Groups that go on at the same hour share a roster.
            let from = period::before(&settings, hour_of(&settings, last.max(now) - span));
            if from > now {
                let known = self.board.take(&id).map(|it| it.set_aside(&settings, now));
                self.resting.entry(from).or_default().push((id.clone(), known));
            }
            self.in_last_span.insert(id);
        }
        Ok(())
    }
}

/// Bisects some slices for one that has the group, and is within `precision` of its end.
async fn last_seen(
    dispatch: &Dispatch,
    id: &IncidentId,
    mut slices: Range<Slice>,
    precision: Slice,
) -> Result<Slice> {
    while let Some(group) = id.group().filter(|_| slices.end - slices.start > precision) {
        let middle = slices.start.midpoint(slices.end);
        match losses::groups(dispatch, middle).await?.groups.contains_key(&group) {
            true => slices.start = middle,
            false => slices.end = middle,
        }
    }
    Ok(slices.start)
}

fn concerns(event: &Event, wanted: &Wanted) -> bool {
    let others = match event {
        Event::Group(event) => match &event.change {
            GroupChange::Started { from, .. } => from.as_slice(),
            GroupChange::Ended(ending) => ending.heir().map_or(&[][..], std::slice::from_ref),
            GroupChange::Changed { .. } => &[],
        },
        Event::Trip(_) => &[],
        Event::Warning(_) => return false,
    };
    wanted.contains_key(&IncidentId::of(event))
        || others.iter().any(|other| wanted.contains_key(&other.into()))
}
