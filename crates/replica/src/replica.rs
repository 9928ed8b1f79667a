//! One node's member of one group: what its owner can ask of it, and the tasks behind it.

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::applier::{Applier, Install, save_checkpoints};
use crate::catching_up::CatchingUp;
use crate::engine::Engine;
use crate::entry::{Entry, LogId, Membership, Payload, term_apart};
use crate::group::Group;
use crate::recovery::Callers;
use crate::store::Knowledge;
use crate::wire::Caller;
use crate::{
    COMMAND_BYTES_MAX, Files, GroupId, Machine, Members, NodeId, ProposeError, ReplicaState, Store,
    Timing,
};

/// How many bytes of commands may await their outcome in one group. A larger one goes alone.
const PROPOSED_BYTES_MAX: usize = 64 << 20;
/// How far the node's own disk may fall behind what its followers have committed.
const UNSYNCED_BYTES_MAX: usize = 256 << 20;
/// Commands up to this size have a queue of their own, so bulk cannot crowd them out.
const SMALL_BYTES_MAX: usize = 256;
const SMALL_PROPOSALS_MAX: usize = 16_384;

/// What a replica's parts share.
pub(crate) struct Context {
    pub group: GroupId,
    pub timing: Timing,
    pub store: Arc<Store>,
    pub caller: Caller,
    pub files: Files,
    pub callers: Callers,
    pub stop: CancellationToken,
    /// Wakes the engine.
    pub wake: Arc<Notify>,
    pub nudge: Arc<Notify>,
    has_bulk: Arc<AtomicBool>,
    tasks: TaskTracker,
    /// How often the operator has vouched for the disk.
    pub trust: Arc<AtomicU64>,
}

impl Context {
    pub async fn open(
        engine: &Engine,
        caller: Caller,
        trust: Arc<AtomicU64>,
        stop: CancellationToken,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            group: caller.group,
            timing: engine.timing,
            files: Files::open(engine.store.clone(), caller.clone()).await?,
            store: engine.store.clone(),
            caller,
            callers: Callers::default(),
            stop,
            wake: engine.wake.clone(),
            nudge: engine.nudge.clone(),
            has_bulk: engine.has_bulk.clone(),
            tasks: TaskTracker::new(),
            trust,
        }))
    }

    /// Whether the operator vouches for the disk. That cannot cover a log that was deleted.
    pub fn is_trusted(&self) -> bool {
        let is_whole = |known: Knowledge| known.forgotten <= known.last;
        self.trust.load(Ordering::Relaxed) > 0 && is_whole(self.store.knowledge(self.group))
    }

    /// Fails the node, unless the replica was being stopped anyway.
    pub fn fail(&self, cause: impl Display) {
        if !self.stop.is_cancelled() {
            self.store.failure.raise(format!("group {} has stopped: {cause}", self.group));
        }
    }

    /// Runs a task until it ends or the replica stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    /// Writes the first entry, which is the same on every founder, and holds no election. Founding
    /// again is therefore no worse than restarting from an old disk, which `recovery` handles.
    fn found(&self, founders: Members) {
        // Founders who disagree must not take each other's first entry for their own.
        let term = term_apart(&founders);
        let payload = Payload::Membership(Membership::of(founders));
        self.store.wal.edit(self.group, |head| head.term = head.term.max(term));
        self.store.wal.append(self.group, [Entry { id: LogId { term, index: 1 }, payload }]);
    }
}

pub struct Replica {
    pub(crate) context: Arc<Context>,
    pub(crate) group: Mutex<Group>,
    /// Wakes the applier.
    pub(crate) committed: Notify,
    /// Tells that the leader misses a voter.
    pub(crate) missed: Notify,
    /// Tells that the group has no floor.
    pub(crate) unrecovered: Notify,
    /// Whether the last survey since the recovery found no log that reaches the floor.
    pub(crate) is_floor_out_of_reach: AtomicBool,
    pub(crate) installs: mpsc::Sender<Install>,
    /// The state as of the engine's last turn, without `applied`.
    states: watch::Sender<ReplicaState>,
    applied: AtomicU64,
    /// Whether it is current but for its files, which can change between turns.
    has_caught_up: AtomicBool,
    is_withdrawn: AtomicBool,
    was_applied: Notify,
    catching_up: Mutex<CatchingUp>,
    reconfiguring: tokio::sync::Mutex<()>,
    proposed_bytes: Semaphore,
    small_proposals: Semaphore,
}

