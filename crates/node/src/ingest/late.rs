//! Keeps the fixes whose slices have closed.
//!
//! They have a queue, a call and a log entry of their own, so they hold no place that a timely fix
//! could use. They are [deferred](Verdict::Deferred) unless they get a turn in their gateway's
//! [lane](super::late_lane), and both their shard and its copies' [accounts](crate::base::account) have room.
//! `journal/late-positions.md` and `journal/late-backlog.md` give the reasons.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, Millis, ShardMap, Verdict};
use convoy_history::{LATE_AGE_MS_MAX, Tombstones};
use convoy_net::Lane;
use convoy_service::{Ingested, ServiceError, Ticket};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::IngestNode;
use super::gateway::{Gateway, gather, split};
use super::late_lane::Turn;
use super::leader::{room, stamp};
use super::queue::{Batch, Wave};
use super::reservation::{BYTES_A_VEHICLE, Fill};
use super::search::{PATIENCE, call_leader};
use super::unnamed::{self, Orders};
use crate::base::account::{LATE_MOST_DIVISOR, LATE_OWN_DIVISOR};
use crate::base::replicas::require_leading;
use crate::codec::Verdicts;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::late::LateHeader;
use crate::shard::{ShardCopy, State};

/// Timely fixes wait behind an entry, so it has no more rows than this.
const ENTRY_ROWS_MAX: usize = 8_192;
/// It bounds the time that filing a shard's rows takes. That needs as much memory again, one shard at a time.
const UNFILED_BYTES_MAX: u64 = 64 << 20;

fn is_busy(node: &IngestNode, gateway: &Gateway) -> bool {
    node.close_is_near() || gateway.admission.is_crowded()
}

/// What becomes of the rows of a request whose slices have been published.
pub enum Closed {
    None,
    Pass(Turn),
    /// Those before this time are deferred, but for alarms.
    Wait(Millis),
}

/// Asks for the turn of a request's closed rows. They need it even to be told from repeats, since that
/// takes the way of timely rows, and would take it again each time that they are deferred.
pub async fn take_turn(
    node: &IngestNode,
    gateway: &Gateway,
    ticket: &Ticket,
    fixes: &FixBatch,
) -> convoy_service::Result<Closed> {
    let before_ms = node.known_charter()?.settings.end_of(node.meters.published.load(Relaxed));
    if fixes.span_ms().is_none_or(|(first_ms, _)| first_ms >= before_ms) {
        return Ok(Closed::None);
    }
    let rows = fixes.iter().filter(|(_, fix)| fix.time_ms < before_ms).count();
    let mut turn = gateway.late_lane.try_turn(rows, is_busy(node, gateway));
    // The answer for timely fixes must not wait for late ones.
    if turn.is_none() && rows == fixes.len() {
        ticket.resize(0);
        turn = gateway.late_lane.wait_for_turn(rows, || is_busy(node, gateway)).await;
    }
    Ok(turn.map_or(Closed::Wait(before_ms), Closed::Pass))
}

/// A repeat or a conflict is kept too if it has an alarm, since trackers raise one with their last time.
fn is_to_keep(fix: &Fix, verdict: Verdict) -> bool {
    verdict == Verdict::Late
        || (matches!(verdict, Verdict::Repeat | Verdict::Conflict) && !fix.alarms.is_empty())
}

/// Keeps those of the fixes that have been found late, and gives them their final verdicts.
pub async fn keep(
    node: &IngestNode,
    gateway: &Gateway,
    closed: Closed,
    fixes: &FixBatch,
    ingested: &mut Ingested,
) {
    let Ingested { verdicts, retry_cause } = ingested;
    if !fixes.has_alarms() && !Verdict::Late.is_among(verdicts) {
        return;
    }
    let rows = fixes.iter().zip(&*verdicts);
    let is_chosen = Vec::from_iter(rows.map(|((_, fix), verdict)| is_to_keep(&fix, *verdict)));
    let (late, lane) = (fixes.select(&is_chosen), &gateway.late_lane);
    if late.is_empty() {
        return;
    }
    let turn = match closed {
        Closed::Pass(turn) => Some(turn),
        Closed::None | Closed::Wait(_) => lane.try_turn(late.len(), is_busy(node, gateway)),
    };
    let mut outcomes = vec![Verdict::Deferred; late.len()];
    if let Some(_turn) = turn
        && let Ok(view) = node.view()
    {
        // They stay with a vehicle's first shard, which has all its erasures.
        let founders = ShardMap::equal(view.topology.shard_maps.founders);
        let (parts, homes) = split(&late, &founders, None);
        let due = Instant::now() + node.forwarder.interval(node);
        let answers = gateway.late_queue.push(parts, Some(due)).await;
        let cause;
        (outcomes, cause) = gather(&homes, answers);
        *retry_cause = retry_cause.take().or(cause);
        lane.note_refused(outcomes.iter().filter(|it| **it == Verdict::Deferred).count());
    }
    let chosen = verdicts.iter_mut().zip(is_chosen).filter_map(|(it, is)| is.then_some(it));
    for (verdict, outcome) in chosen.zip(outcomes) {
        if *verdict == Verdict::Late || outcome != Verdict::Kept {
            *verdict = outcome;
        }
    }
}

