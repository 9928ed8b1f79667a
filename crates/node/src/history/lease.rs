//! Holds retention back for the exports that are under way.
//!
//! A shard's leader logs how far its fixes may go, and stays short of what an export still needs.
//! Every holder is told, since any may lead next. One that was down or cut off has not heard, so a
//! new leader first waits for the leases to be renewed. A disk that is nearly full waits for no export.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_replica::Replica;
use convoy_service::SECOND_VERSION;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::read::{HEAD_START, tell_holders};
use super::{GRACE, History};
use crate::Node;
use crate::cluster::topology::group_of;
use crate::control::records::Token;
use crate::rpc::{Call, Result};

const RENEWAL_PAUSE: Duration = Duration::from_secs(2);
/// Two renewals, each of which may wait for a holder that does not answer.
const HEARING: Duration = RENEWAL_PAUSE.saturating_add(HEAD_START).saturating_mul(2);

/// Asks a holder to keep a shard's fixes for a while.
#[derive(Serialize, Deserialize)]
pub struct Lease {
    shard: usize,
    export: Token,
    /// `None` once the export has ended.
    from_ms: Option<Millis>,
}

impl Call for Lease {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<()> {
        let history = node.histories.of(group_of(self.shard))?;
        let leases = &mut history.state.lock().leases;
        leases.retain(|export, (_, until)| *export != self.export && *until > Instant::now());
        leases.extend(self.from_ms.map(|from_ms| (self.export, (from_ms, Instant::now() + GRACE))));
        Ok(())
    }
}

impl History {
    /// How far a shard's leader may log that its fixes expire, if they are due to up to `due_ms`.
    pub async fn expiry_ms(
        &self,
        node: &Node,
        replica: &Replica,
        due_ms: Millis,
    ) -> Result<Millis> {
        if self.has_heard_all_leases(replica) || node.disk_is_nearly_full() {
            return Ok(self.keep_from_ms(node, due_ms));
        }
        let logged_ms = self.log.keep_from_ms(&node.known_charter()?.settings).await;
        Ok(logged_ms.min(due_ms))
    }

    fn has_heard_all_leases(&self, replica: &Replica) -> bool {
        let (now, led) = (replica.state(), &mut self.state.lock().led);
        led.take_if(|(term, _)| *term != now.term);
        now.leading && led.get_or_insert((now.term, Instant::now())).1.elapsed() >= HEARING
    }

    /// How far retention may go now, if it is due to go to `due_ms`.
    pub(super) fn keep_from_ms(&self, node: &Node, due_ms: Millis) -> Millis {
        let leased_ms = {
            let state = self.state.lock();
            let running = state.leases.values().filter(|(_, until)| *until > Instant::now());
            running.map(|(from_ms, _)| *from_ms).fold(due_ms, Millis::min)
        };
        if leased_ms < due_ms && node.disk_is_nearly_full() { due_ms } else { leased_ms }
    }
}

/// Keeps the shards' fixes from an instant on, until the guard is dropped.
pub async fn take(node: Arc<Node>, shards: Range<usize>, from_ms: Millis) -> DropGuard {
    let (ended, export, spawner) = (CancellationToken::new(), node.token(), node.clone());
    let guard = ended.clone().drop_guard();
    let tell = move |from_ms| {
        let (node, shards) = (node.clone(), shards.clone());
        async move {
            if node.known_charter().is_ok_and(|charter| charter.version() >= SECOND_VERSION) {
                let calls = Vec::from_iter(shards.map(|shard| Lease { shard, export, from_ms }));
                join_all(calls.iter().map(|it| tell_holders(&node, group_of(it.shard), it))).await;
            }
        }
    };
    tell(Some(from_ms)).await;
    spawner.spawn(async move {
        while ended.run_until_cancelled(sleep(RENEWAL_PAUSE)).await.is_some() {
            tell(Some(from_ms)).await;
        }
        tell(None).await;
    });
    guard
}
