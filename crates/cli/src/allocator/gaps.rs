//! The free parts of a range of addresses.

use std::collections::BTreeMap;
use std::ops::Range;

/// Each gap's end, by its start. No two touch.
#[derive(Default)]
pub struct Gaps(BTreeMap<usize, usize>);

impl Gaps {
    /// Takes the lowest range of that length.
    pub fn take_first(&mut self, length: usize) -> Option<usize> {
        let (&start, _) = self.0.iter().find(|&(start, end)| end - start >= length)?;
        self.take(start..start + length).then_some(start)
    }

    /// Takes a range, if all of it is free.
    pub fn take(&mut self, range: Range<usize>) -> bool {
        let around = self.0.range(..=range.start).next_back();
        let Some((&start, &end)) = around.filter(|&(_, &end)| end >= range.end) else {
            return false;
        };
        self.0.remove(&start);
        let rests = [(start, range.start), (range.end, end)];
        self.0.extend(rests.into_iter().filter(|(start, end)| start < end));
        true
    }

    /// Frees a range that is not empty, and of which no part is free.
    pub fn put(&mut self, range: Range<usize>) {
        let end = self.0.remove(&range.end).unwrap_or(range.end);
        match self.0.range_mut(..range.start).next_back() {
            Some((_, before_end)) if *before_end == range.start => *before_end = end,
            _ => _ = self.0.insert(range.start, end),
        }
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
                let first = is_free.windows(length).position(|part| !part.contains(&false));
                assert_eq!(gaps.take_first(length), first);
                if let Some(start) = first {
                    assert!(!gaps.take(start..start + 1));
                    is_free[start..start + length].fill(false);
                    taken.push(start..start + length);
                }
            }
        }
    }
}
