//! Founding a cluster, which takes an order.
//!
//! Empty seeds cannot tell a first start from a cluster that has outgrown them and is out of reach.
//! So they wait for `convoy admin init`. The first seed carries it out, once every seed has answered
//! empty, and the others then join as any node does.
//!
//! A node that is its own only seed needs no order. Its cluster admits nobody, so it has none to miss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use convoy_replica::NodeId;
use convoy_service::ServiceError;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ClusterNode;
use super::founding::{Greeting, adopt, ask_seeds, common_view};
use crate::NodeConfig;
use crate::codec::encode;
use crate::rpc::{Call, Result, unavailable};
use crate::topology::{CONTROL, Placement, Topology, USUAL_COPIES, View};

/// How long the node that took the order waits until it has joined too.
const JOINING_TIME_MAX: Duration = Duration::from_secs(10);

impl NodeConfig {
    /// Whether a cluster with one copy may admit a node. That it has grown then shows in its options,
    /// which outlast an empty or old folder.
    pub(crate) fn expects(&self, address: &String) -> bool {
        self.auto_init || self.seeds.contains(address)
    }

    pub(super) fn founds_unasked(&self) -> bool {
        self.stands_alone() || (self.auto_init && self.seeds[0] == self.address)
    }
}

/// Returns once this node is in a cluster.
pub async fn order(node: &ClusterNode) -> Result<()> {
    if node.view().is_err() {
        node.call(&node.config.seeds[0], &Init, Bytes::new()).await?;
    }
    let mut views = node.view.subscribe();
    let joined = timeout(JOINING_TIME_MAX, views.wait_for(Option::is_some)).await;
    joined.map(drop).map_err(|_| unavailable(node.own_health().problems.join("; ")))
}

/// The order, on its way to the first seed.
#[derive(Serialize, Deserialize)]
pub struct Init;

impl Call for Init {
    const IS_FOR_STRANGERS: bool = true;
    type Reply = ();

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<()> {
        let greetings = ask_seeds(node).await;
        if common_view(&greetings).map_err(unavailable)?.is_some() {
            return Ok(());
        }
        let seeds = agreeing(&node.config, &greetings).map_err(unavailable)?;
        found(node, &seeds).await.map_err(|error| ServiceError::Rejected(error.to_string()).into())
    }
}

/// Every seed's greeting, or else what keeps them from founding a cluster together.
pub(super) fn agreeing<'a>(
    config: &NodeConfig,
    greetings: &'a [Greeting],
) -> std::result::Result<Vec<&'a Greeting>, String> {
    let agrees = |seed: &&Greeting| seed.seeds == config.seeds && seed.founding == config.founding;
    let answers = greetings.iter().filter(|it| config.seeds.contains(&it.member.address));
    let (count, agreeing) = (answers.clone().count(), Vec::from_iter(answers.filter(agrees)));
    if agreeing.len() == config.seeds.len() {
        return Ok(agreeing);
    }
    Err(format!(
        "waiting for the seeds: of {}, {count} answer, and {} have the same seeds and settings",
        config.seeds.len(),
        agreeing.len()
    ))
}

/// The founding follows from the seeds' IDs, so two orders at once make the same cluster.
pub(super) async fn found(node: &ClusterNode, seeds: &[&Greeting]) -> anyhow::Result<()> {
    for Greeting { member, set_aside, .. } in seeds {
        ensure!(
            set_aside.is_empty(),
            "the data of {} was damaged and is now in {}, and no seed has a copy. \
             Restore a backup, or move that folder away to found an empty cluster",
            member.address,
            set_aside.join(", ")
        );
    }
    let copies = if seeds.len() < USUAL_COPIES { 1 } else { USUAL_COPIES };
    let mut machines = BTreeSet::new();
    let apart = seeds.iter().filter(|seed| machines.insert(&seed.member.machine));
    let voters: Vec<NodeId> = apart.map(|seed| seed.id).take(copies).collect();
    ensure!(
        voters.len() == copies,
        "three copies need seeds on at least three machines; these seeds are on {}",
        voters.len()
    );
    let nodes: BTreeMap<_, _> = seeds.iter().map(|seed| (seed.id, seed.member.clone())).collect();
    let cluster = xxhash_rust::xxh3::xxh3_64(&encode(&Vec::from_iter(nodes.keys())));
    tracing::info!(cluster = format!("{cluster:016x}"), copies, "founding a cluster");
    let topology = Topology { nodes, groups: vec![Placement::new(voters)], ..Topology::default() };
    node.copies.lock().younger_from = Some(CONTROL);
    Ok(adopt(node, View { cluster, founding: node.config.founding.clone(), topology }).await?)
}
