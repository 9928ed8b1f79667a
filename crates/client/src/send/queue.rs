//! Rows in the order of their slices.

use std::collections::{BTreeMap, VecDeque};

use convoy_core::{Fix, FixBatch, Slice};

/// Rows wait in chunks of this size, so that to take a few of them copies few others.
const CHUNK_BYTES: usize = 4 << 10;

/// Fixes, each with a number of its owner's choice that comes back with its fate.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    pub(super) fixes: FixBatch,
    pub(super) tags: Vec<u64>,
}

/// How much a frame may hold.
#[derive(Clone, Copy)]
pub struct Room {
    pub rows: usize,
    pub bytes: usize,
}

impl Rows {
    /// Fixes that share a tag.
    pub fn new(fixes: FixBatch, tag: u64) -> Self {
        Self { tags: vec![tag; fixes.len()], fixes }
    }

    /// Adds a fix that came out of a [`FixBatch`], or an [unplaced](Fix::unplaced) alarm.
    pub fn push(&mut self, vehicle: &[u8], fix: &Fix, tag: u64) {
        self.fixes.push_any(vehicle, fix).expect("it has been in a batch");
        self.tags.push(tag);
    }

    pub fn fixes(&self) -> &FixBatch {
        &self.fixes
    }

    pub fn tags(&self) -> &[u64] {
        &self.tags
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Fix, u64)> {
        self.fixes.iter().zip(&self.tags).map(|((vehicle, fix), &tag)| (vehicle, fix, tag))
    }

    pub fn len(&self) -> usize {
        self.tags.len()
    }

    pub fn is_empty(&self) -> bool {
        self.tags.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.fixes.as_bytes().len()
    }

    /// The memory that they take while they wait.
    pub(super) fn weight(&self) -> usize {
        self.bytes() + size_of_val(&self.tags[..])
    }

    pub(super) fn fit_beside(&self, others: &Self, room: Room) -> bool {
        self.len() + others.len() <= room.rows && self.bytes() + others.bytes() <= room.bytes
    }

    pub(super) fn append(&mut self, other: &Self) {
        self.fixes.append(&other.fixes);
        self.tags.extend(&other.tags);
    }

    fn fill(&self, room: Room) -> bool {
        self.len() >= room.rows || self.bytes() >= room.bytes
    }
}

/// Within a slice it is first in, first out.
#[derive(Default)]
pub struct Queue(BTreeMap<Slice, VecDeque<Rows>>);

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, slice: Slice, (vehicle, fix, tag): (&[u8], Fix, u64)) {
        let chunks = self.0.entry(slice).or_default();
        if chunks.back().is_none_or(|last| last.bytes() >= CHUNK_BYTES) {
            if let Some(full) = chunks.back_mut() {
                // A clone has no spare capacity.
                *full = full.clone();
            }
            chunks.push_back(Rows::default());
        }
        chunks.back_mut().expect("it has one").push(vehicle, &fix, tag);
    }

    /// The slice to send from: the earliest that is not before `open`, or else the earliest.
    pub fn next_slice(&self, open: Slice) -> Option<Slice> {
        self.0.range(open..).next().or(self.0.first_key_value()).map(|(&slice, _)| slice)
    }

    /// Rows from [`Self::next_slice`] on. Those before `open` never share a frame with the others.
    pub fn take(&mut self, open: Slice, room: Room) -> Rows {
        let (mut rows, is_timely) = (Rows::default(), self.next_slice(open) >= Some(open));
        while !rows.fill(room)
            && let Some(slice) = self.next_slice(open).filter(|&it| (it >= open) == is_timely)
        {
            let chunks = self.0.get_mut(&slice).expect("it was just seen");
            let chunk = chunks.pop_front().expect("no slice is empty");
            if chunk.fit_beside(&rows, room) {
                rows.append(&chunk);
            } else {
                let mut rest = Rows::default();
                for (vehicle, fix, tag) in chunk.iter() {
                    if rows.fill(room) { &mut rest } else { &mut rows }.push(vehicle, &fix, tag);
                }
                if !rest.is_empty() {
                    chunks.push_front(rest);
                }
            }
            if chunks.is_empty() {
                self.0.remove(&slice);
            }
        }
        rows
    }

    /// Moves the slices before `open` to another queue.
    pub fn hand_over(&mut self, open: Slice, to: &mut Self) {
        for (slice, mut chunks) in self.0.extract_if(..open, |_, _| true) {
            to.0.entry(slice).or_default().append(&mut chunks);
        }
    }
}
