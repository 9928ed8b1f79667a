//! How many shards there should be, and which ranges move next: plain functions.
//!
//! A hash spreads vehicles evenly, so equal shares of the hashes are equal shares of the load, and only
//! the count of shards is left to decide. More shards spread the work over more nodes, and cost more
//! messages. `journal/moving-ranges.md` has the reasons for the numbers.

use std::cmp::Reverse;

use convoy_core::{HashRange, Millis, Move, PREFIX_HASHES, ShardMap, ShardMaps};
use convoy_detect::KEYS_MAX;

/// With fewer, three nodes could not share the leads and the sources evenly after a failure.
const SHARDS_MIN: usize = 12;
const SHARDS_MAX: usize = 256;
/// Fewer vehicles than this are not worth a shard's messages.
const SHARD_VEHICLES_MIN: u64 = 32_768;
/// A fleet must stay small for this long before shards merge. It outlasts a carrier's outage.
const LULL_MS: Millis = 30 * 60_000;
/// The most vehicles that a shard gives or takes in one handover. Their fixes wait meanwhile.
const MOVED_VEHICLES_MAX: u64 = 131_072;
/// The most vehicles in all the donors of one handover, unless that is an eighth of the fleet or less, or
/// there is only one. Every copy of a donor rebuilds it at the same moment, and nodes may share their cores.
const DONOR_VEHICLES_MAX: u64 = 200_000;
const HASHES: u128 = 1 << 64;

/// The fewest shards of which each node can lead equally many.
fn even_count(nodes: usize) -> usize {
    SHARDS_MIN.next_multiple_of(nodes.max(1)).min(SHARDS_MAX)
}

/// How many event partitions so many shards call for. A single one would only add a commit to the wait.
pub fn partitions_for(shards: usize) -> usize {
    Some(shards / SHARDS_MIN).filter(|count| *count > 1).unwrap_or(0)
}

/// Decides how many shards there should be.
#[derive(Default)]
pub struct Sizer {
    /// Since when a third of the shards would have done.
    lull_from_ms: Option<Millis>,
}

impl Sizer {
    /// The count changes only by half or more, so that a fleet near a threshold moves nothing.
    pub fn count(&mut self, shards: usize, nodes: usize, vehicles: u64, now_ms: Millis) -> usize {
        let by_load = usize::try_from(vehicles / SHARD_VEHICLES_MIN).unwrap_or(usize::MAX);
        let best = by_load.clamp(SHARDS_MIN, even_count(nodes));
        self.lull_from_ms = (3 * by_load <= shards).then(|| self.lull_from_ms.unwrap_or(now_ms));
        let is_idle = self.lull_from_ms.is_some_and(|from_ms| now_ms - from_ms >= LULL_MS);
        let merges = 3 * best <= 2 * shards && (is_idle || 2 * nodes < shards);
        if merges || 2 * best >= 3 * shards { best } else { shards }
    }
}

/// Where each range starts, and its shard, when so many shards have equal shares.
///
/// Each founder keeps what it can of its first range, and the rest is dealt out in order. So the map has
/// few ranges for each shard, however often their count has changed.
fn equal_shares(founders: usize, shards: usize) -> Vec<(u128, usize)> {
    let share = HASHES.div_ceil(shards as u128);
    let (mut starts, mut lacks, mut spare) = (Vec::new(), vec![share; shards], Vec::new());
    for (range, founder) in ShardMap::equal(founders).ranges() {
        let mut first = u128::from(range.first);
        if let Some(lack) = lacks.get_mut(founder) {
            starts.push((first, founder));
            let kept = range.width().min(share);
            (first, *lack) = (first + kept, share - kept);
        }
        spare.push((first, u128::from(range.last)));
    }
    let mut taker = 0;
    for (mut first, last) in spare {
        while first <= last {
            taker += lacks[taker..].iter().take_while(|lack| **lack == 0).count();
            starts.push((first, taker));
            let taken = lacks[taker].min(last + 1 - first);
            (first, lacks[taker]) = (first + taken, lacks[taker] - taken);
        }
    }
    starts.sort_unstable();
    starts
}

/// All the moves that are left until so many shards have equal shares, to within a prefix or two.
fn moves_to(map: &ShardMap, founders: usize, shards: usize) -> Vec<Move> {
    let (goal, prefix) = (equal_shares(founders, shards), u128::from(PREFIX_HASHES));
    let mut moves = Vec::new();
    for (range, from) in map.ranges() {
        let (mut cuts, end) = (vec![u128::from(range.first)], u128::from(range.last) + 1);
        for cut in goal.iter().map(|(start, _)| start / prefix * prefix) {
            if cuts[cuts.len() - 1] + 4 * prefix < cut && cut + 4 * prefix < end {
                cuts.push(cut);
            }
        }
        cuts.push(end);
        for piece in cuts.windows(2) {
            let middle = piece[0].midpoint(piece[1]);
            let (_, to) = goal[goal.partition_point(|(start, _)| *start <= middle) - 1];
            let range = HashRange { first: piece[0] as u64, last: (piece[1] - 1) as u64 };
            moves.extend((to != from).then_some(Move { range, from, to }));
        }
    }
    moves
}

/// How many shards there are to be, while ranges have yet to move for that.
pub fn unmet_goal(maps: &ShardMaps) -> Option<usize> {
    let is_met =
        maps.pending.is_none() && moves_to(&maps.current, maps.founders, maps.goal).is_empty();
    (!is_met).then_some(maps.goal)
}

