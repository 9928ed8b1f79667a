//! Has each shard's leader list its late repeats, while what they repeat is still stored.
//!
//! It reads as an export does. Deletion [waits for it](crate::history::sifting), but only for so long.
//! A fix that it cannot judge is never listed, and so stays in exports.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::Millis;
use convoy_history::{Kind, Repeats, Span};
use convoy_service::ServiceError;
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{sleep, sleep_until};

use super::ReadNode;
use super::export::{PATIENCE, Query, list_present};
use super::late::LateReader;
use crate::history::History;
use crate::history::compaction::note_sifted;
use crate::history::lease::{self, Leases};
use crate::rpc::{Fault, Result};
use crate::shard::handover::fresh_maps;

const INTERVAL: Duration = Duration::from_secs(4);
/// Late fixes gather for so long, since each step reads the timely files of their vehicles.
const WAIT_MS_MAX: Millis = 600_000;
/// They hold deletion back for at most the retention divided by this.
const STEPS_A_PERIOD: Millis = 256;
/// A sifter that is behind takes so much at a time, or one file.
const STEP_MS: Millis = 3_600_000;
/// A step whose repeats take more is split. They are about a million.
const REPEATS_BYTES_MAX: usize = 64 << 20;

pub async fn run(node: Arc<ReadNode>) {
    let founders = loop {
        match (node.known_charter(), node.view()) {
            (Ok(_), Ok(view)) => break view.topology.shard_maps.founders,
            _ => sleep(INTERVAL).await,
        }
    };
    // Shards take turns, since a step holds its repeats, and a copy of the fixes that are in no file.
    let turn = Mutex::new(());
    join_all((0..founders).map(|shard| keep_sifted(&node, shard, &turn))).await;
}

async fn keep_sifted(node: &Arc<ReadNode>, shard: usize, turn: &Mutex<()>) {
    let mut leases = None;
    loop {
        match step(node, shard, turn, &mut leases).await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(fault) => tracing::debug!(shard, %fault, "cannot sift late fixes"),
        }
        sleep_until(node.host.store().next_multiple(INTERVAL)).await;
    }
}

/// Sifts the oldest of the late fixes, if they are due. Returns whether it has.
async fn step(
    node: &Arc<ReadNode>,
    shard: usize,
    turn: &Mutex<()>,
    leases: &mut Option<Leases>,
) -> Result<bool> {
    // They last until the next are taken.
    let former_leases = leases.take();
    let led = node.shards.copy(shard).ok().filter(|copy| copy.replica.state().leading);
    let Some(copy) = led else { return Ok(false) };
    let history = node.histories.of(node.log_of(shard)?)?;
    let seen = history.catalog();
    let Some(oldest) = history.oldest_unsifted().await else { return Ok(false) };
    let needed_from_ms = history.needed_from_ms(&node.histories).await?;
    *leases = lease_heirs(node, shard, needed_from_ms).await?;
    drop(former_leases);
    let Some(mut until_ms) = due_until_ms(node, &history, oldest, needed_from_ms)? else {
        return Ok(false);
    };
    let _turn = turn.lock().await;
    let (first_ms, mut repeats) = (oldest.0, Repeats::default());
    loop {
        match find(node, shard, first_ms..until_ms, &mut repeats).await {
            Ok(false) if until_ms > first_ms + 1 => {
                (until_ms, repeats) = (first_ms.midpoint(until_ms), Repeats::default());
            }
            // A lost file must not stop the sifting.
            Ok(_) | Err(Fault::Service(ServiceError::Rejected(_))) => break,
            Err(fault) => return Err(fault),
        }
    }
    note_sifted(&node.histories, &history, &copy.replica, &seen, until_ms, repeats).await
}

/// Holds deletion back in the other shards that have had a founder's vehicles, if there are any.
async fn lease_heirs(node: &ReadNode, shard: usize, from_ms: Millis) -> Result<Option<Leases>> {
    let mut heirs = node.view()?.topology.shard_maps.heirs_of(shard);
    heirs.remove(&shard);
    if heirs.is_empty() {
        return Ok(None);
    }
    Ok(Some(lease::take(node.histories.clone(), Vec::from_iter(heirs), from_ms).await))
}

/// Where a step ends, or `None` if the oldest unsifted fixes can wait for more.
fn due_until_ms(
    node: &ReadNode,
    history: &History,
    (first_ms, last_ms): Span,
    needed_from_ms: Millis,
) -> Result<Option<Millis>> {
    let (charter, now_ms) = (node.known_charter()?, node.readers_ms());
    let start_ms = charter.settings.start_of(charter.first_slice);
    let front_ms = history.front_ms().filter(|front_ms| *front_ms > start_ms);
    let holds_deletion = front_ms.is_some_and(|front_ms| {
        let held_ms = front_ms.saturating_sub(needed_from_ms) - charter.settings.ahead_ms_max;
        held_ms > (now_ms - front_ms) / STEPS_A_PERIOD
    });
    let is_due = holds_deletion || now_ms - first_ms > WAIT_MS_MAX;
    // The fronts move once a slice, so a busy shard gains nothing by more steps than that.
    let has_gathered = now_ms - first_ms > charter.settings.slice_ms;
    Ok((is_due && has_gathered).then(|| now_ms.min((last_ms + 1).max(first_ms + STEP_MS))))
}

/// Lists the repeats that were received in a window. Returns false if there are too many.
async fn find(
    node: &Arc<ReadNode>,
    shard: usize,
    window: Range<Millis>,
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
    while let Some((sieve, _room)) = reader.next_sieve().await? {
        let mut taken = std::mem::take(repeats);
        let list = move || {
            sieve.list_repeats(&mut taken);
            taken
        };
        *repeats = node.env.background.run(list).await;
        if repeats.bytes() > REPEATS_BYTES_MAX {
            return Ok(false);
        }
    }
    Ok(true)
}
