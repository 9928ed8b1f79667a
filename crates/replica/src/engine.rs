//! The one loop that drives all of a node's groups.
//!
//! Proposals and arriving messages change their group at once, and wake the loop. Each turn then
//! gathers what the groups have to say and to store. So all groups share one envelope to each peer,
//! one fsync and one timer, and the cost of replication follows the turns, not the entries.
//!
//! A packet or a wake-up costs more than what it carries. So heartbeats leave with bulk when there is
//! any, and their answers with those that wait for the disk.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use convoy_net::{Address, Network};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use crate::group::Message;
use crate::group_commit::GroupCommit;
use crate::{GroupId, NodeId, REST_PERIOD, Replica, Store, Timing};

pub(crate) struct Engine {
    pub store: Arc<Store>,
    pub network: Arc<dyn Network>,
    pub timing: Timing,
    /// What is added to the silence that groups bear.
    pub slack: Mutex<Duration>,
    pub replicas: Mutex<BTreeMap<GroupId, Arc<Replica>>>,
    /// Tells the loop that some group may have something to do.
    pub wake: Arc<Notify>,
    /// The same, after a proposal, a message or a sync. Only the groups that have had one are visited.
    pub nudge: Arc<Notify>,
    /// Whether bulk has been proposed since the last turn.
    pub has_bulk: Arc<AtomicBool>,
    /// Whether other voters should stand first.
    pub is_reluctant: AtomicBool,
    /// Whether the groups that are led here may rest.
    pub may_rest: AtomicBool,
    /// The number of the latest sync that has ended.
    synced: Arc<AtomicU64>,
}

/// What one turn has for one peer, and a replica that can send it.
type Envelopes = BTreeMap<NodeId, (Arc<Replica>, Address, Vec<Message>)>;

/// What one turn leaves to the next.
#[derive(Default)]
struct Pending {
    /// The number of the latest sync that has begun.
    syncs: u64,
    commit: GroupCommit,
    envelopes: Envelopes,
}

impl Engine {
    pub fn new(store: Arc<Store>, network: Arc<dyn Network>, timing: Timing) -> Self {
        let (slack, replicas, wake, nudge, is_reluctant, may_rest, synced) = Default::default();
        Self {
            store,
            network,
            timing,
            slack,
            replicas,
            wake,
            nudge,
            has_bulk: Arc::default(),
            is_reluctant,
            may_rest,
            synced,
        }
    }

    pub fn replica(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.replicas.lock().get(&group).cloned()
    }

    pub async fn run(self: Arc<Self>) {
        let (mut next_tick, mut pending) = (Instant::now(), Pending::default());
        let (mut rest_ends, mut rides_from) = (next_tick, next_tick);
        let mut timer = pin!(sleep_until(next_tick));
        // Of all groups. A turn that visits only some can bring an election nearer, but not put one off.
        let (mut due, mut is_still) = (None, false);
        loop {
            let is_nudge = tokio::select! {
                biased;
                () = &mut timer => false,
                () = self.wake.notified() => false,
                () = self.nudge.notified() => true,
            };
            // Whatever else is ready to run may have more for this turn.
            tokio::task::yield_now().await;
            let now = Instant::now();
            let slack = *self.slack.lock();
            let timing = self.timing.with_slack(slack);
            // Bulk comes about once a heartbeat. The timer gives the next a moment, or it would always win.
            let gap_max = timing.heartbeat + self.timing.stagger / 4;
            let mut late = now.checked_duration_since(next_tick);
            if self.has_bulk.swap(false, Ordering::Relaxed) && now >= rides_from {
                late.get_or_insert_default();
                (next_tick, rides_from) = (now + gap_max, now + timing.heartbeat * 3 / 4);
            } else if late.is_some() {
                next_tick = now + timing.heartbeat;
            }
            let tick = late.map(|late| late.saturating_sub(self.timing.stagger));
            let is_rest_over = now >= rest_ends;
            if is_rest_over {
                rest_ends = self.store.next_multiple(REST_PERIOD);
            }
            let visits_all = !is_nudge || tick.is_some() || now >= timer.deadline();
            let (soonest, are_still) =
                self.turn(&mut pending, tick, slack, is_rest_over, visits_all, now);
            due = soonest.into_iter().chain(due.filter(|_| !visits_all)).min();
            is_still = are_still && (is_still || visits_all);
            next_tick = if is_still { rest_ends } else { next_tick.min(now + gap_max) };
            let dues = due.into_iter().chain(pending.commit.due());
            let due = dues.fold(next_tick.min(rest_ends), Instant::min);
            if due != timer.deadline() {
                timer.as_mut().reset(due);
            }
        }
    }