/// Makes one call for each wave and shard.
pub async fn forward(node: Arc<IngestNode>, gateway: Arc<Gateway>) {
    let send = async |batch: Batch| {
        let (shard, mut body) = (batch.shard(), Vec::with_capacity(batch.bytes()));
        batch.write_to(&mut body);
        let call = async {
            let (log, deadline) = (node.log_of(shard)?, Instant::now() + PATIENCE);
            call_leader(&node, log, deadline, || (Keep { shard }, body.into())).await
        };
        batch.answer(&call.await);
    };
    gateway.late_queue.run(|wave: Wave| wave.batches.into_values().map(&send).collect()).await;
}

/// Hands late fixes to their shard's leader. The call's body is their batch.
#[derive(Serialize, Deserialize)]
pub struct Keep {
    shard: usize,
}

impl Call for Keep {
    const LANE: Lane = Lane::Bulk;
    type Reply = Verdicts;

    async fn serve(self, node: &Arc<IngestNode>, body: Bytes) -> Result<Verdicts> {
        let copy = node.shards.copy(self.shard)?;
        require_leading(&copy.replica)?;
        let fixes = FixBatch::from_bytes(body.into()).map_err(unavailable)?;
        let (mut rows, mut verdicts) = (fixes.iter(), Vec::with_capacity(fixes.len()));
        let began = Instant::now();
        while verdicts.len() < fixes.len() {
            // The gateway would give up on the verdicts so far.
            let has_time = began.elapsed() < PATIENCE / 2;
            let part = rows.by_ref().take(ENTRY_ROWS_MAX);
            verdicts.extend(commit(node, self.shard, &copy, part, has_time).await?);
        }
        Ok(Verdicts(verdicts))
    }
}

/// What rules a late fix out for good.
struct Screen<'a> {
    oldest_ms: Millis,
    ahead_ms_max: Millis,
    tombstones: &'a Tombstones,
    /// Those of the erasures that have no tombstones, once they are known.
    old_orders: Option<Arc<Orders>>,
}

impl Screen<'_> {
    fn judge(&self, vehicle: &[u8], fix: &Fix) -> Verdict {
        // A fix may have been received that long before its time. A bare alarm gives no place away.
        let earliest_ms = fix.time_ms - if fix.is_unplaced() { 0 } else { self.ahead_ms_max };
        if self.tombstones.covers(vehicle, earliest_ms) {
            return Verdict::Erased;
        }
        match &self.old_orders {
            _ if fix.time_ms < self.oldest_ms => Verdict::Late,
            _ if self.tombstones.unnamed_before_ms <= Some(earliest_ms) => Verdict::Kept,
            None => Verdict::Deferred,
            Some(orders) if orders.tombstones.covers(vehicle, earliest_ms) => Verdict::Erased,
            Some(orders) if earliest_ms < orders.known_from_ms => Verdict::Late,
            Some(_) => Verdict::Kept,
        }
    }
}

fn bytes_of(vehicles: usize) -> u64 {
    vehicles.saturating_mul(BYTES_A_VEHICLE) as u64
}

/// What [`room_bytes`] is while a shard has few vehicles.
fn largest_room_bytes(fill: &Fill) -> u64 {
    (bytes_of(fill.room) / LATE_MOST_DIVISOR).min(UNFILED_BYTES_MAX)
}

/// A shard's share of what its smallest copy lets late rows take, as far as its fleet leaves room.
fn room_bytes(fill: &Fill) -> u64 {
    let share = bytes_of(fill.room) / LATE_OWN_DIVISOR + bytes_of(fill.unused()) / 4;
    share.min(largest_room_bytes(fill))
}

/// Whether to file so many bytes of late rows at once. A checkpoint costs time and memory for the whole
/// fleet, so it must free enough to be worth that. Alarms do not wait once half of their own room is used.
fn wants_checkpoint(fill: &Fill, bytes: u64, has_alarms: bool) -> bool {
    let (room_bytes, fleet_bytes) = (room_bytes(fill), (fill.vehicles * BYTES_A_VEHICLE) as u64);
    bytes >= (room_bytes / 2).max(fleet_bytes / 4)
        || (has_alarms && bytes >= room_bytes + room_bytes / 2)
}

fn copies_have_room(node: &IngestNode, copy: &ShardCopy) -> bool {
    node.has_room_for_late_rows()
        && !copy.replica.state().voters.keys().any(|&id| node.peers.holds_late_rows_back(id))
}