impl Replica {
    /// Returns once the machine has been restored from the last checkpoint.
    pub(crate) async fn start(
        context: Arc<Context>,
        machine: Arc<dyn Machine>,
        founders: Option<Members>,
        is_younger: bool,
    ) -> io::Result<Arc<Self>> {
        let Context { group, store, caller, timing, .. } = &*context;
        store.fit_log_to_checkpoint(*group);
        let head = store.wal.head(*group);
        let is_blank = head.last == 0 && head.life == 0;
        let founders = founders.filter(|founders| is_blank && founders.contains_key(&caller.node));
        let founded_now = founders.map(|founders| context.found(founders)).is_some();
        store.wal.synced().await?;

        let group = Group::open(store.clone(), *group, *timing, Instant::now());
        let (installs, to_install) = mpsc::channel(1);
        let replica = Arc::new(Self {
            context: context.clone(),
            group: Mutex::new(group),
            committed: Notify::new(),
            missed: Notify::new(),
            unrecovered: Notify::new(),
            is_floor_out_of_reach: AtomicBool::new(false),
            installs,
            states: watch::Sender::default(),
            applied: AtomicU64::new(0),
            has_caught_up: AtomicBool::new(false),
            is_withdrawn: AtomicBool::new(false),
            was_applied: Notify::new(),
            catching_up: Mutex::default(),
            reconfiguring: tokio::sync::Mutex::default(),
            proposed_bytes: Semaphore::new(PROPOSED_BYTES_MAX),
            small_proposals: Semaphore::new(SMALL_PROPOSALS_MAX),
        });
        let (mut applier, jobs) = Applier::new(replica.clone(), machine);
        if let Some(manifest) = context.files.manifest() {
            let restored = context.stop.run_until_cancelled(applier.restore(&manifest)).await;
            let restored = restored.unwrap_or(Err(io::Error::other("the replica has stopped")));
            restored.inspect_err(|error| context.fail(error))?;
        }
        replica.publish(&mut replica.group.lock(), Instant::now());
        replica.keep_running(applier.run(to_install));
        replica.keep_running(save_checkpoints(replica.clone(), jobs));
        context.tasks.spawn(replica.clone().run(founded_now, is_younger));
        context.tasks.close();
        Ok(replica)
    }

    /// Runs a task whose failure is the node's.
    fn keep_running(&self, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        let context = self.context.clone();
        self.context.spawn(async move { task.await.unwrap_or_else(|error| context.fail(error)) });
    }

    async fn run(self: Arc<Self>, founded_now: bool, is_younger: bool) {
        let work = async {
            futures::join!(
                self.keep_recovered(founded_now, is_younger),
                self.look_after_the_absent(),
                self.context.files.scrub()
            )
        };
        self.context.stop.run_until_cancelled(work).await;
        self.states.send_replace(ReplicaState { applied: 0, ..self.state() });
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
        // A turn of the engine or a message may still be changing the log.
        drop(self.group.lock());
    }

    /// Changes the group, and has the engine act on it.
    fn ask<T>(
        &self,
        request: impl FnOnce(&mut Group, Instant) -> Result<T, ProposeError>,
    ) -> Result<T, ProposeError> {
        let mut group = self.group.lock();
        if self.context.stop.is_cancelled() {
            return Err(ProposeError::NotLeader(None));
        }
        let outcome = request(&mut group, Instant::now())?;
        group.has_news = true;
        self.context.nudge.notify_one();
        Ok(outcome)
    }

    /// Puts a command in the log. `Ok` means that it is fsynced on a majority and applied here, and
    /// holds the machine's reply. Dropping the future does not withdraw the command.
    pub async fn propose(&self, command: Bytes) -> Result<Bytes, ProposeError> {
        self.submit(command, true).await
    }

