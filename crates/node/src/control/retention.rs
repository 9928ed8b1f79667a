//! Measures the age of data by the time for which the cluster has run, so that no clock can delete it.
//!
//! The coordinator counts that time on its steady clock, and logs it beside the cluster's time. The
//! two differ by an offset, which changes at a stop or when clocks jump. Data is as old as a period
//! if the cluster's time had passed it that much running time ago, and has not been behind it since.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, Slice};
use convoy_service::{Order, ServiceError};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::ControlNode;
use super::{Command, ControlCopy, State};
use crate::clock::real_span;
use crate::rpc::{Result, unavailable};
use crate::topology::Topology;

/// A shorter retention would cut into what a restart or a late reader needs.
pub const PERIOD_S_MIN: u64 = 600;
/// A smaller change of the offset is noise, or a failover.
const CHANGE_MS_MIN: Millis = 30_000;
const STRETCHES_MAX: usize = 256;
const TALLY_EVERY_MS: Millis = 10_000;
const TALLY_PAUSE_MIN: Duration = Duration::from_secs(1);

/// An entry of the control log. All its times are on the cluster's clock, which may be a fast one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tally {
    /// The running time since the last tally, or less.
    pub ran_ms: Millis,
    pub now_ms: Millis,
    /// The operator has vouched for `now_ms`, so the time of earlier stops counts as well.
    pub is_confirmed: bool,
}

/// From this running time on, the cluster's time was at least so far ahead of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stretch {
    from_ms: Millis,
    offset_ms: Millis,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Uptime {
    ran_ms: Millis,
    stretches: Vec<Stretch>,
}

impl Uptime {
    /// Until then, the log has only what releases before 0.4.0 have settled.
    pub fn has_begun(&self) -> bool {
        !self.stretches.is_empty()
    }

    /// The log's slices have reached `reached_ms`, which dates what was stored before the first tally.
    pub fn add(&mut self, tally: Tally, reached_ms: Millis) {
        if self.stretches.is_empty() {
            self.stretches.push(Stretch { from_ms: 0, offset_ms: reached_ms });
        }
        self.ran_ms += tally.ran_ms;
        let offset_ms = tally.now_ms.max(reached_ms) - self.ran_ms;
        match self.stretches.last_mut() {
            _ if tally.is_confirmed => self.stretches = vec![Stretch { from_ms: 0, offset_ms }],
            Some(last) if (offset_ms - last.offset_ms).abs() < CHANGE_MS_MIN => {
                last.offset_ms = last.offset_ms.min(offset_ms);
            }
            _ => self.stretches.push(Stretch { from_ms: self.ran_ms, offset_ms }),
        }
        if self.stretches.len() > STRETCHES_MAX {
            let second = self.stretches.remove(1);
            self.stretches[0].offset_ms = self.stretches[0].offset_ms.min(second.offset_ms);
        }
    }

    /// All that was received before this time is surely `age_ms` old. `None` before the first tally,
    /// so that the entries of earlier releases delete what they did then.
    pub fn aged_until_ms(&self, age_ms: Millis) -> Option<Millis> {
        let then_ms = self.ran_ms.saturating_sub(age_ms);
        let begun = self.stretches.partition_point(|stretch| stretch.from_ms <= then_ms);
        let (then, since) = self.stretches[begun.saturating_sub(1)..].split_first()?;
        let starts = since.iter().map(|stretch| stretch.from_ms + stretch.offset_ms);
        starts.chain([then_ms.saturating_add(then.offset_ms)]).min()
    }
}

/// An entry of the control log. A period of 0 is for ever, and `None` leaves one as it is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Periods {
    /// Of the topology that it changes.
    version: u64,
    fixes_s: Option<u64>,
    alerts_s: Option<u64>,
}

