//! The tags that stand for the groups of the slice before a change of settings.
//!
//! Shards store them. Some copies may have saved theirs before an upgrade, and those that replay the change
//! after it must get the same. So neither kind may ever change.

use convoy_core::Slice;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::replay::both;
use super::{History, Mark};

/// One slot's marks.
struct Row<'a> {
    /// Those of slice `n-D`, and the first of `n-R` or, if there is no such slice, that of `n-1`.
    ends: [Mark; 2],
    /// Those of its block's slices: the final ones, and those that have been judged only once.
    settled: &'a [Mark],
    fresh: &'a [Mark],
}

impl History {
    /// The slots that had all the labels that the groups of slice `next - 1` went by, with a digest of those.
    /// A change that release 0.5.0 or an earlier one ordered has no key.
    pub fn old_digests(&self, next: Slice, key: Option<u64>) -> Vec<(u32, u64)> {
        let (columns, mut marks, mut tags) = (self.columns(), Vec::new(), Vec::new());
        let rejudged = self.settled.len();
        for slot in 0..columns[0].len() {
            marks.clear();
            marks.extend(columns.iter().map(|column| column[slot]));
            let first = if self.rejudges() { self.first.get(slot) } else { marks.last() };
            let row = Row {
                ends: [marks[0], first.copied().unwrap_or(Mark::NONE)],
                settled: &marks[1..=rejudged - usize::from(self.rejudges())],
                fresh: &marks[rejudged + 1..],
            };
            if [&row.ends[..], row.settled, row.fresh].iter().all(|it| !it.contains(&Mark::NONE)) {
                // A group may still linger under a tag of an earlier change, with the same labels.
                let tag = match key {
                    Some(key) => row.keyed(key.wrapping_add(next as u64)),
                    None => row.unkeyed(next - columns.len() as Slice, next),
                };
                tags.push((slot as u32, tag));
            }
        }
        tags
    }
}

impl Row<'_> {
    fn keyed(&self, key: u64) -> u64 {
        let link = |digest: u64, more: u64| xxh3_64_with_seed(&more.to_le_bytes(), digest);
        let follow = |marks: &[Mark]| {
            let mut digest = marks.first().map_or(key, |first| link(key, first.label().into()));
            for (step, pair) in (1_u64..).zip(marks.windows(2)) {
                if !pair[1].has_label_of(pair[0]) {
                    digest = link(digest, step << 32 | u64::from(pair[1].label()));
                }
            }
            digest
        };
        let block = link(link(follow(self.settled), follow(self.fresh)), key);
        link(block, both(self.ends[0], self.ends[1]))
    }

    fn unkeyed(&self, oldest: Slice, next: Slice) -> u64 {
        let settled = self.settled.iter().zip(oldest + 1..);
        let fresh = self.fresh.iter().zip(next - self.fresh.len() as Slice..);
        let shares = settled.chain(fresh).map(|(&mark, slice)| share(mark, slice));
        shares.fold(0, u64::wrapping_add) ^ share(self.ends[0], 0) ^ share(self.ends[1], 1)
    }
}

/// A bijective mix (SplitMix64's) of a label and a slice.
fn share(mark: Mark, slice: Slice) -> u64 {
    let mut mixed = (slice as u64) << 32 | u64::from(mark.0 >> 1);
    mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

#[cfg(test)]
mod tests {
    use convoy_core::Settings;

    use super::super::{Changes, Judgements};
    use super::*;

    #[test]
    fn tags_are_those_of_earlier_releases() {
        let mut history = History::new(&Settings::default());
        for slice in 0..22 {
            let changes = |label| Changes::between(&[], &[Mark::new(label, slice % 2 == 0)]);
            history.push(Judgements { first: changes(slice / 3), second: changes(slice / 5) });
        }
        let tags = [Some(7), None].map(|key| history.old_digests(1_000, key));
        assert_eq!(tags, [[(0, 17_687_271_760_133_549_291)], [(0, 16_983_859_074_949_331_704)]]);
    }
}
