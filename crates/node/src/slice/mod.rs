//! From a slice's close to its events.
//!
//! The [`coordinator`] makes one [`attempt`] after another until the slice is published. An
//! attempt starts with a [`survey`], from which comes its [`layout`]: a source for each shard, and
//! the owners of the cells, each with a share that suits its [`pace`]. Sources make a start before
//! the close ([`rehearsal`]). Each node gets a [`task`] for each of the [`stages`], which starts
//! when its letters have come, straight from other nodes ([`post`], [`mailbox`]). The coordinator
//! follows their [`progress`], with a [`patience`] that grows as the slice gets later.
//!
//! Every stage is a pure function of sealed input, so a failure costs only another attempt, on the
//! nodes that are not under [`suspicion`]. In a small cluster, that attempt starts as a [`hedge`],
//! before the failure is certain. Followers keep a [`vigil`] for the seal.

pub mod attempt;
pub mod coordinator;
mod empty;
pub mod hedge;
pub mod layout;
pub mod mailbox;
pub mod overdue;
mod pace;
pub mod patience;
pub mod post;
pub mod progress;
pub mod rehearsal;
mod spare_time;
pub mod stages;
pub mod survey;
pub mod suspicion;
pub mod task;
pub mod vigil;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::base::BaseNode;
use crate::cluster::ClusterNode;
use crate::control::ControlNode;
use crate::routes::RoutesNode;
use crate::shard::ShardNode;

crate::rpc::calls! {
    SliceNode, 80..110;
    80 => survey::Survey,
    81 => task::Task,
    82 => post::Deliver,
    85 => hedge::Adopt,
    86 => empty::AskIfEmpty,
}

/// A node's part in running slices.
pub struct SliceNode {
    this: Weak<Self>,
    base: Arc<BaseNode>,
    shards: Arc<ShardNode>,
    control: Arc<ControlNode>,
    routes: Arc<RoutesNode>,
    cluster: Arc<ClusterNode>,
    mailbox: mailbox::Mailbox,
    hedge: hedge::Hedge,
    pace: pace::Pace,
    pub history: Mutex<coordinator::History>,
}

crate::base::part!(SliceNode);

impl SliceNode {
    pub fn new(
        base: &Arc<BaseNode>,
        shards: &Arc<ShardNode>,
        control: &Arc<ControlNode>,
        routes: &Arc<RoutesNode>,
        cluster: &Arc<ClusterNode>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            base: base.clone(),
            shards: shards.clone(),
            control: control.clone(),
            routes: routes.clone(),
            cluster: cluster.clone(),
            mailbox: Default::default(),
            hedge: Default::default(),
            pace: Default::default(),
            history: Default::default(),
        })
    }
}