/// Commits one entry with those of the rows that may be kept.
async fn commit(
    node: &IngestNode,
    shard: usize,
    copy: &ShardCopy,
    rows: impl Iterator<Item = (&[u8], Fix)>,
    has_time: bool,
) -> Result<Vec<Verdict>> {
    let look = |state: &State| (state.archive.late().bytes() as u64, state.archive.expired_ms());
    let (unfiled_bytes, expired_ms) = copy.machine.glance(look).await;
    let received_ms = *stamp(node, copy).await?.start();
    let history = node.histories.of(node.log_of(shard)?)?;
    let knows_erasures = history.require_replayed(&node.histories).is_ok();
    let (charter, catalog) = (&copy.machine.charter, history.catalog());
    // Deletion runs behind the front, until what was kept before it has been sifted.
    let expired_ms = expired_ms.max(history.front_ms().unwrap_or(Millis::MIN));
    let has_expired = expired_ms > charter.settings.start_of(charter.first_slice);
    let long_ago_ms = received_ms - LATE_AGE_MS_MAX - charter.settings.ahead_ms_max;
    let has_unnamed = catalog.tombstones.unnamed_before_ms > Some(long_ago_ms);
    let screen = Screen {
        oldest_ms: (received_ms - LATE_AGE_MS_MAX).max(if has_expired { expired_ms } else { 0 }),
        ahead_ms_max: charter.settings.ahead_ms_max,
        tombstones: &catalog.tombstones,
        old_orders: has_unnamed.then(|| unnamed::orders(node)).flatten(),
    };
    let fill = node.fill(copy);
    let (room_bytes, copies_have_room) = (room_bytes(&fill), copies_have_room(node, copy));
    // Alarms have as much room again, since the rest may keep theirs full for most of a minute.
    // Those may have come while the fleet was smaller, and their room was at its largest.
    let has_room_for = |fix: &Fix| match fix.alarms.is_empty() {
        true => unfiled_bytes < room_bytes && copies_have_room,
        false => unfiled_bytes < largest_room_bytes(&fill) + room_bytes,
    };
    let (mut verdicts, mut kept) = (Vec::new(), FixBatch::default());
    for (vehicle, fix) in rows {
        let dated = fix.on_track(received_ms, screen.ahead_ms_max);
        // An alarm of the present does not wait for a restore's erasures, as no timely fix does.
        let is_fresh = dated.time_ms >= received_ms - charter.settings.lateness_ms;
        let may_judge = knows_erasures || (is_fresh && !fix.alarms.is_empty());
        verdicts.push(match may_judge.then(|| screen.judge(vehicle, &dated)) {
            Some(Verdict::Kept) if !has_room_for(&fix) => Verdict::Deferred,
            verdict => verdict.unwrap_or(Verdict::Deferred),
        });
        if verdicts.last() == Some(&Verdict::Kept) {
            // A misdated row may be one that was erased, whose place must not come back.
            let is_doubtful =
                dated != fix && (!knows_erasures || screen.tombstones.covers(vehicle, long_ago_ms));
            let fix = if is_doubtful { Fix::unplaced(Some(fix.time_ms), fix.alarms) } else { fix };
            kept.push_any(vehicle, &fix).expect("it was in a batch");
        }
    }
    if kept.is_empty() {
        return Ok(verdicts);
    }
    let bytes = unfiled_bytes + kept.as_bytes().len() as u64;
    let wants_room = wants_checkpoint(&fill, bytes, kept.has_alarms());
    let header = LateHeader { received_ms, erased_before_ms: catalog.erased_before_ms, wants_room };
    let has_room = has_time && room(node, copy).pressure(false).is_none();
    let is_kept = has_room
        && match copy.propose_late(header, &kept).await {
            Err(Fault::Service(ServiceError::Overloaded(_))) => false,
            outcome => outcome?,
        };
    if !is_kept {
        verdicts
            .iter_mut()
            .filter(|it| **it == Verdict::Kept)
            .for_each(|it| *it = Verdict::Deferred);
    }
    Ok(verdicts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn an_erasure_by_an_earlier_release_rules_out_only_its_own_vehicle() {
        use Verdict::{Deferred, Erased, Kept, Late};
        let old = convoy_history::Catalog { erased_before_ms: Some(1_000), ..Default::default() };
        let tombstones = &crate::legacy::catalog(&encode(&(1u8, old))).unwrap().tombstones;
        let orders = |known_from_ms| {
            let mut orders = Orders { known_from_ms, ..Orders::default() };
            for (what, id) in [("erasure.ordered", "gone"), ("zone.deleted", "other")] {
                let change =
                    format!(r#""at_ms":990,"what":"{what}","subject":"{id}","detail":"" "#);
                let value = format!("\x02{{\"by\":\"local\",{change}}}").into();
                orders.note(&convoy_service::LedgerEntry { hour: Some(0), key: "".into(), value });
            }
            Some(Arc::new(orders))
        };
        let judge = |old_orders, vehicle: &str| {
            let screen = Screen { oldest_ms: 0, ahead_ms_max: 30, tombstones, old_orders };
            [1_029, 1_030]
                .map(|time_ms| screen.judge(vehicle.as_bytes(), &Fix { time_ms, ..Fix::default() }))
        };
        assert_eq!(judge(orders(0), "other"), [Kept, Kept]);
        assert_eq!(judge(orders(0), "gone"), [Erased, Kept]);
        // The orders are still being read, or some have expired.
        assert_eq!(judge(None, "other"), [Deferred, Kept]);
        assert_eq!(judge(orders(5_000), "other"), [Late, Kept]);
    }
}
