//! One replica's Raft, as a state machine: messages and the time go in, and messages come out.
//!
//! The `raft` library decides elections, replication and commits. It is never ticked: [`election`]
//! keeps the time, and [`members`] tells it the voters that the log names. Nothing here waits, or
//! touches a socket or a file. What it changes goes into the memory of the write-ahead log at once,
//! and the [engine](crate::engine) says when that has reached the disk.
//!
//! No lease is ever relied on, so a leader works over links of any length.

mod election;
mod inbox;
mod members;
mod message;
mod outbox;
mod pair;
mod requests;
mod rest;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use convoy_net::Address;
use raft::eraftpb;
use raft::{Raft, StateRole};
use tokio::time::Instant;

use self::election::Election;
pub(crate) use self::message::Message;
use self::message::Sender;
pub(crate) use self::outbox::Errand;
use self::pair::Absence;
pub(crate) use self::pair::Finding;
use self::requests::Requests;
pub use self::rest::REST_PERIOD;
use self::storage::{Storage, from_raft, node_id, raft_id};
use crate::entry::{LogId, Membership, Payload};
use crate::incarnations::Incarnation;
use crate::recovery::Floor;
use crate::{GroupId, Members, NodeId, Store, Timing};

/// How much one message carries to a follower, unless a single entry is larger.
const APPEND_BYTES_MAX: u64 = 4 << 20;
/// How many appends may be on their way to one follower.
const APPENDS_IN_FLIGHT_MAX: usize = 256;

/// What is known of another replica.
struct Peer {
    address: Address,
    /// From its last answer to this replica.
    said: Sender,
    answered: Option<Instant>,
    /// The digest of its roll of incarnations, from its last message.
    roll_digest: u64,
    /// Whether an append is on its way to it beside the stream.
    has_errand: bool,
}

/// Changes that are on their way to the disk, and the messages that promise them.
struct Write {
    /// The engine's number for the sync that covers them.
    sync: u64,
    term: u64,
    last: LogId,
    held: Vec<eraftpb::Message>,
}

pub(crate) struct Group {
    id: GroupId,
    node: NodeId,
    incarnation: Incarnation,
    /// With the slack in it.
    timing: Timing,
    slack: Duration,
    leaders_slack: Duration,
    /// Whether the leader's last message was of [bulk](Sender::is_bulk).
    is_sent_bulk: bool,
    store: Arc<Store>,
    raft: Raft<Storage>,
    /// `None` while the replica recovers, and takes no part.
    pub floor: Option<Floor>,
    /// Set while a snapshot is being installed, when no entry is taken.
    pub is_installing: bool,
    /// How the state machine stands, for the leader to know.
    pub current: bool,
    pub applied: LogId,
    membership: Membership,
    /// The index of the entry that set the membership, or 0 if a checkpoint covers it.
    membership_index: u64,
    /// The log's newest membership, and the one that is in use instead.
    overruled: Option<(Membership, Membership)>,
    absence: Option<Absence>,
    /// Until when a change of voters has the say over the pair.
    moving_until: Instant,
    voters: Arc<Members>,
    peers: BTreeMap<NodeId, Peer>,
    election: Election,
    is_resting: bool,
    /// When it last ended a rest, as the leader.
    woke_at: Option<Instant>,
    requests: Requests,
    /// The present leader's commit index, if it has one in its own term.
    cluster_committed: u64,
    /// The term and vote that the log has been given.
    staged_vote: (u64, u64),
    /// The latest term that is on disk.
    synced_term: u64,
    /// Whether the log has been given anything since the last [`Self::flush`].
    is_staged: bool,
    writes: VecDeque<Write>,
    /// Whether it has had a request or a message, or applied an entry, since the engine's last visit.
    pub has_news: bool,
}

fn open_raft(store: &Arc<Store>, group: GroupId) -> Raft<Storage> {
    let storage = Storage { store: store.clone(), group };
    let config = raft::Config {
        applied: storage.checkpointed().index,
        max_size_per_msg: APPEND_BYTES_MAX,
        max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
        pre_vote: true,
        skip_bcast_commit: true,
        batch_append: false,
        ..raft::Config::new(raft_id(store.node_id()))
    };
    let unheard = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, storage, &unheard).expect("the settings are valid")
}

impl Group {
    /// All that the log holds of the group must be on disk.
    pub fn open(store: Arc<Store>, id: GroupId, timing: Timing, now: Instant) -> Self {
        let raft = open_raft(&store, id);
        let mut group = Self {
            id,
            node: store.node_id(),
            incarnation: store.incarnate(id),
            timing,
            slack: Duration::ZERO,
            leaders_slack: Duration::ZERO,
            is_sent_bulk: false,
            store,
            floor: None,
            is_installing: false,
            current: false,
            applied: LogId::default(),
            membership: Membership::default(),
            membership_index: 0,
            overruled: None,
            absence: None,
            moving_until: now,
            voters: Arc::default(),
            peers: BTreeMap::new(),
            election: Election::new(now),
            is_resting: false,
            woke_at: None,
            requests: Requests::default(),
            cluster_committed: 0,
            staged_vote: (raft.term, raft.vote),
            synced_term: raft.term,
            is_staged: false,
            writes: VecDeque::new(),
            has_news: true,
            raft,
        };
        group.read_membership();
        group
    }

