//! Which tokens send so little that they are served even while memory is full.
//!
//! Memory is filled by fixes that are saved already, so it cannot be shared out as the window is.
//! But a small ration adds little before it expires, and keeps a flood from silencing light senders.

use std::time::Duration;

use tokio::time::Instant;

/// What a gateway takes from all light tokens together.
const FIXES_PER_S: f64 = 1_000.0;
/// A token's offers are summed over about this long.
const SPAN: Duration = Duration::from_secs(10);

/// By the token's number: the fixes that it has lately offered, whether or not they were taken.
#[derive(Default)]
pub struct Ration(Vec<(f64, Instant)>);

fn faded((fixes, at): (f64, Instant), now: Instant) -> f64 {
    fixes * (-(now - at).div_duration_f64(SPAN)).exp()
}

impl Ration {
    /// Notes that a request which was thought to have `before` fixes has `after`.
    pub fn note(&mut self, token: usize, before: usize, after: usize, now: Instant) {
        self.0.resize(self.0.len().max(token + 1), (0.0, now));
        let offered = faded(self.0[token], now) + after as f64 - before as f64;
        self.0[token] = (offered.max(0.0), now);
    }

    /// Whether the ration covers a token, once it has covered all that offer less.
    pub fn covers(&self, token: usize, now: Instant) -> bool {
        let own = self.0.get(token).map_or(0.0, |offer| faded(*offer, now));
        let offers = self.0.iter().map(|offer| faded(*offer, now));
        offers.filter(|offered| *offered <= own).sum::<f64>() <= FIXES_PER_S * SPAN.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_covers_the_lightest_tokens_as_far_as_it_goes_and_forgets_a_flood() {
        let (mut ration, began) = (Ration::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        for second in 0..=60 {
            for (token, fixes) in [100_000, 600, 1, 500].into_iter().enumerate() {
                ration.note(token, 0, fixes, at(second));
            }
        }
        let covered = |second| [0, 1, 2, 3].map(|token| ration.covers(token, at(second)));
        assert_eq!(covered(60), [false, false, true, true]);
        assert_eq!(covered(120), [true; 4]);
    }
}
