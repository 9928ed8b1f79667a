//! Keeps the fixes whose slices have closed.
//!
//! They have a queue, a call and a log entry of their own, so they hold no place that a timely fix
//! could use. A trickle of them always passes. More than that waits while timely fixes wait or a close
//! is near, and is [deferred](Verdict::Deferred) if that lasts, or if the shard has no room.
//! `journal/late-positions.md` gives the reasons.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, Millis, ShardMap, Verdict};
use convoy_history::{LATE_AGE_MS_MAX, Tombstones};
use convoy_net::Lane;
use convoy_service::{Ingested, ServiceError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use super::IngestNode;
use super::gateway::{Gateway, gather, split};
use super::leader::{room, stamp};
use super::queue::{Batch, Queue, Wave};
use super::search::{PATIENCE, call_leader};
use super::unnamed::{self, Orders};
use crate::base::replicas::require_leading;
use crate::codec::Verdicts;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::shard::late::LateHeader;
use crate::shard::{ShardCopy, State};

/// So many rows may be under way from a gateway however busy it is.
const TRICKLE_ROWS: usize = 2_000;
/// And no more than that set out in this time while it is busy. Beyond the fleet's limit, every refused
/// fix comes back as a late one.
const TRICKLE_SPAN: Duration = Duration::from_millis(100);
/// So many more may be while it has time, for each core.
const BULK_ROWS_A_CORE: usize = 20_000;
/// So many times those may be waiting for their turn, or under way.
const BULKS_HELD: usize = 4;
const WAIT_MAX: Duration = Duration::from_millis(1_500);
const POLL: Duration = Duration::from_millis(20);
/// Timely fixes wait behind an entry, so it has no more rows than this.
const ENTRY_ROWS_MAX: usize = 8_192;
/// The unfiled late fixes of a node's shards may take its memory divided by this. Filing them takes
/// twice as much again, one shard at a time.
const MEMORY_DIVISOR: u64 = 32;
/// It bounds the time that filing takes.
const UNFILED_BYTES_MAX: u64 = 32 << 20;

/// A gateway's late fixes.
pub struct LateLane {
    queue: Queue,
    trickle: Semaphore,
    /// When the rows that have trickled while it was busy will have had their time.
    trickled_until: Mutex<Instant>,
    bulk: Semaphore,
    bulk_rows: usize,
    held: Semaphore,
}

impl LateLane {
    pub fn new(cores: usize) -> Self {
        let bulk_rows = BULK_ROWS_A_CORE * cores;
        Self {
            queue: Queue::default(),
            trickle: Semaphore::new(TRICKLE_ROWS),
            trickled_until: Mutex::new(Instant::now()),
            bulk: Semaphore::new(bulk_rows),
            bulk_rows,
            held: Semaphore::new(BULKS_HELD * bulk_rows),
        }
    }

    /// Books so many rows against the pace of a busy gateway, unless they would pass it.
    fn may_trickle(&self, rows: usize) -> bool {
        let now = Instant::now();
        let mut until = self.trickled_until.lock();
        let end = now.max(*until) + TRICKLE_SPAN * rows as u32 / TRICKLE_ROWS as u32;
        let fits = end <= now + TRICKLE_SPAN;
        if fits {
            *until = end;
        }
        fits
    }

    /// A turn for so many rows, if one comes in time. It lasts until the permits are dropped.
    async fn take_turn(
        &self,
        rows: usize,
        wait_max: Duration,
        is_busy: impl Fn() -> bool,
    ) -> Option<Vec<SemaphorePermit<'_>>> {
        let up_to = |rows_max: usize| rows.min(rows_max) as u32;
        if let Ok(permit) = self.trickle.try_acquire_many(up_to(TRICKLE_ROWS + 1))
            && (!is_busy() || self.may_trickle(rows))
        {
            return Some(vec![permit]);
        }
        let held = self.held.try_acquire_many(up_to(BULKS_HELD * self.bulk_rows)).ok()?;
        let turn = async {
            let permit = self.bulk.acquire_many(up_to(self.bulk_rows)).await.ok()?;
            while is_busy() {
                sleep(POLL).await;
            }
            Some(vec![held, permit])
        };
        timeout(wait_max, turn).await.ok()?
    }
}

/// A repeat or a conflict is kept too if it has an alarm, since trackers raise one with their last time.
fn is_to_keep(fix: &Fix, verdict: Verdict) -> bool {
    verdict == Verdict::Late
        || (matches!(verdict, Verdict::Repeat | Verdict::Conflict) && !fix.alarms.is_empty())
}

