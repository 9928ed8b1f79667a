//! How long fixes waited to be acknowledged, and the longest time in which ingest stood still.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use convoy_client::Clock;
use convoy_core::Millis;
use convoy_service::RefusalStatus;
use hdrhistogram::Histogram;
use serde::Serialize;
use tokio::time::Instant;

use super::Run;
use super::report::Waits;

/// An answer that takes longer shows that the cluster has not yet recovered from a surge.
const NORMAL_WAIT: Duration = Duration::from_secs(1);
/// A fix that is sent so long before its close leaves a healthy cluster no excuse.
const SPARE: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Ingest {
    /// Fixes that this part had acknowledged during the measured time.
    pub points_per_s: f64,
    /// For each saved fix, from its batch's scheduled send. Retries are included.
    pub ack_ms: Waits,
    /// The longest time in which no batch was saved to its last fix.
    pub stall_ms_max: f64,
    /// Fixes that were due to be sent before their slice's close, and ended as `late`.
    pub late_though_in_time: u64,
    /// Those of them that were due over a second before it.
    pub late_with_time_to_spare: u64,
}

/// One answer from the cluster, for those of its fixes that were due together.
pub struct Receipt {
    /// When they were meant to be sent first.
    due: Instant,
    saved: usize,
    /// The times of the fixes that were refused as `late`.
    late_ms: Vec<Millis>,
    /// Whether nothing that was sent with them is left to retry.
    settled: bool,
}

impl Receipt {
    pub fn all_of(answer: &convoy_client::Receipt, clock: Clock) -> Vec<Self> {
        let settled = !answer.refused.iter().any(|it| it.is_retry());
        let (mut runs, mut end) = (Vec::new(), 0);
        for run in answer.rows.tags().chunk_by(|a, b| a == b) {
            let due = clock.instant_of(run[0] as Millis);
            end += run.len();
            runs.push((end, Self { due, saved: run.len(), late_ms: Vec::new(), settled }));
        }
        let times_ms = LazyCell::new(|| Vec::from_iter(answer.rows.iter().map(|it| it.1.time_ms)));
        for refused in &answer.refused {
            for row in refused.rows.iter().map(|&row| row as usize) {
                let run = runs.partition_point(|(end, _)| *end <= row);
                let (_, receipt) = &mut runs[run];
                receipt.saved -= 1;
                if refused.status == RefusalStatus::Late {
                    receipt.late_ms.push(times_ms[row]);
                }
            }
        }
        runs.into_iter().map(|(_, receipt)| receipt).collect()
    }
}

pub struct Acks {
    window: Range<Instant>,
    state: Mutex<State>,
}

struct State {
    waits_us: Histogram<u64>,
    saved: u64,
    settled_at: Instant,
    stall_max: Duration,
    late_though_in_time: u64,
    late_with_time_to_spare: u64,
    /// When the last answer came that took longer than is normal.
    slow_at: Option<Instant>,
}

impl Acks {
    pub fn new(run: &Run, window_ms: Range<Millis>) -> Self {
        Self::over(run.clock.instant_of(window_ms.start)..run.clock.instant_of(window_ms.end))
    }

    fn over(window: Range<Instant>) -> Self {
        let state = State {
            waits_us: Histogram::new(3).expect("three digits are allowed"),
            saved: 0,
            settled_at: window.start,
            stall_max: Duration::ZERO,
            late_though_in_time: 0,
            late_with_time_to_spare: 0,
            slow_at: None,
        };
        Self { window, state: Mutex::new(state) }
    }

    pub fn record(&self, run: &Run, receipt: &Receipt) {
        let close =
            |time_ms| run.clock.instant_of(run.settings.close_of(run.settings.slice_of(time_ms)));
        self.record_at(receipt, Instant::now(), close);
    }

    fn record_at(&self, receipt: &Receipt, now: Instant, close: impl Fn(Millis) -> Instant) {
        let Receipt { due, saved, settled, .. } = *receipt;
        let state = &mut *self.state.lock().expect("no holder panics");
        if self.window.contains(&due) {
            let open_at = |at| receipt.late_ms.iter().filter(|ms| at < close(**ms)).count() as u64;
            state.late_though_in_time += open_at(due);
            state.late_with_time_to_spare += open_at(due + SPARE);
        }
        if now - due > NORMAL_WAIT {
            state.slow_at = Some(now);
        }
        if saved == 0 {
            return;
        }
        if self.window.contains(&due) {
            let wait_us = (now - due).as_micros() as u64;
            state.waits_us.record_n(wait_us, saved as u64).expect("the histogram grows");
        }
        if self.window.contains(&now) {
            state.saved += saved as u64;
        }
        if settled && now > state.settled_at && state.settled_at < self.window.end {
            state.stall_max = state.stall_max.max(now - state.settled_at);
            state.settled_at = now;
        }
    }

    /// From the end of the window until the last slow answer.
    pub fn recovery_ms(&self) -> f64 {
        let slow_at = self.state.lock().expect("no holder panics").slow_at;
        slow_at.map_or(0.0, |at| (at - self.window.end).as_secs_f64() * 1_000.0)
    }

    pub fn summary(&self) -> Ingest {
        let state = self.state.lock().expect("no holder panics");
        let stall = state.stall_max.max(self.window.end - state.settled_at);
        Ingest {
            points_per_s: state.saved as f64 / (self.window.end - self.window.start).as_secs_f64(),
            ack_ms: Waits::by(|share| state.waits_us.value_at_quantile(share) as f64 / 1_000.0),
            stall_ms_max: stall.as_secs_f64() * 1_000.0,
            late_though_in_time: state.late_though_in_time,
            late_with_time_to_spare: state.late_with_time_to_spare,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_run_from_the_schedule_and_leave_out_the_warm_up() {
        let zero = Instant::now();
        let at = |ms| zero + Duration::from_millis(ms);
        let acks = Acks::over(at(10_000)..at(14_000));
        let answers = [
            (0, 9_000, 1_000, true),
            (10_000, 10_001, 970, true),
            (11_000, 11_001, 10, false),
            (11_000, 13_000, 20, true),
        ];
        for (due_ms, now_ms, saved, settled) in answers {
            let receipt = Receipt { due: at(due_ms), saved, late_ms: Vec::new(), settled };
            acks.record_at(&receipt, at(now_ms), |_| zero);
        }
        let Ingest { points_per_s, ack_ms, stall_ms_max, .. } = acks.summary();
        assert_eq!(points_per_s, 250.0);
        assert_eq!([ack_ms.p50, ack_ms.p99, ack_ms.max].map(f64::floor), [1.0, 2_000.0, 2_000.0]);
        assert_eq!(stall_ms_max.round(), 2_999.0);
    }

    #[test]
    fn a_late_fix_is_the_clusters_fault_only_if_it_was_due_before_its_close() {
        let zero = Instant::now();
        let at = |ms| zero + Duration::from_millis(ms as u64);
        let acks = Acks::over(at(0)..at(4_000));
        let receipt =
            Receipt { due: at(2_000), saved: 0, late_ms: vec![500, 1_500, 2_500], settled: true };
        acks.record_at(&receipt, at(7_000), |time_ms: Millis| at(time_ms + 1_000));
        assert_eq!((acks.summary().late_though_in_time, acks.recovery_ms()), (2, 3_000.0));
        assert_eq!(acks.summary().late_with_time_to_spare, 1);
    }
}
