//! A map from vehicles to a few bytes each, which takes little more memory than those and the IDs.
//!
//! It is a B-tree whose leaves are runs of bytes. An edit writes its leaf afresh, and clones share the
//! others, so a checkpoint can hold the map while it changes.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

/// A leaf is searched from its start, so a longer one is split.
const LEAF_BYTES_MAX: usize = 1_536;

/// A vehicle's ID and its value.
pub type Pair<'a> = (&'a [u8], &'a [u8]);

/// Pairs, end to end. Each is the ID's length in a byte, the value's in LEB128, and then the two.
#[derive(Default, Serialize, Deserialize)]
pub struct Pairs(bytes::Bytes);

/// Makes [`Pairs`].
#[derive(Default)]
pub struct PairsWriter(Vec<u8>);

impl Pairs {
    pub fn iter(&self) -> impl Iterator<Item = Pair<'_>> {
        pairs_in(&self.0)
    }

    /// By their IDs' first 16 bytes. Edits in this order find their leaves in the cache.
    pub fn nearly_sorted(&self) -> impl Iterator<Item = Pair<'_>> {
        let (mut rest, mut keys) = (&self.0[..], Vec::new());
        while let (start, Some((id, _))) = (self.0.len() - rest.len(), take_pair(&mut rest)) {
            let (mut head, len) = ([0; 16], id.len().min(16));
            head[..len].copy_from_slice(&id[..len]);
            keys.push((u128::from_be_bytes(head), start));
        }
        keys.sort_unstable();
        keys.into_iter().filter_map(|(_, start)| take_pair(&mut &self.0[start..]))
    }
}

impl PairsWriter {
    pub fn push(&mut self, pair: Pair) {
        put_pair(pair, &mut self.0);
    }

    pub fn finish(mut self) -> Pairs {
        self.0.shrink_to_fit();
        Pairs(self.0.into())
    }
}

pub fn put_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.put_u8(number as u8 | 0x80);
        number >>= 7;
    }
    out.put_u8(number as u8);
}

#[inline]
pub fn take_number(bytes: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = bytes.get_u8();
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number;
        }
        shift += 7;
    }
}

fn put_pair((id, value): Pair, out: &mut Vec<u8>) {
    out.put_u8(id.len().try_into().expect("an ID is shorter"));
    put_number(value.len() as u64, out);
    out.put_slice(id);
    out.put_slice(value);
}

#[inline]
fn take_pair<'a>(bytes: &mut &'a [u8]) -> Option<Pair<'a>> {
    let id_len = usize::from(*bytes.split_off_first()?);
    let value_len = take_number(bytes) as usize;
    let (pair, rest) = bytes.split_at(id_len + value_len);
    *bytes = rest;
    Some(pair.split_at(id_len))
}

fn pairs_in(mut bytes: &[u8]) -> impl Iterator<Item = Pair<'_>> {
    std::iter::from_fn(move || take_pair(&mut bytes))
}

/// The pairs of a leaf before an ID, its value, and the pairs after it.
fn split_around<'a>(leaf: &'a [u8], id: &[u8]) -> [&'a [u8]; 3] {
    let mut rest = leaf;
    loop {
        let (before, from) = leaf.split_at(leaf.len() - rest.len());
        match take_pair(&mut rest).map(|(other, value)| (other.iter().cmp(id), value)) {
            Some((std::cmp::Ordering::Less, _)) => {}
            Some((std::cmp::Ordering::Equal, value)) => return [before, value, rest],
            _ => return [before, &[], from],
        }
    }
}

/// An empty value stands for none.
#[derive(Clone)]
pub struct PackedMap {
    /// Pairs in order, by an ID that none of them is before. The first leaf's is empty.
    leaves: BTreeMap<Box<[u8]>, Arc<[u8]>>,
    /// The leaves' total length.
    len: usize,
}

impl Default for PackedMap {
    fn default() -> Self {
        Self { leaves: BTreeMap::from([Default::default()]), len: 0 }
    }
}

/// About how much memory so many bytes of pairs take, with the tree and the allocator's rounding.
fn memory_of(len: usize) -> usize {
    len + len.div_ceil(4)
}

