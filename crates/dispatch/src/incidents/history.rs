//! Reads of the stored feed and fixes, which take turns since each can mean many files.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use convoy_api::{ApiError, Places};
use convoy_core::{Event, GroupChange, Millis, Roster, Slice};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Dispatch;
use crate::board::Board;
use crate::board::incident::{Incident, IncidentId};

/// How much of an old incident's life is read.
const SCAN_MS_MAX: Millis = 6 * 3_600_000;
const READS_AT_ONCE: usize = 2;
const INCIDENTS_KEPT: usize = 32;

pub struct History {
    places: Places,
    turns: Semaphore,
    /// The incidents last rebuilt, each with the slice up to which it has been read.
    kept: Mutex<VecDeque<(IncidentId, Slice, Incident)>>,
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
        let known = self.kept.lock().iter().find(|(kept, ..)| kept == id).cloned();
        let settings = dispatch.service.charter()?.settings;
        let mut board = Board::new(settings, id.born - 1, &Roster::default(), Arc::default());
        if let Some((id, through, incident)) = known {
            if incident.ended.is_some() {
                return Ok(Some(incident));
            }
            board.published = through;
            board.put(id, incident);
        }
        let last = id.born + SCAN_MS_MAX / settings.slice_ms;
        let board = self.in_turn(scan(dispatch, board, id, last)).await?;
        let Some(mut incident) = board.get(id).cloned() else { return Ok(None) };
        incident.abridged |= incident.ended.is_none() && board.published >= last;
        let mut kept = self.kept.lock();
        kept.retain(|(kept, ..)| kept != id);
        kept.push_front((id.clone(), board.published, incident.clone()));
        kept.truncate(INCIDENTS_KEPT);
        Ok(Some(incident))
    }
}

fn concerns(event: &Event, id: &IncidentId) -> bool {
    let others = match event {
        Event::Group(event) => match &event.change {
            GroupChange::Started { from, .. } => from.as_slice(),
            GroupChange::Ended(ending) => ending.heir().map_or(&[][..], std::slice::from_ref),
            GroupChange::Changed { .. } => &[],
        },
        Event::Trip(_) => &[],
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
