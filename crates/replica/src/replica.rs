//! One node's member of one group: what its owner can ask of it, and the tasks behind it.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::alias::WatchReceiverOf;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics, ReadPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::applier::{Applier, save_checkpoints};
use crate::election::Debts;
use crate::log::Log;
use crate::peer::Peers;
use crate::raft::{self, Command, LogId, Raft, StoredMembership, Types};
use crate::recovery::Recovery;
use crate::store::Knowledge;
use crate::wire::Caller;
use crate::{
    COMMAND_BYTES_MAX, Files, GroupId, Machine, Members, ProposeError, ReplicaState, Store, Timing,
};

/// How many bytes of commands may await their outcome in one group. A larger one goes alone.
const PROPOSED_BYTES_MAX: usize = 64 << 20;
/// How far the node's own disk may fall behind what its followers have committed.
const UNSYNCED_BYTES_MAX: usize = 256 << 20;
/// Commands up to this size have a queue of their own, so bulk cannot crowd them out.
const SMALL_BYTES_MAX: usize = 256;
const SMALL_PROPOSALS_MAX: usize = 16_384;
/// A replica has caught up once it has applied all that was committed this long ago.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(1);

/// What a replica's parts share.
pub(crate) struct Context {
    pub group: GroupId,
    pub timing: Timing,
    pub store: Arc<Store>,
    pub caller: Caller,
    pub files: Files,
    pub recovery: Recovery,
    pub debts: Debts,
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
    /// Tells the watcher that the state may have changed.
    pub look_again: Notify,
    trusted: Arc<AtomicBool>,
    applied: Mutex<Option<LogId>>,
}

impl Context {
    pub async fn open(
        store: Arc<Store>,
        caller: Caller,
        timing: Timing,
        trusted: Arc<AtomicBool>,
        stop: CancellationToken,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            group: caller.group,
            timing,
            files: Files::open(store.clone(), caller.clone()).await?,
            store,
            caller,
            recovery: Recovery::default(),
            debts: Debts::default(),
            stop,
            tasks: TaskTracker::new(),
            look_again: Notify::new(),
            trusted,
            applied: Mutex::default(),
        }))
    }

    pub fn applied(&self) -> Option<LogId> {
        *self.applied.lock()
    }

    pub fn set_applied(&self, id: Option<LogId>) {
        *self.applied.lock() = id;
    }

    /// Whether the operator vouches for the disk. That cannot cover a log that was deleted.
    pub fn is_trusted(&self) -> bool {
        let is_whole = |known: Knowledge| known.forgotten <= known.last;
        self.trusted.load(Ordering::Relaxed) && is_whole(self.store.knowledge(self.group))
    }

    /// Fails the node, unless the replica was being stopped anyway.
    pub fn fail(&self, cause: impl Display) {
        if !self.stop.is_cancelled() {
            self.store.failure.raise(format!("group {} has stopped: {cause}", self.group));
        }
    }
}

pub struct Replica {
    pub(crate) context: Arc<Context>,
    pub(crate) raft: Raft,
    pub(crate) metrics: WatchReceiverOf<Types, RaftMetrics<Types>>,
    /// The state as the watcher last saw it, without `applied`.
    pub(crate) states: watch::Sender<ReplicaState>,
    pub(crate) reconfiguring: tokio::sync::Mutex<()>,
    /// The membership that was last looked at, and its voters.
    voters: Mutex<(Arc<StoredMembership>, Arc<Members>)>,
    caught_up: AtomicBool,
    proposed_bytes: Semaphore,
    small_proposals: Semaphore,
}

