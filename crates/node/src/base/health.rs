//! A node's own condition: its meters, and the pressures that make it refuse fixes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use convoy_core::{Millis, Verdict};
use convoy_replica::{GroupId, REST_PERIOD};
use convoy_service::{Health, LostFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::BaseNode;
use crate::Gauges;
use crate::clock::TOLERANCE_MS;

const STATUSES: [&str; 6] = ["saved", "invalid", "conflict", "late", "retry", "kept"];
/// Room that is kept for the log and checkpoints, on all but the smallest disks.
const DISK_RESERVE_BYTES: u64 = 1 << 30;
const DISK_RESERVE_INODES: u64 = 10_000;

/// Half of what an operator leaves a node beyond its `memory`.
const OVERRUN_BYTES: u64 = 128 << 20;

/// One that is further behind than this would hold up a slice or a handover.
const DISK_DELAY_PROMPT: Duration = Duration::from_millis(250);
/// When all disks slow down at once, a node must notice before its peers have judged themselves slow.
const DISK_INTERVAL: Duration = Duration::from_millis(100);
const INTERVAL: Duration = Duration::from_millis(200);

/// Why a node should store no more fixes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error,
)]
pub enum Pressure {
    #[error("the disk is nearly full")]
    Disk,
    #[error("the disk is nearly out of inodes")]
    Inodes,
    #[error("memory is at its limit")]
    Memory,
    #[error("memory is at its limit, and far past it")]
    MemoryOverrun,
}

#[derive(Default)]
pub struct Meters {
    fixes: [AtomicU64; STATUSES.len()],
    pub calls: AtomicU64,
    /// 0 until it is known.
    pub published: AtomicI64,
    /// The latest start of retention that an export has heard of, once some fixes have expired.
    pub retained_from_ms: Mutex<Option<Millis>>,
    readings: Mutex<Readings>,
    pub(super) floor: Mutex<super::withdrawal::Floor>,
    /// How long the last wait for the disk took, and when the present one began.
    disk_waits: Mutex<(Duration, Option<Instant>)>,
    /// When each copy was last seen to have a leader.
    led: Mutex<BTreeMap<GroupId, Instant>>,
    /// Why this node is not in touch with the coordinator.
    pub isolation: Mutex<Option<String>>,
    pub lost_files: Mutex<Vec<LostFile>>,
    pub webhooks: Mutex<Vec<convoy_service::WebhookStatus>>,
    pub triage: Mutex<convoy_service::TriageLag>,
    pub certificate_expiry_ms: Mutex<Option<i64>>,
}

#[derive(Default)]
struct Readings {
    gauges: Gauges,
    saved_per_s: f64,
    archived_per_s: f64,
}

impl Meters {
    pub fn count(&self, verdicts: &[Verdict]) {
        let mut counts = [0; STATUSES.len()];
        // Nearly all are saved, and to count those one by one would wait on memory each time.
        counts[0] = verdicts.len() as _;
        for verdict in verdicts.iter().filter(|it| **it != Verdict::Saved) {
            counts[0] -= 1;
            counts[match verdict {
                Verdict::Saved | Verdict::Repeat => 0,
                Verdict::Ahead => 1,
                Verdict::Conflict => 2,
                Verdict::Late | Verdict::Erased => 3,
                Verdict::Retry | Verdict::Deferred | Verdict::Moved => 4,
                Verdict::Kept => 5,
            }] += 1;
        }
        // A kept fix is late as well.
        counts[3] += counts[5];
        for (meter, count) in self.fixes.iter().zip(counts) {
            meter.fetch_add(count, Relaxed);
        }
    }
}

/// A counter's rate over a sliding window.
struct Rate {
    window: Duration,
    samples: VecDeque<(Instant, i64)>,
}

impl Rate {
    fn over(seconds: u64) -> Self {
        Self { window: Duration::from_secs(seconds), samples: VecDeque::new() }
    }

    fn per_s(&mut self, count: i64) -> f64 {
        self.samples.push_back((Instant::now(), count));
        while self.samples[0].0.elapsed() > self.window {
            self.samples.pop_front();
        }
        let (since, before) = self.samples[0];
        (count - before) as f64 / since.elapsed().as_secs_f64().max(1.0)
    }
}

fn reserve(total: u64, usual: u64) -> u64 {
    usual.min(total / 5)
}

pub(super) fn disk_reserve_bytes(disk: &Gauges) -> u64 {
    reserve(disk.disk_total_bytes, DISK_RESERVE_BYTES)
}

pub(crate) fn disk_pressure(disk: &Gauges) -> Option<Pressure> {
    if disk.disk_free_bytes < disk_reserve_bytes(disk) {
        return Some(Pressure::Disk);
    }
    (disk.disk_free_inodes < reserve(disk.disk_total_inodes, DISK_RESERVE_INODES))
        .then_some(Pressure::Inodes)
}

