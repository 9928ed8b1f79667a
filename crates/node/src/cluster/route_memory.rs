//! How much memory route alerts may take.
//!
//! What the model forgets changes its answers, so the bound is a setting of the cluster. Unless the
//! operator gives it, the coordinator takes it from the smallest node, once. An order can change it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use convoy_core::{ROUTE_MEMORY_MIB_USUAL, Settings, Slice};
use convoy_replica::NodeId;
use convoy_service::{Charter, ServiceError};

use super::ClusterNode;
use crate::cluster::heartbeat::Heartbeat;
use crate::config::{ROUTE_PARTS_MIN, check_route_memory};
use crate::topology::Topology;

/// By default, routes get one part in so many of the smallest node's memory.
const USUAL_PARTS: u64 = 4;

/// Sets the bound of a cluster that has none, once every node that is not lost has reported.
pub fn choose(
    topology: &mut Topology,
    reports: &BTreeMap<NodeId, Arc<Heartbeat>>,
    lost: &BTreeSet<NodeId>,
) {
    let present = topology.nodes.keys().filter(|id| !lost.contains(id));
    let smallest = present.map(|id| reports.get(id).map(|report| report.memory_bytes_max)).min();
    if let Some(charter) = topology.charter.as_mut().filter(|it| it.settings.route_memory_mib == 0)
        && let Some(bytes) = smallest.flatten()
    {
        Arc::make_mut(charter).settings.route_memory_mib = usual_mib(bytes);
    }
}

fn usual_mib(smallest_bytes: u64) -> u32 {
    ((smallest_bytes / USUAL_PARTS) >> 20).clamp(1, ROUTE_MEMORY_MIB_USUAL.into()) as u32
}

/// The least memory for a node of a cluster whose smallest founder had so much.
pub fn memory_needed(settings: &Settings, founder_bytes: u64) -> u64 {
    let given = Some(settings.route_memory_mib).filter(|&mib| mib > 0);
    let route_mib = given.unwrap_or_else(|| usual_mib(founder_bytes));
    if settings.routes { (ROUTE_PARTS_MIN * u64::from(route_mib)) << 20 } else { 0 }
}

/// The settings with the largest bound that holds in a slice or is due later.
fn largest_from(charter: &Charter, slice: Slice) -> Settings {
    let later = charter.changes.iter().map(|change| change.from_slice).filter(|it| *it > slice);
    let all = later.chain([slice]).map(|slice| charter.for_routes(slice));
    all.max_by_key(|settings| settings.route_memory_mib).expect("there is one for the slice")
}

/// Refuses an order for a bound that would stop a node that is up.
pub fn check_order(
    node: &ClusterNode,
    values: &BTreeMap<String, f64>,
) -> convoy_service::Result<()> {
    let Some(&mib) = values.get("route_memory_mib") else { return Ok(()) };
    let needed_mib = ROUTE_PARTS_MIN * mib as u64;
    match node.fresh_reports().into_values().min_by_key(|report| report.memory_bytes_max) {
        Some(smallest) if smallest.memory_bytes_max >> 20 < needed_mib => {
            let (address, has_mib) = (&smallest.member.address, smallest.memory_bytes_max >> 20);
            Err(ServiceError::Rejected(format!(
                "route_memory_mib is {mib}, but the memory of {address} is {has_mib} MiB: \
                 give every node at least {needed_mib} MiB first"
            )))
        }
        _ => Ok(()),
    }
}

/// Stops a node that is too small for its cluster, as soon as it hears of the bound.
pub async fn watch(node: Arc<ClusterNode>) {
    let mut views = node.view.subscribe();
    loop {
        if let Ok(charter) = node.known_charter()
            && let settings = largest_from(&charter, charter.settings.closed_at(node.guessed_ms()))
            && let Err(error) = check_route_memory(&settings, node.config.memory_bytes_max)
        {
            return node.fail(error);
        }
        if views.changed().await.is_err() {
            return;
        }
    }
}
