//! Has each shard's leader list its late repeats, while what they repeat is still stored.
//!
//! It reads as an export does, but takes no lease, so retention never waits for it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::Millis;
use convoy_history::{Kind, Repeats, Span};
use convoy_service::ServiceError;
use futures::future::join_all;
use tokio::time::sleep_until;

use super::export::{PATIENCE, Query, Source, list_present};
use super::late::{LateReader, whole_from_ms};
use super::{ReadNode, status};
use crate::history::compaction::note_sifted;
use crate::rpc::{Fault, Result};
use crate::shard::State;
use crate::shard::handover::fresh_maps;

const INTERVAL: Duration = Duration::from_secs(4);
/// Late fixes gather for so long, since each step reads the timely files of their vehicles.
const WAIT_MS_MAX: Millis = 600_000;
/// They wait for at most the retention divided by this.
const STEPS_A_PERIOD: Millis = 256;
/// A step with more is split. They take some 80 MB.
const REPEATS_MAX: usize = 2_000_000;

pub async fn run(node: Arc<ReadNode>) {
    loop {
        sleep_until(node.host.store().next_multiple(INTERVAL)).await;
        let founders = node.view().map_or(0, |view| view.topology.shard_maps.founders);
        let is_led =
            |shard: &usize| node.shards.copy(*shard).is_ok_and(|it| it.replica.state().leading);
        join_all((0..founders).filter(is_led).map(|shard| catch_up(&node, shard))).await;
    }
}

async fn catch_up(node: &Arc<ReadNode>, shard: usize) {
    loop {
        match step(node, shard).await {
            Ok(true) => {}
            Ok(false) => return,
            Err(fault) => return tracing::debug!(shard, %fault, "cannot sift late fixes"),
        }
    }
}

/// Sifts the oldest of the late fixes that are due. Returns whether it has.
async fn step(node: &Arc<ReadNode>, shard: usize) -> Result<bool> {
    let (copy, history) = (node.shards.copy(shard)?, node.histories.of(node.log_of(shard)?)?);
    let seen = history.catalog();
    let from_ms = seen.sifting.until_ms();
    let unsifted = Query { shard, kind: Kind::Late, window: from_ms..Millis::MAX, vehicles: None };
    let oldest = |state: &State| -> Option<Span> {
        let filed = unsifted.sources(state, &history).0.first().map(Source::span_ms);
        filed.or(state.archive.unfiled_span(Kind::Late).filter(|span| span.1 >= from_ms))
    };
    let Some((first_ms, last_ms)) = copy.machine.glance(oldest).await else { return Ok(false) };
    let first_ms = first_ms.max(from_ms);
    let wait_ms = match status::fetch(node).await?.fixes_retention_s {
        0 => WAIT_MS_MAX,
        period_s => WAIT_MS_MAX.min((period_s as Millis).saturating_mul(1_000) / STEPS_A_PERIOD),
    };
    let now_ms = node.readers_ms();
    if now_ms - first_ms <= wait_ms {
        return Ok(false);
    }
    // The newest timely fixes are in no file yet, and cost the most to read.
    let mut until_ms = (last_ms + 1).max(first_ms + wait_ms).min(now_ms - wait_ms / 4);
    let doubted_from_ms = seen.sifting.doubted_from_ms();
    let mut repeats = Repeats::default();
    loop {
        match find(node, shard, from_ms..until_ms, doubted_from_ms, &mut repeats).await {
            Ok(false) if until_ms > first_ms + 1 => {
                (until_ms, repeats) = (first_ms.midpoint(until_ms), Repeats::default());
            }
            // A lost file must not leave all later fixes in doubt.
            Ok(_) | Err(Fault::Service(ServiceError::Rejected(_))) => break,
            Err(fault) => return Err(fault),
        }
    }
    let found = (seen.sifting.advanced(until_ms, now_ms), repeats);
    note_sifted(&node.histories, &history, &copy.replica, &seen, found).await
}

/// Lists the repeats that were received in a window. Returns false if there are too many.
async fn find(
    node: &Arc<ReadNode>,
    shard: usize,
    window: Range<Millis>,
    doubted_from_ms: Millis,
    repeats: &mut Repeats,
) -> Result<bool> {
    let earlier =
        |shard, kind| Query { shard, kind, window: Millis::MIN..window.end, vehicles: None };
    let (late, hold) = list_present(node, earlier(shard, Kind::Late)).await?;
    let (mut timely, mut holds) = (Vec::new(), vec![hold]);
    for heir in fresh_maps(node, shard, PATIENCE).await?.heirs_of(shard) {
        let (listing, hold) = list_present(node, earlier(heir, Kind::Fixes)).await?;
        timely.push((heir, listing));
        holds.push(hold);
    }
    let query = Query { shard, kind: Kind::Late, window, vehicles: None };
    let mut reader = LateReader::new(node.clone(), query, Millis::MIN, late, timely).await?;
    while let Some(mut sieve) = reader.next_sieve().await? {
        // It is asked afterwards, since files may have expired while they were read.
        let status = status::fetch(node).await?;
        let kept_from_ms = status.charter.settings.start_of(status.fixes_retained_from);
        let whole_from_ms = whole_from_ms(node, kept_from_ms)?.unwrap_or(Millis::MIN);
        let mut taken = std::mem::take(repeats);
        let list = move || {
            sieve.strike_doubtful(doubted_from_ms, whole_from_ms);
            sieve.list_repeats(&mut taken);
            taken
        };
        *repeats = node.env.background.run(list).await;
        if repeats.count() > REPEATS_MAX {
            return Ok(false);
        }
    }
    Ok(true)
}
