//! Which tokens send so little that they are served even while memory is full.
//!
//! The shards' leaders reserve the memory that saved fixes need. But a flood's requests take memory too,
//! and can fill a small node by themselves. The ration keeps that from silencing the other senders.

use std::time::Duration;

use tokio::time::Instant;

/// What a gateway takes from all light tokens together, at least.
const FIXES_PER_S: f64 = 1_000.0;
/// Or this part of all that it is offered.
const SHARE: f64 = 0.25;
/// A token's offers are summed over about this long.
const SPAN: Duration = Duration::from_secs(10);
/// How often a request of a token that is not light is read all the same, to count its fixes.
const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// By the token's number.
#[derive(Default)]
pub struct Ration(Vec<Offers>);

/// A token's fixes, in sums that fade.
#[derive(Clone, Copy)]
struct Offers {
    /// All that it has offered, whether or not they were taken.
    offered: f64,
    /// What the requests that were read had, and what they had been thought to have.
    counted: f64,
    guessed: f64,
    summed_at: Instant,
    sample_at: Instant,
}

impl Offers {
    fn new(now: Instant) -> Self {
        Self { offered: 0.0, counted: 0.0, guessed: 0.0, summed_at: now, sample_at: now }
    }

    fn faded(self, now: Instant) -> Self {
        let left = (-(now - self.summed_at).div_duration_f64(SPAN)).exp();
        let [offered, counted, guessed] =
            [self.offered, self.counted, self.guessed].map(|sum| sum * left);
        Self { offered, counted, guessed, summed_at: now, ..self }
    }
}

impl Ration {
    fn offers_of(&mut self, token: usize, now: Instant) -> &mut Offers {
        self.0.resize(self.0.len().max(token + 1), Offers::new(now));
        self.0[token] = self.0[token].faded(now);
        &mut self.0[token]
    }

    /// Notes that a request which was thought to have `guess` fixes has `fixes`.
    pub fn note_read(&mut self, token: usize, guess: usize, fixes: usize, now: Instant) {
        let offers = self.offers_of(token, now);
        offers.offered += fixes as f64;
        offers.counted += fixes as f64;
        offers.guessed += guess as f64;
    }

    /// Notes a request that is refused unread. Its guess is taken to be as far off as the others were.
    pub fn note_unread(&mut self, token: usize, guess: usize, now: Instant) {
        let offers = self.offers_of(token, now);
        let scale = if offers.guessed > 0.0 { offers.counted / offers.guessed } else { 1.0 };
        offers.offered += scale * guess as f64;
    }

    /// Whether it is time to read one of a token's requests, whatever it has offered.
    pub fn take_sample(&mut self, token: usize, now: Instant) -> bool {
        let offers = self.offers_of(token, now);
        let is_due = now >= offers.sample_at;
        if is_due {
            offers.sample_at = now + SAMPLE_EVERY;
        }
        is_due
    }

    /// Whether the ration covers a token, once it has covered all that offer less.
    pub fn covers(&self, token: usize, now: Instant) -> bool {
        let own = self.0.get(token).map_or(0.0, |offers| offers.faded(now).offered);
        let all = self.0.iter().map(|offers| offers.faded(now).offered);
        let ration = (SHARE * all.clone().sum::<f64>()).max(FIXES_PER_S * SPAN.as_secs_f64());
        all.filter(|offered| *offered <= own).sum::<f64>() <= ration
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
            for (token, fixes) in [100_000, 30_000, 1, 20_000].into_iter().enumerate() {
                ration.note_read(token, fixes, fixes, at(second));
            }
        }
        let covered = |second| [0, 1, 2, 3].map(|token| ration.covers(token, at(second)));
        assert_eq!(covered(60), [false, false, true, true]);
        assert_eq!(covered(120), [true; 4]);
    }

    #[test]
    fn it_has_a_least_size_when_little_is_offered() {
        let (mut ration, began) = (Ration::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        for second in 0..=60 {
            for (token, fixes) in [600, 1, 500].into_iter().enumerate() {
                ration.note_read(token, fixes, fixes, at(second));
            }
        }
        assert_eq!([0, 1, 2].map(|token| ration.covers(token, at(60))), [false, true, true]);
    }
}
