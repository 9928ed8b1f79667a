//! Time that one wrong clock cannot bend.
//!
//! A node keeps a recent reading of each fellow voter's wall clock and carries it forward on its
//! own monotonic clock. A replica set's time is the latest instant that a majority of its clocks
//! have reached, provided that a majority lie close together. Otherwise it has no time, and
//! neither seals nor takes fixes.
//!
//! A reading that was held up on its way is behind by as much. That is safe for closing a slice,
//! but not for calling a fix too far ahead. So the time is a range, and each use takes its safe end.
//!
//! There are three ways to ask the time, each as real time or on the cluster's clock:
//!
//! - The *agreed* time, [`BaseNode::wall_bounds_ms`], closes slices and dates fixes. A node may have none.
//! - The *guess*, [`BaseNode::guessed_ms`], paces work and answers readers. Nothing lasting rests on it.
//! - A *stamp*, from the control log's leader, dates everything else that is stored.

pub mod anchor;
pub mod machine;

use std::ops::RangeInclusive;
use std::time::Duration;

use convoy_core::{Millis, Slice};
use convoy_replica::Members;
use convoy_service::Charter;
use tokio::time::{Instant, sleep, timeout};

use crate::base::BaseNode;
use crate::rpc::{Result, unavailable};
use crate::topology::CONTROL;

/// Clocks this close together agree.
pub const TOLERANCE_MS: Millis = 1_000;
const HEARING_TIME_MAX: Duration = Duration::from_secs(3);
const HEARING_PAUSE: Duration = Duration::from_millis(20);

/// The earliest and the latest that a time can be.
pub type Bounds = RangeInclusive<Millis>;

/// What another clock showed at some instant between a question and its answer.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    wall_ms: Millis,
    asked: Instant,
    answered: Instant,
}

impl Reading {
    /// A reading that was asked for at `asked`.
    pub fn new(wall_ms: Millis, asked: Instant) -> Self {
        Self::between(wall_ms, asked, Instant::now())
    }

    pub fn between(wall_ms: Millis, asked: Instant, answered: Instant) -> Self {
        Self { wall_ms, asked, answered }
    }

    /// One that took long is too wide to tell whether a clock is wrong.
    pub fn if_prompt(self) -> Option<Self> {
        let took = self.answered - self.asked;
        (took < Duration::from_millis(TOLERANCE_MS as u64 / 2)).then_some(self)
    }

    pub fn now_ms(&self) -> Bounds {
        let carried = |since: Instant| self.wall_ms + since.elapsed().as_millis() as Millis;
        carried(self.answered)..=carried(self.asked)
    }
}

/// The close majority has a right clock in it, so the true time is no later than its latest.
fn agree(mut clocks_ms: Vec<Bounds>, voters: usize) -> Option<Bounds> {
    let majority = voters / 2 + 1;
    clocks_ms.sort_unstable_by(|a, b| b.start().cmp(a.start()));
    let reached_ms = *clocks_ms.get(majority - 1)?.start();
    clocks_ms.retain(|clock| (clock.start() - reached_ms).abs() <= TOLERANCE_MS);
    let latest_ms = clocks_ms.iter().map(|clock| *clock.end()).max()?;
    (clocks_ms.len() >= majority).then_some(reached_ms..=latest_ms)
}

impl BaseNode {
    pub(crate) fn wall_ms(&self) -> Millis {
        self.env.clock.wall_ms()
    }

    /// The real time, as a majority of these voters have it, unless their clocks have jumped.
    pub(crate) fn wall_bounds_ms(&self, voters: &Members) -> Option<Bounds> {
        self.believe(self.clocks_ms(voters)?)
    }

    /// What a majority of these voters' clocks show.
    pub(crate) fn clocks_ms(&self, voters: &Members) -> Option<Bounds> {
        let own_ms = self.wall_ms();
        let boot_ms = self.env.clock.boot_ms();
        let agree_by = |must_be_prompt| {
            let clock = |&id| match id == self.id {
                true => Some(own_ms..=own_ms),
                false => self.peers.clock_ms(id, boot_ms, must_be_prompt),
            };
            agree(voters.keys().filter_map(clock).collect(), voters.len())
        };
        // A slow reading is safe but wide, so one slow peer must not blur the time that the others have.
        agree_by(true).or_else(|| agree_by(false))
    }

    /// The real time that a majority of these voters have surely reached.
    pub(crate) fn agreed_wall_ms(&self, voters: &Members) -> Option<Millis> {
        self.wall_bounds_ms(voters).map(|bounds| *bounds.start())
    }

