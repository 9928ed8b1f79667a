//! Holds the clocks against the positions that arrive, when the whole cluster has been stopped.
//!
//! Fast clocks look just like a longer stop, but trackers have clocks of their own. So no slice closes
//! until a position has borne the clocks out, or until none speaks against them any more. A live fleet
//! does so by sending ever later times that would all be late. A backlog that waits stays as it is.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::time::rfc3339;
use convoy_core::{FixBatch, Millis};
use convoy_service::{Charter, SECOND_VERSION};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::heartbeat;
use super::topology::{CONTROL, View};
use crate::Node;
use crate::rpc::{Call, Result};

/// Longer than trackers usually take to report again.
const QUIET: Duration = Duration::from_secs(15);

/// What a node that has no time yet knows of the positions.
#[derive(Default)]
pub struct Hearing {
    /// The latest time that any has had.
    newest_ms: Option<Millis>,
    /// When that last rose, or else when the hearing began.
    since: Option<Instant>,
}

impl Hearing {
    fn hear(&mut self, time_ms: Millis) {
        if self.newest_ms < Some(time_ms) {
            self.newest_ms = Some(time_ms);
            self.since = self.since.map(|_| Instant::now());
        }
    }

    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    /// Why clocks that show `wall_ms` are not to be followed yet. Only a node that `hears_all` can
    /// tell that the positions have fallen quiet.
    pub fn objection(
        &mut self,
        charter: &Charter,
        wall_ms: Millis,
        hears_all: bool,
    ) -> Option<String> {
        let (settings, now_ms) = (&charter.settings, charter.clock_ms(wall_ms));
        let is_borne_out = self.newest_ms >= Some(settings.end_of(settings.closed_at(now_ms)));
        let is_quiet = self.since.get_or_insert_with(Instant::now).elapsed() >= QUIET;
        if charter.version() < SECOND_VERSION || is_borne_out || (is_quiet && hears_all) {
            return None;
        }
        let newest = self.newest_ms.map_or("none has come".into(), |time_ms| {
            format!("the newest is of {}", rfc3339(time_ms))
        });
        Some(format!(
            "the clocks say {}, and after its stop the cluster waits for a position to bear them out \
             ({newest}), or for {} s without a newer one",
            rfc3339(now_ms),
            QUIET.as_secs()
        ))
    }
}

impl Node {
    /// Takes note of a request's fixes. Those from the future say nothing.
    pub(crate) fn hear_fixes(&self, charter: &Charter, fixes: &FixBatch) {
        if let Some(hearing) = self.holdover.lock().hearing() {
            let limit_ms = charter.clock_ms(self.wall_ms()) + charter.settings.ahead_ms_max;
            let times_ms = fixes.iter().map(|(_, fix)| fix.time_ms).filter(|ms| *ms <= limit_ms);
            times_ms.for_each(|time_ms| hearing.hear(time_ms));
        }
    }
}

/// The latest time of the positions that a node has been sent.
#[derive(Serialize, Deserialize)]
pub struct Testify(Millis);

impl Call for Testify {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<()> {
        if let Some(hearing) = node.holdover.lock().hearing() {
            hearing.hear(self.0);
        }
        Ok(())
    }
}

/// Tells the control log's holders, which thereby hear all.
pub(super) async fn testify(node: &Node, view: &View) {
    let newest_ms = node.holdover.lock().hearing().and_then(|hearing| hearing.newest_ms);
    let is_upgraded = view.topology.version_in_force() >= Some(SECOND_VERSION);
    if let Some(call) = newest_ms.filter(|_| is_upgraded).map(Testify) {
        let holders = view.topology.holders(CONTROL);
        let calls = holders.iter().map(|(_, address)| node.call(address, &call, Bytes::new()));
        timeout(5 * heartbeat::interval(view), join_all(calls)).await.ok();
    }
}
