//! Which guarded vehicles a gateway has told to retry, so that triage does not take them for jammed.
//!
//! It notes only those that triage has asked after, which it does while the cluster refuses fixes. So a
//! flood takes no memory. A request that is refused before it is read names no vehicle.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{FixBatch, Millis, Vehicle, Verdict};

use futures::future::join_all;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::IngestNode;
use crate::rpc::{Call, Result};
use crate::topology::Standing;

/// A slice's alerts wait no longer for a gateway. Its refusals then count as silence.
const PATIENCE: Duration = Duration::from_secs(1);

/// When each vehicle of the last question was last refused.
#[derive(Default)]
pub struct Refusals(RwLock<HashMap<Box<[u8]>, AtomicI64>>);

impl Refusals {
    pub fn note(&self, fixes: &FixBatch, verdicts: &[Verdict], now_ms: impl FnOnce() -> Millis) {
        if !Verdict::Retry.is_among(verdicts) {
            return;
        }
        let (asked, now_ms) = (self.0.read(), now_ms());
        for ((vehicle, _), verdict) in fixes.iter().zip(verdicts) {
            if let (Verdict::Retry, Some(refused_ms)) = (verdict, asked.get(vehicle)) {
                refused_ms.fetch_max(now_ms, Relaxed);
            }
        }
    }

    /// Gives those of some vehicles that have been refused since an instant, and notes only these from now on.
    fn follow(&self, vehicles: BTreeSet<Vehicle>, since_ms: Millis) -> BTreeSet<Vehicle> {
        let (mut next, mut refused) = (HashMap::new(), BTreeSet::new());
        let known = self.0.read();
        for vehicle in vehicles {
            let refused_ms =
                known.get(vehicle.as_bytes()).map_or(Millis::MIN, |it| it.load(Relaxed));
            next.insert(vehicle.as_bytes().into(), AtomicI64::new(refused_ms));
            refused.extend((refused_ms >= since_ms).then_some(vehicle));
        }
        drop(known);
        *self.0.write() = next;
        refused
    }
}

#[derive(Serialize, Deserialize)]
pub struct AskRefused {
    vehicles: BTreeSet<Vehicle>,
    since_ms: Millis,
}

impl Call for AskRefused {
    type Reply = BTreeSet<Vehicle>;

    async fn serve(self, node: &Arc<IngestNode>, _: Bytes) -> Result<Self::Reply> {
        let gateway = node.clone();
        let follow = move || gateway.refusals.follow(self.vehicles, self.since_ms);
        Ok(node.env.urgent.run(follow).await)
    }
}

/// Those of some vehicles that any gateway has refused since an instant.
pub async fn gather(
    node: &IngestNode,
    vehicles: BTreeSet<Vehicle>,
    since_ms: Millis,
) -> Result<BTreeSet<Vehicle>> {
    let (view, call) = (node.view()?, AskRefused { vehicles, since_ms });
    let gateways = view.topology.nodes.values().filter(|it| it.standing != Standing::Replaced);
    let answers = gateways.map(|it| timeout(PATIENCE, node.call(&it.address, &call, Bytes::new())));
    Ok(join_all(answers).await.into_iter().flatten().flatten().flatten().collect())
}
