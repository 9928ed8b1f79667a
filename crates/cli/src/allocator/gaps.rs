//! The free parts of a range of addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// No two gaps touch.
#[derive(Default)]
pub struct Gaps {
    /// Each gap's end, by its start.
    ends: BTreeMap<usize, usize>,
    /// Each gap's length and start.
    by_length: BTreeSet<(usize, usize)>,
}

impl Gaps {
    /// Takes a range of that length from the shortest gap that holds it, and of those the lowest.
    pub fn take_best(&mut self, length: usize) -> Option<usize> {
        let &(_, start) = self.by_length.range((length, 0)..).next()?;
        let end = self.remove(start)?;
        self.insert(start + length..end);
        Some(start)
    }

    /// Takes a range, if all of it is free.
    pub fn take(&mut self, range: Range<usize>) -> bool {
        let around = self.ends.range(..=range.start).next_back();
        let Some((&start, &end)) = around.filter(|&(_, &end)| end >= range.end) else {
            return false;
        };
        self.remove(start);
        self.insert(start..range.start);
        self.insert(range.end..end);
        true
    }

    /// Frees a range of which no part is free.
    pub fn put(&mut self, mut range: Range<usize>) {
        range.end = self.remove(range.end).unwrap_or(range.end);
        if let Some((&start, &end)) = self.ends.range(..range.start).next_back()
            && end == range.start
        {
            self.remove(start);
            range.start = start;
        }
        self.insert(range);
    }

    fn insert(&mut self, gap: Range<usize>) {
        if !gap.is_empty() {
            self.ends.insert(gap.start, gap.end);
            self.by_length.insert((gap.len(), gap.start));
        }
    }

    /// Removes the gap that starts here, if one does, and returns its end.
    fn remove(&mut self, start: usize) -> Option<usize> {
        let end = self.ends.remove(&start)?;
        self.by_length.remove(&(end - start, start));
        Some(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_match_a_map_of_every_address() {
        let (mut gaps, mut is_free, mut taken) = (Gaps::default(), [true; 300], Vec::new());
        gaps.put(0..is_free.len());
        for step in 1..20_000_usize {
            let draw = step.wrapping_mul(step).wrapping_mul(0x9e37_79b9) >> 16;
            let length = 1 + draw / 2 % 23;
            if draw % 2 == 0 && !taken.is_empty() {
                let range: Range<usize> = taken.swap_remove(draw / 2 % taken.len());
                is_free[range.clone()].fill(true);
                gaps.put(range);
            } else {
                let addresses = Vec::from_iter(0..is_free.len());
                let runs = addresses.split(|&at| !is_free[at]).filter(|run| run.len() >= length);
                let best = runs.min_by_key(|run| run.len()).map(|run| run[0]);
                assert_eq!(gaps.take_best(length), best);
                if let Some(start) = best {
                    assert!(!gaps.take(start..start + 1));
                    is_free[start..start + length].fill(false);
                    taken.push(start..start + length);
                }
            }
        }
    }
}