impl PackedMap {
    pub fn memory_bytes(&self) -> usize {
        memory_of(self.len)
    }

    /// A pair's share of that, at the least.
    pub fn memory_bytes_of((id, value): Pair) -> usize {
        let len = 2 + id.len() + value.len();
        len + len / 4
    }

    pub fn get(&self, id: &[u8]) -> &[u8] {
        let leaf = self.leaves.range::<[u8], _>((Unbounded, Included(id))).next_back();
        split_around(leaf.expect("the first leaf stays").1, id)[1]
    }

    /// In the order of the IDs.
    pub fn iter(&self) -> impl Iterator<Item = Pair<'_>> {
        self.leaves.values().flat_map(|leaf| pairs_in(leaf))
    }

    /// Replaces an ID's value, if `edit` gives another for it.
    pub fn edit(&mut self, id: &[u8], edit: impl FnOnce(&[u8]) -> Option<Vec<u8>>) {
        let leaf = self.leaves.range_mut::<[u8], _>((Unbounded, Included(id))).next_back();
        let (_, leaf) = leaf.expect("the first leaf stays");
        let [before, value, after] = split_around(leaf, id);
        let Some(value) = edit(value) else { return };
        let mut new = Vec::with_capacity(leaf.len() + id.len() + value.len() + 8);
        new.put_slice(before);
        if !value.is_empty() {
            put_pair((id, &value), &mut new);
        }
        new.put_slice(after);
        self.len = self.len - leaf.len() + new.len();
        let mut upper = if new.len() > LEAF_BYTES_MAX { &new[..] } else { &[] };
        while upper.len() > new.len() / 2 {
            take_pair(&mut upper);
        }
        *leaf = new[..new.len() - upper.len()].into();
        self.leaves.extend(pairs_in(upper).next().map(|(first, _)| (first.into(), upper.into())));
    }

    /// The same for every pair, in order. Leaves that have become short are joined, and clones go on sharing
    /// those that have not changed.
    pub fn edit_all(&mut self, mut edit: impl FnMut(Pair) -> Option<Vec<u8>>) {
        let mut open = Vec::new();
        for leaf in std::mem::take(self).leaves.into_values() {
            for (id, value) in pairs_in(&leaf) {
                let edited = edit((id, value));
                let value = edited.as_deref().unwrap_or(value);
                if !value.is_empty() {
                    put_pair((id, value), &mut open);
                }
            }
            if open.len() > LEAF_BYTES_MAX / 3 {
                self.append_leaf(if *open == *leaf { leaf } else { open[..].into() });
                open.clear();
            }
        }
        self.append_leaf(open.into());
    }

    /// Takes pairs that follow all that it has.
    fn append_leaf(&mut self, pairs: Arc<[u8]>) {
        let Some((first, _)) = pairs_in(&pairs).next() else { return };
        let from = if self.len == 0 { &[] } else { first }.into();
        self.len += pairs.len();
        self.leaves.insert(from, pairs);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_matches_a_plain_map_and_a_clone_keeps_its_values() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut plain) = (PackedMap::default(), BTreeMap::new());
        for round in 0..12 {
            let (clone, plain_before) = (map.clone(), plain.clone());
            for _ in 0..3_000 {
                let id = random.random_range(0..2_000_u32).to_string().into_bytes();
                let len = *[0, 1, 40, 41, 127, 128, 300, 2_000].choose(&mut random).unwrap();
                let value = vec![random.random::<u8>(); len];
                let known = plain.remove(&id).unwrap_or_default();
                assert_eq!(map.get(&id), known);
                map.edit(&id, |found| (found == known).then(|| value.clone()));
                plain.extend((len > 0).then_some((id, value)));
            }
            if round % 3 == 2 {
                map.edit_all(|(_, value)| (value[0] % 4 > 0).then(Vec::new));
                plain.retain(|_, value| value[0] % 4 == 0);
            }
            for (map, plain) in [(&map, &plain), (&clone, &plain_before)] {
                assert!(map.iter().eq(plain.iter().map(|(id, value)| (&id[..], &value[..]))));
                assert_eq!(map.len, map.leaves.values().map(|leaf| leaf.len()).sum::<usize>());
            }
        }
    }
}