impl Periods {
    /// `None` for an order about something else.
    pub fn of(order: &Order, version: u64) -> convoy_service::Result<Option<Self>> {
        let (seconds, fixes, alerts) = match *order {
            Order::Retain { seconds } => (seconds, true, true),
            Order::RetainFixes { seconds } => (seconds, true, false),
            Order::RetainAlerts { seconds } => (seconds, false, true),
            _ => return Ok(None),
        };
        if (1..PERIOD_S_MIN).contains(&seconds) {
            let why = format!("retention is {seconds} s; allowed: 0, or {PERIOD_S_MIN} s or more");
            return Err(ServiceError::Rejected(why));
        }
        let [fixes_s, alerts_s] = [fixes, alerts].map(|is_meant| is_meant.then_some(seconds));
        Ok(Some(Self { version, fixes_s, alerts_s }))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FixRetention {
    /// `None` while fixes go with the alerts of their slices.
    period_s: Option<u64>,
    /// Fixes of earlier slices may have been deleted under a period of their own.
    from: Option<Slice>,
}

impl State {
    pub(super) fn tally(&mut self, tally: Tally) {
        if let Some(charter) = &self.topology.charter {
            self.uptime.add(tally, charter.settings.start_of(self.alerts.published));
        }
    }

    pub(super) fn set_periods(&mut self, periods: Periods) -> convoy_service::Result<()> {
        let fixes_s = periods.fixes_s.unwrap_or(self.fixes_retention_s());
        let (mut next, from) = (self.topology.clone(), self.fixes_retained_from());
        next.version = periods.version + 1;
        next.retention_s = periods.alerts_s.unwrap_or(next.retention_s);
        self.set_topology(next)?;
        let period_s = Some(fixes_s).filter(|&seconds| seconds != self.topology.retention_s);
        self.fixes = FixRetention { period_s, from: Some(from) };
        self.topology.fixes_retention_s = Some(fixes_s);
        self.suspension.fixes.awaits_order &= periods.fixes_s.is_none();
        self.suspension.alerts.awaits_order &= periods.alerts_s.is_none();
        Ok(())
    }

    pub(super) fn retain_for_ever(&mut self) {
        let periods =
            Periods { version: self.topology.version, fixes_s: Some(0), alerts_s: Some(0) };
        self.set_periods(periods).expect("nothing else in the topology changes");
    }

    /// Comes before this log takes a topology that it has missed. One of an earlier release does not tell
    /// whether its period was meant for the fixes too, so they get the longer of it and their own.
    pub(super) fn adopt_period(&mut self, missed: &Topology) {
        let (alerts_s, from) = (missed.retention_s, Some(self.fixes_retained_from()));
        if let Some(fixes_s) = missed.fixes_retention_s {
            self.fixes = FixRetention { period_s: (fixes_s != alerts_s).then_some(fixes_s), from };
        } else if alerts_s != self.topology.retention_s {
            let own_s = self.fixes_retention_s();
            let is_longer = alerts_s != 0 && (own_s == 0 || own_s > alerts_s);
            self.fixes = FixRetention { period_s: is_longer.then_some(own_s), from };
        }
    }

    pub fn fixes_retention_s(&self) -> u64 {
        self.fixes.period_s.unwrap_or(self.topology.retention_s)
    }

    pub fn fixes_retained_from(&self) -> Slice {
        self.fixes.from.unwrap_or(self.alerts.retained_from())
    }

    /// Moves the start of the retained fixes on, once the alerts have been filed.
    pub(super) fn expire_fixes(&mut self) {
        let Some(horizon) = self.horizon(self.fixes_retention_s()) else { return };
        // Under one period, the fixes of every retained alert are kept.
        let with_alerts = self.fixes.period_s.map_or(self.alerts.retained_from(), |_| Slice::MAX);
        self.fixes.from = self.fixes.from.map(|from| from.max(with_alerts.min(horizon + 1)));
    }

    /// The latest slice that need not be retained under a period, if there is one.
    pub(super) fn horizon(&self, period_s: u64) -> Option<Slice> {
        let slice_ms = self.topology.charter.as_ref()?.settings.slice_ms;
        let period_ms = i64::try_from(period_s).ok()?.checked_mul(1000)?;
        let aged_until_ms = self.uptime.aged_until_ms(period_ms).unwrap_or(Millis::MAX);
        let by_clock = self.alerts.published - (period_ms / slice_ms + 1);
        (period_ms > 0).then(|| by_clock.min(aged_until_ms.div_euclid(slice_ms) - 1))
    }
}

impl ControlCopy {
    /// Logs a span of real time for which this copy has led.
    pub async fn tally(&self, node: &ControlNode, ran: Duration, is_confirmed: bool) -> Result<()> {
        let (charter, voters) = (node.known_charter()?, self.replica.state().voters);
        let wall_ms = node.agreed_wall_ms(&voters);
        let now_ms = charter.clock_ms(wall_ms.ok_or_else(|| unavailable("the time is unknown"))?);
        let ran_ms = (ran * charter.clock_speed).as_millis() as Millis;
        self.propose(&Command::Tally(Tally { ran_ms, now_ms, is_confirmed }), &[]).await
    }

    /// Must come before any slice is settled, since that may delete.
    pub async fn begin_tallies(&self, node: &ControlNode) -> Result<()> {
        let has_begun = self.machine.state.lock().uptime.has_begun();
        if has_begun { Ok(()) } else { self.tally(node, Duration::ZERO, false).await }
    }
}

/// Tallies while this node is the coordinator. A span whose entry may be lost is never offered again.
pub async fn run(node: Arc<ControlNode>) {
    let mut last: Option<(u64, Instant)> = None;
    loop {
        let speed = node.known_charter().map_or(u32::MAX, |charter| charter.clock_speed);
        sleep(real_span(TALLY_EVERY_MS, speed).max(TALLY_PAUSE_MIN)).await;
        let Ok(control) = node.leading() else { continue };
        let (term, now) = (control.replica.state().term, Instant::now());
        let since = last.replace((term, now)).filter(|(then, _)| *then == term);
        let ran = since.map_or(Duration::ZERO, |(_, since)| now - since);
        control.tally(&node, ran, false).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Millis = 3_600_000;

    /// Runs for an hour up to each of the times.
    fn run_until(hours: impl IntoIterator<Item = Millis>) -> Uptime {
        let mut uptime = Uptime::default();
        for hour in hours {
            uptime.add(Tally { ran_ms: HOUR, now_ms: hour * HOUR, is_confirmed: false }, 0);
        }
        uptime
    }

    fn aged_until(uptime: &Uptime, hours: Millis) -> Millis {
        uptime.aged_until_ms(hours * HOUR).unwrap() / HOUR
    }

    #[test]
    fn a_stop_ages_nothing_and_is_forgotten_once_the_period_has_run() {
        let uptime = run_until((1..=10).chain(1001..=1005));
        assert_eq!([20, 8, 5, 4, 1].map(|age| aged_until(&uptime, age)), [-5, 7, 10, 1001, 1004]);
    }

    #[test]
    fn clocks_that_were_ahead_and_came_back_age_nothing_later() {
        let uptime = run_until((1..=10).chain([1000, 1001]).chain(13..=20));
        assert_eq!([12, 9, 7].map(|age| aged_until(&uptime, age)), [8, 13, 13]);
    }

    #[test]
    fn the_operators_word_makes_a_stop_count() {
        let mut uptime = run_until((1..=10).chain([1001]));
        uptime.add(Tally { ran_ms: 0, now_ms: 1001 * HOUR, is_confirmed: true }, 0);
        assert_eq!(aged_until(&uptime, 20), 981);
    }

    #[test]
    fn many_stops_take_bounded_room_and_only_keep_more() {
        let uptime = run_until((1..=1000).map(|run| 2 * run));
        assert_eq!(uptime.stretches.len(), STRETCHES_MAX);
        assert!((0..1000).all(|age| aged_until(&uptime, age) <= 2 * (1000 - age)));
    }
}