    /// Like [`Replica::propose`], with half the messages: followers hear that the command is
    /// committed only with the next command or heartbeat.
    pub async fn propose_bulk(&self, command: Bytes) -> Result<Bytes, ProposeError> {
        self.submit(command, false).await
    }

    async fn submit(&self, command: Bytes, is_urgent: bool) -> Result<Bytes, ProposeError> {
        if command.len() > COMMAND_BYTES_MAX {
            return Err(ProposeError::TooLarge);
        }
        let room = if command.len() <= SMALL_BYTES_MAX {
            self.small_proposals.try_acquire()
        } else if self.context.store.wal.unsynced_bytes() > UNSYNCED_BYTES_MAX {
            return Err(ProposeError::Busy);
        } else {
            self.proposed_bytes.try_acquire_many(command.len().min(PROPOSED_BYTES_MAX) as u32)
        };
        let _room = room.map_err(|_| ProposeError::Busy)?;
        let reply = self.ask(|group, now| {
            let reply = group.propose(Payload::Command(command), is_urgent, now)?;
            self.context.has_bulk.fetch_or(!is_urgent, Ordering::Relaxed);
            Ok(reply)
        })?;
        let reply = self.context.stop.run_until_cancelled(reply).await;
        reply.and_then(Result::ok).ok_or(ProposeError::Unknown)
    }

    /// Has a majority confirm that this replica leads. Returns the term, and the commit index at
    /// the time of the call.
    pub(crate) async fn confirm(&self) -> Result<LogId, ProposeError> {
        let confirmed = self.ask(|group, now| group.confirm(now))?;
        let confirmed = self.context.stop.run_until_cancelled(confirmed).await;
        confirmed.and_then(Result::ok).ok_or_else(|| self.not_leader())
    }

    /// Succeeds only if the machine holds every command whose proposer has had its reply. Unlike
    /// [`Self::read_barrier`], it does not wait for the machine to apply any other.
    pub async fn confirm_lead(&self) -> Result<(), ProposeError> {
        let (term, state) = (self.confirm().await?.term, self.state());
        if state.leading && state.term == term { Ok(()) } else { Err(self.not_leader()) }
    }

    /// Returns once the machine holds every command that was acknowledged, anywhere, before the
    /// call. It asks a majority, and relies on no clock.
    pub async fn read_barrier(&self) -> Result<(), ProposeError> {
        let committed = self.confirm().await?.index;
        loop {
            let was_applied = self.was_applied.notified();
            if self.applied.load(Ordering::Acquire) >= committed {
                return Ok(());
            }
            let waited = self.context.stop.run_until_cancelled(was_applied).await;
            waited.ok_or(ProposeError::NotLeader(None))?;
        }
    }

    fn not_leader(&self) -> ProposeError {
        let leader = self.state().leader;
        ProposeError::NotLeader(leader.filter(|node| *node != self.context.caller.node))
    }

    /// Makes `voters` the group's only members, at those addresses. It waits for as long as a
    /// newcomer takes to catch up, and fails if this replica stops leading. A leader that is not
    /// among them hands over halfway, and its heir completes the change.
    ///
    /// # Panics
    /// If `voters` is empty.
    pub async fn reconfigure(&self, voters: Members) -> Result<(), ProposeError> {
        assert!(!voters.is_empty(), "a group needs a voter");
        let _turn = self.reconfiguring.lock().await;
        let step = |group: &mut Group, now| match group.is_leading(now) {
            true => Ok(group.move_towards(&voters, now)),
            false => Err(group.not_leader(now)),
        };
        while !self.ask(step)? {
            sleep(self.context.timing.stagger).await;
        }
        Ok(())
    }

    /// For a follower that cannot wait: gives up on a leader that has been quiet for a third of the
    /// silence. The leader's next message undoes that, unless a majority has done the same.
    pub fn desert_quiet_leader(&self) {
        self.rouse(self.context.timing.silence);
        if self.group.lock().desert_quiet_leader(Instant::now()) {
            self.context.wake.notify_one();
        }
    }

