//! How a cluster reaches an empty node whose seeds do not know it, as when they all joined after the
//! backup that has been restored. It keeps calling its silent members and seeds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::ClusterNode;
use super::heartbeat::age_max;
use crate::rpc::{Call, Result};
use crate::topology::{CONTROL, View};

const INTERVAL: Duration = Duration::from_millis(200);
/// A coordinator that is behind with its work hears no member, and must not connect to all of them at once.
const MEMBERS_A_ROUND: usize = 16;

/// Tells a node whom to ask about its cluster.
#[derive(Serialize, Deserialize)]
pub struct Invite(Address);

impl Call for Invite {
    const IS_FOR_STRANGERS: bool = true;
    type Reply = ();

    async fn serve(self, node: &Arc<ClusterNode>, _: Bytes) -> Result<()> {
        *node.inviter.lock() = Some(self.0);
        Ok(())
    }
}

/// The coordinator calls the seeds that it does not hear, and such members in turn. While there is none,
/// the control log's holders call each other and the seeds.
fn silent(node: &ClusterNode, view: &View, round: usize) -> BTreeSet<Address> {
    let topology = &view.topology;
    let control = node.replica(CONTROL).map(|control| control.state()).unwrap_or_default();
    let mut silent = BTreeSet::from_iter(node.config.seeds.iter().cloned());
    if control.leading {
        let mut members = topology.by_address();
        for report in node.fresh_reports().values() {
            silent.remove(&report.member.address);
            members.remove(&report.member.address);
        }
        let turn = round % members.len().div_ceil(MEMBERS_A_ROUND).max(1);
        silent.extend(
            members.into_keys().skip(turn * MEMBERS_A_ROUND).take(MEMBERS_A_ROUND).cloned(),
        );
    } else if control.leader.is_none() && topology.groups[0].holders.contains(&node.id) {
        silent.extend(topology.holders(CONTROL).into_iter().map(|(_, address)| address));
    } else {
        silent.clear();
    }
    silent.remove(&node.config.address);
    silent
}

pub async fn run(node: Arc<ClusterNode>) {
    let invite = Invite(node.config.address.clone());
    let mut out_of_office = Instant::now();
    for round in 0.. {
        let Ok(view) = node.view() else { return };
        let leads = node.control.leading().is_ok();
        if !leads {
            out_of_office = Instant::now();
        }
        // Until the heartbeats have had time to come, a whole large cluster seems silent.
        let is_early = leads && !view.is_small() && out_of_office.elapsed() < age_max(&node, &view);
        let silent = if is_early { BTreeSet::new() } else { silent(&node, &view, round) };
        let calls = silent.iter().map(|address| node.call(address, &invite, Bytes::new()));
        timeout(5 * INTERVAL, join_all(calls)).await.ok();
        node.next_tick(INTERVAL).await;
    }
}
