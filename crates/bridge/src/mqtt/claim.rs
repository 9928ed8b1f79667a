//! Which of two bridges with one client ID may have the session.
//!
//! The broker gives it to whoever connected last, and a message that one acknowledges never reaches
//! the other. So a bridge that finds a session acknowledges nothing until any holder has had time to
//! take it back. If that keeps happening, the newcomer stops, and has cost the holder no message.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than a holder takes to connect again.
const TRIAL: Duration = crate::RECONNECT_PAUSE.saturating_mul(3);
const TRIALS_MAX: u32 = 3;
/// Both hold the session if one came while the other was cut off. Then this ends their rivalry.
const EVICTIONS_MAX: u32 = 20;

#[derive(Default)]
pub(crate) struct Claim {
    is_held: bool,
    connected_at: Option<Instant>,
    /// How many connections in a row the broker has closed within [`TRIAL`].
    evictions: u32,
}

impl Claim {
    pub fn connect(&mut self, is_new_session: bool, now: Instant) {
        self.is_held |= is_new_session;
        self.connected_at = Some(now);
    }

    pub fn is_connected(&self) -> bool {
        self.connected_at.is_some()
    }

    pub fn has_lasted(&self, time: Duration, now: Instant) -> bool {
        self.connected_at.is_some_and(|at| now >= at + time)
    }

    pub fn is_held(&self, now: Instant) -> bool {
        self.is_held || self.has_lasted(TRIAL, now)
    }

    pub fn was_evicted(&self) -> bool {
        self.evictions > 0
    }

    /// Takes the end of a connection, or of an attempt at one. Returns whether to try again.
    pub fn outlasts(&mut self, is_closed_by_broker: bool, now: Instant) -> bool {
        let is_evicted = is_closed_by_broker && self.is_connected() && !self.has_lasted(TRIAL, now);
        self.evictions = if is_evicted { self.evictions + 1 } else { 0 };
        (self.is_held, self.connected_at) = (self.is_held(now), None);
        self.evictions < if self.is_held { EVICTIONS_MAX } else { TRIALS_MAX }
    }
}
