//! Rows in the order of their slices.

use std::collections::{BTreeMap, VecDeque};

use convoy_core::{Fix, FixBatch, Slice};

use super::dealer::{Claim, Lane};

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

    /// See [`FixBatch::split`].
    pub(super) fn split(&self, count: usize, mut choose: impl FnMut(&[u8]) -> usize) -> Vec<Self> {
        let (mut tags, mut rest) = (vec![Vec::new(); count], self.tags.iter());
        let parts = self.fixes.split(count, |vehicle| {
            let part = choose(vehicle);
            tags[part].push(*rest.next().expect("each row has a tag"));
            part
        });
        parts.into_iter().zip(tags).map(|(fixes, tags)| Self { fixes, tags }).collect()
    }

    fn fill(&self, room: Room) -> bool {
        self.len() >= room.rows || self.bytes() >= room.bytes
    }
}

/// Within a slice and a lane it is first in, first out.
#[derive(Default)]
pub struct Queue(BTreeMap<(Slice, Lane), VecDeque<Rows>>);

/// How a connection stands to each lane.
pub type Claims<'a> = &'a dyn Fn(Lane) -> Claim;

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A lane comes once for each slice in which it has rows.
    pub fn lanes(&self) -> impl Iterator<Item = Lane> {
        self.0.keys().map(|&(_, lane)| lane)
    }

    pub fn push(&mut self, place: (Slice, Lane), (vehicle, fix, tag): (&[u8], Fix, u64)) {
        let chunks = self.0.entry(place).or_default();
        if chunks.back().is_none_or(|last| last.bytes() >= CHUNK_BYTES) {
            if let Some(full) = chunks.back_mut() {
                // A clone has no spare capacity.
                *full = full.clone();
            }
            chunks.push_back(Rows::default());
        }
        chunks.back_mut().expect("it has one").push(vehicle, &fix, tag);
    }

    /// Where to send from: the earliest slice that is not before `open`, or else the earliest. A nearer
    /// close goes before a better claim, so a node with a narrow link makes no row late.
    pub fn next(&self, open: Slice, claims: Claims) -> Option<(Slice, Lane)> {
        let places = self.0.range((open, None)..).chain(self.0.range(..(open, None)));
        let claimed = places.map(|(&(slice, lane), _)| (slice, claims(lane), lane));
        let mut free = claimed.filter(|(_, claim, _)| *claim != Claim::Attended).peekable();
        let first = free.peek()?.0;
        let (slice, _, lane) = free.take_while(|(slice, ..)| *slice == first).min()?;
        Some((slice, lane))
    }

    /// Rows from [`Self::next`] on. Those before `open` never share a frame with the others.
    pub fn take(&mut self, open: Slice, claims: Claims, room: Room) -> Rows {
        let mut rows = Rows::default();
        let is_timely = self.next(open, claims).is_some_and(|(slice, _)| slice >= open);
        while !rows.fill(room)
            && let Some(place) = self.next(open, claims).filter(|it| (it.0 >= open) == is_timely)
        {
            let chunks = self.0.get_mut(&place).expect("it was just seen");
            while !rows.fill(room)
                && let Some(chunk) = chunks.pop_front()
            {
                if chunk.fit_beside(&rows, room) {
                    rows.append(&chunk);
                    continue;
                }
                let mut rest = Rows::default();
                for (vehicle, fix, tag) in chunk.iter() {
                    if rows.fill(room) { &mut rest } else { &mut rows }.push(vehicle, &fix, tag);
                }
                if !rest.is_empty() {
                    chunks.push_front(rest);
                }
            }
            if chunks.is_empty() {
                self.0.remove(&place);
            }
        }
        rows
    }

    /// Removes some of the earliest rows, if they are of a slice before this.
    pub fn take_before(&mut self, slice: Slice) -> Option<Rows> {
        let mut first = self.0.first_entry().filter(|first| first.key().0 < slice)?;
        let rows = first.get_mut().pop_front();
        if first.get().is_empty() {
            first.remove();
        }
        rows
    }

    /// Moves the slices before `open` to another queue.
    pub fn hand_over(&mut self, open: Slice, to: &mut Self) {
        for (place, mut chunks) in self.0.extract_if(..(open, None), |_, _| true) {
            to.0.entry(place).or_default().append(&mut chunks);
        }
    }
}
