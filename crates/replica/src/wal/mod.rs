//! One write-ahead log for all the groups on a node, so that one fsync serves them all.
//!
//! A change takes effect in memory at once and joins a queue, under one lock, so the disk sees
//! changes in the order that memory did. Whatever queues up during one fsync makes the next frame.
//! Memory holds an index of the live entries, and the commands of only the newest.
//!
//! There are two kinds of change: an entry, and a group's [`Head`], which says which of its entries
//! count. Every segment repeats all the heads, so a segment without live entries can be dropped.

mod end;
mod frame;
mod replay;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::frame::Record;
use self::frame::Segment;
use self::writer::Writer;
use crate::disk::offload;
use crate::entry::{Entry, LogId, Membership, Payload};
use crate::failure::Failure;
use crate::{Disk, DiskFile, GroupId, NodeId};

pub(crate) const FOLDER: &str = "data/wal";

/// Everything about a group's log but its entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub term: u64,
    /// Whom it has voted for in that term.
    pub vote: Option<NodeId>,
    /// The last entry that was cut off the front.
    pub purged: LogId,
    /// The index of the last entry.
    pub last: u64,
    /// How often the group was discarded here. Each life has a folder of its own.
    pub life: u32,
    /// The last entry that an earlier life held.
    pub forgotten: LogId,
}

/// What a group's log holds, in brief.
#[derive(Default)]
pub(crate) struct Summary {
    pub head: Head,
    pub last: LogId,
    /// The newest membership that is still in the log, and its index.
    pub membership: Option<(u64, Membership)>,
}

/// A segment, as far as it was written at some instant. Those bytes do not change while it is held.
pub(crate) struct Written {
    pub path: String,
    pub file: Arc<dyn DiskFile>,
    pub length: u64,
}

#[derive(Clone)]
struct Place {
    segment: Arc<Segment>,
    offset: u64,
    checksum: u64,
}

#[derive(Clone)]
struct Slot {
    /// Lacks its command.
    entry: Entry,
    length: usize,
    /// Present at least until `place` is.
    command: Option<Bytes>,
    place: Option<Place>,
}

#[derive(Default)]
struct GroupLog {
    head: Head,
    /// Every entry after `head.purged`, through `head.last`.
    slots: VecDeque<Slot>,
}

impl GroupLog {
    /// Where in `slots` an index is, or would be.
    fn position(&self, index: u64) -> Option<usize> {
        let first = self.slots.front()?.entry.id.index;
        index.checked_sub(first).map(|position| position as usize)
    }

    /// How many slots have a lower index.
    fn count_before(&self, index: u64) -> usize {
        self.position(index).map_or(0, |position| position.min(self.slots.len()))
    }

    fn set_head(&mut self, head: Head) {
        self.slots.truncate(self.count_before(head.last + 1));
        self.slots.drain(..self.count_before(head.purged.index + 1));
        self.head = head;
    }

    fn push(&mut self, slot: Slot) {
        assert_eq!(slot.entry.id.index, self.head.last + 1, "a log has no gaps");
        self.head.last += 1;
        self.slots.push_back(slot);
    }
}

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
struct State {
    groups: BTreeMap<GroupId, GroupLog>,
    queue: Vec<(Record, Bytes)>,
    waiting: Vec<Done>,
    /// Queued, or being written.
    unsynced_bytes: usize,
    writing: bool,
    closed: bool,
    /// The groups in which this node is the only voter.
    only_copies: BTreeSet<GroupId>,
    /// The synced entries whose commands are still in memory, oldest first.
    cached: VecDeque<(GroupId, LogId, usize)>,
    cached_bytes: usize,
}

impl State {
    fn slot(&mut self, group: GroupId, id: &LogId) -> Option<&mut Slot> {
        let log = self.groups.get_mut(&group)?;
        let slot = log.slots.get_mut(log.position(id.index)?)?;
        (slot.entry.id == *id).then_some(slot)
    }

    fn edit(&mut self, group: GroupId, change: impl FnOnce(&mut Head)) {
        let log = self.groups.entry(group).or_default();
        let mut head = log.head.clone();
        change(&mut head);
        log.set_head(head.clone());
        self.queue.push((Record::Head { group, head }, Bytes::new()));
    }

    fn queue_entry(&mut self, group: GroupId, entry: Entry, command: Bytes) {
        self.unsynced_bytes += command.len();
        let record = Record::Entry { group, entry, length: command.len(), checksum: 0 };
        self.queue.push((record, command));
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    segment_bytes: u64,
    cache_bytes: usize,
}

impl Limits {
    /// A simulated disk gets tiny limits, so that a short run fills segments and misses the cache.
    pub fn of(disk: &dyn Disk) -> Self {
        match disk.simulated_delay() {
            None => Self { segment_bytes: 64 << 20, cache_bytes: 16 << 20 },
            Some(_) => Self { segment_bytes: 32 << 10, cache_bytes: 16 << 10 },
        }
    }
}

pub(crate) struct Wal {
    disk: Arc<dyn Disk>,
    failure: Failure,
    limits: Limits,
    state: Mutex<State>,
    writer: Mutex<Writer>,
}

impl Wal {
    pub fn groups(&self) -> Vec<GroupId> {
        self.state.lock().groups.keys().copied().collect()
    }

    pub fn head(&self, group: GroupId) -> Head {
        self.state.lock().groups.get(&group).map(|log| log.head.clone()).unwrap_or_default()
    }

