//! Which vehicles a slice looks at, and whose looks new fixes have outdated.

use std::num::NonZeroU32;

use convoy_core::Slice;

use super::{Assessment, PREFETCH_VIEWS};
use crate::look::Sighting;
use crate::trips::{Fleet, Trips, deal};

/// So many IDs are hashed before the segments of those due are read.
const HASHED_TOGETHER: usize = 256;
/// A sort first deals the vehicles into so many ranges of hashes, each of which then fits the cache.
const RANGES: usize = 256;

/// A vehicle of the slice's batch that has a segment.
#[derive(Clone, Copy)]
pub(super) struct Due {
    pub hash: u64,
    /// The index of its segment.
    pub at: u32,
    /// All that a look reads of that segment.
    pub end: Sighting,
    /// One more than the fixes in its view, if the look asked.
    viewed: Option<NonZeroU32>,
    /// One more than the index of its state, if its trail is to grow.
    records: Option<NonZeroU32>,
}

/// A vehicle due, with all that most looks need, so that they read memory in order.
#[derive(Clone, Copy, Default)]
pub(super) struct Seen {
    pub hash: u64,
    /// Its index among those due.
    pub due: u32,
    pub end: Sighting,
}

impl Due {
    #[inline]
    fn new(hash: u64, fleet: &impl Fleet, at: usize) -> Self {
        Self { hash, at: at as u32, end: end_of(fleet, at), viewed: None, records: None }
    }

    #[inline]
    pub fn seen(&self, index: u32) -> Seen {
        Seen { hash: self.hash, due: index, end: self.end }
    }

    pub fn set_viewed(&mut self, len: Option<u32>) {
        self.viewed = len.and_then(|len| NonZeroU32::new(len + 1));
    }

    pub fn records(&self) -> Option<u32> {
        self.records.map(|it| it.get() - 1)
    }

    #[inline]
    pub fn set_records(&mut self, index: Option<u32>) {
        self.records = index.and_then(|index| NonZeroU32::new(index + 1));
    }
}

#[inline]
fn end_of(fleet: &impl Fleet, at: usize) -> Sighting {
    Sighting::of(&fleet.segments()[at], fleet.is_straggler(at))
}

/// Deals items into their places by a key below `ends.len()`, and leaves there where each key's items end.
#[inline]
fn distribute(
    items: impl Iterator<Item = Seen> + Clone,
    key: impl Fn(u64) -> usize,
    ends: &mut [u32],
    places: &mut [Seen],
) {
    ends.fill(0);
    items.clone().for_each(|it| ends[key(it.hash)] += 1);
    ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for item in items {
        let next = &mut ends[key(item.hash)];
        places[*next as usize] = item;
        *next += 1;
    }
}

/// The vehicles due in order of hash, each hash once. Hashes are spread evenly, so two rounds of dealing by
/// their high bits leave few to compare.
pub(super) fn by_hash(due: &[Due]) -> Vec<Seen> {
    let (mut order, mut range_ends) = (vec![Seen::default(); due.len()], [0; RANGES]);
    let all = (0..).zip(due).map(|(index, due)| due.seen(index));
    distribute(
        all,
        |hash| (hash >> (u64::BITS - RANGES.ilog2())) as usize,
        &mut range_ends,
        &mut order,
    );
    let (mut dealt, mut ends, mut start) = (Vec::new(), Vec::new(), 0);
    for end in range_ends {
        let range = &mut order[std::mem::replace(&mut start, end as usize)..end as usize];
        let keys = 4 * range.len() as u64;
        let key = |hash: u64| (((hash << RANGES.ilog2() >> 32) * keys) >> 32) as usize;
        ends.resize(keys as usize, 0);
        dealt.clear();
        dealt.extend_from_slice(range);
        distribute(dealt.iter().copied(), key, &mut ends, range);
        let mut next = 1;
        while next < range.len() {
            if range[next - 1].hash > range[next].hash {
                let its_key = key(range[next].hash);
                let first = its_key.checked_sub(1).map_or(0, |before| ends[before] as usize);
                next = ends[its_key] as usize;
                range[first..next].sort_unstable_by_key(|it| it.hash);
            }
            next += 1;
        }
    }
    order.dedup_by_key(|it| it.hash);
    order
}