impl Replica {
    /// Returns once the machine has been restored from the last checkpoint.
    pub(crate) async fn start(
        context: Arc<Context>,
        machine: Arc<dyn Machine>,
        founders: Option<Members>,
    ) -> io::Result<Arc<Self>> {
        let Context { group, store, caller, .. } = &*context;
        let config = Arc::new(raft::config(*group, context.timing)?);
        let log = Log { wal: store.wal.clone(), group: *group };
        let is_blank = store.knowledge(*group).last.is_none() && store.wal.head(*group).life == 0;
        let founders = founders.filter(|founders| is_blank && founders.contains_key(&caller.node));
        let founded_now = founders.is_some();
        if let Some(founders) = founders {
            log.found(founders).await?;
        }
        let (applier, jobs) = Applier::new(context.clone(), machine);
        let raft = Raft::new(caller.node, config, Peers(context.clone()), log, applier).await;
        let raft = raft.map_err(io::Error::other).inspect_err(|error| context.fail(error))?;

        let saving = save_checkpoints(context.clone(), raft.clone(), jobs);
        let replica = Arc::new(Self {
            context: context.clone(),
            metrics: raft.metrics(),
            raft,
            states: watch::Sender::default(),
            reconfiguring: tokio::sync::Mutex::default(),
            voters: Mutex::default(),
            caught_up: AtomicBool::new(false),
            proposed_bytes: Semaphore::new(PROPOSED_BYTES_MAX),
            small_proposals: Semaphore::new(SMALL_PROPOSALS_MAX),
        });
        // Whatever ends the saving of checkpoints has been reported already.
        context.tasks.spawn(saving);
        context.tasks.spawn(replica.clone().run(founded_now));
        context.tasks.close();
        // Raft has published the stored membership by the time that it answers.
        replica.raft.with_raft_state(|_| ()).await.map_err(io::Error::other)?;
        Ok(replica)
    }

    async fn run(self: Arc<Self>, founded_now: bool) {
        let work = async {
            let recover = self.recover(founded_now);
            futures::join!(
                self.watch(),
                recover,
                self.leave_joint_memberships(),
                self.context.files.scrub()
            )
        };
        self.context.stop.run_until_cancelled(work).await;
        self.state();
        // The only error is a failure that the watcher has reported.
        drop(self.raft.shutdown().await);
    }

    /// Resolves if the replica stops because a snapshot needs a lost file. Start it again then.
    pub async fn given_up(&self) {
        self.context.stop.cancelled().await;
        if !self.context.files.has_given_up() {
            std::future::pending().await
        }
    }

    pub(crate) async fn stop(&self) {
        self.context.stop.cancel();
        self.context.tasks.wait().await;
    }

    /// Puts a command in the log. `Ok` means that it is fsynced on a majority and applied here, and
    /// holds the machine's reply. Dropping the future does not withdraw the command.
    pub async fn propose(&self, command: Bytes) -> Result<Bytes, ProposeError> {
        self.submit(Command { bytes: command, is_bulk: false }).await
    }

    /// Like [`Replica::propose`], with half the calls: followers hear that the command is committed
    /// only with the next command or heartbeat.
    pub async fn propose_bulk(&self, command: Bytes) -> Result<Bytes, ProposeError> {
        self.submit(Command { bytes: command, is_bulk: true }).await
    }

