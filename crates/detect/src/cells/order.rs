//! A stable sort of indexes by small whole keys, in one or two counting passes.

/// Fewer keys than this are quicker to compare than to count.
const COUNTED_MIN: usize = 48;

/// It is kept for its memory.
#[derive(Default)]
pub struct Sorter {
    counts: Vec<u32>,
    /// Each an index, below the digit that is left to sort by.
    halfway: Vec<u64>,
}

impl Sorter {
    /// Replaces `order` with the indexes of `keys`, from the smallest key up. Equal ones keep their order.
    #[inline(always)]
    pub fn sort(&mut self, keys: &[u32], order: &mut Vec<u32>) {
        let (mut least, mut most) = (u32::MAX, 0);
        for &key in keys {
            least = least.min(key);
            most = most.max(key);
        }
        let range = most.saturating_sub(least) as usize + 1;
        let digit_bits = range.next_power_of_two().ilog2().div_ceil(2);
        order.resize(keys.len(), 0);
        if range <= 2 * keys.len() {
            self.in_one_pass(keys, least, range, order);
        } else if keys.len() >= COUNTED_MIN.max(1 << digit_bits >> 3) {
            self.in_two_passes(keys, least, digit_bits, order);
        } else {
            self.halfway.clear();
            self.halfway.extend(keys.iter().zip(0..).map(|(&key, at)| u64::from(key) << 32 | at));
            self.halfway.sort_unstable();
            for (index, &entry) in order.iter_mut().zip(&self.halfway) {
                *index = entry as u32;
            }
        }
    }

    fn in_one_pass(&mut self, keys: &[u32], least: u32, range: usize, order: &mut [u32]) {
        self.counts.clear();
        self.counts.resize(range, 0);
        let places = &mut self.counts[..];
        for &key in keys {
            places[(key - least) as usize] += 1;
        }
        accumulate(places);
        for (&key, index) in keys.iter().zip(0..) {
            order[take(&mut places[(key - least) as usize])] = index;
        }
    }

    fn in_two_passes(&mut self, keys: &[u32], least: u32, digit_bits: u32, order: &mut [u32]) {
        self.counts.clear();
        self.counts.resize(2 << digit_bits, 0);
        self.halfway.resize(self.halfway.len().max(keys.len()), 0);
        let halfway = &mut self.halfway[..keys.len()];
        let (by_low, by_high) = self.counts.split_at_mut(1 << digit_bits);
        let digits = |key: u32| {
            let key = (key - least) as usize;
            (key & ((1 << digit_bits) - 1), key >> digit_bits)
        };
        for &key in keys {
            let (low, high) = digits(key);
            by_low[low] += 1;
            by_high[high] += 1;
        }
        accumulate(by_low);
        accumulate(by_high);
        for (&key, index) in keys.iter().zip(0..) {
            let (low, high) = digits(key);
            halfway[take(&mut by_low[low])] = (high as u64) << 32 | index;
        }
        for &entry in &*halfway {
            order[take(&mut by_high[(entry >> 32) as usize])] = entry as u32;
        }
    }
}

/// Turns each key's count into the place of its first index.
#[inline]
fn accumulate(counts: &mut [u32]) {
    let mut total = 0;
    for count in counts {
        total += std::mem::replace(count, total);
    }
}

#[inline(always)]
fn take(next_place: &mut u32) -> usize {
    *next_place += 1;
    *next_place as usize - 1
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_count_and_range_of_keys_is_sorted_stably() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut sorter, mut order) = (Sorter::default(), Vec::new());
        for count in [9_000, 0, 1, 47, 48, 700] {
            for range in [0..=0, 5..=90, 1_000..=300_000, 0..=u32::MAX] {
                let keys = Vec::from_iter((0..count).map(|_| rng.random_range(range.clone())));
                let mut expected = Vec::from_iter(0..count);
                expected.sort_by_key(|&index| keys[index as usize]);
                sorter.sort(&keys, &mut order);
                assert_eq!(order, expected);
            }
        }
    }
}
