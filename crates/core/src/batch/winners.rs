//! Orders the fixes that give one vehicle several positions at one time.
//!
//! Most large batches have plain repeats, and few have rivals. So a filter picks out the rows that
//! may share a vehicle and a time, and only those are compared.

use std::collections::{BTreeMap, HashMap};

use super::FixBatch;
use crate::{Millis, vehicle_hash};

/// A Bloom filter that has all of a hash's bits in one word.
struct Filter(Vec<u64>);

impl Filter {
    /// About one new hash in 200 seems to be known.
    fn new(hashes: usize) -> Self {
        Self(vec![0; (hashes / 3).next_power_of_two()])
    }

    #[inline(always)]
    fn word_and_bits(&self, hash: u64) -> (usize, u64) {
        let bits = 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63);
        (hash as usize & (self.0.len() - 1), bits)
    }

    #[inline(always)]
    fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = self.word_and_bits(hash);
        self.0[word] & bits == bits
    }

    #[inline(always)]
    fn add(&mut self, hash: u64) {
        let (word, bits) = self.word_and_bits(hash);
        self.0[word] |= bits;
    }
}

/// It takes three words of an ID, and no branch on its length. A collision costs only time.
#[inline(always)]
fn hash_of(vehicle: &[u8], time_ms: Millis) -> u64 {
    let fold = |one: u64, other: u64| {
        let product =
            u128::from(one ^ 0x9e37_79b9_7f4a_7c15) * u128::from(other ^ 0xc2b2_ae3d_27d4_eb4f);
        product as u64 ^ (product >> 64) as u64
    };
    let Some(last) = vehicle.len().checked_sub(8) else {
        return fold(vehicle_hash(vehicle), time_ms as u64);
    };
    let word =
        |at: usize| u64::from_le_bytes(*vehicle[at..].first_chunk().expect("it has so many"));
    fold(fold(word(0), word(last)), word(last / 2).wrapping_add(time_ms as u64))
}

impl FixBatch {
    /// Of the fixes that give one vehicle several positions at one time, puts the smallest (lat, lon)
    /// first. A shard keeps the first, so the order of the rows then decides nothing. The fixes' `tags`
    /// move with them.
    pub fn put_winners_first<T>(&mut self, tags: &mut [T]) {
        if self.len() < 2 {
            return;
        }
        let (mut seen, mut shared) = (Filter::new(self.len()), Filter::new(self.len()));
        let (mut hashes, mut starts) = (vec![0; self.len()], vec![0; self.len() + 1]);
        let mut rest = self.as_bytes();
        for (hash, end) in hashes.iter_mut().zip(&mut starts[1..]) {
            let (vehicle, fix) = Self::read_row(&mut rest).expect("it has so many rows");
            (*hash, *end) = (hash_of(vehicle, fix.time_ms), self.bytes.len() - rest.len());
            if seen.may_have(*hash) {
                shared.add(*hash);
            }
            seen.add(*hash);
        }

        // For each place that gets another row, the place that the row has now.
        let (mut sources, mut firsts) = (BTreeMap::new(), HashMap::new());
        for place in (0..hashes.len()).filter(|&place| shared.may_have(hashes[place])) {
            let (vehicle, fix) =
                Self::read_row(&mut &self.bytes[starts[place]..]).expect("a row starts there");
            let (first, least) = firsts.entry((vehicle, fix.time_ms)).or_insert((place, fix.point));
            if fix.point < *least {
                *least = fix.point;
                let loser = sources.insert(*first, place).unwrap_or(*first);
                sources.insert(place, loser);
                tags.swap(*first, place);
            }
        }
        if sources.is_empty() {
            return;
        }
        let (mut bytes, mut copied) = (Vec::with_capacity(self.bytes.len()), 0);
        for (place, source) in sources {
            bytes.extend_from_slice(&self.bytes[starts[copied]..starts[place]]);
            bytes.extend_from_slice(&self.bytes[starts[source]..starts[source + 1]]);
            copied = place + 1;
        }
        bytes.extend_from_slice(&self.bytes[starts[copied]..]);
        self.bytes = bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Fix, Point};

    #[test]
    fn each_winner_changes_places_with_the_first_of_its_rivals() {
        for seed in 0..500_u64 {
            let mut rolls = (0_u64..).map(|it| vehicle_hash(format!("{seed} {it}").as_bytes()));
            let mut roll = |sides: u64| rolls.next().unwrap() % sides;
            let (count, vehicles) = (roll(300), 1 + roll(60));
            let mut rows = Vec::from_iter((0..count).map(|tag| {
                let point = Point { lat_e7: 1 + roll(3) as i32, lon_e7: 0 };
                let speed_cms = (roll(2) == 0).then_some(1);
                let fix = Fix { speed_cms, ..Fix::new(roll(9) as Millis, point) };
                ("v".repeat(1 + roll(vehicles) as usize), fix, tag)
            }));
            let batch_of = |rows: &[(String, Fix, u64)]| {
                let mut batch = FixBatch::default();
                rows.iter().for_each(|(id, fix, _)| batch.push(id.as_bytes(), fix).unwrap());
                (batch, Vec::from_iter(rows.iter().map(|it| it.2)))
            };
            let (mut batch, mut tags) = batch_of(&rows);
            batch.put_winners_first(&mut tags);
            for at in 0..rows.len() {
                let is_rival = |it: &(String, Fix, u64)| {
                    it.0 == rows[at].0 && it.1.time_ms == rows[at].1.time_ms
                };
                let first = rows.iter().position(is_rival).unwrap();
                if rows[at].1.point < rows[first].1.point {
                    rows.swap(first, at);
                }
            }
            assert_eq!((batch, tags), batch_of(&rows), "seed {seed}");
        }
    }
}
