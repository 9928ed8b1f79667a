//! Who is in the cluster, and which node holds which copy.
//!
//! The control log holds the topology. Its leader, the coordinator, hears every node's
//! [`heartbeat`], and its [`steward`] changes the topology as [`convoy_topology::plan`] advises. Each node
//! acts on the topology by itself: [`hosting`] starts and discards its copies, and [`leadership`]
//! moves the voters and the lead of the groups that it leads, also away from its own [lag](crate::base::lag). Only nodes
//! that share a group exchange pulses ([peers](crate::base::peers)), so calls grow in step with the nodes. Calls take
//! [detours](crate::base::detours) round a bad link.
//!
//! The cluster's [version](crate::base::version) lets nodes be upgraded one at a time.
//!
//! For what three copies cannot mend, there are [`backup`], [`restore`], [`lost_logs`] and the list of
//! [`losses`].

pub mod backup;
pub mod founding;
pub mod heartbeat;
pub mod hosting;
pub mod init;
pub mod invitations;
pub mod leadership;
pub mod losses;
mod lost_control;
pub mod lost_logs;
mod patches;
mod readiness;
pub mod restore;
pub mod route_memory;
pub mod steward;
mod whereabouts;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::base::BaseNode;
use crate::control::ControlNode;
use crate::history::HistoryNode;
use crate::ingest::IngestNode;
use crate::shard::ShardNode;

crate::rpc::calls! {
    ClusterNode, 1..50;
    1 => founding::Hello,
    3 => heartbeat::Heartbeat,
    4 => steward::Command,
    5 => backup::FindLull,
    6 => backup::TakeCut,
    7 => backup::SaveCut,
    8 => restore::AskOrigin,
    9 => restore::Consent,
    10 => hosting::AskEpoch,
    12 => invitations::Invite,
    13 => init::Init,
    14 => hosting::AskLatestEpoch,
    15 => lost_logs::FindLeader,
    16 => lost_logs::StartEmpty,
    17 => lost_control::BeginControl,
    23 => hosting::CountLogs,
    30 => lost_logs::TrustDisk,
    31 => whereabouts::Announce,
}

/// A node's part in keeping the cluster.
pub struct ClusterNode {
    this: Weak<Self>,
    base: Arc<BaseNode>,
    histories: Arc<HistoryNode>,
    shards: Arc<ShardNode>,
    control: Arc<ControlNode>,
    ingest: Arc<IngestNode>,
    copies: Mutex<hosting::Copies>,
    /// The latest to invite this node into a cluster.
    inviter: Mutex<Option<convoy_net::Address>>,
    /// Held while the node stores its first view.
    joining: tokio::sync::Mutex<()>,
    /// What the nodes last told this one, while it is the coordinator.
    reports: Mutex<heartbeat::Reports>,
    /// The last term in which this node was the coordinator, and when it noticed that.
    took_office: Mutex<Option<(u64, tokio::time::Instant)>>,
    patches: Mutex<patches::Patches>,
    sightings: Mutex<whereabouts::Sightings>,
    /// Tells of a new one.
    sighting: tokio::sync::Notify,
    backup: backup::Held,
    consents: restore::Consents,
}

crate::base::part!(ClusterNode);

impl ClusterNode {
    pub fn new(
        base: &Arc<BaseNode>,
        histories: &Arc<HistoryNode>,
        shards: &Arc<ShardNode>,
        control: &Arc<ControlNode>,
        ingest: &Arc<IngestNode>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            base: base.clone(),
            histories: histories.clone(),
            shards: shards.clone(),
            control: control.clone(),
            ingest: ingest.clone(),
            copies: Default::default(),
            inviter: Default::default(),
            joining: Default::default(),
            reports: Default::default(),
            took_office: Default::default(),
            patches: Default::default(),
            sightings: Default::default(),
            sighting: Default::default(),
            backup: Default::default(),
            consents: Default::default(),
        })
    }
}
