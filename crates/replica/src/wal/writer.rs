//! Drains the queue to disk, and keeps the log's size in proportion to its live entries.
//!
//! Segments are dropped oldest first, when a new one is begun. A quiet group, which seldom cuts
//! its log, would pin them all, so its entries are copied forward once much of the log is dead.
//!
//! A dropped segment's file is kept as a *spare*, and a later segment is written over it. Such a
//! write needs no new pages or blocks, and its fsync no commit of the file system's journal.
//!
//! Dead entries may hold what has been erased, and a small fleet takes months to write over them. So
//! now and then a *sweep* begins a segment in a new file. No earlier file is used again, the next
//! sweep copies forward what still lives in them, and the one after that finds them all dead.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::frame::{Frame, Record, Segment};
use super::{Done, FOLDER, Place, Slot, State, Wal, end};
use crate::{Disk, DiskFile, GroupId, NodeId};

/// How many segments' worth of dead entries is never worth copying for.
const SLACK_SEGMENTS: u64 = 2;
const SWEEP_GAP: Duration = Duration::from_secs(20 * 60);

pub(super) const SPARES: [&str; 2] = ["data/wal/spare-0", "data/wal/spare-1"];

pub(super) struct Writer {
    pub node: NodeId,
    /// Oldest first, each with the end of its frames.
    pub segments: VecDeque<(Arc<Segment>, u64)>,
    /// The files at the first so many of [`SPARES`].
    spares: Vec<Arc<dyn DiskFile>>,
    /// The note of the log's [`end`].
    end: Arc<dyn DiskFile>,
    sweep_due: Instant,
    /// The last segment before each of the last two sweeps, the earlier first.
    swept: [Option<u64>; 2],
}

impl Writer {
    pub fn new(
        disk: &dyn Disk,
        node: NodeId,
        segments: VecDeque<(Arc<Segment>, u64)>,
    ) -> io::Result<Self> {
        let (end, sweep_due) = (end::open(disk)?, Instant::now() + SWEEP_GAP);
        Ok(Self { node, segments, spares: Vec::new(), end, sweep_due, swept: [None; 2] })
    }

    fn is_sweep_due(&self) -> bool {
        self.sweep_due <= Instant::now()
    }

    fn needs_segment(&self, bytes_max: u64) -> bool {
        self.is_sweep_due() || self.segments.back().is_some_and(|(_, length)| *length >= bytes_max)
    }
}

pub(super) struct Batch {
    records: Vec<(Record, Bytes)>,
    waiting: Vec<Done>,
    /// If the batch begins a segment: the live bytes in the earlier ones, by their number.
    pub live_bytes: Option<BTreeMap<u64, u64>>,
}

impl State {
    fn placed(&self) -> impl Iterator<Item = (GroupId, &Slot, u64)> {
        self.groups.iter().flat_map(|(&group, log)| {
            let placed = move |slot| Some((group, slot, Slot::segment_number(slot)?));
            log.slots.iter().filter_map(placed)
        })
    }

    /// Empties the queue. Once the batch is written, the disk is as memory is now.
    pub(super) fn take_batch(&mut self, begin_segment: bool) -> Batch {
        let mut records = take(&mut self.queue);
        let live_bytes = begin_segment.then(|| {
            for (&group, log) in &self.groups {
                records.push((Record::Head { group, head: log.head.clone() }, Bytes::new()));
            }
            let mut live_bytes = BTreeMap::new();
            for (_, slot, segment) in self.placed() {
                *live_bytes.entry(segment).or_default() += slot.length as u64;
            }
            live_bytes
        });
        Batch { records, waiting: take(&mut self.waiting), live_bytes }
    }

    /// Notes where a frame's entries went, and lets the oldest commands leave memory.
    fn place(&mut self, segment: &Arc<Segment>, frame: Frame, cache_bytes: usize) {
        for (record, offset) in frame.records {
            let Record::Entry { group, entry, length, checksum } = record else { continue };
            self.unsynced_bytes -= length;
            let Some(slot) = self.slot(group, &entry.id) else { continue };
            slot.place = Some(Place { segment: segment.clone(), offset, checksum });
            self.cached.push_back((group, entry.id, length + size_of::<Slot>()));
            self.cached_bytes += length + size_of::<Slot>();
        }
        while self.cached_bytes > cache_bytes {
            let Some((group, id, bytes)) = self.cached.pop_front() else { break };
            self.cached_bytes -= bytes;
            if let Some(slot) = self.slot(group, &id).filter(|slot| slot.place.is_some()) {
                slot.command = None;
            }
        }
    }
}

impl Slot {
    fn segment_number(&self) -> Option<u64> {
        Some(self.place.as_ref()?.segment.number)
    }
}

impl Wal {
    /// Writes batches until none is left. At most one such loop runs at a time.
    pub(super) fn start_writing(self: Arc<Self>) {
        if self.disk.simulated_delay().is_none() {
            tokio::task::spawn_blocking(move || {
                while let Some(batch) = self.next_batch() {
                    self.settle(batch);
                }
            });
            return;
        }
        tokio::spawn(async move {
            while let Some(batch) = self.next_batch() {
                tokio::time::sleep(self.disk.simulated_delay().unwrap_or_default()).await;
                self.settle(batch);
            }
        });
    }

    /// Whether a sync would have nothing to do, so that no thread need wake for it. A simulated disk
    /// takes its time even then, or a slow one would look prompt between two writes.
    pub(super) fn is_settled(&self, state: &State) -> bool {
        let is_idle = !state.writing && state.queue.is_empty();
        is_idle
            && self.disk.simulated_delay().is_none()
            && self.writer.try_lock().is_some_and(|it| !it.needs_segment(self.limits.segment_bytes))
    }