/// How many shards to aim at for now, on the way to the `goal`. `slots` is the most that any shard has.
///
/// A vehicle's key is its slot times the count of shards, rounded up to a power of two, and keys have 31 bits. So
/// a great split must make the shards small before it makes them many, and a great merge few before large. Half
/// of the keys are left for vehicles that come meanwhile.
pub fn next_count(shards: usize, goal: usize, vehicles: u64, slots: usize) -> usize {
    let keys = KEYS_MAX / 2;
    let most = 1 << (keys / slots.max(1)).max(1).ilog2();
    let fewest = vehicles.div_ceil((keys / shards.next_power_of_two()) as u64) as usize;
    goal.clamp(fewest.min(shards), most.max(shards.next_power_of_two()))
}

/// The moves of the next handover on the way to so many shards.
pub fn next_moves(map: &ShardMap, (founders, shards): (usize, usize), vehicles: u64) -> Vec<Move> {
    let hashes_of = |count: u64| u128::from(count) * HASHES / u128::from(vehicles.max(1));
    let mut widths = vec![0; map.shards().max(shards)];
    map.ranges().iter().for_each(|(range, shard)| widths[*shard] += range.width());
    let mut all = moves_to(map, founders, shards);
    all.sort_by_key(|it| (Reverse(widths[it.from]), it.from));
    let (mut given, mut taken) = (vec![0; widths.len()], vec![0; widths.len()]);
    let (burden_max, mut burden, mut moves) =
        (hashes_of(DONOR_VEHICLES_MAX).max(HASHES / 8), 0, Vec::new());
    for Move { mut range, from, to } in all {
        let is_busy = burden > 0 && burden + widths[from] > burden_max;
        let (most, used) = (hashes_of(MOVED_VEHICLES_MAX), u128::max(given[from], taken[to]));
        if (given[from] == 0 && is_busy) || (used > 0 && used + range.width() > most) {
            continue;
        }
        if range.width() > most + most / 8 {
            range.last = range.last.min((range.first + most as u64) | (PREFIX_HASHES - 1));
        }
        if given[from] == 0 {
            burden += widths[from];
        }
        given[from] += range.width();
        taken[to] += range.width();
        moves.push(Move { range, from, to });
    }
    moves
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_load_and_the_nodes_both_bound_the_shards() {
        let count = |shards, nodes, vehicles| Sizer::default().count(shards, nodes, vehicles, 0);
        assert_eq!(count(12, 3, 16_000_000), 12);
        assert_eq!(count(12, 9, 24_000_000), 18);
        assert_eq!(count(12, 30, 1_000_000), 30);
        assert_eq!(count(12, 1_000, 80_000), 12);
        assert_eq!(count(12, 1_000, 2_000_000), 61);
        assert_eq!([18, 30].map(|shards| count(shards, 3, 1_000_000)), [12; 2]);
        assert_eq!([20, 40].map(|nodes| count(30, nodes, 2_000_000)), [30; 2]);
    }

    #[test]
    fn shards_merge_only_after_a_long_lull() {
        let mut sizer = Sizer::default();
        let mut count = |vehicles, minute: Millis| sizer.count(60, 100, vehicles, minute * 60_000);
        assert_eq!([count(0, 0), count(0, 29), count(2_000_000, 30), count(0, 31)], [60; 4]);
        assert_eq!(count(500_000, 61), 15);
    }

    #[test]
    fn no_shard_runs_out_of_keys_on_the_way_to_the_most_shards_and_back() {
        const VEHICLES: u64 = 25_000_000;
        let slots = |map: &ShardMap| {
            let mut widths = vec![0; map.shards()];
            map.ranges().iter().for_each(|(range, shard)| widths[*shard] += range.width());
            (widths.into_iter().max().unwrap() * u128::from(VEHICLES) / HASHES) as usize
        };
        let mut map = ShardMap::equal(3);
        for goal in [convoy_core::SHARDS_MAX, 3] {
            loop {
                let before = slots(&map);
                let count = next_count(map.shards(), goal, VEHICLES, before);
                let moves = next_moves(&map, (3, count), VEHICLES);
                if moves.is_empty() {
                    break;
                }
                map = map.after(&moves).unwrap();
                assert!(before.max(slots(&map)) * map.shards().next_power_of_two() <= KEYS_MAX);
            }
            assert_eq!(map.shards(), goal);
        }
    }

    proptest! {
        #[test]
        fn small_steps_lead_to_equal_shares_in_few_ranges(
            founders in 1..40_usize,
            goals in prop::collection::vec((1..70_usize, any::<bool>()), 1..6),
            vehicles in 0..8_000_000_u64,
        ) {
            let mut map = ShardMap::equal(founders);
            for (shards, is_cut_short) in goals {
                for step in 0..if is_cut_short { 2 } else { usize::MAX } {
                    let moves = next_moves(&map, (founders, shards), vehicles);
                    if moves.is_empty() {
                        prop_assert_eq!(map.shards(), shards);
                        prop_assert!(map.ranges().len() <= 2 * founders.max(shards) + founders);
                        for shard in 0..shards {
                            let width: u128 = map.ranges_of(shard).ranges().iter().map(HashRange::width).sum();
                            prop_assert!(width.abs_diff(HASHES / shards as u128) < HASHES >> 20);
                        }
                        break;
                    }
                    for it in &moves {
                        let moved = it.range.width() * u128::from(vehicles) / HASHES;
                        prop_assert!(moved <= u128::from(MOVED_VEHICLES_MAX * 9 / 8));
                    }
                    prop_assert!(step < 200);
                    map = map.after(&moves).unwrap();
                }
            }
        }
    }
}
