//! The trails of one batch of vehicles, in order of hash and in one block.
//!
//! Nearly every trail grows in every round. Copying the block then is quicker than finding each trail in
//! memory, and leaves no room unused.

use bytemuck::{Pod, Zeroable};
use convoy_core::{Millis, Point};
use serde::{Deserialize, Serialize};

use crate::format;
use crate::trail::{Mark, Step, Tip, Trail};

/// What comes before a trail's steps, which follow at about five bytes each.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Head {
    first_ms: Millis,
    first: Point,
    last: Point,
    took_s: u32,
    steps: u16,
}

/// One trail.
#[derive(Clone, Copy)]
pub(crate) struct Packed<'a>(&'a [u8]);

impl Packed<'_> {
    fn head(self) -> Head {
        bytemuck::pod_read_unaligned(&self.0[..size_of::<Head>()])
    }

    pub fn first(self) -> Mark {
        Mark { time_ms: self.head().first_ms, point: self.head().first }
    }

    pub fn tip(self) -> Tip {
        let Head { first_ms, last, took_s, steps, .. } = self.head();
        let time_ms = first_ms + Millis::from(took_s) * 1_000;
        Tip { last: Mark { time_ms, point: last }, steps: steps.into() }
    }

    pub fn unpack(self) -> Trail {
        let mut rest = &self.0[size_of::<Head>()..];
        let steps = (0..self.head().steps).map(|_| Step::read(&mut rest));
        Trail::from_parts(self.first(), self.tip().last, steps.collect())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trails {
    #[serde(with = "format::plain")]
    hashes: Vec<u64>,
    /// Where each trail ends.
    #[serde(with = "format::plain")]
    ends: Vec<u64>,
    #[serde(with = "format::plain")]
    bytes: Vec<u8>,
}

/// A change to a vehicle's trail.
pub(crate) enum Edit<'a> {
    Start(&'a Trail),
    Grow(&'a [Step]),
    End,
}

impl Trails {
    fn at(&self, index: usize) -> Packed<'_> {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        Packed(&self.bytes[start as usize..self.ends[index] as usize])
    }

    pub fn find(&self, hash: u64) -> Option<Packed<'_>> {
        self.hashes.binary_search(&hash).ok().map(|index| self.at(index))
    }

    /// The trail of a vehicle that is being recorded.
    pub fn of(&self, hash: u64) -> Packed<'_> {
        self.find(hash).expect("it is being recorded")
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, Packed<'_>)> {
        self.hashes.iter().enumerate().map(|(index, &hash)| (hash, self.at(index)))
    }

    fn push(&mut self, hash: u64, trail: Packed) {
        debug_assert!(self.hashes.last() < Some(&hash));
        self.bytes.extend_from_slice(trail.0);
        self.hashes.push(hash);
        self.ends.push(self.bytes.len() as u64);
    }

    /// Where the last trail begins.
    fn last_start(&self) -> usize {
        self.ends.len().checked_sub(2).map_or(0, |before| self.ends[before] as usize)
    }

    fn grow_last(&mut self, steps: &[Step]) {
        let (start, last) = (self.last_start(), self.ends.len() - 1);
        let (mut head, tip) = (self.at(last).head(), self.at(last).tip());
        let mark = steps.iter().fold(tip.last, |mark, &step| mark.after(step));
        (head.last, head.took_s) = (mark.point, ((mark.time_ms - head.first_ms) / 1_000) as u32);
        head.steps += steps.len() as u16;
        self.bytes[start..][..size_of::<Head>()].copy_from_slice(bytemuck::bytes_of(&head));
        steps.iter().for_each(|step| step.write(&mut self.bytes));
        self.ends[last] = self.bytes.len() as u64;
    }

    /// Changes the trail of a vehicle that no other follows.
    fn edit_last(&mut self, hash: u64, edit: Edit) {
        let has_trail = self.hashes.last() == Some(&hash);
        if let Edit::Grow(steps) = edit {
            assert!(has_trail, "a trail grows once started");
            return self.grow_last(steps);
        }
        if has_trail {
            self.bytes.truncate(self.last_start());
            self.hashes.pop();
            self.ends.pop();
        }
        if let Edit::Start(trail) = edit {
            let Mark { time_ms, point } = trail.first;
            let head = Head { first_ms: time_ms, first: point, last: point, took_s: 0, steps: 0 };
            self.push(hash, Packed(bytemuck::bytes_of(&head)));
            self.grow_last(trail.steps());
        }
    }

    /// Applies edits that come in order of hash.
    pub fn edit<'a>(&mut self, edits: impl Iterator<Item = (u64, Edit<'a>)> + Clone) {
        let (mut trails, mut bytes) = (self.hashes.len(), self.bytes.len());
        for (_, edit) in edits.clone() {
            match edit {
                Edit::Start(trail) => {
                    trails += 1;
                    bytes += size_of::<Head>() + size_of_val(trail.steps());
                }
                Edit::Grow(steps) => bytes += size_of_val(steps),
                Edit::End => {}
            }
        }
        let mut all = Self {
            hashes: Vec::with_capacity(trails),
            ends: Vec::with_capacity(trails),
            bytes: Vec::with_capacity(bytes + bytes / 64),
        };
        let mut before = self.iter().peekable();
        for (hash, edit) in edits {
            while let Some((hash, trail)) = before.next_if(|(of, _)| *of <= hash) {
                all.push(hash, trail);
            }
            all.edit_last(hash, edit);
        }
        before.for_each(|(hash, trail)| all.push(hash, trail));
        *self = all;
    }
}

/// The vehicles may come in any order. Of two trails for one, the later stays.
impl<'a> FromIterator<(u64, Packed<'a>)> for Trails {
    fn from_iter<I: IntoIterator<Item = (u64, Packed<'a>)>>(entries: I) -> Self {
        let mut all = Self::default();
        let entries = std::collections::BTreeMap::from_iter(entries);
        entries.into_iter().for_each(|(hash, trail)| all.push(hash, trail));
        all
    }
}
