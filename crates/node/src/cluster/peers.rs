//! Pulses between nodes that share a group: each other's clock, and fitness to lead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_net::Address;
use convoy_replica::{GroupId, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval};

use crate::Node;
use crate::clock::{Bounds, Reading};
use crate::rpc::{Call, Result};

const INTERVAL: Duration = Duration::from_millis(100);
/// How long a reading of a peer's clock is carried forward.
const CLOCK_AGE_MAX: Duration = Duration::from_secs(5);
/// A peer that has been silent for longer cannot take over a group.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// A peer that has kept this node waiting so long for any sign of life may be gone.
const FALTER: Duration = Duration::from_millis(75);

impl Node {
    /// A reason to do without a peer where that is cheap, and no proof that it has failed.
    pub(crate) fn is_silent(&self, peer: &str) -> bool {
        self.env.network.silence(peer) >= FALTER
    }
}

#[derive(Serialize, Deserialize)]
pub struct Pulse;

#[derive(Serialize, Deserialize)]
pub struct Vitals {
    id: NodeId,
    wall_ms: Millis,
    pressure: Option<String>,
    fit_to_lead: bool,
    /// Its disk is prompt, it is not reloading any copy, and it keeps up with its logs.
    is_at_ease: bool,
    /// The groups in which it has caught up.
    current: Vec<GroupId>,
}

impl Call for Pulse {
    type Reply = Vitals;

    async fn serve(self, node: &Arc<Node>, _: Bytes) -> Result<Vitals> {
        let replicas = node.replicas().into_iter();
        let is_uneasy = node.strain.lock().is_uneasy();
        Ok(Vitals {
            id: node.id,
            wall_ms: node.wall_ms(),
            pressure: node.pressure().map(String::from),
            fit_to_lead: node.is_fit_to_lead(),
            is_at_ease: node.disk_is_prompt() && node.has_caught_up() && !is_uneasy,
            current: replicas
                .filter(|(_, copy)| copy.state().current)
                .map(|(group, _)| group)
                .collect(),
        })
    }
}

struct Peer {
    clock: Reading,
    vitals: Vitals,
    /// Since when it has answered every pulse, and been fit and at ease.
    steady_since: Instant,
}

#[derive(Default)]
pub struct Peers(Mutex<BTreeMap<NodeId, Peer>>);

impl Peers {
    fn read<T>(
        &self,
        id: NodeId,
        age_max: Duration,
        read: impl FnOnce(&Peer) -> Option<T>,
    ) -> Option<T> {
        self.0.lock().get(&id).filter(|peer| peer.clock.age() < age_max).and_then(read)
    }

    pub fn clock_ms(&self, id: NodeId) -> Option<Bounds> {
        self.read(id, CLOCK_AGE_MAX, |peer| Some(peer.clock.now_ms()))
    }

    /// The peer's pressure, if it has lately been heard.
    pub fn pressure(&self, id: NodeId) -> Option<Option<String>> {
        self.read(id, CLOCK_AGE_MAX, |peer| Some(peer.vitals.pressure.clone()))
    }

    /// For how long the peer has been steady, if it could lead the group now.
    pub fn able_to_lead(&self, id: NodeId, group: GroupId) -> Option<Duration> {
        self.read(id, SILENCE_MAX, |peer| {
            let able = peer.vitals.fit_to_lead && peer.vitals.current.contains(&group);
            able.then(|| peer.steady_since.elapsed())
        })
    }

    fn record(&self, vitals: Vitals, asked: Instant) {
        let Some(clock) = Reading::new(vitals.wall_ms, asked) else { return };
        let steady =
            |peer: &Peer| (vitals.fit_to_lead && vitals.is_at_ease).then_some(peer.steady_since);
        let steady_since = self.read(vitals.id, SILENCE_MAX, steady).unwrap_or_else(Instant::now);
        self.0.lock().insert(vitals.id, Peer { clock, vitals, steady_since });
    }
}

/// Pulses every fellow holder, with one call to each in flight at most.
pub async fn run(node: Arc<Node>) {
    let mut ticks = interval(INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut calls, mut waiting) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        tokio::select! {
            biased;
            Some(address) = calls.next() => drop(waiting.remove(&address)),
            _ = ticks.tick() => {
                let fellows = fellows(&node).into_iter();
                let due = fellows.filter(|address| waiting.insert(address.clone()));
                calls.extend(due.map(|address| pulse(&node, address)));
            }
        }
    }
}

fn fellows(node: &Node) -> BTreeSet<Address> {
    let Ok(view) = node.view() else { return BTreeSet::new() };
    let topology = &view.topology;
    let holders = topology.held_by(node.id).flat_map(|(group, _)| topology.holders(group));
    holders.filter(|(id, _)| *id != node.id).map(|(_, address)| address).collect()
}

async fn pulse(node: &Arc<Node>, address: Address) -> Address {
    let asked = Instant::now();
    if let Ok(vitals) = node.call(&address, &Pulse, Bytes::new()).await {
        node.peers.record(vitals, asked);
    }
    address
}
