//! Which shard holds each vehicle.
//!
//! A [`ShardMap`] cuts the vehicles' 64-bit hashes into ranges, and gives each to a shard. Version 0
//! has equal ranges in the shards' order. Each later version follows from some [`Move`]s, which is how
//! shards split, merge and even out. [`ShardMaps`] is a cluster's record of those versions.
//!
//! A move cuts a range only between two *prefixes*, the hashes' first 31 bits. So state that outlives
//! its vehicle's ID need keep only the prefix, to follow a move.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Slice;

pub const SHARDS_MAX: usize = 1024;
/// How many hashes have one prefix.
pub const PREFIX_HASHES: u64 = 1 << 33;

/// Stored data depends on this, so it never changes.
#[inline]
pub fn vehicle_hash(vehicle: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(vehicle)
}

/// Which of so many equal ranges a vehicle is in.
#[inline]
pub fn shard_of(vehicle: &[u8], shards: usize) -> usize {
    equal_range_of(vehicle_hash(vehicle), shards)
}

#[inline]
fn equal_range_of(hash: u64, ranges: usize) -> usize {
    ((u128::from(hash) * ranges as u128) >> 64) as usize
}

/// A vehicle's prefix, above a bit that is always set.
#[inline]
pub fn hash_prefix(vehicle: &[u8]) -> u32 {
    (vehicle_hash(vehicle) >> 32) as u32 | 1
}

/// The hashes from `first` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HashRange {
    pub first: u64,
    pub last: u64,
}

impl HashRange {
    const ALL: Self = Self { first: 0, last: u64::MAX };

    /// One of so many equal ranges.
    pub fn equal(index: usize, ranges: usize) -> Self {
        let start = |index: usize| ((index as u128) << 64).div_ceil(ranges as u128);
        Self { first: start(index) as u64, last: (start(index + 1) - 1) as u64 }
    }

    #[inline]
    pub fn has(&self, hash: u64) -> bool {
        (self.first..=self.last).contains(&hash)
    }

    /// Whether it has any hash with a [`hash_prefix`].
    pub fn has_prefix(&self, prefix: u32) -> bool {
        (self.first / PREFIX_HASHES..=self.last / PREFIX_HASHES).contains(&u64::from(prefix >> 1))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// How many hashes it has.
    pub fn width(&self) -> u128 {
        u128::from(self.last - self.first) + 1
    }
}

/// Ranges in order, of which no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSet(Vec<HashRange>);

impl RangeSet {
    pub fn ranges(&self) -> &[HashRange] {
        &self.0
    }

    #[inline]
    pub fn has(&self, vehicle: &[u8]) -> bool {
        let hash = vehicle_hash(vehicle);
        self.0.iter().any(|range| range.has(hash))
    }

    pub fn covers(&self, range: HashRange) -> bool {
        self.0.iter().any(|own| own.has(range.first) && own.has(range.last))
    }

    /// How many hashes it has.
    pub fn width(&self) -> u128 {
        self.0.iter().map(HashRange::width).sum()
    }

    /// Of all hashes, and so of any large fleet.
    pub fn share(&self) -> f64 {
        self.width() as f64 / HashRange::ALL.width() as f64
    }

    pub fn is_everything(&self) -> bool {
        self.covers(HashRange::ALL)
    }

    pub fn insert(&mut self, range: HashRange) {
        self.0.push(range);
        self.0.sort_unstable();
        self.0.dedup_by(|later, earlier| {
            let touches = later.first <= earlier.last.saturating_add(1);
            if touches {
                earlier.last = earlier.last.max(later.last);
            }
            touches
        });
    }

    pub fn remove(&mut self, gone: HashRange) {
        let rest = |own: &HashRange| {
            let below = (own.first < gone.first).then(|| (own.first, own.last.min(gone.first - 1)));
            let above = (own.last > gone.last).then(|| (own.first.max(gone.last + 1), own.last));
            below.into_iter().chain(above).map(|(first, last)| HashRange { first, last })
        };
        self.0 = self.0.iter().flat_map(rest).collect();
    }
}

impl FromIterator<HashRange> for RangeSet {
    fn from_iter<I: IntoIterator<Item = HashRange>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}

/// A range's passing from one shard, the *donor*, to another, the *receiver*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub range: HashRange,
    pub from: usize,
    pub to: usize,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shard map does not allow {0:?}")]
pub struct BadMove(pub Move);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    version: u32,
    shards: usize,
    /// Each range's first hash and its shard, in order. Version 0 needs none.
    starts: Vec<(u64, usize)>,
}

