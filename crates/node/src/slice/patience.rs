//! How long an attempt bears with a node before it is given up.
//!
//! A fresh slice is quick to start again, so one machine's failure costs little. But when many
//! machines are slow, each new attempt meets another that falters, and adds to the load. So the
//! later a slice is, the more its attempts put up with. Every node can tell that from its clock,
//! and a new coordinator needs no history.

use std::time::Duration;

use bytes::Bytes;
use convoy_core::Slice;
use convoy_replica::{Replica, ReplicaState};
use tokio::time::{Instant, sleep, timeout_at};

use super::SliceNode;
use crate::clock::since_close;
use crate::rpc::{Fault, Result, Tagged};

/// How long a step may lag in an attempt that starts on time.
pub const FIRST: Duration = Duration::from_millis(600);
pub const MOST: Duration = Duration::from_secs(10);
/// Until a slice is this late, a call that gets no answer ends the attempt.
pub const STRICT_FOR: Duration = Duration::from_secs(1);
/// The longest that a dead node can hold up a late slice, while the others are prompt.
const GRACE_MAX: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Returns when a replica has lost something that the caller needs. `hold` says whether it has it
/// now, or `None` if it is gone for good. A lapse counts as a loss once it has lasted `patience`.
pub async fn until_lost(
    replica: &Replica,
    patience: Duration,
    hold: impl Fn(ReplicaState) -> Option<bool>,
) {
    let mut deadline = None;
    loop {
        let changed = replica.changed();
        let Some(holds) = hold(replica.state()) else { return };
        if holds {
            deadline = None;
            changed.await;
        } else if timeout_at(*deadline.get_or_insert(Instant::now() + patience), changed)
            .await
            .is_err()
        {
            return;
        }
    }
}

impl SliceNode {
    fn overdue(&self, slice: Slice) -> Duration {
        let overdue = |charter: std::sync::Arc<_>| since_close(&charter, slice, self.readers_ms());
        self.known_charter().map_or(Duration::ZERO, overdue)
    }

    /// How long a step may lag in an attempt that starts now.
    pub(super) fn patience(&self, slice: Slice) -> Duration {
        self.overdue(slice).clamp(FIRST + self.peers.slack(), MOST)
    }

    /// How long a node that stops answering now is waited for.
    pub(super) fn grace(&self, slice: Slice) -> Duration {
        self.overdue(slice).saturating_sub(STRICT_FOR).min(GRACE_MAX).max(self.peers.slack())
    }

    /// Makes a call that is part of an attempt, and repeats it while the slice's grace lasts.
    pub(super) async fn insist<C: Tagged>(
        &self,
        slice: Slice,
        to: &str,
        call: &C,
        body: Bytes,
    ) -> Result<C::Reply> {
        let mut deadline = None;
        loop {
            let asked = Instant::now();
            let outcome = self.call(to, call, body.clone()).await;
            if !matches!(&outcome, Err(Fault::Unreachable(silent)) if silent == to) {
                return outcome;
            }
            // A call that lasted this long was taken, so the silence is a new one.
            deadline.take_if(|_| asked.elapsed() > GRACE_MAX);
            if Instant::now() >= *deadline.get_or_insert(Instant::now() + self.grace(slice)) {
                return outcome;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