impl Trips {
    /// The vehicles due in a slice, in key order.
    pub(super) fn all_due(&self, slice: Slice, fleet: &impl Fleet) -> Vec<Due> {
        let (len, batches, wanted) = (fleet.keys().len(), self.batches.len(), self.batch_of(slice));
        let mut due = Vec::with_capacity(len / batches + len / 64);
        let mut some = [(0, 0); HASHED_TOGETHER];
        for first in (0..len).step_by(HASHED_TOGETHER) {
            let mut count = 0;
            // Which are due cannot be foreseen, so there is no branch on that.
            for at in first..len.min(first + HASHED_TOGETHER) {
                let (hash, batch) = deal(fleet.vehicle(at), batches);
                some[count] = (hash, at);
                count += usize::from(batch == wanted);
            }
            due.extend(some[..count].iter().map(|&(hash, at)| Due::new(hash, fleet, at)));
        }
        due
    }

    fn due(&self, slice: Slice, fleet: &impl Fleet, at: usize) -> Option<Due> {
        let (hash, batch) = deal(fleet.vehicle(at), self.batches.len());
        (batch == self.batch_of(slice)).then(|| Due::new(hash, fleet, at))
    }

    /// Brings the lists of keys and of vehicles due up to date. Returns the vehicles whose looks no
    /// longer stand, each with its index among those due, if it still is.
    pub(super) fn restock(
        &self,
        earlier: &mut Assessment,
        fleet: &impl Fleet,
    ) -> Vec<(u64, Option<u32>)> {
        let mut stale = Vec::new();
        if earlier.keys != fleet.keys() {
            self.match_keys(earlier, fleet, &mut stale);
        }
        let mut viewers = Vec::new();
        for (index, due) in (0..).zip(&mut earlier.due) {
            let end = end_of(fleet, due.at as usize);
            if std::mem::replace(&mut due.end, end) != end {
                stale.push((due.hash, Some(index)));
            } else if due.viewed.is_some() {
                viewers.push(index);
            }
        }
        for some in viewers.chunks(PREFETCH_VIEWS) {
            let due = |index: &u32| earlier.due[*index as usize];
            fleet.expect_views(&Vec::from_iter(some.iter().map(|index| due(index).at)));
            let has_grown = |index: &&u32| {
                let len = fleet.view_len(due(index).at as usize) as u32;
                due(index).viewed != NonZeroU32::new(len + 1)
            };
            stale.extend(some.iter().filter(has_grown).map(|it| (due(it).hash, Some(*it))));
        }
        stale
    }

    /// Takes in the vehicles that have gained a segment, and drops those that have lost theirs.
    fn match_keys(
        &self,
        earlier: &mut Assessment,
        fleet: &impl Fleet,
        stale: &mut Vec<(u64, Option<u32>)>,
    ) {
        let mut due = Vec::with_capacity(earlier.due.len() + 64);
        let (keys, mut known) = (fleet.keys(), &earlier.keys[..]);
        let (mut before, mut at) = (earlier.due.iter().peekable(), 0);
        while at < keys.len() {
            known = &known[known.iter().take_while(|&&key| key < keys[at]).count()..];
            let same = keys[at..].iter().zip(known).take_while(|(a, b)| a == b).count();
            if same == 0 {
                let fresh = self.due(earlier.slice, fleet, at);
                stale.extend(fresh.map(|fresh| (fresh.hash, Some(due.len() as u32))));
                due.extend(fresh);
                at += 1;
                continue;
            }
            // In a run of the same keys, every index has moved alike.
            let run_start = earlier.keys.len() - known.len();
            while let Some(old) = before.next_if(|old| (old.at as usize) < run_start + same) {
                match (old.at as usize).checked_sub(run_start) {
                    Some(offset) => due.push(Due { at: (at + offset) as u32, ..*old }),
                    None => stale.push((old.hash, None)),
                }
            }
            (at, known) = (at + same, &known[same..]);
        }
        stale.extend(before.map(|old| (old.hash, None)));
        earlier.due = due;
        keys.clone_into(&mut earlier.keys);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_hashes_are_put_in_order() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (len, shift) in [(0, 0), (1, 0), (300, 0), (50_000, 0), (50_000, 7), (5_000, 52)] {
            let due = Vec::from_iter((0..len).map(|at| {
                let (hash, end) = (rng.random::<u64>() >> shift, Sighting::default());
                Due { hash, at, end, viewed: None, records: None }
            }));
            let hashes = std::collections::BTreeSet::from_iter(due.iter().map(|it| it.hash));
            assert!(by_hash(&due).iter().map(|it| due[it.due as usize].hash).eq(hashes));
        }
    }
}
