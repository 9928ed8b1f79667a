//! How a node that returns with its disk under another address is found again.
//!
//! The topology has every address, but only the control log can change it, and that log's copies may all
//! have moved. So a node that is not where the topology says announces itself to the seeds and to those
//! copies. They note the *sighting*, and pass on those of others. Logs go by sightings at once, which gives
//! the control log a leader, and the [steward](super::steward) then puts them in the topology.
//!
//! Two processes must never run on copies of one disk. So a move counts only while the former address
//! does not answer with the same ID.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use convoy_replica::{Members, NodeId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::ClusterNode;
use super::founding::answers_as;
use crate::rpc::{Call, Result, unavailable};
use crate::topology::{CONTROL, Standing, Topology};

const ANNOUNCE_GAP: Duration = Duration::from_millis(200);
/// A sighting that is not renewed lapses, since its node may have gone back.
const SIGHTING_TIME: Duration = Duration::from_secs(10);

pub struct Sighting {
    /// The address in the topology that it corrects.
    listed: Address,
    address: Address,
    at: Instant,
}

pub type Sightings = BTreeMap<NodeId, Sighting>;

/// The members that have lately been seen elsewhere than the topology says.
pub fn sighted(node: &ClusterNode, topology: &Topology) -> Members {
    let mut sightings = node.sightings.lock();
    sightings.retain(|id, it| {
        it.at.elapsed() < SIGHTING_TIME
            && topology.nodes.get(id).is_some_and(|member| member.address == it.listed)
    });
    sightings.iter().map(|(id, it)| (*id, it.address.clone())).collect()
}

fn tell_the_logs(node: &ClusterNode) {
    let Ok(view) = node.view() else { return };
    let listed = view.topology.nodes.iter().map(|(id, member)| (*id, member.address.clone()));
    let mut directory = Members::from_iter(listed);
    directory.extend(sighted(node, &view.topology));
    node.host.set_directory(directory);
}

/// Says where a member is now. The reply has the sightings of the control log's holders.
#[derive(Serialize, Deserialize)]
pub struct Announce(NodeId, Address);

impl Call for Announce {
    type Reply = Vec<Address>;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<Vec<Address>> {
        let (Self(id, address), view) = (self, node.view()?);
        let topology = &view.topology;
        if let Some(member) = topology.nodes.get(&id).filter(|it| it.address != address) {
            let listed = member.address.clone();
            let places =
                futures::join!(answers_as(node, &listed, id), answers_as(node, &address, id));
            if places != (false, true) {
                return Err(unavailable("it has not moved there"));
            }
            node.sightings.lock().insert(id, Sighting { listed, address, at: Instant::now() });
            node.sighting.notify_one();
        }
        let mut seen = sighted(node, topology);
        seen.retain(|id, _| topology.groups[CONTROL as usize].holders.contains(id));
        Ok(seen.into_values().collect())
    }
}

/// The address that the topology has for this node, if that is not its own.
fn former_address(node: &ClusterNode) -> Option<Address> {
    let listed = node.view().ok()?.topology.nodes.get(&node.id)?.address.clone();
    (listed != node.config.address).then_some(listed)
}

/// Never returns if another process has this node's ID, at the address that the topology has for it.
async fn rule_out_twin(node: &ClusterNode) {
    if let Some(other) = former_address(node)
        && answers_as(node, &other, node.id).await
    {
        node.fail(format!(
            "this folder is a copy of that of the node at {other}, which is running"
        ));
        std::future::pending().await
    }
}

/// To be called before any log starts.
pub async fn begin(node: &Arc<ClusterNode>) {
    rule_out_twin(node).await;
    tell_the_logs(node);
    node.spawn(announce(node.clone()));
    node.spawn(keep_telling_the_logs(node.clone()));
}

async fn keep_telling_the_logs(node: Arc<ClusterNode>) {
    let mut views = node.view.subscribe();
    loop {
        tell_the_logs(&node);
        let may_lapse = !node.sightings.lock().is_empty();
        tokio::select! {
            biased;
            _ = views.changed() => {}
            () = node.sighting.notified() => {}
            () = sleep(SIGHTING_TIME), if may_lapse => {}
        }
    }
}

async fn announce(node: Arc<ClusterNode>) {
    let (mut views, mut heard_of) = (node.view.subscribe(), BTreeSet::new());
    let announcement = Announce(node.id, node.config.address.clone());
    while let Ok(view) = node.view() {
        if former_address(&node).is_none() {
            views.changed().await.ok();
            continue;
        }
        let mut addresses = std::mem::take(&mut heard_of);
        addresses.extend(node.config.seeds.iter().chain([&node.config.address]).cloned());
        addresses.extend(view.topology.holders(CONTROL).into_iter().map(|(_, address)| address));
        let calls = addresses.iter().map(|at| node.call(at, &announcement, Bytes::new()));
        heard_of.extend(join_all(calls).await.into_iter().flatten().flatten());
        futures::join!(rule_out_twin(&node), sleep(ANNOUNCE_GAP));
    }
}

/// Puts the sightings into a topology. A node that has been replaced must be admitted anew instead.
pub fn record(node: &ClusterNode, topology: &mut Topology) {
    for (id, address) in sighted(node, topology) {
        if topology.nodes[&id].standing != Standing::Replaced {
            topology.relocate(id, address);
        }
    }
}
