//! Opens the log, and tells a torn tail from damage.
//!
//! A frame is begun only when the one before it is synced. So a power cut can tear only the last
//! frame, which nobody was told was safe, and a bad frame with a valid header after it is damage.
//! So is a log that stops short of its noted [`end`].
//!
//! A good last frame with no header after it may exist only in the page cache: its process was
//! killed, or its sync failed. Syncing it again does not help in the second case, so its segment
//! is copied before anything is built on it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::frame::{Frame, Record, Segment};
use super::writer::{SPARES, Writer};
use super::{FOLDER, GroupLog, Head, Limits, Place, Slot, State, Wal, end};
use crate::failure::Failure;
use crate::sealed::{damage, write_whole};
use crate::{Disk, GroupId, NodeId};

/// A group's log so far. It may have gaps, since old entries are copied forward.
#[derive(Default)]
struct Replayed {
    head: Head,
    slots: BTreeMap<u64, Slot>,
}

type Groups = BTreeMap<GroupId, Replayed>;

impl Wal {
    pub fn create(disk: Arc<dyn Disk>, node: NodeId, failure: Failure) -> io::Result<Arc<Self>> {
        disk.create_folder(FOLDER)?;
        let writer = Writer::new(&*disk, node, VecDeque::new())?;
        Self::resume(disk, failure, Groups::new(), writer)
    }

    pub fn open(disk: Arc<dyn Disk>, node: NodeId, failure: Failure) -> io::Result<Arc<Self>> {
        let mut groups = Groups::new();
        let mut segments = VecDeque::<(Arc<Segment>, u64)>::new();
        let numbers: Vec<u64> = disk.list(FOLDER)?.iter().flat_map(|name| name.parse()).collect();
        for &number in &numbers {
            let is_last = Some(&number) == numbers.last();
            let (segment, frames) = read(&*disk, node, number, is_last)?;
            let previous = segments.back().map(|(segment, length)| (segment.number + 1, *length));
            let length = replay(&segment, frames, previous, &mut groups)?;
            if length > 0 {
                segments.push_back((segment, length));
            } else if !is_last {
                return Err(damage(format!("{} is empty", Segment::path(number))));
            }
        }
        if segments.is_empty() {
            return Err(damage("the log is missing"));
        }
        if segments.back().map(|(it, length)| (it.number, *length)) < end::read(&*disk, node)? {
            return Err(damage("the log has lost its end"));
        }
        for (group, log) in &groups {
            if log.head.purged.index + log.slots.len() as u64 != log.head.last {
                return Err(damage(format!("entries of group {group} are missing from the log")));
            }
        }
        let writer = Writer::new(&*disk, node, segments)?;
        Self::resume(disk, failure, groups, writer)
    }

    /// Always begins a segment, which leaves any torn tail behind for good.
    fn resume(
        disk: Arc<dyn Disk>,
        failure: Failure,
        groups: Groups,
        writer: Writer,
    ) -> io::Result<Arc<Self>> {
        SPARES.iter().try_for_each(|path| disk.remove(path))?;
        let whole = |(group, Replayed { head, slots })| {
            (group, GroupLog { head, slots: slots.into_values().collect() })
        };
        let mut state =
            State { groups: groups.into_iter().map(whole).collect(), ..State::default() };
        let batch = state.take_batch(true);
        let live_bytes = batch.live_bytes.clone().unwrap_or_default();
        let limits = Limits::of(&*disk);
        let wal =
            Self { disk, failure, limits, state: Mutex::new(state), writer: Mutex::new(writer) };
        wal.write(batch)?;
        wal.collect(&live_bytes)?;
        let copies = wal.state.lock().take_batch(false);
        wal.write(copies)?;
        Ok(Arc::new(wal))
    }
}

/// Reads a segment's frames, and sees to it that they are all on disk.
fn read(
    disk: &dyn Disk,
    node: NodeId,
    number: u64,
    is_last: bool,
) -> io::Result<(Arc<Segment>, Vec<Frame>)> {
    let path = Segment::path(number);
    let mut segment = Segment { node, number, file: disk.open(&path)?, reused_bytes: 0 };
    let bytes = segment.file.read_at(0, segment.file.size()? as usize)?;
    let (mut frames, mut end) = (Vec::new(), 0);
    while let Some(frame) = segment.parse(&bytes, end) {
        end = frame.end as usize;
        frames.push(frame);
    }
    if segment.has_header_after(&bytes, end) {
        return Err(damage(format!("{path} is damaged after byte {end}")));
    }
    if is_last && end > 0 && !segment.has_header_at(&bytes, end) {
        write_whole(disk, &format!("{FOLDER}/draft"), &path, &bytes[..end])?;
        disk.sync_folder(FOLDER)?;
        segment.file = disk.open(&path)?;
    }
    Ok((Arc::new(segment), frames))
}

/// Replays a segment, and returns where its frames end. `expected` is the number that it should
/// have, and where the frames of the one before it were found to end.
fn replay(
    segment: &Arc<Segment>,
    frames: Vec<Frame>,
    expected: Option<(u64, u64)>,
    groups: &mut Groups,
) -> io::Result<u64> {
    let path = Segment::path(segment.number);
    let mut end = 0;
    for frame in frames {
        end = frame.end;
        for (record, offset) in frame.records {
            match record {
                Record::Start { previous_length } => {
                    if expected.is_some_and(|found| found != (segment.number, previous_length)) {
                        return Err(damage(format!("part of the log before {path} is missing")));
                    }
                }
                Record::Head { group, head } => {
                    let log = groups.entry(group).or_default();
                    log.slots.split_off(&(head.last + 1));
                    log.slots = log.slots.split_off(&(head.purged.index + 1));
                    log.head = head;
                }
                Record::Entry { group, entry, length, checksum } => {
                    let place = Some(Place { segment: segment.clone(), offset, checksum });
                    let (log, index) = (groups.entry(group).or_default(), entry.id.index);
                    log.head.last = log.head.last.max(index);
                    log.slots.insert(index, Slot { entry, length, command: None, place });
                }
            }
        }
    }
    Ok(end)
}
