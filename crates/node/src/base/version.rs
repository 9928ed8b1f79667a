//! The cluster version, by which nodes of neighbouring releases work together.
//!
//! A build speaks a range of versions, and the charter names the one in force. Nothing of a newer
//! one is sent, logged or stored until the coordinator has raised it, which takes three steps:
//!
//! 1. Every member's heartbeat says that it speaks the next version. One that is down says nothing.
//! 2. The coordinator asks each for a *promise*: a note on its disk, past which an older build does
//!    not start.
//! 3. Once all have promised, the coordinator commits the change, with the slice that it holds from.
//!
//! Without the promise, a node could go back between its last heartbeat and the commit, and meet
//! log entries that it cannot read. A node that has promised nothing, such as a new one, is turned
//! away by the others. `journal/rolling-upgrades.md` has the options that lost.
//!
//! Versions 1 to 5 belong to earlier peer protocols, so no node that speaks them can be among
//! the peers. A node promises this build's oldest version as it starts, and a cluster that was at
//! one of those rises without asking. It runs no slice until it has.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use convoy_core::Slice;
use convoy_replica::{NodeId, Store};
use convoy_service::{
    CLUSTER_VERSIONS, ClusterVersion, FIFTH_VERSION, FIRST_VERSION, VersionChange,
};
use serde::{Deserialize, Serialize};

use super::BaseNode;
use crate::topology::{Topology, View};

pub const OLDEST: ClusterVersion = *CLUSTER_VERSIONS.start();
pub const NEWEST: ClusterVersion = *CLUSTER_VERSIONS.end();
const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// The note that holds the promise, in one byte.
const NOTE: &str = "cluster-version";

/// What a node's heartbeat says of its versions.
#[derive(Clone, Serialize, Deserialize)]
pub struct Versions {
    pub release: String,
    pub newest: ClusterVersion,
    pub promised: ClusterVersion,
}

impl Versions {
    pub fn of(node: &BaseNode) -> Self {
        Self {
            release: RELEASE.into(),
            newest: node.env.newest_version,
            promised: promised(node.host.store()),
        }
    }
}

fn promised(store: &Store) -> ClusterVersion {
    store.note(NOTE).and_then(|note| note.first().copied()).unwrap_or(FIRST_VERSION)
}

/// Why a node stops when its cluster has moved on without it.
pub fn too_old(needed: ClusterVersion) -> String {
    format!(
        "this node's cluster needs cluster version {needed}, and this build of convoy {RELEASE} \
         speaks only up to {NEWEST}: start the newer release"
    )
}

/// Fails if the folder has been promised to a later build. Nothing else in it may be readable then.
pub fn check_folder(store: &Store, newest: ClusterVersion) -> anyhow::Result<()> {
    ensure!(promised(store) <= newest, too_old(promised(store)));
    Ok(())
}

/// Closes the folder to the builds that could not read what this one writes from its start.
pub async fn claim_folder(store: &Store) -> std::io::Result<()> {
    if promised(store) < OLDEST {
        store.set_note(NOTE, vec![OLDEST]).await?;
    }
    Ok(())
}

/// Fails if this build neither speaks the version in force nor raises it by itself.
pub fn check(view: &View, newest: ClusterVersion) -> anyhow::Result<()> {
    let Some(version) = view.topology.version_in_force() else { return Ok(()) };
    ensure!(version <= newest, too_old(version));
    ensure!(
        version >= OLDEST || version <= FIFTH_VERSION,
        "this node's cluster is at cluster version {version}, and this build of convoy {RELEASE} \
         speaks only from {OLDEST} on: upgrade one release at a time"
    );
    Ok(())
}

/// Saves a promise that the coordinator has asked for.
pub async fn promise(node: &BaseNode, version: ClusterVersion) {
    tracing::info!(version, "promising a cluster version: older builds will refuse this folder");
    if let Err(error) = node.host.store().set_note(NOTE, vec![version]).await {
        node.fail(format!("cannot use the data folder: {error}"));
    }
}

