//! Tells a repeat of an erased fix from a repeat of one that was saved just after the erasure.
//!
//! Erasures go by when a fix was received, which a shard's files know and its memory does not.

use std::collections::BTreeMap;
use std::ops::Range;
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

/// Corrects the verdicts of those fixes that were called erased, and are stored, if they are timely or
/// have an alarm. It keeps their new alarms.
pub async fn spare_stored(node: &ReadNode, fixes: &FixBatch, ingested: &mut Ingested) {
    if !Verdict::Erased.is_among(&ingested.verdicts) {
        return;
    }
    let Ok(charter) = node.known_charter() else { return };
    let settings = &charter.settings;
    let from_ms = Shard::late_before_ms(settings, settings.closed_at(node.readers_ms()));
    let mut doubts = BTreeMap::<Vehicle, Vec<(usize, Fix)>>::new();
    for (row, (vehicle, fix)) in fixes.iter().enumerate() {
        let matters = fix.time_ms >= from_ms || !(fix.alarms.is_empty() || fix.is_unplaced());
        if ingested.verdicts[row] == Verdict::Erased && matters {
            doubts.entry(Vehicle::from_utf8_lossy(vehicle)).or_default().push((row, fix));
        }
    }
    let mut reads = Vec::new();
    for (vehicle, rows) in &mut doubts {
        // The doubt spans no more than a clock may be ahead, so older late fixes precede the order.
        let last_ms = rows.iter().map(|it| it.1.time_ms).max().expect("it has a row");
        let first_ms = from_ms.min(last_ms - settings.ahead_ms_max);
        rows.retain(|it| it.1.time_ms >= first_ms);
        let closed_ms = last_ms + settings.lateness_ms + settings.slice_ms;
        let until_ms = if last_ms < from_ms { closed_ms } else { TIME_END_MS };
        reads.push(stored(node, vehicle.clone(), first_ms - settings.ahead_ms_max..until_ms));
    }
    let tracks = join_all(reads).await;
    let (mut news, mut alarms) = (Vec::new(), FixBatch::default());
    for ((vehicle, rows), track) in doubts.into_iter().zip(tracks) {
        for (row, fix) in rows {
            ingested.verdicts[row] = match track.as_deref().map(|track| at_its_time(&fix, track)) {
                Ok(None) | Err(ServiceError::NotFound(_) | ServiceError::Rejected(_)) => {
                    Verdict::Erased
                }
                Err(_) => Verdict::Retry,
                Ok(Some(stored)) => {
                    if !stored.alarms.contains(fix.alarms) {
                        // The stored fix gives it its place.
                        let alarm = Fix::unplaced(Some(fix.time_ms), fix.alarms);
                        alarms.push_any(vehicle.as_bytes(), &alarm).expect("it was in a batch");
                        news.push(row);
                    }
                    match stored.point == fix.point {
                        _ if fix.time_ms < from_ms => Verdict::Kept,
                        true => Verdict::Repeat,
                        false => Verdict::Conflict,
                    }
                }
            };
        }
        ingested.retry_cause = ingested.retry_cause.take().or(track.err());
    }
    let kept = Box::pin(keep_alarms(&node.ingest, &alarms)).await;
    for (row, outcome) in news.into_iter().zip(kept.verdicts).filter(|it| it.1 != Verdict::Kept) {
        ingested.verdicts[row] = outcome;
    }
    ingested.retry_cause = ingested.retry_cause.take().or(kept.retry_cause);
}

async fn stored(
    node: &ReadNode,
    vehicle: Vehicle,
    window: Range<Millis>,
) -> Result<Vec<ReceivedBatch>> {
    let export = super::export::stream(node.shared(), window, Some(vehicle), Kind::Fixes);
    let slow = |_| ServiceError::Unavailable("an erased vehicle's fixes cannot be read".into());
    timeout(PATIENCE, async { export.await?.try_collect().await }).await.map_err(slow)?
}

fn at_its_time(fix: &Fix, track: &[ReceivedBatch]) -> Option<Fix> {
    let mut stored = track.iter().flat_map(ReceivedBatch::iter).map(|(_, stored, _)| stored);
    stored.find(|stored| stored.time_ms == fix.time_ms)
}
