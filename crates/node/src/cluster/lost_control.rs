//! Beginning the control log anew after the loss of all its copies, so that the shards keep their fixes.
//!
//! No coordinator is left to admit the nodes that have replaced its holders. So the node that takes the
//! order makes the topology that does, and the first of them begins the log. That log is then like a
//! stale last copy: it takes its members' topology, and catches up with the shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::{Catalog, Edit};
use convoy_service::ServiceError;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::ClusterNode;
use super::founding::{adopt, greet_at};
use super::lost_logs::{StartEmpty, hear_members};
use crate::control::ControlCopy;
use crate::history::machine::commit;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::{CONTROL, Topology, View};

/// How long the first holder may take to join, and to start its empty copy.
const START_TIME_MAX: Duration = Duration::from_secs(10);
/// A term leaps by up to 2^24 at a founding or a loss, and otherwise grows by one.
const TERMS_AN_ERA: u64 = 1 << 40;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

fn rejected(why: String) -> Fault {
    ServiceError::Rejected(why).into()
}

pub async fn start_empty(node: &ClusterNode) -> Result<()> {
    let Some((mut topology, _)) = hear_members(node).await? else {
        return Err(rejected(
            "most nodes of every log must answer: start an empty node at the address of each that \
             is gone for good"
                .into(),
        ));
    };
    admit_successors(node, &mut topology).await?;
    topology.begin_era();
    // Every node picks the same holder, so two orders begin one log.
    let first = topology.groups[CONTROL as usize].wanted[0];
    let first = topology.nodes[&first].address.clone();
    let view = View { topology, ..View::clone(&*node.view()?) };
    let (call, deadline) = (BeginControl(view), Instant::now() + START_TIME_MAX);
    loop {
        match node.call(&first, &call, Bytes::new()).await {
            Ok(true) => break,
            Ok(false) => return Err(rejected(format!("{first} has a copy of the control log"))),
            Err(fault) if Instant::now() >= deadline => return Err(fault),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
    tracing::warn!("the control log has started empty on the operator's order");
    Ok(())
}

/// Gives the control log to the nodes that now answer for its holders. Fails if any may have a copy.
async fn admit_successors(node: &ClusterNode, topology: &mut Topology) -> Result<()> {
    let (own, mut successors) = (node.view()?.cluster, BTreeMap::new());
    for id in topology.groups[CONTROL as usize].holders.clone() {
        let at = topology.nodes[&id].address.clone();
        let Some(greeting) = greet_at(node, &at).await else {
            let advice = "if it is gone for good, start an empty node at its address";
            return Err(rejected(format!("{at} may have a copy of the control log: {advice}")));
        };
        let trial = StartEmpty { group: CONTROL, is_trial: true };
        match greeting.view {
            Some(view) if view.cluster != own => {
                return Err(rejected(format!("{at} is in another cluster")));
            }
            Some(_) if !node.call(&at, &trial, Bytes::new()).await? => {
                return Err(rejected(format!("{at} has a copy of the control log")));
            }
            _ => {}
        }
        if !topology.nodes.contains_key(&greeting.id) {
            topology.admit(greeting.id, greeting.member);
        }
        successors.insert(id, greeting.id);
    }
    let placement = &mut topology.groups[CONTROL as usize];
    placement.want(placement.wanted.iter().map(|id| successors[id]).collect());
    Ok(())
}

/// Has an empty node begin the control log of this cluster. If all the seeds were lost, nothing has told it
/// of one yet. The reply is false if it has a copy.
#[derive(Serialize, Deserialize)]
pub struct BeginControl(View);

impl Call for BeginControl {
    const IS_FOR_STRANGERS: bool = true;
    type Reply = bool;

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<bool> {
        let Self(view) = self;
        adopt(node, view.clone()).await.map_err(unavailable)?;
        if node.view()?.cluster != view.cluster {
            return Err(rejected(format!("{} is in another cluster", node.config.address)));
        }
        node.learn(&view.topology);
        let replica = node.replica(CONTROL).ok_or_else(|| unavailable("it is starting"))?;
        // Nodes refuse an attempt at a slice from an earlier term than the lost coordinator's.
        Ok(replica.start_empty(view.topology.era() * TERMS_AN_ERA))
    }
}

/// The first step of a control log that has started empty. Its lost copies' objects must not pass for strays.
pub(super) async fn begin_catalog(node: &ClusterNode, control: &ControlCopy) -> Result<()> {
    let (era, version) =
        (node.view()?.topology.era(), node.histories.of(CONTROL)?.catalog().version);
    if Catalog::life(version) > 0 || commit(&control.replica, version, Edit::Anew(era)).await? {
        return Ok(());
    }
    Err(unavailable("the catalog has just changed"))
}