    /// The real time that a coordinator has told this node. The boot clock carries it forward, since
    /// that also runs while the machine sleeps.
    pub(crate) fn told_wall_ms(&self) -> Option<Millis> {
        self.told_boot_time_ms.lock().map(|booted_ms| booted_ms + self.env.clock.boot_ms())
    }

    /// The best guess at real time. A node that has not been told it yet, such as a new coordinator,
    /// goes by a majority of the control log's clocks before its own.
    pub(crate) fn guessed_wall_ms(&self) -> Millis {
        let by_majority = || {
            let clocks_ms = self.clocks_ms(&self.replica(CONTROL)?.state().voters)?;
            Some(*self.believe(clocks_ms.clone()).unwrap_or(clocks_ms).start())
        };
        self.told_wall_ms().or_else(by_majority).unwrap_or_else(|| self.wall_ms())
    }

    /// The same on the cluster's clock.
    pub(crate) fn guessed_ms(&self) -> Millis {
        self.on_clusters_clock(self.guessed_wall_ms())
    }

    /// The guess as readers get it. It waits out a small step back, so that what has ended or closed
    /// by it stays so, and it stands at the cluster's stop while the clocks are not credible.
    pub(crate) fn readers_ms(&self) -> Millis {
        self.stopped_at_ms().unwrap_or_else(|| {
            let wall_ms = self.guessed_wall_ms();
            let shown_ms = *self.shown_wall_ms.lock();
            self.on_clusters_clock(shown_ms.map_or(wall_ms, |shown_ms| shown_ms.max(wall_ms)))
        })
    }

    fn on_clusters_clock(&self, wall_ms: Millis) -> Millis {
        self.known_charter().map_or(wall_ms, |charter| charter.clock_ms(wall_ms))
    }

    /// Takes the coordinator's word for the time.
    pub(crate) fn take_the_time(&self, reading: Reading) {
        let mut booted_ms = self.told_boot_time_ms.lock();
        let mut shown_ms = self.shown_wall_ms.lock();
        let boot_ms = self.env.clock.boot_ms();
        let told_ms = *reading.now_ms().start();
        let is_near = |ms: &Millis| ms - told_ms <= anchor::SLACK_MS;
        *shown_ms = booted_ms.map(|old_ms| old_ms + boot_ms).max(*shown_ms).filter(is_near);
        *booted_ms = Some(told_ms - boot_ms);
    }

    /// Waits until the coordinator has told this node the time.
    pub(crate) async fn hear_the_time(&self) -> Result<()> {
        let heard = async {
            while self.told_wall_ms().is_none() {
                sleep(HEARING_PAUSE).await;
            }
        };
        let cause = "this node has not learnt the cluster's time yet; `convoy status` says why";
        timeout(HEARING_TIME_MAX, heard).await.map_err(|_| unavailable(cause))
    }
}

/// How long a span of the cluster's time takes in real time, rounded up.
pub fn real_span(span_ms: Millis, clock_speed: u32) -> Duration {
    Duration::from_millis((span_ms.max(0) as u64).div_ceil(u64::from(clock_speed)))
}

/// The real time from the cluster's `now_ms` until a slice closes. Zero once it has.
pub fn until_close(charter: &Charter, slice: Slice, now_ms: Millis) -> Duration {
    real_span(charter.settings.close_of(slice) - now_ms, charter.clock_speed)
}

/// The real time from a slice's close until the cluster's `now_ms`. Zero if it is still open.
pub fn since_close(charter: &Charter, slice: Slice, now_ms: Millis) -> Duration {
    real_span(now_ms - charter.settings.close_of(slice), charter.clock_speed)
}

#[cfg(test)]
mod tests {
    use super::Bounds;

    const HOUR: i64 = 3_600_000;

    fn agree(clocks_ms: Vec<i64>, voters: usize) -> Option<Bounds> {
        super::agree(clocks_ms.into_iter().map(|clock| clock..=clock).collect(), voters)
    }

    #[test]
    fn late_readings_widen_the_time() {
        assert_eq!(super::agree(vec![HOUR..=HOUR, 100..=350, 120..=360], 3), Some(120..=360));
    }

    #[test]
    fn one_wrong_clock_is_outvoted() {
        assert_eq!(agree(vec![100, 105, HOUR], 3), Some(105..=105));
        assert_eq!(agree(vec![100, 105, -HOUR], 3), Some(100..=105));
    }

    #[test]
    fn two_clocks_must_both_have_reached_the_time() {
        assert_eq!(agree(vec![100, 900], 3), Some(100..=900));
    }

    #[test]
    fn there_is_no_time_without_a_close_majority() {
        assert_eq!(agree(vec![100], 3), None);
        assert_eq!(agree(vec![100, HOUR], 3), None);
        assert_eq!(agree(vec![-HOUR, 100, HOUR], 3), None);
    }
}
