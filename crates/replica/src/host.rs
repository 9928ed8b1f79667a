//! All the replicas on one node, over one store and one network.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use convoy_net::{Address, Network};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use crate::engine::Engine;
use crate::replica::Context;
use crate::wire::Caller;
use crate::{GroupId, Machine, Members, Replica, Store, Timing};

pub struct Host {
    pub(crate) store: Arc<Store>,
    pub(crate) stop: CancellationToken,
    pub(crate) cluster: AtomicU64,
    pub(crate) engine: Arc<Engine>,
    pub(crate) shunned: Mutex<BTreeSet<Address>>,
    pub(crate) address: Address,
    directory: Arc<RwLock<Members>>,
    trust: Arc<AtomicU64>,
    /// Held while a group is being started or stopped.
    turns: Mutex<BTreeMap<GroupId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Host {
    /// Runs on the current runtime.
    pub fn new(
        store: Store,
        address: Address,
        network: Arc<dyn Network>,
        timing: Timing,
    ) -> Arc<Self> {
        let (stop, store) = (store.failure.stop_token(), Arc::new(store));
        let engine = Arc::new(Engine::new(store.clone(), network, timing));
        tokio::spawn(stop.clone().run_until_cancelled_owned(engine.clone().run()));
        let saver = store.clone();
        let saving = async move { saver.keep_saving_incarnations().await };
        tokio::spawn(stop.clone().run_until_cancelled_owned(saving));
        Arc::new(Self {
            stop,
            store,
            cluster: AtomicU64::new(0),
            engine,
            shunned: Mutex::default(),
            address,
            directory: Arc::default(),
            trust: Arc::default(),
            turns: Mutex::default(),
        })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Says which cluster this node is of, before any replica starts. Others' calls are refused.
    pub fn set_cluster(&self, cluster: u64) {
        self.cluster.store(cluster, Ordering::Release);
    }

    /// The groups that have a log or a checkpoint on this disk.
    pub fn stored_groups(&self) -> Vec<GroupId> {
        self.store.groups()
    }

    /// Starts this node's replica of a group, and restores `machine` from its last checkpoint.
    ///
    /// If this node is among `founders` and has never held the group, it founds it with them; all
    /// founders must name the same ones, and be reachable. Otherwise a replica with no log waits
    /// for a leader to add it.
    pub async fn start(
        &self,
        group: GroupId,
        machine: Arc<dyn Machine>,
        founders: Option<Members>,
    ) -> io::Result<Arc<Replica>> {
        self.start_aged(group, machine, founders, false).await
    }

    /// Like [`Self::start`]. With `is_younger`, the caller knows that the group did not yet exist when
    /// this process started. A founder has then forgotten nothing, and needs only a majority.
    pub async fn start_aged(
        &self,
        group: GroupId,
        machine: Arc<dyn Machine>,
        founders: Option<Members>,
        is_younger: bool,
    ) -> io::Result<Arc<Replica>> {
        let _turn = self.turn(group).await;
        self.store.failure.check()?;
        if self.stop.is_cancelled() {
            return Err(io::Error::other("the node is shutting down"));
        }
        if self.replica(group).is_some_and(|replica| replica.context.files.has_given_up()) {
            self.stop_replica(group).await;
        }
        if self.replica(group).is_some() {
            let reason = format!("group {group} is running already");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, reason));
        }
        let (network, address) = (self.engine.network.clone(), self.address.clone());
        let (node, cluster) = (self.store.node_id(), self.cluster.load(Ordering::Relaxed));
        let caller =
            Caller { network, cluster, group, node, address, directory: self.directory.clone() };
        loop {
            let stop = self.stop.child_token();
            let unless_started = stop.clone().drop_guard();
            let context =
                Context::open(&self.engine, caller.clone(), self.trust.clone(), stop).await?;
            match Replica::start(context.clone(), machine.clone(), founders.clone(), is_younger)
                .await
            {
                Ok(replica) => {
                    self.engine.replicas.lock().insert(group, replica.clone());
                    unless_started.disarm();
                    return Ok(replica);
                }
                // This replica was not running, so that leader's majority did not count on it.
                Err(_) if context.files.has_given_up() => self.store.start_over(group).await?,
                Err(error) => return Err(error),
            }
        }
    }

    /// Stops a replica and deletes its data. Call it only once the group has removed this node.
    pub async fn discard(&self, group: GroupId) {
        let _turn = self.turn(group).await;
        self.stop_replica(group).await;
        if !self.stop.is_cancelled() {
            // An error here is the node's failure, and is reported as that.
            drop(self.store.discard(group).await);
        }
    }

    /// Stops every replica, and unlocks the folder.
    pub async fn shutdown(&self) {
        self.stop.cancel();
        let groups: Vec<_> = self.turns.lock().keys().copied().collect();
        for group in groups {
            let _turn = self.turn(group).await;
            self.stop_replica(group).await;
        }
        self.store.close().await;
    }

    /// Says who holds each group now. A copy that has been away may know only of voters that have
    /// since left, so damaged files and newer members are sought there.
    pub fn set_holders(&self, holders: BTreeMap<GroupId, Members>) {
        *self.store.holders.lock() = holders;
    }

    /// Says where nodes are now. A log has the addresses of its last change of members, and could not
    /// change them if a majority had moved.
    pub fn set_directory(&self, nodes: Members) {
        *self.directory.write() = nodes;
    }

    /// Lets restarted replicas vote without hearing from all their peers, until the next restart.
    /// And until it next has a leader, lets each group go on without a majority whose disks are lost.
    /// If this disk has gone back in time or was behind, acknowledged commands can be lost.
    pub fn trust_disk(&self) {
        self.trust.fetch_add(1, Ordering::Relaxed);
    }

    /// Says whether this node would make a poor leader. It then stands for election after the others.
    pub fn set_reluctant(&self, is_reluctant: bool) {
        self.engine.is_reluctant.store(is_reluctant, Ordering::Relaxed);
    }

    /// Has leaders and followers bear this much more of each other's silence.
    pub fn set_slack(&self, slack: Duration) {
        *self.engine.slack.lock() = slack;
    }

    /// Says whether the groups that this node leads may rest while they have nothing to replicate.
    pub fn allow_rest(&self, may_rest: bool) {
        self.engine.may_rest.store(may_rest, Ordering::Relaxed);
        self.engine.wake.notify_one();
    }

    /// Names the peers that are too slow to lead, although they are heard. If a majority of a group
    /// says so of its leader, it elects another.
    pub fn set_shunned(&self, peers: BTreeSet<Address>) {
        *self.shunned.lock() = peers;
    }

    pub fn is_disk_trusted(&self) -> bool {
        self.trust.load(Ordering::Relaxed) > 0
    }

    /// Waits for a fatal error, such as a full disk. By then every replica here is stopping.
    pub async fn failed(&self) -> String {
        self.store.failure.wait().await
    }

    pub(crate) fn replica(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.engine.replica(group)
    }

    async fn turn(&self, group: GroupId) -> tokio::sync::OwnedMutexGuard<()> {
        let turn = self.turns.lock().entry(group).or_default().clone();
        turn.lock_owned().await
    }

    async fn stop_replica(&self, group: GroupId) {
        if let Some(replica) = self.replica(group) {
            replica.stop().await;
            self.engine.replicas.lock().remove(&group);
        }
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}