    /// Has a follower give up on a resting leader, unless that answers within `patience`.
    pub fn rouse(&self, patience: Duration) {
        if self.group.lock().rouse(patience, Instant::now()) {
            self.context.wake.notify_one();
        }
    }

    /// Whether this replica leads, and that follower is current and keeps up.
    pub fn keeps_up(&self, follower: NodeId) -> bool {
        self.group.lock().keeps_up(follower, Instant::now())
    }

    /// The voters that have applied what this replica had a few seconds ago, as far as they have told it.
    /// Only a leader is told.
    pub fn voters_abreast(&self) -> Vec<NodeId> {
        let group = self.group.lock();
        group.voters_at(self.catching_up.lock().applied_earlier())
    }

    /// Passes the lead to another voter, and briefly waits for that to happen. It does nothing
    /// unless this replica leads and `to` is current and keeps up.
    pub async fn hand_over(&self, to: NodeId) {
        let (Context { timing, wake, .. }, began) = (&*self.context, Instant::now());
        let (term, mut states) = (self.state().term, self.states.subscribe());
        // No command is taken during the handover, so the heir must show that it is there.
        self.group.lock().send_heartbeats();
        wake.notify_one();
        while !(self.keeps_up(to) && self.group.lock().has_answered_since(to, began)) {
            if began.elapsed() > timing.silence {
                return;
            }
            sleep(timing.stagger / 4).await;
        }
        self.group.lock().hand_over(to, Instant::now());
        wake.notify_one();
        let moved = states.wait_for(|now| now.term > term && now.leader.is_some());
        drop(timeout(2 * timing.silence, moved).await);
    }

    /// A withdrawn replica neither hears its group nor speaks to it, so it stores nothing more.
    pub fn set_withdrawn(&self, is_withdrawn: bool) {
        self.is_withdrawn.store(is_withdrawn, Ordering::Relaxed);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn.load(Ordering::Relaxed)
    }

    pub fn state(&self) -> ReplicaState {
        let mut state = self.states.borrow().clone();
        state.applied = self.applied.load(Ordering::Acquire);
        state.current =
            self.has_caught_up.load(Ordering::Acquire) && self.context.files.is_complete();
        if self.context.stop.is_cancelled() {
            (state.leader, state.leading, state.current) = (None, false, false);
        }
        state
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

    /// How many entries the leader has committed that have yet to be applied here.
    pub fn backlog(&self) -> u64 {
        let group = self.group.lock();
        let committed = group.leader(Instant::now()).map_or(0, |_| group.cluster_committed());
        committed.saturating_sub(group.applied.index)
    }

    pub fn files(&self) -> Files {
        self.context.files.clone()
    }

    pub(crate) fn note_applied(&self, id: LogId, reply: Bytes) {
        self.applied.store(id.index, Ordering::Release);
        self.group.lock().note_applied(id, reply);
        self.was_applied.notify_waiters();
    }

    /// Tells the applier and the owner what has changed in the group.
    pub(crate) fn publish(&self, group: &mut Group, now: Instant) {
        if group.committed() > group.applied.index {
            self.committed.notify_one();
        }
        if group.missed_voter().is_some() {
            self.missed.notify_waiters();
        }
        if group.floor.is_none() {
            self.unrecovered.notify_one();
        }
        let has_caught_up = self.catching_up.lock().review(group, now);
        self.has_caught_up.store(has_caught_up, Ordering::Release);
        group.current = has_caught_up && self.context.files.is_complete();
        let state = ReplicaState {
            leader: group.leader(now),
            leading: group.is_leading(now),
            term: group.term(),
            voters: group.voters(),
            joint: group.is_joint(),
            recovering: group.floor.is_none(),
            current: group.current,
            applied: 0,
        };
        self.states.send_if_modified(|known| {
            if known.leader != state.leader {
                let (group, term) = (self.context.group, state.term);
                tracing::debug!(group, term, leader = state.leader, "leader changed");
            }
            let changed = *known != state;
            *known = state;
            changed
        });
    }
}
