//! Takes an alarm to the coordinator as soon as it is stored.
//!
//! The gateway names the vehicle, and the coordinator reads its alarms from the shards. So a cluster
//! without alarms pays nothing. A ring that is lost only leaves the alarm to the next close.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Alarms, FixBatch, Vehicle, vehicle_hash};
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
/// The senders of at least so many vehicles' presses are remembered, and of twice that at most.
const SENDERS_MAX: usize = 50_000;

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
    /// By the vehicle's hash: the latest, and those before.
    senders: Mutex<[BTreeMap<u64, u32>; 2]>,
}

impl Bell {
    fn note_sender(&self, sender: u32, vehicles: &[u64]) {
        let [latest, earlier] = &mut *self.senders.lock();
        if latest.len() >= SENDERS_MAX {
            *earlier = std::mem::take(latest);
        }
        latest.extend(vehicles.iter().map(|it| (*it, sender)));
    }
}

pub fn alarmed(batch: &FixBatch) -> Alarmed {
    if !batch.has_alarms() {
        return Vec::new();
    }
    let rows = batch.iter().filter(|it| !it.1.alarms.is_empty());
    rows.map(|(id, fix)| (Vehicle::from_utf8_lossy(id), fix.alarms)).collect()
}

/// On a gateway, before these rows are stored: says whose presses they are, which no row has room for.
/// With the ring it would be too late, since another's ring can have them read first.
pub fn announce(node: &Arc<ReadNode>, token: Option<u64>, alarmed: &Alarmed) {
    let Some(token) = token else { return };
    let pressed = alarmed.iter().filter(|it| it.1.has_press());
    let vehicles = Vec::from_iter(pressed.map(|it| vehicle_hash(it.0.as_bytes())));
    if !vehicles.is_empty() {
        let (gateway, call) = (node.clone(), Ring::Coming { sender: token as u32, vehicles });
        node.spawn(async move { _ = gateway.ask(CONTROL, &call).await });
    }
}

/// On a gateway, once these rows have their verdicts.
pub async fn ring(node: &Arc<ReadNode>, alarmed: Alarmed) {
    let (sos, others): (Alarmed, _) =
        alarmed.into_iter().partition(|it| it.1.contains(Alarms::SOS));
    if !others.is_empty() && node.bell.unsent.add(others) {
        let gateway = node.clone();
        node.spawn(async move {
            tokio::time::sleep(GATHER).await;
            gateway.ask(CONTROL, &Ring::Stored(gateway.bell.unsent.take())).await.ok();
        });
    }
    if !sos.is_empty() {
        let (gateway, (heard, has_been_heard)) = (node.clone(), oneshot::channel());
        node.spawn(async move {
            gateway.ask(CONTROL, &Ring::Stored(sos)).await.ok();
            heard.send(()).ok();
        });
        tokio::time::timeout(SOS_WAIT, has_been_heard).await.ok();
    }
}

/// On the coordinator, what was last [announced](announce) for a vehicle.
pub fn sender_of(node: &ReadNode, vehicle: &[u8]) -> Option<u32> {
    node.bell.senders.lock().iter().find_map(|it| it.get(&vehicle_hash(vehicle)).copied())
}

pub async fn hear(node: &ReadNode) -> Alarmed {
    node.bell.rung.notified().await;
    node.bell.unheard.take()
}

#[derive(Serialize, Deserialize)]
pub enum Ring {
    Coming { sender: u32, vehicles: Vec<u64> },
    Stored(Alarmed),
}

impl Call for Ring {
    type Reply = ();

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<()> {
        node.control.leading()?;
        match self {
            Self::Coming { sender, vehicles } => node.bell.note_sender(sender, &vehicles),
            Self::Stored(alarmed) => {
                node.bell.unheard.add(alarmed);
                node.bell.rung.notify_one();
            }
        }
        Ok(())
    }
}
