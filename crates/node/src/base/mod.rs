//! What every part of a node builds on: its options, its view of the cluster, its logs, the time, the
//! state of its peers, and calls to them.

pub mod account;
pub mod chunks;
pub mod clock;
pub mod close;
pub mod config;
pub mod detours;
pub mod health;
pub mod holdover;
pub mod lag;
pub mod liveness;
pub mod peers;
pub mod replicas;
mod rest;
pub mod rpc;
pub mod run;
mod slack;
pub mod version;
pub mod withdrawal;

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use convoy_core::Millis;
use convoy_replica::{GroupId, Host, NodeId, Replica, Store, Timing};
use convoy_service::Charter;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::account::Account;
use self::chunks::CHUNK_BYTES;
use self::detours::Detours;
use self::health::Meters;
use self::holdover::Holdover;
use self::peers::Peers;
use self::rpc::{Fault, Result, unavailable};
use crate::topology::{Topology, View};
use crate::{Env, NodeConfig};

rpc::calls! {
    BaseNode, 220..230;
    220 => peers::Pulse,
    221 => holdover::AskTime,
    222 => rest::Rouse,
}

/// Lets a part with the fields `this` and `base` be used as the [`BaseNode`], and be shared.
macro_rules! part {
    ($part:ty) => {
        impl std::ops::Deref for $part {
            type Target = $crate::base::BaseNode;

            fn deref(&self) -> &Self::Target {
                &self.base
            }
        }

        impl $part {
            #[allow(dead_code, reason = "not every part starts tasks")]
            pub fn shared(&self) -> std::sync::Arc<Self> {
                self.this.upgrade().expect("a part lives in an Arc")
            }
        }
    };
}
pub(crate) use part;

/// The node, its start and its count of calls: together they name one request.
pub type Token = (NodeId, i64, u64);

pub struct BaseNode {
    this: Weak<Self>,
    pub id: NodeId,
    pub config: NodeConfig,
    pub env: Env,
    pub host: Arc<Host>,
    /// The newest description of the cluster that this node has seen.
    pub view: watch::Sender<Option<Arc<View>>>,
    /// The copies that are running.
    pub replicas: Mutex<BTreeMap<GroupId, Arc<Replica>>>,
    /// Tells when a copy has started.
    pub replica_started: Notify,
    rest: rest::Rest,
    pub peers: Peers,
    detours: Detours,
    /// Whom to call first for each group.
    pub leaders: Mutex<BTreeMap<GroupId, NodeId>>,
    /// The real time at which this machine booted, by the coordinator's latest word for the time.
    told_boot_time_ms: Mutex<Option<Millis>>,
    /// The real time that readers had reached before that reading, unless it is far ahead of it.
    shown_wall_ms: Mutex<Option<Millis>>,
    pub holdover: Mutex<Holdover>,
    pub meters: Meters,
    pub account: Arc<Account>,
    pub started: Instant,
    pub leaving: AtomicBool,
    pub stop: CancellationToken,
    failure: watch::Sender<Option<String>>,
    runtime: tokio::runtime::Handle,
}

/// Larger clusters beat more slowly, which caps the coordinator's work.
pub fn heartbeat_interval(view: &View) -> Duration {
    Duration::from_millis((view.size() as u64).max(200))
}

impl BaseNode {
    pub fn new(config: NodeConfig, env: Env, store: Store, view: Option<View>) -> Arc<Self> {
        let timing = Timing::with_silence(config.silence);
        let node = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            id: store.node_id(),
            host: Host::new(store, config.address.clone(), env.network.clone(), timing),
            holdover: Mutex::new(Holdover::new(&*env.clock)),
            account: Account::new(config.memory_bytes_max, config.cores).into(),
            config,
            env,
            view: watch::Sender::new(view.map(Arc::new)),
            replicas: Mutex::default(),
            replica_started: Notify::new(),
            rest: rest::Rest::default(),
            peers: Peers::default(),
            detours: Detours::default(),
            leaders: Mutex::default(),
            told_boot_time_ms: Mutex::default(),
            shown_wall_ms: Mutex::default(),
            meters: Meters::default(),
            started: Instant::now(),
            leaving: AtomicBool::new(false),
            stop: CancellationToken::new(),
            failure: watch::Sender::new(None),
            runtime: tokio::runtime::Handle::current(),
        });
        let this = node.this.clone();
        node.env.compute.follow(move || this.upgrade()?.calendar());
        node
    }

    /// Waits for a fault that the node cannot go on from, and names it.
    pub async fn failed(&self) -> String {
        let mut failure = self.failure.subscribe();
        tokio::select! {
            biased;
            cause = self.host.failed() => cause,
            Ok(cause) = failure.wait_for(Option::is_some) => cause.clone().unwrap_or_default(),
        }
    }

    /// What breaks off because the node is stopping is no failure.
    pub(crate) fn fail(&self, cause: impl ToString) {
        if !self.stop.is_cancelled() {
            self.failure.send_replace(Some(cause.to_string()));
        }
    }

    pub fn shared(&self) -> Arc<Self> {
        self.this.upgrade().expect("a node lives in an Arc")
    }

    /// Runs a task on the node's own runtime until it ends or the node stops.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let (stop, failure) = (self.stop.clone(), self.failure.clone());
        self.runtime.spawn(async move {
            let task = AssertUnwindSafe(task).catch_unwind();
            if let Some(Err(_)) = stop.run_until_cancelled(task).await {
                failure.send_replace(Some("a task panicked".into()));
            }
        });
    }

    pub(crate) fn cluster_id(&self) -> Option<u64> {
        self.view.borrow().as_ref().map(|view| view.cluster)
    }

    pub(crate) fn view(&self) -> Result<Arc<View>> {
        self.view.borrow().clone().ok_or_else(|| unavailable("this node has not found its cluster"))
    }

    /// Fails if this node has yet to hear of the shard.
    pub(crate) fn log_of(&self, shard: usize) -> Result<GroupId> {
        let view = self.view.borrow();
        let log = view.as_ref().and_then(|view| view.topology.shard_logs.get(shard));
        log.copied().ok_or(Fault::Elsewhere(None))
    }

    pub(crate) fn known_charter(&self) -> Result<Arc<Charter>> {
        let charter = self.view()?.topology.charter.clone();
        charter.ok_or_else(|| unavailable("the cluster is waiting for its first nodes"))
    }

    /// Takes a committed topology, if it is newer than the one known.
    pub(crate) fn learn(&self, topology: &Topology) {
        self.view.send_if_modified(|view| match view {
            // No cluster goes back to one copy: that is a seed which leads alone on an old folder.
            Some(view)
                if view.topology.version < topology.version
                    && (view.topology.has_one_copy() || !topology.has_one_copy()) =>
            {
                Arc::make_mut(view).topology = topology.clone();
                self.stir();
                true
            }
            _ => false,
        });
    }

    pub(crate) fn token(&self) -> Token {
        (self.id, self.env.fresh_id as i64, self.meters.calls.fetch_add(1, Relaxed))
    }

    /// Does work that copies about this many bytes. A long copy would hold up heartbeats, so it
    /// goes to a compute thread.
    pub(crate) async fn copy<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes <= CHUNK_BYTES { work() } else { self.env.compute.run(work).await }
    }
}
