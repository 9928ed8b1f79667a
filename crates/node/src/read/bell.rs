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
use tokio::sync::Notify;

use super::ReadNode;
use crate::rpc::{Call, Result};
use crate::topology::CONTROL;

/// A gateway gathers vehicles for this long, which bounds its calls.
const GATHER: Duration = Duration::from_millis(50);
const VEHICLES_MAX: usize = 10_000;

type Alarmed = Vec<(Vehicle, Alarms)>;

#[derive(Default)]
struct Pending(Mutex<BTreeMap<Vehicle, Alarms>>);

impl Pending {
    /// Returns whether it was empty.
    fn add(&self, alarmed: Alarmed) -> bool {
        let mut all = self.0.lock();
        let room = VEHICLES_MAX - all.len();
        for (vehicle, alarms) in alarmed.into_iter().take(room) {
            let known = all.entry(vehicle).or_default();
            *known = known.union(alarms);
        }
        room == VEHICLES_MAX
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
pub fn ring(node: &Arc<ReadNode>, alarmed: Alarmed) {
    if !alarmed.is_empty() && node.bell.unsent.add(alarmed) {
        let gateway = node.clone();
        node.spawn(async move {
            tokio::time::sleep(GATHER).await;
            gateway.ask(CONTROL, &Ring(gateway.bell.unsent.take())).await.ok();
        });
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
