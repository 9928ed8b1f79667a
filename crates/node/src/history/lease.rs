//! Holds retention back for the exports that are under way.
//!
//! A shard's leader logs how far its fixes may go, and stays short of what an export still needs.
//! Every holder is told, since any may lead next. One that was down or cut off has not heard, so a
//! new leader first waits for the leases to be renewed. A disk that is nearly full waits for no export.
//!
//! So a lease can be missed. An export then fails, since the holders say how far their fixes have expired.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_replica::Replica;
use convoy_service::ServiceError;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::HistoryNode;
use super::read::{HEAD_START, tell_holders};
use super::{GRACE, History};
use crate::base::Token;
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
    /// Fixes from before this instant may be gone.
    type Reply = Millis;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Millis> {
        let history = node.of(node.log_of(self.shard)?)?;
        {
            let (leases, now) = (&mut history.state.lock().leases, Instant::now());
            leases.retain(|export, (_, until)| *export != self.export && *until > now);
            leases.extend(self.from_ms.map(|from_ms| (self.export, (from_ms, now + GRACE))));
        }
        Ok(history.log.expired_ms().await)
    }
}

impl History {
    /// How far a shard's leader may log that its fixes expire, if they are due to up to `due_ms`.
    pub async fn expiry_ms(
        &self,
        node: &HistoryNode,
        replica: &Replica,
        due_ms: Millis,
    ) -> Result<Millis> {
        let due_ms = self.note_due(node, replica.state().term, due_ms).await?;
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
    pub(super) fn keep_from_ms(&self, node: &HistoryNode, due_ms: Millis) -> Millis {
        let leased_ms = {
            let state = self.state.lock();
            let running = state.leases.values().filter(|(_, until)| *until > Instant::now());
            running.map(|(from_ms, _)| *from_ms).fold(due_ms, Millis::min)
        };
        if leased_ms < due_ms && node.disk_is_nearly_full() { due_ms } else { leased_ms }
    }
}

/// An export's leases, which end when it is dropped.
pub struct Leases {
    expired_ms: Arc<AtomicI64>,
    _guard: DropGuard,
}

impl Leases {
    /// The latest instant before which some holder has said that fixes may be gone.
    pub fn expired_ms(&self) -> Millis {
        self.expired_ms.load(Relaxed)
    }
}

/// Fails if retention may have deleted some of what an export was to have.
pub fn require_kept(node: &HistoryNode, kept: &Range<Millis>, expired_ms: Millis) -> Result<()> {
    let charter = node.known_charter()?;
    let from_ms = kept.start.max(charter.settings.start_of(charter.first_slice));
    if from_ms < expired_ms.min(kept.end) {
        let cause = "retention has deleted fixes since this export began. Export again";
        return Err(ServiceError::Rejected(cause.into()).into());
    }
    Ok(())
}

/// Keeps the shards' fixes from an instant on.
pub async fn take(node: Arc<HistoryNode>, shards: Vec<usize>, from_ms: Millis) -> Leases {
    let (ended, export, spawner) = (CancellationToken::new(), node.token(), node.clone());
    let expired_ms = Arc::new(AtomicI64::new(Millis::MIN));
    let leases = Leases { expired_ms: expired_ms.clone(), _guard: ended.clone().drop_guard() };
    let tell = move |from_ms| {
        let (node, shards, expired_ms) = (node.clone(), shards.clone(), expired_ms.clone());
        async move {
            let calls =
                Vec::from_iter(shards.into_iter().map(|shard| Lease { shard, export, from_ms }));
            let told = calls
                .iter()
                .filter_map(|it| Some(tell_holders(&node, node.log_of(it.shard).ok()?, it)));
            for said_ms in join_all(told).await.concat() {
                expired_ms.fetch_max(said_ms, Relaxed);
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
    leases
}
