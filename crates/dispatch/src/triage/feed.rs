//! Triage's entries for the readers of the feed, on any node, and `/v1/triage`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use convoy_api::{Allowed, ApiError, Notes, TriageFeed, Triaged, scope};
use convoy_core::{Roster, Slice};
use convoy_service::{FeedPage, Hour, Ledger, LedgerQuery, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::sleep;
use utoipa::ToSchema;

use super::entries::Note;
use super::{checkpoint, lost_groups};
use crate::ledger::{self, hour_of};
use crate::{Dispatch, Shared};

const POLL_GAP: Duration = Duration::from_millis(50);
const POLLS: usize = 10;
const PAGE_ENTRIES: usize = 5_000;
const MARKS_MAX: usize = 256;

/// For some slices of an [era](convoy_service::Service::era), a number up to which the ledger has no entry of a later one.
#[derive(Default)]
pub struct Marks(Mutex<BTreeMap<(u64, Slice), u64>>);

impl Dispatch {
    async fn triaged(&self, after: Slice, through: Slice) -> Result<Triaged> {
        let service = &*self.service;
        for _ in 0..POLLS {
            match checkpoint::span(service).await?.filter(|it| *it.end() > after) {
                Some(span) => return self.entries(after, through, *span.end()).await,
                None => sleep(POLL_GAP).await,
            }
        }
        Ok(Triaged { through: after, ..Triaged::default() })
    }

    /// Triage has come to `last`. A page stops before a lost file, and the next steps over it.
    async fn entries(&self, after: Slice, through: Slice, last: Slice) -> Result<Triaged> {
        let mut through = through.min(last);
        let (service, marks) = (&*self.service, &self.triage.marks.0);
        let era = service.era();
        let mut mark =
            marks.lock().range((era, Slice::MIN)..=(era, after)).next_back().map_or(0, |it| *it.1);
        let hours = hour_of(&service.charter()?.settings, after + 1)..=Hour::MAX;
        let mut found = BTreeMap::<_, Notes>::new();
        'pages: loop {
            let query = LedgerQuery::after(Ledger::Assessments, mark);
            let query = LedgerQuery {
                hours: hours.clone(),
                limit: PAGE_ENTRIES,
                filed_from: after + 1,
                ..query
            };
            let read = |number, it: &convoy_service::LedgerEntry| Some((number, Note::decode(it)?));
            let page = ledger::scan_past_losses(service, query, read).await?;
            let is_last = page.entries.len() < PAGE_ENTRIES;
            // The end comes last, since a lost file may have no entry after it.
            for (position, next) in page.entries.into_iter().map(Some).chain([None]).enumerate() {
                let (past, lost_through) =
                    next.as_ref().map_or((page.through, last), |it| (it.0, it.1.slice()));
                let loss = page.losses.iter().find(|it| it.0 == position && lost_through > after);
                if let Some((_, loss)) = loss {
                    if let Some(&whole) = found.keys().next_back().filter(|it| **it < lost_through)
                    {
                        through = whole;
                        break 'pages;
                    }
                    marks.lock().insert((era, lost_through), past);
                    let (through, loss) = (through.min(lost_through), Some(loss.clone()));
                    return Ok(Triaged { slices: BTreeMap::new(), through, loss });
                }
                let Some((number, note)) = next else {
                    mark = past;
                    break;
                };
                if note.slice() > through {
                    break 'pages;
                } else if note.slice() > after {
                    let notes = found.entry(note.slice()).or_default();
                    match note {
                        Note::Entry(entry) => notes.entries.push(entry),
                        Note::Visit(visit) => notes.visits.push(visit),
                        Note::Restated(entry) => notes.restated.push(entry),
                    }
                }
                mark = number;
            }
            if is_last {
                break;
            }
        }
        let mut marks = marks.lock();
        if marks.len() >= MARKS_MAX {
            marks.clear();
        }
        marks.insert((era, through), mark);
        Ok(Triaged { slices: found, through, loss: None })
    }
}

impl TriageFeed for Dispatch {
    fn groups(&self, slice: Slice) -> BoxFuture<'_, Result<Arc<Roster>>> {
        crate::losses::exact_groups(self, slice).boxed()
    }

    fn likely_groups(&self, slice: Slice) -> BoxFuture<'_, Result<Arc<Roster>>> {
        crate::losses::groups(self, slice).boxed()
    }

    fn bridge_loss(&self, after: Slice) -> BoxFuture<'_, Result<FeedPage>> {
        crate::losses::feed(self, after, Duration::ZERO).boxed()
    }

    fn page(&self, after: Slice, through: Slice) -> BoxFuture<'_, Result<Triaged>> {
        self.triaged(after, through).boxed()
    }

    fn lost_groups(&self, restart: Slice) -> BoxFuture<'_, Result<Roster>> {
        lost_groups::read(&*self.service, restart).boxed()
    }
}

#[derive(Serialize, ToSchema)]
pub struct TriageProgress {
    /// The first and the last slice that it has taken. There are none until it is wanted.
    first_slice: Option<i64>,
    last_slice: Option<i64>,
}

/// Show how far triage has come
#[utoipa::path(get, path = "/v1/triage", operation_id = "triage", tag = "incidents",
    responses((status = 200, description = "Its slices", body = TriageProgress)))]
pub async fn get(
    _: Allowed<scope::Read>,
    dispatch: Shared,
) -> std::result::Result<Json<TriageProgress>, ApiError> {
    let span = checkpoint::span(&*dispatch.service).await?.filter(|it| !it.is_empty());
    let (first_slice, last_slice) = span.map(|it| it.into_inner()).unzip();
    Ok(Json(TriageProgress { first_slice, last_slice }))
}
