//! How a cluster reaches an empty node whose seeds do not know it, as when they all joined after the
//! backup that has been restored. It keeps calling its silent members and seeds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_net::Address;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ClusterNode;
use crate::rpc::{Call, Result};
use crate::topology::{CONTROL, View};

const INTERVAL: Duration = Duration::from_millis(200);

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

/// The coordinator calls the members and seeds that it does not hear. While there is none, the control
/// log's holders call each other and the seeds.
fn silent(node: &ClusterNode, view: &View) -> BTreeSet<Address> {
    let topology = &view.topology;
    let control = node.replica(CONTROL).map(|control| control.state()).unwrap_or_default();
    let mut silent = BTreeSet::from_iter(node.config.seeds.iter().cloned());
    if control.leading {
        silent.extend(topology.by_address().into_keys().cloned());
        for report in node.fresh_reports().values() {
            silent.remove(&report.member.address);
        }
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
    while let Ok(view) = node.view() {
        let silent = silent(&node, &view);
        let calls = silent.iter().map(|address| node.call(address, &invite, Bytes::new()));
        timeout(5 * INTERVAL, join_all(calls)).await.ok();
        node.next_tick(INTERVAL).await;
    }
}
