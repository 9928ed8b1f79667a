//! Takes an alarm to the coordinator as soon as it is stored.
//!
//! The gateway names the vehicle, and the coordinator reads its alarms from the shards. So a cluster
//! without alarms pays nothing. A ring that is lost only leaves the alarm to the next close.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Alarms, FixBatch, Vehicle};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};

use super::ReadNode;
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

/// A gateway gathers the other alarms' vehicles for this long, which bounds its calls.
const GATHER: Duration = Duration::from_millis(50);
/// An SOS is answered for only once the coordinator has heard of it, or after this long. So it is not
/// left to the close if its gateway dies just after the answer.
const SOS_WAIT: Duration = Duration::from_millis(250);
/// Besides those with an SOS, whose rate is bounded.
const VEHICLES_MAX: usize = 10_000;

type Alarmed = Vec<(Vehicle, Alarms)>;

#[derive(Default)]
struct Pending(Mutex<BTreeMap<Vehicle, Alarms>>);

impl Pending {
    /// Returns whether it was empty.
    fn add(&self, alarmed: Alarmed) -> bool {
        let mut all = self.0.lock();
        let was_empty = all.is_empty();
        for (vehicle, alarms) in alarmed {
            if all.len() < VEHICLES_MAX || alarms.contains(Alarms::SOS) {
                let known = all.entry(vehicle).or_default();
                *known = known.union(alarms);
            }
        }
        was_empty
    }

    fn take(&self) -> Alarmed {
        std::mem::take(&mut *self.0.lock()).into_iter().collect()
    }
}

#[derive(Default)]
pub struct Bell {
    unsent: Pending,
    unheard: Pending,
    rung: Notify,
}

pub fn alarmed(batch: &FixBatch) -> Alarmed {
    let rows = batch.iter().filter(|it| !it.1.alarms.is_empty());
    rows.map(|(id, fix)| (Vehicle::from_utf8_lossy(id), fix.alarms)).collect()
}

/// On a gateway, once these rows have their verdicts.
pub async fn ring(node: &Arc<ReadNode>, alarmed: Alarmed) {
    let (sos, others): (Alarmed, _) =
        alarmed.into_iter().partition(|it| it.1.contains(Alarms::SOS));
    if !others.is_empty() && node.bell.unsent.add(others) {
        let gateway = node.clone();
        node.spawn(async move {
            tokio::time::sleep(GATHER).await;
            gateway.ask(CONTROL, &Ring(gateway.bell.unsent.take())).await.ok();
        });
    }
    if !sos.is_empty() {
        let (gateway, (heard, has_been_heard)) = (node.clone(), oneshot::channel());
        node.spawn(async move {
            gateway.ask(CONTROL, &Ring(sos)).await.ok();
            heard.send(()).ok();
        });
        tokio::time::timeout(SOS_WAIT, has_been_heard).await.ok();
    }
}

pub async fn hear(node: &ReadNode) -> Alarmed {
    node.bell.rung.notified().await;
    node.bell.unheard.take()
}

#[derive(Serialize, Deserialize)]
pub struct Ring(Alarmed);

impl Call for Ring {
    type Reply = ();

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<()> {
        node.control.leading()?;
        node.bell.unheard.add(self.0);
        node.bell.rung.notify_one();
        Ok(())
    }
}
