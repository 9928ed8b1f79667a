//! Putting right a scatter that was made before the slice was sealed.
//!
//! Few segments change in a slice's last second. So a source can send them all early, and after the
//! seal only an *amendment*: which of them to strike out, and a parcel of those that are new.

use std::ops::Range;

use bytes::Bytes;
use convoy_core::Segment;

use super::wire::Parcel;
use super::{Plan, Routing, scatter};

/// Segments, and their keys in ascending order.
pub type Keyed<'a> = (&'a [Segment], &'a [u32]);

/// Makes one amendment for each part, which turns the scatter of the keys that were `sent` into one of `wanted`.
/// `replaced` ascends, and has all those whose segment is now another. `routing` is that scatter's, and the
/// one returned is aligned with `wanted`.
pub fn amend(
    plan: &Plan,
    routing: &Routing,
    sent: &[u32],
    replaced: &[u32],
    wanted: Keyed,
) -> (Vec<Bytes>, Routing) {
    assert!(sent.is_sorted() && replaced.is_sorted() && wanted.1.is_sorted(), "keys ascend");
    let Difference { kept, stale, fresh } = Difference::between(sent, replaced, wanted.1);
    let (segments, keys): (Vec<_>, Vec<_>) =
        fresh.iter().map(|&at| (wanted.0[at], wanted.1[at])).unzip();
    let (parcels, late) = scatter(plan, &segments, &keys);
    let struck = origins(routing, &stale);

    let first_late = routing.ends.last().copied().unwrap_or(0);
    let late_ends = late.ends.iter().map(|end| first_late + end);
    let ends = routing.ends.iter().copied().chain(late_ends).collect();
    let mut places = vec![0; wanted.1.len()];
    for (run, to) in kept {
        places[to..][..run.len()].copy_from_slice(&routing.places[run]);
    }
    for (&at, place) in fresh.iter().zip(late.places) {
        places[at] = first_late + place;
    }

    let write = |(struck, parcel): (&Vec<u32>, Bytes)| {
        let list = postcard::to_stdvec(struck).expect("origins are numbers");
        [&list, &*parcel].concat().into()
    };
    (struck.iter().zip(parcels).map(write).collect(), Routing { places, ends, ghosts: Vec::new() })
}

/// What one source has sent to one part, with origins from `first` on. An empty amendment changes nothing.
pub(super) fn open<'a>(sent: &'a [u8], amendment: &'a [u8], first: u32) -> Vec<Parcel<'a>> {
    if amendment.is_empty() {
        return vec![Parcel::open(sent, first, Vec::new())];
    }
    let (struck, late) = postcard::take_from_bytes(amendment).expect("a whole amendment");
    let early = Parcel::open(sent, first, struck);
    let late = Parcel::open(late, early.end(), Vec::new());
    vec![early, late]
}

#[derive(Default)]
struct Difference {
    /// Runs of sent segments that stand, each with its start among the wanted.
    kept: Vec<(Range<usize>, usize)>,
    /// The other sent ones.
    stale: Vec<usize>,
    /// The other wanted ones.
    fresh: Vec<usize>,
}

impl Difference {
    fn between(sent: &[u32], mut replaced: &[u32], wanted: &[u32]) -> Self {
        let (mut found, mut old, mut new) = (Self::default(), 0, 0);
        loop {
            let passed = replaced.iter().take_while(|&key| Some(key) < sent.get(old)).count();
            replaced = &replaced[passed..];
            let limit = replaced.first().copied().unwrap_or(u32::MAX);
            let pairs = sent[old..].iter().zip(&wanted[new..]);
            let same = pairs.take_while(|&(a, b)| a == b && *a < limit).count();
            found.kept.push((old..old + same, new));
            (old, new) = (old + same, new + same);
            match (sent.get(old), wanted.get(new)) {
                (None, None) => return found,
                // The limit was a key that was never sent.
                (Some(key), Some(other)) if key == other && *key > limit => {}
                (Some(key), other) if other.is_none_or(|other| key <= other) => {
                    found.stale.push(old);
                    old += 1;
                }
                _ => {
                    found.fresh.push(new);
                    new += 1;
                }
            }
        }
    }
}

/// The origins of the `stale` segments and of their ghosts in each part's parcel, in order.
fn origins(routing: &Routing, stale: &[usize]) -> Vec<Vec<u32>> {
    let mut struck = vec![Vec::new(); routing.ends.len()];
    for &at in stale {
        let place = routing.places[at];
        let part = routing.ends.partition_point(|&end| end <= place);
        struck[part].push(place - part.checked_sub(1).map_or(0, |before| routing.ends[before]));
    }
    for &(at, holder, origin) in &routing.ghosts {
        if stale.binary_search(&(at as usize)).is_ok() {
            struck[holder].push(origin);
        }
    }
    struck.iter_mut().for_each(|origins| origins.sort_unstable());
    struck
}