/// The promise to ask of a node, if there is one. `newest_of` knows only the nodes that are up.
pub fn promise_due(
    topology: &Topology,
    node: &Versions,
    newest_of: impl Fn(&NodeId) -> Option<ClusterVersion>,
) -> Option<ClusterVersion> {
    let in_force = topology.version_in_force()?;
    if node.promised < in_force {
        return Some(in_force).filter(|&version| version <= node.newest);
    }
    let next = in_force + 1;
    let is_due = (node.promised + 1..=node.newest).contains(&next)
        && topology.member_ids().all(|id| newest_of(id) >= Some(next));
    is_due.then_some(next)
}

/// Raises the version from slice `from` on, if every member has promised a higher one, or if
/// this build no longer speaks it.
pub fn raise(topology: &mut Topology, promised: &BTreeMap<NodeId, ClusterVersion>, from: Slice) {
    let least = topology.member_ids().map(|id| promised.get(id).copied()).min().flatten();
    let version = least.unwrap_or(OLDEST).max(OLDEST);
    if let Some(charter) = &mut topology.charter
        && version > charter.version()
    {
        tracing::info!(version, from, "raising the cluster version");
        Arc::make_mut(charter).versions.push(VersionChange { from_slice: from, version });
    }
}

#[cfg(test)]
mod tests {
    use convoy_service::Charter;

    use super::*;
    use crate::topology::{Member, Standing};

    /// Nodes 0 to 2 are members, at a version. BaseNode 3 has been replaced.
    fn cluster(version: ClusterVersion) -> Topology {
        let member = |id| Member {
            zone: None,
            address: format!("node-{id}"),
            url: String::new(),
            machine: String::new(),
            cores: 1,
            standing: [Standing::Active, Standing::Active, Standing::Draining, Standing::Replaced]
                [id as usize],
        };
        let charter = Charter {
            cluster: String::new(),
            settings: Default::default(),
            first_slice: 0,
            clock_speed: 1,
            clock_origin_ms: 0,
            changes: Vec::new(),
            versions: vec![VersionChange { from_slice: 0, version }],
        };
        let nodes = (0..4).map(|id| (id, member(id))).collect();
        Topology { charter: Some(Arc::new(charter)), nodes, ..Topology::default() }
    }

    #[test]
    fn no_node_promises_until_every_member_is_up_and_speaks_the_version() {
        let due = |promised, others: &[ClusterVersion]| {
            let node = Versions { release: String::new(), newest: 4, promised };
            promise_due(&cluster(3), &node, |id| others.get(*id as usize).copied())
        };
        assert_eq!(due(3, &[4, 4, 3]), None);
        assert_eq!(due(3, &[4, 4]), None);
        assert_eq!(due(3, &[4, 4, 4]), Some(4));
        assert_eq!(due(4, &[4, 4, 4]), None);
    }

    #[test]
    fn a_version_that_is_no_longer_spoken_rises_though_a_member_is_down() {
        for old in FIRST_VERSION..=FIFTH_VERSION {
            let mut topology = cluster(old);
            raise(&mut topology, &BTreeMap::from([(0, OLDEST), (1, OLDEST)]), 7);
            let charter = topology.charter.unwrap();
            assert_eq!([6, 7].map(|slice| charter.version_at(slice)), [old, OLDEST]);
        }
    }

    #[test]
    fn the_version_rises_only_on_every_member_s_promise() {
        let mut topology = cluster(6);
        let mut versions_after = |promised: &[ClusterVersion]| {
            raise(&mut topology, &(0..).zip(promised.iter().copied()).collect(), 7);
            let charter = topology.charter.clone().unwrap();
            (charter.version_at(6), charter.version_at(7), charter.versions.len())
        };
        assert_eq!(versions_after(&[7, 7, 6]), (6, 6, 1), "one went back just in time");
        assert_eq!(versions_after(&[7, 7]), (6, 6, 1), "one is down");
        assert_eq!(versions_after(&[7, 7, 7]), (6, 7, 2));
        assert_eq!(versions_after(&[7, 7, 7]), (6, 7, 2));
    }
}