    pub fn summary(&self, group: GroupId) -> Summary {
        let state = self.state.lock();
        let Some(log) = state.groups.get(&group) else { return Summary::default() };
        let mut entries = log.slots.iter().rev().map(|slot| &slot.entry).peekable();
        let last = entries.peek().map_or(log.head.purged, |entry| entry.id);
        let membership = entries.find_map(|entry| match &entry.payload {
            Payload::Membership(membership) => Some((entry.id.index, membership.clone())),
            _ => None,
        });
        Summary { head: log.head.clone(), last, membership }
    }

    /// The log as it is on disk now. It blocks while a frame is being written.
    pub fn written(&self) -> Vec<Written> {
        let describe = |(segment, length): &(Arc<Segment>, u64)| Written {
            path: Segment::path(segment.number),
            file: segment.file.clone(),
            length: *length,
        };
        self.writer.lock().segments.iter().map(describe).collect()
    }

    /// Says whether no other node can give back what a group's log loses here.
    pub fn set_only_copy(&self, group: GroupId, is_only: bool) {
        let only_copies = &mut self.state.lock().only_copies;
        if is_only {
            only_copies.insert(group)
        } else {
            only_copies.remove(&group)
        };
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.state.lock().unsynced_bytes
    }

    /// The term of an entry that is in the log, or is the last one cut off its front.
    pub fn term_at(&self, group: GroupId, index: u64) -> Option<u64> {
        let state = self.state.lock();
        let Some(log) = state.groups.get(&group) else { return (index == 0).then_some(0) };
        let slot = log.position(index).and_then(|position| log.slots.get(position));
        let id = slot.map_or(log.head.purged, |slot| slot.entry.id);
        (id.index == index).then_some(id.term)
    }

    /// Changes a group's head. The change is durable after the next [`Wal::sync`].
    pub fn edit(&self, group: GroupId, change: impl FnOnce(&mut Head)) {
        self.state.lock().edit(group, change);
    }

    /// Adds entries, in place of any from their first index on. They can be read at once, and are
    /// durable after the next [`Wal::sync`].
    pub fn append(&self, group: GroupId, entries: impl IntoIterator<Item = Entry>) {
        let mut state = self.state.lock();
        for mut entry in entries {
            if state.groups.get(&group).is_some_and(|log| entry.id.index <= log.head.last) {
                state.edit(group, |head| head.last = entry.id.index - 1);
            }
            let command = entry.swap_command(Bytes::new());
            state.queue_entry(group, entry.clone(), command.clone());
            let slot = Slot { entry, length: command.len(), command: Some(command), place: None };
            state.groups.entry(group).or_default().push(slot);
        }
    }

    /// Waits until every change made so far is durable.
    pub async fn synced(self: &Arc<Self>) -> io::Result<()> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.sync(|result| drop(sender.send(result)));
        receiver.await.map_err(io::Error::other)?
    }

    /// Finishes the writes under way, and refuses any more.
    pub async fn close(self: &Arc<Self>) {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.sync(|result| drop(sender.send(result)));
        self.state.lock().closed = true;
        // A failed write has been reported as the node's failure.
        drop(receiver.await);
    }

    /// Starts to write every change made so far, and calls `done` once they are durable.
    pub fn sync(self: &Arc<Self>, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        let mut state = self.state.lock();
        if state.closed {
            drop(state);
            return done(Err(io::Error::other("the log is closed")));
        }
        if self.is_settled(&state) {
            drop(state);
            return done(self.failure.check());
        }
        state.waiting.push(Box::new(done));
        let idle = !std::mem::replace(&mut state.writing, true);
        drop(state);
        if idle {
            self.clone().start_writing();
        }
    }

    /// The slots in `range`, from the first on, as far as `bytes_max` allows but at least one.
    fn slots(&self, group: GroupId, range: Range<u64>, bytes_max: usize) -> Vec<Slot> {
        let state = self.state.lock();
        let Some(log) = state.groups.get(&group) else { return Vec::new() };
        let all = log.slots.range(log.count_before(range.start)..log.count_before(range.end));
        let (mut slots, mut bytes) = (Vec::new(), 0);
        for slot in all {
            bytes += slot.length;
            if bytes > bytes_max && !slots.is_empty() {
                break;
            }
            slots.push(slot.clone());
        }
        slots
    }

    /// Like [`Wal::read`], but never waits. Each entry comes with whether it has its command.
    pub fn peek(&self, group: GroupId, range: Range<u64>, bytes_max: usize) -> Vec<(Entry, bool)> {
        let fill = |Slot { mut entry, command, length, .. }| {
            let is_whole = length == 0 || command.is_some();
            entry.swap_command(command.unwrap_or_default());
            (entry, is_whole)
        };
        self.slots(group, range, bytes_max).into_iter().map(fill).collect()
    }

    /// The entries in `range`, from the first on, as far as `bytes_max` allows but at least one.
    pub async fn read(
        &self,
        group: GroupId,
        range: Range<u64>,
        bytes_max: usize,
    ) -> io::Result<Vec<Entry>> {
        let slots = self.slots(group, range, bytes_max);
        let all_cached = slots.iter().all(|slot| slot.command.is_some());
        let load = move || slots.into_iter().map(Slot::load).collect::<io::Result<_>>();
        if all_cached {
            return load();
        }
        let entries = offload(&self.disk, |_| load()).await;
        entries.inspect_err(|error| self.failure.raise(format!("cannot read the log: {error}")))
    }
}

impl Slot {
    fn read_command(&self) -> io::Result<Bytes> {
        match (&self.command, &self.place) {
            (Some(command), _) => Ok(command.clone()),
            (None, Some(place)) => place.read(self.length),
            (None, None) => unreachable!("a command leaves memory only once it is on disk"),
        }
    }

    fn load(mut self) -> io::Result<Entry> {
        let command = self.read_command()?;
        self.entry.swap_command(command);
        Ok(self.entry)
    }
}