/// Keeps those of the fixes that have been found late, and gives them their final verdicts.
pub async fn keep(node: &IngestNode, gateway: &Gateway, fixes: &FixBatch, ingested: &mut Ingested) {
    let Ingested { verdicts, retry_cause } = ingested;
    if !fixes.has_alarms() && !Verdict::Late.is_among(verdicts) {
        return;
    }
    let rows = fixes.iter().zip(&*verdicts);
    let is_chosen = Vec::from_iter(rows.map(|((_, fix), verdict)| is_to_keep(&fix, *verdict)));
    let (late, lane) = (fixes.select(&is_chosen), &gateway.late);
    if late.is_empty() {
        return;
    }
    // The answer for timely fixes must not wait for late ones.
    let wait_max = if late.len() == fixes.len() { WAIT_MAX } else { Duration::ZERO };
    let is_busy = || node.close_is_near() || gateway.admission.is_crowded();
    let mut outcomes = vec![Verdict::Deferred; late.len()];
    if let Some(_turn) = lane.take_turn(late.len(), wait_max, is_busy).await
        && let Ok(view) = node.view()
    {
        // They stay with a vehicle's first shard, which has all its erasures.
        let founders = ShardMap::equal(view.topology.shard_maps.founders);
        let (parts, homes) = split(&late, &founders, None);
        let answers =
            lane.queue.push(parts, Some(Instant::now() + node.forwarder.interval(node))).await;
        let cause;
        (outcomes, cause) = gather(&homes, answers);
        *retry_cause = retry_cause.take().or(cause);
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
    gateway.late.queue.run(|wave: Wave| wave.batches.into_values().map(&send).collect()).await;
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
    let room_bytes = (node.least_memory_a_shard(copy) / MEMORY_DIVISOR).min(UNFILED_BYTES_MAX);
    // Alarms have as much room again, since the rest may keep theirs full for most of a minute.
    let has_room_for = |fix: &Fix| match fix.alarms.is_empty() {
        true => unfiled_bytes < room_bytes,
        false => unfiled_bytes < 2 * room_bytes,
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
    // An early checkpoint costs time and memory for the whole fleet, and a full shard has neither to spare.
    // Just then there is no end of late fixes, since those of every refused vehicle come back as such.
    // So it asks for one only when its alarms have used half of their own room.
    let bytes = unfiled_bytes + kept.as_bytes().len() as u64;
    let wants_room = match node.fill(copy).has_its_fleet() {
        true => kept.has_alarms() && bytes >= room_bytes + room_bytes / 2,
        false => bytes >= room_bytes / 2,
    };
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

    #[tokio::test(start_paused = true)]
    async fn only_a_trickle_passes_while_the_gateway_is_busy() {
        let lane = LateLane::new(1);
        let trickle = lane.take_turn(TRICKLE_ROWS, WAIT_MAX, || true).await;
        assert!(trickle.is_some());
        assert!(lane.take_turn(1, WAIT_MAX, || true).await.is_none());
        let calm_at = Instant::now() + WAIT_MAX / 2;
        assert!(lane.take_turn(1, WAIT_MAX, || Instant::now() < calm_at).await.is_some());
        assert!(Instant::now() >= calm_at);
    }

    #[tokio::test(start_paused = true)]
    async fn late_fixes_take_little_of_a_gateway_that_refuses_timely_ones() {
        let (lane, mut rows) = (LateLane::new(1), 0);
        for _ in 0..50 {
            let turn = lane.take_turn(TRICKLE_ROWS, Duration::ZERO, || true).await;
            sleep(Duration::from_millis(20)).await;
            rows += TRICKLE_ROWS * usize::from(turn.is_some());
        }
        assert!(rows <= 10 * TRICKLE_ROWS, "{rows} late rows passed in a second");
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_of_any_size_gets_its_turn_and_then_has_the_lane_to_itself() {
        let lane = LateLane::new(1);
        let huge = lane.take_turn(1_000_000, Duration::ZERO, || false).await;
        assert!(huge.is_some());
        let began = Instant::now();
        assert!(lane.take_turn(TRICKLE_ROWS + 1, WAIT_MAX, || false).await.is_none());
        assert_eq!(began.elapsed(), Duration::ZERO, "no more rows are held");
    }
}
