//! Whether a peer is up, slow or down: a pure function of what this node has seen of it.
//!
//! Calls, handovers, hedges and the layout of a slice all go by this one answer. A node's verdict on
//! itself is in [`super::lag`], and is one of the signs here.

use std::time::Duration;

use super::lag::{DISTANCE_MAX, exceeds_distance, stands_out};

/// A peer may be gone if a sign of life is this much later than its distance explains.
pub const OVERDUE: Duration = Duration::from_millis(75);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerState {
    Up,
    /// A reason to do without it where that is cheap, and no proof that it has failed.
    Slow,
    /// Calls to it fail.
    Down,
}

/// What this node has seen of a peer.
#[derive(Clone, Debug, Default)]
pub struct Signs {
    /// As [`convoy_net::Network::silence`] gives it.
    pub silence: Duration,
    /// So much lateness is the [whole cluster's](super::slack).
    pub slack: Duration,
    /// The round trip of its last pulse. Only peers that share a log have pulses.
    pub last_round_trip: Duration,
    /// How long the present pulse has been under way.
    pub awaited: Duration,
    pub others_round_trips: Vec<Duration>,
    pub says_it_is_slow: bool,
    /// It has not answered promptly through other nodes either.
    pub lags_by_every_way: bool,
}

impl Signs {
    pub fn state(self) -> PeerState {
        let round_trip = self.last_round_trip.max(self.awaited);
        if self.silence == Duration::MAX {
            PeerState::Down
        } else if self.says_it_is_slow
            || self.lags_by_every_way
            || self.silence >= OVERDUE + self.slack + self.last_round_trip.min(DISTANCE_MAX)
            || (exceeds_distance(round_trip.saturating_sub(self.slack), round_trip)
                && stands_out(round_trip, self.others_round_trips))
        {
            PeerState::Slow
        } else {
            PeerState::Up
        }
    }
}

#[cfg(test)]
mod tests {
    use super::PeerState::*;
    use super::*;

    fn signs(silence_ms: u64, round_trip_ms: u64, others_ms: &[u64]) -> Signs {
        Signs {
            silence: Duration::from_millis(silence_ms),
            last_round_trip: Duration::from_millis(round_trip_ms),
            others_round_trips: others_ms.iter().copied().map(Duration::from_millis).collect(),
            ..Signs::default()
        }
    }

    #[test]
    fn a_peer_in_another_zone_is_up_even_while_its_answer_is_under_way() {
        for distance_ms in 1..=100 {
            assert_eq!(signs(distance_ms + 25, distance_ms + 25, &[1]).state(), Up);
        }
    }

    #[test]
    fn silence_counts_from_where_distance_ends() {
        let states = [(70, 1), (80, 1), (170, 100), (180, 100)]
            .map(|(silence_ms, trip_ms)| signs(silence_ms, trip_ms, &[1]).state());
        assert_eq!(states, [Up, Slow, Up, Slow]);
        assert_eq!(Signs { silence: Duration::MAX, ..Signs::default() }.state(), Down);
    }

    #[test]
    fn a_long_round_trip_counts_only_if_others_do_better() {
        assert_eq!(signs(0, 200, &[1]).state(), Slow);
        assert_eq!(signs(0, 200, &[180]).state(), Up);
        assert_eq!(signs(0, 200, &[]).state(), Up);
        assert_eq!(
            Signs { awaited: Duration::from_millis(200), ..signs(0, 1, &[1]) }.state(),
            Slow
        );
        assert_eq!(Signs { says_it_is_slow: true, ..signs(0, 1, &[1]) }.state(), Slow);
    }
}