    /// Whether the engine must visit it, now that the sync with this number has ended.
    pub fn take_news(&mut self, synced: u64) -> bool {
        std::mem::take(&mut self.has_news)
            || self.is_staged
            || !self.raft.msgs.is_empty()
            || self.writes.front().is_some_and(|write| write.sync <= synced)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// The last entry that may be applied.
    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// How far the group has committed, as far as the present leader has said. Otherwise 0.
    pub fn cluster_committed(&self) -> u64 {
        match self.is_leader() {
            true if self.raft.commit_to_current_term() => self.committed(),
            true => 0,
            false => self.cluster_committed,
        }
    }

    fn last(&self) -> LogId {
        LogId { term: self.raft.raft_log.last_term(), index: self.raft.raft_log.last_index() }
    }

    /// Ends the recovery, in the latest term that this replica may have voted in.
    pub fn recover(&mut self, floor: Floor, now: Instant) {
        if floor.term > self.raft.term {
            self.raft.become_follower(floor.term, raft::INVALID_ID);
        }
        self.floor = Some(floor);
        self.stage(now);
    }

    /// Whether a later incarnation of this replica is known.
    pub fn is_superseded(&self) -> bool {
        self.store.incarnations.latest(self.id, self.node) > self.incarnation
    }

    /// Makes sure that this incarnation is the latest that is known. Only a recovery may do so.
    pub fn outbid(&mut self) {
        if self.is_superseded() {
            self.incarnation = self.store.incarnate(self.id);
        }
    }

    /// Takes no more part until it has recovered anew, and withholds all that it was about to say.
    fn give_way(&mut self, now: Instant) {
        tracing::warn!(group = self.id, "another process has run under this node's ID");
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.raft.msgs.clear();
        self.writes.iter_mut().for_each(|write| write.held.clear());
        self.requests.end_term();
        self.election.desert(now);
        self.floor = None;
    }

    fn step(&mut self, message: eraftpb::Message, now: Instant) {
        // The only error is for a proposal, and those do not come this way.
        drop(self.raft.step(message));
        self.stage(now);
    }

    /// Hands the log whatever Raft has changed.
    fn stage(&mut self, now: Instant) {
        let (wal, vote) = (&self.store.wal, (self.raft.term, self.raft.vote));
        if vote != self.staged_vote {
            wal.edit(self.id, |head| (head.term, head.vote) = (vote.0, node_id(vote.1)));
            if vote.0 != self.staged_vote.0 {
                self.cluster_committed = 0;
                self.requests.end_term();
            }
            self.election.note_vote(vote.1 != raft::INVALID_ID, now, self.timing);
            (self.staged_vote, self.is_staged) = (vote, true);
        }
        let entries = self.raft.raft_log.unstable_entries().iter().map(from_raft);
        let entries: Vec<_> = entries.map(|entry| entry.expect("it is new")).collect();
        let Some((first, last)) = entries.first().zip(entries.last()).map(|(a, b)| (a.id, b.id))
        else {
            return;
        };
        let changes_members = first.index <= self.membership_index
            || entries.iter().any(|entry| matches!(entry.payload, Payload::Membership(_)));
        wal.append(self.id, entries);
        self.raft.raft_log.stable_entries(last.index, last.term);
        self.is_staged = true;
        if changes_members {
            self.read_membership();
        }
    }

    /// Takes note that the sync with this number, and all before it, have ended. Returns the
    /// messages that waited for them.
    fn note_synced(&mut self, sync: u64, now: Instant) -> Vec<eraftpb::Message> {
        let mut released = Vec::new();
        while let Some(write) = self.writes.pop_front_if(|write| write.sync <= sync) {
            self.raft.on_persist_entries(write.last.index, write.last.term);
            self.synced_term = write.term;
            released.extend(write.held);
        }
        if self.writes.is_empty() && !self.is_staged {
            self.election.note_synced(now, self.timing);
        }
        // The library asks what is applied only to find changes of members, which it never sees.
        let log = &self.raft.raft_log;
        let settled = log.committed.min(log.persisted);
        if settled > log.applied {
            self.raft.commit_apply(settled);
        }
        released
    }

    /// Cuts off the front of the log, as far as it may be, up to an entry that is checkpointed.
    pub fn purge(&mut self, through: u64) {
        let (wal, index) = (&self.store.wal, through.min(self.raft.raft_log.applied));
        if let Some(term) = wal.term_at(self.id, index)
            && index > wal.head(self.id).purged.index
        {
            wal.edit(self.id, |head| head.purged = LogId { term, index });
            self.is_staged = true;
        }
    }

    /// Whether a leader's snapshot is needed to get past an entry. If the log has that entry, it is
    /// committed instead.
    pub fn needs_snapshot(&mut self, through: LogId) -> bool {
        let log = &mut self.raft.raft_log;
        if through.index > log.committed && log.match_term(through.index, through.term) {
            log.commit_to(through.index);
        }
        through.index > log.committed && !self.is_leader()
    }

    /// Goes on from the checkpoint on disk, in place of the whole log.
    pub fn restart_from_checkpoint(&mut self) {
        let leader = self.raft.leader_id;
        self.store.fit_log_to_checkpoint(self.id);
        self.raft = open_raft(&self.store, self.id);
        self.raft.become_follower(self.raft.term, leader);
        self.is_staged = true;
        self.read_membership();
    }
}