impl ShardMap {
    /// Version 0.
    pub fn equal(shards: usize) -> Self {
        Self { version: 0, shards, starts: Vec::new() }
    }

    pub fn version(&self) -> u32 {
        self.version
    }

    /// Every shard that holds a range has a lower number. Only those take part in slices.
    pub fn shards(&self) -> usize {
        self.shards
    }

    #[inline(always)]
    pub fn shard_of(&self, vehicle: &[u8]) -> usize {
        let hash = vehicle_hash(vehicle);
        match self.starts.partition_point(|(first, _)| *first <= hash) {
            0 => equal_range_of(hash, self.shards),
            after => self.starts[after - 1].1,
        }
    }

    /// Each range and its shard, in order.
    pub fn ranges(&self) -> Vec<(HashRange, usize)> {
        if self.starts.is_empty() {
            return (0..self.shards).map(|at| (HashRange::equal(at, self.shards), at)).collect();
        }
        let lasts = self.starts[1..].iter().map(|(first, _)| first - 1).chain([u64::MAX]);
        let range = |(&(first, shard), last)| (HashRange { first, last }, shard);
        self.starts.iter().zip(lasts).map(range).collect()
    }

    pub fn ranges_of(&self, shard: usize) -> RangeSet {
        self.ranges().into_iter().filter(|it| it.1 == shard).map(|it| it.0).collect()
    }

    pub fn share_of(&self, shard: usize) -> MapShare {
        MapShare { version: self.version, shards: self.shards, ranges: self.ranges_of(shard) }
    }

    /// The next version. Each range must be its donor's, move only once, and be cut between prefixes.
    pub fn after(&self, moves: &[Move]) -> Result<Self, BadMove> {
        let mut kept = vec![RangeSet::default(); self.shards];
        self.ranges().into_iter().for_each(|(range, shard)| kept[shard].insert(range));
        for it @ &Move { range, from, to } in moves {
            let is_part = |own: &HashRange| {
                (own.first..=range.last).contains(&range.first)
                    && range.last <= own.last
                    && (range.first == own.first || range.first % PREFIX_HASHES == 0)
                    && (range.last == own.last || (range.last + 1) % PREFIX_HASHES == 0)
            };
            let donor = kept.get_mut(from).filter(|own| own.0.iter().any(is_part));
            donor.filter(|_| to != from && to < SHARDS_MAX).ok_or(BadMove(*it))?.remove(range);
        }
        let kept = kept.iter().zip(0..).flat_map(|(own, at)| own.0.iter().map(move |it| (it, at)));
        let all = kept.chain(moves.iter().map(|it| (&it.range, it.to)));
        let mut starts = Vec::from_iter(all.map(|(range, shard)| (range.first, shard)));
        starts.sort_unstable();
        starts.dedup_by_key(|(_, shard)| *shard);
        let shards = starts.iter().map(|(_, shard)| shard + 1).fold(0, usize::max);
        Ok(Self { version: self.version + 1, shards, starts })
    }
}

/// What one shard needs to know of a map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapShare {
    pub version: u32,
    pub shards: usize,
    pub ranges: RangeSet,
}

/// Who decides how many shards there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sizing {
    /// The cluster, unless it was founded with a count.
    #[default]
    AsFounded,
    Automatic,
    Fixed(usize),
}

/// A version of the map that has been decided, and whose ranges have not all moved yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The ranges move before this slice is detected, and once the one before is settled.
    pub from_slice: Slice,
    pub moves: Vec<Move>,
    pub map: ShardMap,
}

/// A cluster's versions of the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMaps {
    /// How many shards version 0 has.
    pub founders: usize,
    /// The latest version whose ranges have all moved.
    pub current: ShardMap,
    pub pending: Option<Handover>,
    /// The moves that led to `current`. Each donor saved its last fix of the range before that slice's close.
    pub past: Vec<(Move, Slice)>,
    pub sizing: Sizing,
    /// How many shards the handovers are to lead to.
    pub goal: usize,
}

impl ShardMaps {
    pub fn new(shards: usize) -> Self {
        Self { founders: shards, goal: shards, current: ShardMap::equal(shards), ..Self::default() }
    }

    /// The map for a slice that is not settled.
    pub fn at(&self, slice: Slice) -> &ShardMap {
        self.due_at(slice).map_or(&self.current, |it| &it.map)
    }

    /// The handover that must end before a slice is detected.
    pub fn due_at(&self, slice: Slice) -> Option<&Handover> {
        self.pending.as_ref().filter(|it| it.from_slice <= slice)
    }

