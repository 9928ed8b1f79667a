//! When a body of late rows that was deferred should come back.
//!
//! A backlog can be many times what the shards take in a second. If all of it came back each second, to
//! read and refuse it would take the processors, and the sender's connections, from its timely rows. So
//! each token's deferred bodies are given times one after another.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A little more than a gateway keeps. To refuse as many takes a few hundredths of the core.
const ROWS_PER_S_A_CORE: usize = 150_000;
/// A request itself costs about as much as so many rows.
const ROWS_A_REQUEST: usize = 100;
const WAIT_MAX: Duration = Duration::from_secs(15);

pub struct Deferrals {
    rows_per_s: f64,
    /// By token, until when the times have been given out.
    booked_until: Mutex<BTreeMap<String, Instant>>,
}

impl Deferrals {
    pub fn new(cores: usize) -> Self {
        Self { rows_per_s: (ROWS_PER_S_A_CORE * cores) as f64, booked_until: Mutex::default() }
    }

    /// The seconds after which a token should send so many rows again.
    pub fn book(&self, token: &str, rows: usize, now: Instant) -> u32 {
        let mut booked_until = self.booked_until.lock();
        booked_until.retain(|_, until| *until > now);
        let until = booked_until.entry(token.to_owned()).or_insert(now);
        let wait = *until - now;
        let span = Duration::from_secs_f64((rows + ROWS_A_REQUEST) as f64 / self.rows_per_s);
        *until = now + (wait + span).min(WAIT_MAX);
        (wait.as_secs_f64().ceil() as u32).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_backlog_comes_back_bit_by_bit_and_delays_no_other_token() {
        let (deferrals, now) = (Deferrals::new(1), Instant::now());
        let a_second = ROWS_PER_S_A_CORE - ROWS_A_REQUEST;
        let waits_s = Vec::from_iter((0..20).map(|_| deferrals.book("carrier", a_second, now)));
        assert_eq!(waits_s, Vec::from_iter((0..20).map(|it| it.clamp(1, 15))));
        assert_eq!(deferrals.book("other", a_second, now), 1);
        assert_eq!(deferrals.book("carrier", a_second, now + WAIT_MAX), 1);
    }
}
