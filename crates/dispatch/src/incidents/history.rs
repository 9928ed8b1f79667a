//! Reads of the stored feed and fixes, which take turns since each can mean many files.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use convoy_api::{ApiError, Places};
use convoy_core::{Event, GroupChange, Millis, Roster, Slice};
use convoy_service::{Service, ServiceError};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Dispatch;
use crate::board::Board;
use crate::board::incident::{Incident, IncidentId, Subject};
use crate::ledger::hour_of;
use crate::triage::assessment;

/// How much of an old incident's life is read at a stretch.
const SCAN_MS_MAX: Millis = 6 * 3_600_000;
const READS_AT_ONCE: usize = 2;
const INCIDENTS_KEPT: usize = 32;

pub struct History {
    places: Places,
    turns: Semaphore,
    /// The incidents last rebuilt.
    kept: Mutex<VecDeque<(IncidentId, Incident)>>,
}

impl History {
    pub fn new(waiting_max: usize) -> Self {
        let places = Places::new(waiting_max, "replays");
        Self { places, turns: Semaphore::new(READS_AT_ONCE), kept: Mutex::default() }
    }

    pub async fn in_turn<T>(
        &self,
        read: impl Future<Output = convoy_service::Result<T>>,
    ) -> Result<T, ApiError> {
        let _place = self.places.take(1)?;
        let _turn = self.turns.acquire().await;
        Ok(read.await?)
    }

    /// Rebuilds an incident that has left the board.
    pub async fn incident(
        &self,
        dispatch: &Dispatch,
        id: &IncidentId,
    ) -> Result<Option<Incident>, ApiError> {
        let known = self.kept.lock().iter().find(|(kept, _)| kept == id).cloned();
        if let Some((_, incident)) = known {
            return Ok(Some(incident));
        }
        let incident = self.in_turn(rebuild(dispatch, id)).await?;
        let mut kept = self.kept.lock();
        kept.extend(incident.clone().filter(|it| it.ended.is_some()).map(|it| (id.clone(), it)));
        let excess = kept.len().saturating_sub(INCIDENTS_KEPT);
        kept.drain(..excess);
        Ok(incident)
    }
}

/// Reads an incident's first hours and, if it is a group that has lasted longer, its last.
async fn rebuild(dispatch: &Dispatch, id: &IncidentId) -> Result<Option<Incident>, ServiceError> {
    let (service, status) = (&*dispatch.service, dispatch.service.status().await?);
    let (settings, rules) = (status.charter.settings, dispatch.rules.current(service).await?);
    let (span, start) = (SCAN_MS_MAX / settings.slice_ms, id.born.max(status.retained_from) - 1);
    let mut board = Board::new(settings, start, &Roster::default(), rules);
    if start >= id.born {
        resume(service, &mut board, id, start).await?;
    }
    let mut board = scan(dispatch, board, id, start + span).await?;
    if board.published >= start + span && board.get(id).is_some_and(|it| it.ended.is_none()) {
        let last_seen = last_seen(service, id, board.published..status.published, span / 6).await?;
        let from = (last_seen - span / 6).max(board.published);
        resume(service, &mut board, id, from).await?;
        board = scan(dispatch, board, id, from + span).await?;
    }
    // A silence is told of only by its assessments.
    let last = if id.subject == Subject::Silent { start + 2 * span } else { board.published };
    let hours = hour_of(&settings, start.max(last - 2 * span))..=hour_of(&settings, last);
    board.published = last;
    board.learn_assessments(assessment::read(service, 0, hours, vec![id.to_string()]).await?);
    Ok(board.get(id).cloned())
}

/// Moves a board on to a later slice, and takes the group as it was then.
async fn resume(
    service: &dyn Service,
    board: &mut Board,
    id: &IncidentId,
    slice: Slice,
) -> Result<(), ServiceError> {
    let (_, roster) = service.groups(Some(slice)).await?;
    if let Some(group) = id.group().and_then(|group| roster.groups.get(&group)) {
        let timeline = board.get(id).map(|it| it.timeline.clone()).unwrap_or_default();
        board.put(id.clone(), Incident { timeline, ..Incident::under_way(id.born, group) });
        board.published = slice;
    }
    Ok(())
}

/// Bisects some slices for one that has the group, and is within `precision` of its end.
async fn last_seen(
    service: &dyn Service,
    id: &IncidentId,
    mut slices: Range<Slice>,
    precision: Slice,
) -> Result<Slice, ServiceError> {
    while let Some(group) = id.group().filter(|_| slices.end - slices.start > precision) {
        let middle = slices.start.midpoint(slices.end);
        match service.groups(Some(middle)).await?.1.groups.contains_key(&group) {
            true => slices.start = middle,
            false => slices.end = middle,
        }
    }
    Ok(slices.start)
}

fn concerns(event: &Event, id: &IncidentId) -> bool {
    let others = match event {
        Event::Group(event) => match &event.change {
            GroupChange::Started { from, .. } => from.as_slice(),
            GroupChange::Ended(ending) => ending.heir().map_or(&[][..], std::slice::from_ref),
            GroupChange::Changed { .. } => &[],
        },
        Event::Trip(_) => &[],
        Event::Warning(_) => return false,
    };
    IncidentId::of(event) == *id || others.iter().any(|other| IncidentId::from(other) == *id)
}

/// Feeds a board the events of one incident, until it ends or `last` has been read.
async fn scan(
    dispatch: &Dispatch,
    mut board: Board,
    id: &IncidentId,
    last: Slice,
) -> convoy_service::Result<Board> {
    while board.published < last {
        let page = dispatch.service.feed(Some(board.published), Duration::ZERO).await?;
        let (wanted, caught_up) = (id.clone(), page.through >= page.published);
        let fold = move || {
            for slice in &page.slices {
                let events = slice.events.iter().filter(|event| concerns(event, &wanted));
                events.for_each(|event| board.apply(slice.slice, event));
            }
            board.published = page.through;
            board
        };
        board = dispatch.lane.run(fold).await;
        if caught_up || board.get(id).is_none_or(|incident| incident.ended.is_some()) {
            break;
        }
    }
    Ok(board)
}