    fn next_batch(&self) -> Option<Batch> {
        let needs_segment = self.writer.lock().needs_segment(self.limits.segment_bytes);
        let mut state = self.state.lock();
        state.writing = !state.waiting.is_empty();
        state.writing.then(|| state.take_batch(needs_segment))
    }

    /// After one failed write or sync nothing is known about the file, so all later ones fail too.
    fn settle(&self, mut batch: Batch) {
        let waiting = take(&mut batch.waiting);
        let live_bytes = batch.live_bytes.clone();
        let report = |result: io::Result<()>| {
            if let Err(error) = result {
                self.failure.raise(format!("cannot write the log: {error}"));
            }
        };
        report(self.failure.check().and_then(|()| self.write(batch)));
        for done in waiting {
            done(self.failure.check());
        }
        if let Some(live_bytes) = live_bytes {
            report(self.failure.check().and_then(|()| self.collect(&live_bytes)));
        }
    }

    pub(super) fn write(&self, Batch { mut records, live_bytes, .. }: Batch) -> io::Result<()> {
        let mut writer = self.writer.lock();
        if live_bytes.is_some() {
            if writer.is_sweep_due() {
                self.sweep(&mut writer)?;
            }
            let last = writer.segments.back();
            let (number, previous_length) = last.map_or((0, 0), |(s, end)| (s.number + 1, *end));
            let file = if let Some(spare) = writer.spares.pop() {
                self.disk.rename(SPARES[writer.spares.len()], &Segment::path(number))?;
                spare
            } else {
                self.disk.create(&Segment::path(number))?
            };
            self.disk.sync_folder(FOLDER)?;
            let segment = Segment { node: writer.node, number, reused_bytes: file.size()?, file };
            writer.segments.push_back((Arc::new(segment), 0));
            records.insert(0, (Record::Start { previous_length }, Bytes::new()));
        }
        if records.is_empty() {
            return Ok(());
        }
        let Writer { node, segments, end, .. } = &mut *writer;
        let (segment, length) = segments.back_mut().expect("opening begins a segment");
        let frame = segment.write(*length, records)?;
        *length = frame.end;
        end::write(&**end, *node, (segment.number, frame.end))?;
        if !self.state.lock().only_copies.is_empty() {
            end.sync()?;
        }
        self.state.lock().place(segment, frame, self.limits.cache_bytes);
        Ok(())
    }

    fn sweep(&self, writer: &mut Writer) -> io::Result<()> {
        writer.swept = [writer.swept[1], writer.segments.back().map(|(last, _)| last.number)];
        writer.sweep_due = Instant::now() + SWEEP_GAP;
        SPARES[..writer.spares.len()].iter().try_for_each(|path| self.disk.remove(path))?;
        self.release(take(&mut writer.spares));
        Ok(())
    }

    /// Drops the dead segments at the front, and queues copies of what pins the next ones.
    pub(super) fn collect(&self, live_bytes: &BTreeMap<u64, u64>) -> io::Result<()> {
        let Writer { segments, spares, swept, .. } = &mut *self.writer.lock();
        while segments.len() > 1 && !live_bytes.contains_key(&segments[0].0.number) {
            let (dead, path) = (&segments[0].0, Segment::path(segments[0].0.number));
            // A read or a backup may still hold it.
            let is_free = Arc::strong_count(dead) == 1 && Arc::strong_count(&dead.file) == 1;
            let is_swept = Some(dead.number) <= swept[1];
            if let Some(spare) = SPARES.get(spares.len()).filter(|_| is_free && !is_swept) {
                self.disk.rename(&path, spare)?;
                spares.push(dead.file.clone());
            } else {
                self.disk.remove(&path)?;
            }
            // One at a time, so that a power cut cannot leave a gap.
            self.disk.sync_folder(FOLDER)?;
            self.release(segments.pop_front());
        }
        let allowed =
            live_bytes.values().sum::<u64>() * 7 / 4 + SLACK_SEGMENTS * self.limits.segment_bytes;
        let mut kept_bytes = 0;
        let newest_surplus = segments.iter().rev().skip(1).find(|(_, length)| {
            // Each restart adds a segment, however little was written.
            kept_bytes += (*length).max(self.limits.segment_bytes / 16);
            kept_bytes > allowed
        });
        let overdue = swept[0].filter(|last| segments[0].0.number <= *last);
        let through = newest_surplus.map(|(segment, _)| segment.number).max(overdue);
        through.map_or(Ok(()), |number| self.copy_forward(number))
    }

    /// Closing a deleted file frees its blocks, which takes too long to make commits wait for it.
    fn release(&self, segment: impl Send + 'static) {
        if let (None, Ok(runtime)) = (self.disk.simulated_delay(), Handle::try_current()) {
            runtime.spawn_blocking(move || drop(segment));
        }
    }

    /// Copies the oldest live entries, a quarter of a segment at most, to keep the pause short.
    fn copy_forward(&self, through_segment: u64) -> io::Result<()> {
        let mut old: Vec<_> = (self.state.lock().placed())
            .filter(|(_, _, segment)| *segment <= through_segment)
            .map(|(group, slot, segment)| (segment, group, slot.clone()))
            .collect();
        old.sort_by_key(|(segment, ..)| *segment);
        let mut copied_bytes = 0;
        for (_, group, slot) in old {
            let command = slot.read_command()?;
            copied_bytes += command.len() as u64;
            let mut state = self.state.lock();
            if state.slot(group, &slot.entry.id).is_some() {
                state.queue_entry(group, slot.entry, command);
            }
            if copied_bytes > self.limits.segment_bytes / 4 {
                break;
            }
        }
        Ok(())
    }
}