    async fn submit(&self, command: Command) -> Result<Bytes, ProposeError> {
        if self.context.stop.is_cancelled() {
            return Err(ProposeError::NotLeader(None));
        }
        if command.bytes.len() > COMMAND_BYTES_MAX {
            return Err(ProposeError::TooLarge);
        }
        let room = if command.bytes.len() <= SMALL_BYTES_MAX {
            self.small_proposals.try_acquire()
        } else if self.context.store.wal.unsynced_bytes() > UNSYNCED_BYTES_MAX {
            return Err(ProposeError::Busy);
        } else {
            self.proposed_bytes.try_acquire_many(command.bytes.len().min(PROPOSED_BYTES_MAX) as u32)
        };
        let _room = room.map_err(|_| ProposeError::Busy)?;
        match self.while_leading(self.raft.client_write(command)).await? {
            Ok(written) => Ok(written.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => {
                Err(self.not_leader())
            }
            Err(_) => Err(ProposeError::Unknown),
        }
    }

    /// Returns once the machine holds every command that was acknowledged, anywhere, before the
    /// call. It asks a majority, and relies on no clock.
    pub async fn read_barrier(&self) -> Result<(), ProposeError> {
        match self.while_leading(self.raft.ensure_linearizable(ReadPolicy::ReadIndex)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(self.not_leader()),
        }
    }

    /// Gives up on `work` once this replica has been without a majority for two heartbeats. The
    /// grace lets commands that were committed just before a handover be answered.
    pub(crate) async fn while_leading<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<T, ProposeError> {
        let node = Some(self.context.caller.node);
        let lost = async {
            let mut states = self.states.subscribe();
            loop {
                drop(states.wait_for(|state| state.leader != node).await);
                sleep(2 * self.context.timing.heartbeat).await;
                if self.state().leader != node {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            value = work => Ok(value),
            () = lost => Err(ProposeError::Unknown),
        }
    }

    pub(crate) fn not_leader(&self) -> ProposeError {
        ProposeError::NotLeader(
            self.state().leader.filter(|node| *node != self.context.caller.node),
        )
    }

    /// What a caller sees is also published. Part of the state depends on the time, so a passing
    /// state could otherwise escape the watcher, and its end would then wake no one.
    pub fn state(&self) -> ReplicaState {
        let state = self.observe();
        let seen = ReplicaState { applied: 0, ..state.clone() };
        self.states.send_if_modified(|known| {
            if known.leader != seen.leader {
                let (group, term) = (self.context.group, seen.term);
                tracing::debug!(group, term, leader = seen.leader, "leader changed");
            }
            let changed = *known != seen;
            *known = seen;
            changed
        });
        state
    }

    fn observe(&self) -> ReplicaState {
        let context = &self.context;
        let applied = context.applied();
        let recovering = context.recovery.floor().is_none();
        let holds_all = self.caught_up.load(Ordering::Relaxed) && context.files.is_complete();
        let metrics = self.metrics.borrow_watched();
        let running = !context.stop.is_cancelled() && metrics.running_state.is_ok();
        let membership = metrics.membership_config.membership();
        let voters = self.voters(&metrics.membership_config);
        let is_leader = metrics.state.is_leader();
        let heard = if is_leader { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let in_touch = heard.is_some_and(|at| at.elapsed() < context.timing.silence)
            || is_leader && voters.keys().eq([&context.caller.node]);
        let leader = metrics.current_leader.filter(|_| running && in_touch);
        let own_term =
            LogId::new(raft::LeaderId { term: metrics.current_term, node_id: metrics.id }, 0);
        ReplicaState {
            leader,
            leading: is_leader && leader.is_some() && applied >= Some(own_term),
            term: metrics.current_term,
            voters,
            joint: membership.get_joint_config().len() > 1
                || metrics.membership_config.log_id()
                    != metrics.committed_membership_config.log_id(),
            recovering,
            current: running && !recovering && holds_all,
            applied: applied.next_index(),
        }
    }

    /// The state is read several times for each batch of fixes, and its voters seldom change.
    fn voters(&self, stored: &Arc<StoredMembership>) -> Arc<Members> {
        let mut known = self.voters.lock();
        if known.0 != *stored {
            *known = (stored.clone(), Arc::new(raft::voters(stored.membership())));
        }
        known.1.clone()
    }

    /// Resolves at the first change, after this call, in anything but `applied`. To miss none, call
    /// it, then read [`Replica::state`], then await it.
    pub fn changed(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut states = self.states.subscribe();
        async move {
            if states.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// How many entries are known to be committed, and have yet to be applied.
    pub fn backlog(&self) -> u64 {
        let committed = self.metrics.borrow_watched().cluster_committed.next_index();
        committed.saturating_sub(self.context.applied().next_index())
    }

    pub fn files(&self) -> Files {
        self.context.files.clone()
    }

    /// Publishes the state. Raft's metrics change several times an entry, so they are followed
    /// closely only while there is no settled leader, and otherwise looked at once a heartbeat.
    async fn watch(&self) {
        let mut metrics = self.metrics.clone();
        let mut votes = self.raft.watch_vote_progress();
        let mut goal = None;
        loop {
            let running = metrics.borrow_and_update().running_state.clone();
            if let Err(fatal) = running {
                return self.context.fail(fatal);
            }
            self.track_catching_up(&mut goal);
            let ReplicaState { leading, leader, .. } = self.state();
            let settled = leading || leader.is_some_and(|node| node != self.context.caller.node);
            tokio::select! {
                biased;
                () = self.context.look_again.notified() => (),
                Ok(()) = votes.changed() => (),
                Ok(()) = metrics.changed(), if !settled => (),
                () = sleep(self.context.timing.heartbeat) => (),
            }
        }
    }

    /// `goal` is a commit index of the present leader's own, and when it was learnt.
    fn track_catching_up(&self, goal: &mut Option<(LogId, Instant)>) {
        let context = &self.context;
        let Some(floor) = context.recovery.floor() else { return };
        if self.caught_up.load(Ordering::Relaxed) {
            return;
        }
        if goal.is_none_or(|(_, learnt)| learnt.elapsed() > CAUGHT_UP_WITHIN) {
            let metrics = self.metrics.borrow_watched();
            let committed =
                metrics.cluster_committed.filter(|id| id.leader_id.term == metrics.current_term);
            *goal = committed.map(|id| (id, Instant::now()));
        }
        if goal.is_some_and(|(id, _)| context.applied() >= floor.last.max(Some(id))) {
            self.caught_up.store(true, Ordering::Relaxed);
        }
    }
}
