//! What a shard's leader puts in the log: stamped fixes, and a seal at each close.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{FixBatch, Millis, Slice, Verdict};
use convoy_service::ServiceError;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::beat::{self, Beat};
use super::queue::Queue;
use crate::Node;
use crate::clock::{Bounds, since_close, until_close};
use crate::cluster::hosting::require_leading;
use crate::codec::decode;
use crate::rpc::{Fault, Result, unavailable};
use crate::shard::{Command, ShardCopy};

/// How long after the first batch of a wave the other gateways' are waited for.
const WAVE: Duration = Duration::from_millis(3);
/// The least time between two entries, unless they are large.
const ENTRY_GAP: Duration = Duration::from_millis(10);
/// A stretched beat comes this long before a round time, so that a close finds its entry in the log.
const BEAT_LEAD_MS: Millis = 8;
/// A leader whose commits are slow rests for longer than they take, which leaves its machines idle time.
const RESTRAINT: f64 = 2.5;
/// The most fixes that wait at a shard's leader before it refuses more.
const WAITING_FIXES_MAX: usize = 262_144;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A seal waits behind this many batches at most, and any urgent ones.
const BATCHES_IN_FLIGHT_MAX: usize = 4;
/// How long a new leader holds back a seal, so that the fixes that gateways were holding land first.
const GRACE: Duration = Duration::from_millis(60);
/// Fixes wait for a seal that is further overdue, as after downtime.
const OVERDUE_MAX: Duration = Duration::from_secs(3);
/// With this many closed slices still to detect, a shard takes no more fixes.
const LAG_SLICES_MAX: Slice = 30;

pub fn queue() -> Queue {
    Queue::new(WAITING_FIXES_MAX, Beat::new(RESTRAINT))
}

/// The cluster's time, as a majority of this shard's clocks have it.
fn agreed_ms(node: &Node, copy: &ShardCopy) -> Result<Bounds> {
    let state = copy.replica.state();
    if !state.leading {
        return Err(Fault::Elsewhere(state.leader));
    }
    let wall_ms = node.wall_bounds_ms(&state.voters);
    let wall_ms = wall_ms.ok_or_else(|| unavailable("no majority of a shard's clocks agree"))?;
    let charter = &copy.machine.charter;
    Ok(charter.clock_ms(*wall_ms.start())..=charter.clock_ms(*wall_ms.end()))
}

pub fn admit(node: &Node, copy: &ShardCopy) -> Result<()> {
    require_leading(&copy.replica)?;
    let progress = *copy.machine.progress.borrow();
    let lagging = progress.sealed - progress.next >= LAG_SLICES_MAX;
    let lagging = lagging.then(|| "detection is too far behind".into());
    match lagging.or_else(|| pressure(node, copy)) {
        Some(cause) => Err(ServiceError::Overloaded(cause).into()),
        None => Ok(()),
    }
}

/// Why a shard should store no more fixes: some copy has no room, and those that do have room,
/// and answer, are no majority.
fn pressure(node: &Node, copy: &ShardCopy) -> Option<String> {
    let voters = copy.replica.state().voters;
    let of = |&id| {
        if id == node.id {
            Some(node.pressure().map(String::from))
        } else {
            node.peers.pressure(id)
        }
    };
    let known: Vec<_> = voters.keys().filter_map(of).collect();
    let with_room = known.iter().filter(|pressure| pressure.is_none()).count();
    known.into_iter().flatten().next().filter(|_| with_room <= voters.len() / 2)
}

pub async fn run(node: Arc<Node>, copy: Arc<ShardCopy>) {
    tokio::join!(commit_fixes(&node, &copy), seal_slices(&node, &copy));
}

async fn commit_fixes(node: &Arc<Node>, copy: &Arc<ShardCopy>) {
    let in_flight = Arc::new(Semaphore::new(BATCHES_IN_FLIGHT_MAX));
    loop {
        let last = Instant::now();
        let linger = |beat| match beat {
            beat::SHORTEST => WAVE.max(ENTRY_GAP.saturating_sub(last.elapsed())),
            stretched => beat::until_next(stretched, BEAT_LEAD_MS, node.guessed_wall_ms()),
        };
        copy.queue.ripen(linger).await;
        let permit = tokio::select! {
            biased;
            permit = in_flight.clone().acquire_owned() => permit.ok(),
            () = copy.queue.linger(Duration::MAX) => None,
        };
        let (load, stamp, copy) = (copy.queue.take(), stamp(node, copy), copy.clone());
        node.spawn(async move {
            let sent = Instant::now();
            let commit = async {
                let (received_ms, latest_ms) = stamp?.into_inner();
                let reply = copy.propose(Command::Fixes { received_ms }, load.fixes.as_bytes());
                let mut verdicts: Vec<Verdict> = decode(&reply.await?);
                let allowed_ms = latest_ms + copy.machine.charter.settings.ahead_ms_max;
                excuse_ahead(&load.fixes, &mut verdicts, allowed_ms);
                Ok(verdicts)
            };
            let verdicts = commit.await;
            copy.queue.answer(load, sent, verdicts);
            drop(permit);
        });
    }
}

/// `received` may be behind the true time: by a late reading of a clock, or because it is held
/// before an overdue close. A fix that is ahead only for that reason is not refused for good.
fn excuse_ahead(fixes: &FixBatch, verdicts: &mut [Verdict], allowed_ms: Millis) {
    if !verdicts.contains(&Verdict::Ahead) {
        return;
    }
    for ((_, fix), verdict) in fixes.iter().zip(verdicts) {
        if *verdict == Verdict::Ahead && fix.time_ms <= allowed_ms {
            *verdict = Verdict::Retry;
        }
    }
}

fn stamp(node: &Node, copy: &ShardCopy) -> Result<Bounds> {
    let (now_ms, charter) = (agreed_ms(node, copy)?, &copy.machine.charter);
    let open = copy.machine.progress.borrow().sealed + 1;
    if since_close(charter, open, *now_ms.start()) > OVERDUE_MAX {
        return Err(Fault::Elsewhere(Some(node.id)));
    }
    Ok(now_ms)
}

async fn seal_slices(node: &Node, copy: &ShardCopy) {
    let charter = &copy.machine.charter;
    let mut graced_term = None;
    loop {
        let changed = copy.replica.changed();
        let state = copy.replica.state();
        if !state.leading {
            changed.await;
            continue;
        }
        if graced_term.replace(state.term) != Some(state.term) {
            sleep(GRACE).await;
        }
        let sealed = copy.machine.progress.borrow().sealed;
        let pause = match agreed_ms(node, copy).map(|now_ms| *now_ms.start()) {
            Ok(now_ms) if charter.settings.closed_at(now_ms) > sealed => {
                let seal = Command::Seal(charter.settings.closed_at(now_ms));
                if copy.propose(seal, &[]).await.is_ok() { continue } else { RETRY_PAUSE }
            }
            Ok(now_ms) => until_close(charter, sealed + 1, now_ms),
            Err(_) => RETRY_PAUSE,
        };
        // The agreed time can jump, so it is read again often.
        sleep(pause.min(Duration::from_millis(100))).await;
    }
}
