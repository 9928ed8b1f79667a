//! Random splits and merges, for any crate's tests.

use convoy_core::{HashRange, Move, PREFIX_HASHES, ShardMap};
use rand::prelude::*;

/// A few moves of whole ranges or of parts, to old shards or to a new one.
pub fn random_moves(map: &ShardMap, rng: &mut impl Rng) -> Vec<Move> {
    let (ranges, mut moves) = (map.ranges(), Vec::<Move>::new());
    for _ in 0..rng.random_range(1..4) {
        let hash = rng.random();
        let &(whole, from) = ranges.iter().find(|(range, _)| range.has(hash)).unwrap();
        let range = match rng.random_range(0..3) {
            0 => HashRange { first: (hash & !(PREFIX_HASHES - 1)).max(whole.first), ..whole },
            1 => HashRange { last: (hash | (PREFIX_HASHES - 1)).min(whole.last), ..whole },
            _ => whole,
        };
        let to = (0..=map.shards().min(8)).filter(|to| *to != from).choose(rng).unwrap();
        if moves.iter().all(|it| !it.range.overlaps(&range)) {
            moves.push(Move { range, from, to });
        }
    }
    moves
}