/// `history_bytes` tells by how much history has grown since the start.
pub async fn watch(node: Arc<BaseNode>, history_bytes: impl Fn() -> i64) {
    let (mut saved, mut archived) = (Rate::over(5), Rate::over(600));
    loop {
        let meters = &node.meters;
        let readings = Readings {
            gauges: (node.env.gauges)(),
            saved_per_s: saved.per_s(meters.fixes[0].load(Relaxed) as i64),
            archived_per_s: archived.per_s(node.host.store().growth_bytes() + history_bytes()),
        };
        *meters.readings.lock() = readings;
        node.note_leaders();
        node.rest_if_calm();
        node.next_tick(INTERVAL).await;
    }
}

pub async fn time_disk(node: Arc<BaseNode>) {
    loop {
        let began = Instant::now();
        node.meters.disk_waits.lock().1 = Some(began);
        node.host.store().synced().await.ok();
        *node.meters.disk_waits.lock() = (began.elapsed(), None);
        node.next_tick(DISK_INTERVAL).await;
    }
}

impl BaseNode {
    /// How far the disk is behind the log.
    pub(crate) fn disk_delay(&self) -> Duration {
        let (last, since) = *self.meters.disk_waits.lock();
        since.map_or(last, |since| last.max(since.elapsed()))
    }

    pub(crate) fn disk_is_prompt(&self) -> bool {
        self.disk_delay() <= DISK_DELAY_PROMPT
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.meters.readings.lock().gauges.memory_bytes
    }

    pub(crate) fn has_room_for_late_rows(&self) -> bool {
        self.account.has_room_for_late_rows(self.memory_bytes())
    }

    pub(crate) fn memory_pressure(&self) -> Option<Pressure> {
        match self.memory_bytes().saturating_sub(self.config.memory_bytes_max) {
            0 => None,
            1..=OVERRUN_BYTES => Some(Pressure::Memory),
            _ => Some(Pressure::MemoryOverrun),
        }
    }

    /// Why this node should store no more fixes.
    pub(crate) fn pressure(&self) -> Option<Pressure> {
        let gauges = self.meters.readings.lock().gauges;
        disk_pressure(&gauges).or_else(|| self.memory_pressure())
    }

    /// The figures of its health, without the verdict.
    pub(crate) fn readings(&self) -> Health {
        let meters = &self.meters;
        let Readings { gauges, saved_per_s, archived_per_s } = *meters.readings.lock();
        let fixes = STATUSES.iter().zip(&meters.fixes);
        Health {
            lost_files: meters.lost_files.lock().clone(),
            fixes: fixes.map(|(status, count)| (status.to_string(), count.load(Relaxed))).collect(),
            saved_per_s,
            cpu_s: gauges.cpu_s,
            memory_bytes: gauges.memory_bytes,
            disk_free_bytes: gauges.disk_free_bytes,
            disk_days_left: (archived_per_s > 0.0)
                .then(|| gauges.disk_free_bytes as f64 / archived_per_s / 86_400.0),
            calls: meters.calls.load(Relaxed),
            clock_offset_ms: self.clock_offset_ms(),
            certificate_left_s: (meters.certificate_expiry_ms.lock())
                .map(|expiry_ms| (expiry_ms - self.wall_ms()) / 1000),
            published: Some(meters.published.load(Relaxed)).filter(|&slice| slice != 0),
            ..Health::default()
        }
    }

    pub(crate) fn clock_offset_ms(&self) -> i64 {
        self.wall_ms() - self.guessed_wall_ms()
    }

    pub(crate) fn clock_is_wrong(&self) -> bool {
        self.clock_offset_ms().abs() > TOLERANCE_MS
    }

    fn note_leaders(&self) {
        let Ok(view) = self.view() else { return };
        let is_led = |group: &_| self.replica(*group).is_some_and(|it| it.state().leader.is_some());
        let led = view.topology.held_by(self.id).map(|(group, _)| group).filter(is_led);
        // A look during a rest holds until the next.
        let at = Instant::now() + REST_PERIOD * u32::from(self.is_resting());
        let seen: Vec<_> = led.map(|group| (group, at)).collect();
        self.meters.led.lock().values_mut().for_each(|at| *at = Instant::now().min(*at));
        self.meters.led.lock().extend(seen);
    }

    pub(crate) fn was_led_within(&self, group: GroupId, span: Duration) -> bool {
        self.meters.led.lock().get(&group).is_some_and(|at| at.elapsed() < span)
    }
}

/// Asks the coordinator for the cluster's status. The part that serves readers answers it.
#[derive(Serialize, Deserialize)]
pub struct ReadStatus;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_with_space_but_few_inodes_takes_no_more_fixes() {
        let pressure = |disk_free_inodes, disk_total_inodes| {
            let roomy =
                Gauges { disk_free_bytes: 1 << 39, disk_total_bytes: 1 << 40, ..Gauges::default() };
            disk_pressure(&Gauges { disk_free_inodes, disk_total_inodes, ..roomy })
        };
        let short = Some(Pressure::Inodes);
        assert_eq!([pressure(9_999, 1 << 20), pressure(199, 1000)], [short; 2]);
        assert_eq!([pressure(10_000, 1 << 20), pressure(200, 1000), pressure(0, 0)], [None; 3]);
    }
}
