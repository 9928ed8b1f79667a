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

/// The answer for the batch's other fixes waits too.
const PATIENCE: Duration = Duration::from_secs(2);

/// Corrects the verdicts of those recent fixes that were called erased, and are stored.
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
    for (rows, track) in doubts.into_values().zip(tracks) {
        for (row, fix) in rows {
            ingested.verdicts[row] = track.as_ref().map_or(Verdict::Retry, |it| judge(&fix, it));
        }
        ingested.retry_cause = ingested.retry_cause.take().or(track.err());
    }
}

async fn stored(node: &ReadNode, vehicle: Vehicle, from_ms: Millis) -> Result<Vec<ReceivedBatch>> {
    let export =
        super::export::stream(node.shared(), from_ms..TIME_END_MS, Some(vehicle), Kind::Fixes);
    let slow = |_| ServiceError::Unavailable("an erased vehicle's fixes cannot be read".into());
    timeout(PATIENCE, async { export.await?.try_collect().await }).await.map_err(slow)?
}

fn judge(fix: &Fix, track: &[ReceivedBatch]) -> Verdict {
    let mut stored = track.iter().flat_map(ReceivedBatch::iter).map(|(_, stored, _)| stored);
    match stored.find(|stored| stored.time_ms == fix.time_ms) {
        Some(stored) if fix.repeats(&stored) => Verdict::Repeat,
        // A new alarm would have to be kept as a late fix, which the erasure rules out.
        Some(_) if fix.alarms.is_empty() => Verdict::Conflict,
        _ => Verdict::Erased,
    }
}