    /// `tick` is set once a heartbeat, to the time that the process has lost. Returns when the next
    /// election is due, and whether every group can do without ticks, of those that it has visited.
    fn turn(
        &self,
        pending: &mut Pending,
        tick: Option<Duration>,
        slack: Duration,
        is_rest_over: bool,
        visits_all: bool,
        now: Instant,
    ) -> (Option<Instant>, bool) {
        let (may_rest, mut is_still) = (self.may_rest.load(Ordering::Relaxed), true);
        let replicas = Vec::from_iter(self.replicas.lock().values().cloned());
        let (synced, is_reluctant) =
            (self.synced.load(Ordering::Acquire), self.is_reluctant.load(Ordering::Relaxed));
        let (Pending { syncs, commit, envelopes }, mut dues) = (pending, Vec::new());
        for replica in &replicas {
            let mut group = replica.group.lock();
            // Under the lock, since a replica's log may be deleted as soon as it has stopped.
            if !(group.take_news(synced) || visits_all) || replica.context.stop.is_cancelled() {
                continue;
            }
            group.set_slack(self.timing, slack, now);
            if let Some(lost) = tick {
                group.tick(now, lost, |peer| self.network.silence(peer) == Duration::MAX);
            }
            if group.election_due(is_reluctant).is_some_and(|due| due <= now) {
                group.stand(now, is_reluctant);
            }
            group.review_rest(may_rest, is_rest_over, now);
            let mut output = group.flush(synced, *syncs + 1, now);
            dues.extend(group.election_due(is_reluctant));
            replica.publish(&mut group, now);
            is_still &= group.is_still();
            drop(group);
            if output.needs_sync {
                commit.need(output.bulk_of, now);
            }
            if replica.is_withdrawn() {
                output.messages.clear();
            }
            for (node, address, message) in output.messages {
                let new = || (replica.clone(), address, Vec::new());
                envelopes.entry(node).or_insert_with(new).2.push(message);
            }
            for (node, address, errand) in output.errands {
                replica.start_errand(node, address, errand);
            }
        }
        if commit.take_due(now) {
            *syncs += 1;
            self.start_sync(*syncs);
        }
        // A sync that hangs must not be taken for silence, so nothing waits past a tick, or without ticks.
        let may_wait = tick.is_none() && !is_still && (commit.due().is_some() || synced < *syncs);
        let leaves = |_: &NodeId, (_, _, messages): &mut (_, _, Vec<Message>)| {
            !may_wait || !messages.iter().all(Message::is_routine_answer)
        };
        for (node, (replica, address, messages)) in envelopes.extract_if(.., leaves) {
            if !replica.context.caller.tell((node, &address), messages) {
                replicas.iter().for_each(|it| it.group.lock().note_unreachable(node, now));
            }
        }
        (dues.into_iter().min(), is_still)
    }

    fn start_sync(&self, number: u64) {
        let (synced, nudge) = (self.synced.clone(), self.nudge.clone());
        // A failed write is the node's failure, and stops every group.
        self.store.wal.sync(move |outcome| {
            if outcome.is_ok() {
                synced.store(number, Ordering::Release);
                nudge.notify_one();
            }
        });
    }
}
