//! The states of one batch of vehicles, in order of hash, each without its words that are zero.
//!
//! A parked vehicle's [`State`] has three words that are not, and a travelling one's about ten of sixteen.

use std::ops::Range;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use super::state::{State, WORDS};
use crate::format;

/// Where the words of every so manieth state begin is noted.
const STRIDE: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct States {
    #[serde(with = "format::plain")]
    hashes: Vec<u64>,
    /// For each state, a bit for each word that is kept.
    #[serde(with = "format::plain")]
    masks: Vec<u16>,
    #[serde(with = "format::plain")]
    words: Vec<u32>,
    #[serde(skip)]
    starts: Vec<u32>,
}

fn words_in(masks: &[u16]) -> usize {
    masks.iter().map(|mask| mask.count_ones() as usize).sum()
}

fn starts_of(masks: &[u16]) -> Vec<u32> {
    let start = |next: &mut usize, masks: &[u16]| {
        Some(std::mem::replace(next, *next + words_in(masks)) as u32)
    };
    masks.chunks(STRIDE).scan(0, start).collect()
}

impl States {
    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    pub fn hashes(&self) -> &[u64] {
        &self.hashes
    }

    /// The index of a vehicle.
    pub fn find(&self, hash: u64) -> Option<usize> {
        self.hashes.binary_search(&hash).ok()
    }

    pub fn get(&self, index: usize) -> State {
        self.reader().read(index)
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { states: self, index: 0, word: 0 }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, State)> {
        let mut reader = self.reader();
        self.hashes.iter().enumerate().map(move |(index, &hash)| (hash, reader.read(index)))
    }

    /// An empty list with room for as many as this has, and some more.
    pub fn successor(&self, more: usize) -> Writer {
        Writer(Self {
            hashes: Vec::with_capacity(self.len() + more),
            masks: Vec::with_capacity(self.len() + more),
            words: Vec::with_capacity(self.words.len() + self.words.len() / 64 + more * WORDS / 4),
            starts: Vec::new(),
        })
    }

    /// The same with some more vehicles, which come in order of hash. They replace any that it has.
    pub fn merged(self, more: impl ExactSizeIterator<Item = (u64, State)>) -> Self {
        if more.len() == 0 {
            return self;
        }
        let (mut all, mut reader, mut next) = (self.successor(more.len()), self.reader(), 0);
        for (hash, state) in more {
            let below = self.hashes[next..].iter().take_while(|&&it| it < hash).count();
            all.copy(&mut reader, next..next + below);
            all.push(hash, state);
            next += below + usize::from(self.hashes.get(next + below) == Some(&hash));
        }
        all.copy(&mut reader, next..self.len());
        all.finish()
    }
}

/// Makes a list from vehicles that come in order of hash.
#[derive(Default)]
pub(crate) struct Writer(States);

impl Writer {
    #[inline]
    fn make_room(&mut self, more: usize) {
        let words = &mut self.0.words;
        if words.capacity() - words.len() < more {
            // Doubling would waste what the packing saves.
            words.reserve_exact(more + words.len() / 16);
        }
    }

    #[inline]
    pub fn push(&mut self, hash: u64, state: State) {
        debug_assert!(self.0.hashes.last() < Some(&hash));
        self.make_room(WORDS);
        let States { hashes, masks, words, .. } = &mut self.0;
        let (first, mut count, mut mask) = (words.len(), 0, 0);
        words.extend_from_slice(&[0; WORDS]);
        let kept: &mut [u32; WORDS] = words.last_chunk_mut().expect("they were just added");
        // Which words are zero cannot be foreseen, so there is no branch on that.
        for (at, word) in state.to_words().into_iter().enumerate() {
            kept[count % WORDS] = word;
            count += usize::from(word != 0);
            mask |= u16::from(word != 0) << at;
        }
        words.truncate(first + count);
        hashes.push(hash);
        masks.push(mask);
    }

    /// Adds some of another list's vehicles, as they are.
    #[inline]
    pub fn copy(&mut self, from: &mut Reader, indices: Range<usize>) {
        if indices.is_empty() {
            return;
        }
        let States { hashes, masks, words, .. } = from.states;
        let first = from.seek(indices.start);
        (from.index, from.word) = (indices.end, first + words_in(&masks[indices.clone()]));
        self.make_room(from.word - first);
        self.0.hashes.extend_from_slice(&hashes[indices.clone()]);
        self.0.masks.extend_from_slice(&masks[indices]);
        self.0.words.extend_from_slice(&words[first..from.word]);
    }

    pub fn finish(self) -> States {
        States { starts: starts_of(&self.0.masks), ..self.0 }
    }
}

/// Reads states by index, quickest in ascending order.
pub(crate) struct Reader<'a> {
    states: &'a States,
    /// The state after the last one read, and where its words begin.
    index: usize,
    word: usize,
}

impl Reader<'_> {
    /// Where a state's words begin.
    #[inline]
    fn seek(&self, index: usize) -> usize {
        if index == self.index {
            return self.word;
        }
        let (States { masks, starts, .. }, noted) = (self.states, index / STRIDE);
        starts[noted] as usize + words_in(&masks[noted * STRIDE..index])
    }

    #[inline]
    pub fn read(&mut self, index: usize) -> State {
        let (first, mask) = (self.seek(index), self.states.masks[index]);
        let (rest, mut padded) = (&self.states.words[first..], [0; WORDS]);
        let kept = rest.first_chunk::<WORDS>().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            &padded
        });
        let (mut words, mut count) = ([0; WORDS], 0);
        for (at, word) in words.iter_mut().enumerate() {
            let is_kept = u32::from(mask >> at & 1);
            *word = kept[count % WORDS] * is_kept;
            count += is_kept as usize;
        }
        (self.index, self.word) = (index + 1, first + count);
        State::from_words(words)
    }
}

/// The vehicles must come in order of hash.
impl FromIterator<(u64, State)> for States {
    fn from_iter<I: IntoIterator<Item = (u64, State)>>(entries: I) -> Self {
        let mut writer = Writer::default();
        entries.into_iter().for_each(|(hash, state)| writer.push(hash, state));
        writer.finish()
    }
}

impl<'de> Deserialize<'de> for States {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Saved(
            #[serde(with = "format::plain")] Vec<u64>,
            #[serde(with = "format::plain")] Vec<u16>,
            #[serde(with = "format::plain")] Vec<u32>,
        );
        let Saved(hashes, masks, words) = Saved::deserialize(from)?;
        if hashes.len() != masks.len() || words_in(&masks) != words.len() {
            return Err(D::Error::custom("the states' lists do not match"));
        }
        Ok(Self { starts: starts_of(&masks), hashes, masks, words })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_state_comes_back_as_it_was_in_any_order_and_after_saving() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut state = |zero_share: f64| {
            let lane = |_| if rng.random_bool(zero_share) { 0 } else { rng.random() };
            bytemuck::cast::<[u16; 32], State>(std::array::from_fn(lane))
        };
        let entries = Vec::from_iter((0..1_000).map(|hash| (hash, state((hash % 5) as f64 / 4.0))));
        let states = States::from_iter(entries.iter().copied());
        let loaded: States = postcard::from_bytes(&postcard::to_stdvec(&states).unwrap()).unwrap();
        assert!(loaded == states && loaded.iter().eq(entries.iter().copied()));
        let mut reader = states.reader();
        for index in (0..3_000).map(|_| rng.random_range(0..entries.len())) {
            assert_eq!(reader.read(index), entries[index].1);
        }
    }
}