    pub fn latest(&self) -> &ShardMap {
        self.at(Slice::MAX)
    }

    /// Every shard that has held a range, or is about to, has a lower number.
    pub fn extent(&self) -> usize {
        self.moves().map(|it| it.to + 1).fold(self.founders, usize::max)
    }

    /// Every shard that may hold a vehicle now has a lower number.
    pub fn holding(&self) -> usize {
        self.current.shards().max(self.latest().shards())
    }

    /// Whether a shard holds a range, or is to get one. The others only keep their history.
    pub fn is_in_use(&self, shard: usize) -> bool {
        shard < self.goal.max(self.holding())
    }

    fn moves(&self) -> impl Iterator<Item = &Move> {
        self.past.iter().map(|(it, _)| it).chain(self.pending.iter().flat_map(|it| &it.moves))
    }

    /// A vehicle's shard in version 0. That keeps its late fixes for good.
    pub fn founder_of(&self, vehicle: &[u8]) -> usize {
        shard_of(vehicle, self.founders)
    }

    /// A founder, and every shard that has held some of its range or is about to.
    pub fn heirs_of(&self, founder: usize) -> BTreeSet<usize> {
        let range = HashRange::equal(founder, self.founders);
        self.moves()
            .filter(|it| it.range.overlaps(&range))
            .map(|it| it.to)
            .chain([founder])
            .collect()
    }

    /// The past moves whose donors may have saved a fix of the range after a slice's close.
    pub fn moves_after(&self, closed: Slice) -> impl Iterator<Item = &Move> {
        self.past.iter().filter(move |(_, before)| *before > closed).map(|(it, _)| it)
    }

    /// Every range that a shard has held, or is about to.
    pub fn ranges_ever(&self, shard: usize) -> impl Iterator<Item = HashRange> {
        let founding = (shard < self.founders).then(|| HashRange::equal(shard, self.founders));
        self.moves().filter(move |it| it.to == shard).map(|it| it.range).chain(founding)
    }

    /// Every shard that has held a vehicle, or is about to.
    pub fn shards_ever(&self, vehicle: &[u8]) -> BTreeSet<usize> {
        let hash = vehicle_hash(vehicle);
        let receivers = self.moves().filter(|it| it.range.has(hash)).map(|it| it.to);
        receivers.chain([equal_range_of(hash, self.founders)]).collect()
    }

    /// Records that the pending ranges have moved, all before a slice's close.
    pub fn finish(&mut self, before_close_of: Slice) {
        if let Some(Handover { moves, map, .. }) = self.pending.take() {
            self.past.extend(moves.into_iter().map(|it| (it, before_close_of)));
            self.current = map;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_changes_the_shard_of_just_the_vehicles_in_its_range() {
        let first = ShardMap::equal(12);
        let whole = HashRange::equal(4, 12);
        let range = HashRange { first: 3 << 61, ..whole };
        let second = first.after(&[Move { range, from: 4, to: 13 }]).unwrap();
        let third = second.after(&[Move { range, from: 13, to: 4 }]).unwrap();
        for vehicle in (0..10_000).map(|number: u32| number.to_le_bytes()) {
            let home = shard_of(&vehicle, 12);
            let away = if range.has(vehicle_hash(&vehicle)) { 13 } else { home };
            assert_eq!(
                [&first, &second, &third].map(|it| it.shard_of(&vehicle)),
                [home, away, home]
            );
        }
        assert_eq!((third.ranges(), third.shards(), third.version()), (first.ranges(), 12, 2));
    }

    #[test]
    fn equal_ranges_end_exactly_where_the_shard_changes() {
        for shards in [1, 3, 12, 200, SHARDS_MAX] {
            for (HashRange { first, last }, shard) in ShardMap::equal(shards).ranges() {
                assert_eq!([first, last].map(|it| equal_range_of(it, shards)), [shard; 2]);
            }
        }
    }

    #[test]
    fn a_range_moves_only_from_its_holder_once_and_cut_between_prefixes() {
        let (map, range) = (ShardMap::equal(3), HashRange::equal(1, 3));
        let good = Move { range, from: 1, to: 0 };
        let cut = Move { range: HashRange { last: range.last - 1, ..range }, ..good };
        for bad in [&[Move { from: 2, ..good }][..], &[Move { to: 1, ..good }], &[good; 2], &[cut]]
        {
            assert!(map.after(bad).is_err(), "{bad:?}");
        }
        assert_eq!(map.after(&[good]).unwrap().ranges_of(1), RangeSet::default());
    }
}
