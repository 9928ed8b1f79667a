//! Ties the real time to a node's boot clock, so that the node can tell time that has passed from
//! clocks that have been set.
//!
//! Clocks are followed up to [`SLACK_MS`] beyond the measured time. That time moves towards them
//! by a thousandth of what passes at most, so no run of small steps adds up.

use convoy_core::Millis;
use serde::{Deserialize, Serialize};

use super::{Bounds, TOLERANCE_MS};

/// The agreed time moves by up to the tolerance when it gains a clock, and a reading may be late.
pub const SLACK_MS: Millis = 2 * TOLERANCE_MS;
/// Clocks that are further off have not merely drifted, and are not approached at all.
pub const DRIFT_MS_MAX: Millis = 60_000;
/// Twice the rate at which NTP corrects a clock, and ten times a poor crystal's error.
const PASSED_MS_A_SLEWED_MS: Millis = 1_000;

/// Two times, which hold at the same instant. A node keeps them less its boot clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    /// What the cluster goes by.
    pub followed_ms: Millis,
    /// What it has measured. Clocks that have gone back may return to this.
    pub measured_ms: Millis,
}

impl Anchor {
    pub fn at(time_ms: Millis) -> Self {
        Self { followed_ms: time_ms, measured_ms: time_ms }
    }

    pub fn shifted(self, by_ms: Millis) -> Self {
        Self { followed_ms: self.followed_ms + by_ms, measured_ms: self.measured_ms + by_ms }
    }

    pub fn admits(self, clocks_ms: Millis) -> bool {
        clocks_ms <= self.measured_ms + SLACK_MS
    }

    /// The time to go by. Clocks that are not followed may yet be right, so the range reaches up to
    /// them, and no fix is refused for good as being ahead.
    pub fn believe(self, clocks_ms: Bounds) -> Bounds {
        if self.admits(*clocks_ms.start()) {
            clocks_ms
        } else {
            self.followed_ms..=*clocks_ms.end()
        }
    }

    /// Goes with the clocks as far as the boot clock allows, which has run from `then_ms` to `now_ms`.
    pub fn approach(self, clocks_ms: Millis, then_ms: Millis, now_ms: Millis) -> Self {
        let slew_ms_max = now_ms / PASSED_MS_A_SLEWED_MS - then_ms / PASSED_MS_A_SLEWED_MS;
        let slewed = match clocks_ms - self.measured_ms {
            off_ms if (-SLACK_MS..=DRIFT_MS_MAX).contains(&off_ms) => {
                self.shifted(off_ms.min(slew_ms_max).max(-slew_ms_max))
            }
            _ => self,
        };
        Self { followed_ms: *slewed.believe(clocks_ms..=clocks_ms).start(), ..slewed }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOUR_MS: Millis = 3_600_000;

    /// How far the time is ahead of the boot clock after each round, in which time passes and the
    /// clocks are then so far ahead.
    fn leads_ms(rounds: impl IntoIterator<Item = (Millis, Millis)>) -> Vec<Millis> {
        let (mut anchor, mut now_ms) = (Anchor::at(0), 0);
        let round = |(passed_ms, ahead_ms)| {
            now_ms += passed_ms;
            anchor = anchor.approach(ahead_ms, now_ms - passed_ms, now_ms);
            anchor.followed_ms
        };
        rounds.into_iter().map(round).collect()
    }

    #[test]
    fn a_small_step_is_made_up_slowly_and_a_large_one_never() {
        let after =
            |hours: usize, step_ms| leads_ms(vec![(200, step_ms); hours * 18_000]).pop().unwrap();
        assert_eq!([after(1, 9_000), after(2, 9_000), after(24, HOUR_MS)], [3_600, 9_000, 0]);
    }

    #[test]
    fn drift_is_followed_and_quiet_days_earn_no_step() {
        for drift_ms in [-360, 0, 360] {
            let hours = Vec::from_iter((1..=1_000).map(|hour| (HOUR_MS, hour * drift_ms)));
            let step = (200, 1_000 * drift_ms + 10_000);
            let leads_ms = leads_ms(hours.iter().copied().chain([step]));
            assert!(hours.iter().zip(&leads_ms).all(|(hour, lead_ms)| hour.1 == *lead_ms));
            assert_eq!(leads_ms[1_000], leads_ms[999]);
        }
    }

    #[test]
    fn clocks_that_have_gone_back_may_return() {
        assert_eq!(leads_ms([(200, -9_000), (24 * HOUR_MS, -9_000), (1, 0)]), [-9_000, -9_000, 0]);
    }

    proptest! {
        #[test]
        fn no_steps_add_up(steps in prop::collection::vec((0..5_000i64, -2_500..4_000i64), 1..200)) {
            let (mut passed_ms, mut ahead_ms) = (0, 0);
            let rounds = Vec::from_iter(steps.iter().map(|(gap_ms, step_ms)| {
                ahead_ms += step_ms;
                (*gap_ms, ahead_ms)
            }));
            for (lead_ms, (gap_ms, ahead_ms)) in leads_ms(rounds.clone()).into_iter().zip(rounds) {
                passed_ms += gap_ms;
                prop_assert!(lead_ms <= ahead_ms.min(SLACK_MS + passed_ms / 1_000));
            }
        }
    }
}
