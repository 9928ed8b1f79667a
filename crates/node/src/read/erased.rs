//! Tells a repeat of an erased fix from a repeat of one that was saved just after the erasure.
//!
//! Erasures go by when a fix was received, which a shard's files know and its memory does not.

use std::collections::BTreeMap;
use std::time::Duration;

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Millis, ReceivedBatch, Vehicle, Verdict};
use convoy_detect::Shard;
use convoy_history::Kind;
use convoy_service::{Ingested, Result, ServiceError};
use futures::TryStreamExt;
use futures::future::join_all;
use tokio::time::timeout;

use super::ReadNode;
use crate::ingest::gateway::keep_alarms;

/// The answer for the batch's other fixes waits too.
const PATIENCE: Duration = Duration::from_secs(2);

/// Corrects the verdicts of those recent fixes that were called erased, and are stored. It keeps their new alarms.
pub async fn spare_stored(node: &ReadNode, fixes: &FixBatch, ingested: &mut Ingested) {
    if !ingested.verdicts.contains(&Verdict::Erased) {
        return;
    }
    let Ok(charter) = node.known_charter() else { return };
    let settings = &charter.settings;
    let from_ms = Shard::late_before_ms(settings, settings.closed_at(node.readers_ms()));
    let mut doubts = BTreeMap::<Vehicle, Vec<(usize, Fix)>>::new();
    for (row, (vehicle, fix)) in fixes.iter().enumerate() {
        if ingested.verdicts[row] == Verdict::Erased && fix.time_ms >= from_ms {
            doubts.entry(Vehicle::from_utf8_lossy(vehicle)).or_default().push((row, fix));
        }
    }
    let read = |vehicle| stored(node, vehicle, from_ms - settings.ahead_ms_max);
    let tracks = join_all(Vec::from_iter(doubts.keys().cloned().map(read))).await;
    let mut is_news = vec![false; fixes.len()];
    for (rows, track) in doubts.into_values().zip(tracks) {
        for (row, fix) in rows {
            ingested.verdicts[row] = match track.as_deref().map(|track| at_its_time(&fix, track)) {
                Err(_) => Verdict::Retry,
                Ok(None) => Verdict::Erased,
                Ok(Some(stored)) => {
                    is_news[row] = !stored.alarms.contains(fix.alarms);
                    if stored.point == fix.point { Verdict::Repeat } else { Verdict::Conflict }
                }
            };
        }
        ingested.retry_cause = ingested.retry_cause.take().or(track.err());
    }
    let kept = keep_alarms(&node.ingest, &fixes.select(&is_news)).await;
    let news = ingested.verdicts.iter_mut().zip(is_news).filter(|(_, is_news)| *is_news);
    for ((verdict, _), outcome) in news.zip(kept.verdicts).filter(|it| it.1 != Verdict::Kept) {
        *verdict = outcome;
    }
    ingested.retry_cause = ingested.retry_cause.take().or(kept.retry_cause);
}

async fn stored(node: &ReadNode, vehicle: Vehicle, from_ms: Millis) -> Result<Vec<ReceivedBatch>> {
    let export =
        super::export::stream(node.shared(), from_ms..TIME_END_MS, Some(vehicle), Kind::Fixes);
    let slow = |_| ServiceError::Unavailable("an erased vehicle's fixes cannot be read".into());
    timeout(PATIENCE, async { export.await?.try_collect().await }).await.map_err(slow)?
}

fn at_its_time(fix: &Fix, track: &[ReceivedBatch]) -> Option<Fix> {
    let mut stored = track.iter().flat_map(ReceivedBatch::iter).map(|(_, stored, _)| stored);
    stored.find(|stored| stored.time_ms == fix.time_ms)
}
