//! The states of one batch of vehicles, in order of hash, each without the words at its end that are zero.
//!
//! A parked vehicle's [`State`] has three words left, and a travelling one's seven to eleven of sixteen.

use std::ops::Range;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use super::change::Front;
use super::state::{State, WORDS};
use crate::format;

/// Where the words of every so manieth state begin is noted.
const STRIDE: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct States {
    #[serde(with = "format::plain")]
    hashes: Vec<u64>,
    /// How many words each state has.
    #[serde(with = "format::plain")]
    lens: Vec<u8>,
    #[serde(with = "format::plain")]
    words: Vec<u32>,
    #[serde(skip)]
    starts: Vec<u32>,
}

#[inline]
fn words_in(lens: &[u8]) -> usize {
    lens.iter().map(|&len| u32::from(len)).sum::<u32>() as usize
}

fn starts_of(lens: &[u8]) -> Vec<u32> {
    let start = |next: &mut usize, lens: &[u8]| {
        Some(std::mem::replace(next, *next + words_in(lens)) as u32)
    };
    lens.chunks(STRIDE).scan(0, start).collect()
}

/// How many of a state's words are kept.
#[inline]
fn len_of(words: &[u32; WORDS]) -> usize {
    let kept = (0..WORDS).fold(0, |kept, at| kept | u32::from(words[at] != 0) << at);
    (u32::BITS - kept.leading_zeros()) as usize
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

    /// The first index, from one on, whose hash is not below another. It is quick if that is near.
    pub fn first_from(&self, mut from: usize, hash: u64) -> usize {
        let mut step = 8;
        while self.hashes.get(from + step).is_some_and(|&it| it < hash) {
            (from, step) = (from + step, 2 * step);
        }
        from + self.hashes[from..self.len().min(from + step)].partition_point(|&it| it < hash)
    }

    pub fn get(&self, index: usize) -> State {
        self.reader().read(index)
    }

    /// The state that has so many words from one on.
    #[inline]
    fn unpack(&self, first: usize, len: u8) -> State {
        const KEEP: [[u32; WORDS]; 2] = [[u32::MAX; WORDS], [0; WORDS]];
        let rest = &self.words[first..];
        let mut words: [u32; WORDS] = rest
            .first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|at| rest.get(at).copied().unwrap_or_default()));
        // The length cannot be foreseen, so there is no branch on it.
        let keep = &KEEP.as_flattened()[WORDS - usize::from(len)..][..WORDS];
        words.iter_mut().zip(keep).for_each(|(word, keep)| *word &= keep);
        bytemuck::cast(words)
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { states: self, index: 0, word: 0 }
    }

    pub fn editor(&mut self) -> Editor<'_> {
        let mut next = 0;
        let start = |&len: &u8| {
            next += u32::from(len);
            next - u32::from(len)
        };
        let starts = self.lens.iter().map(start).collect();
        Editor { states: self, starts, edits: Vec::new() }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, State)> {
        let mut reader = self.reader();
        self.hashes.iter().enumerate().map(move |(index, &hash)| (hash, reader.read(index)))
    }

    /// Adds or replaces some vehicles, which come in order of hash.
    pub fn merge(&mut self, more: impl Iterator<Item = (u64, State)>) {
        self.edit(&Vec::from_iter(more.map(|(hash, state)| (hash, Some(state)))));
    }

    /// The same, but it drops those that have no state.
    fn edit(&mut self, edits: &[(u64, Option<State>)]) {
        if edits.is_empty() {
            return;
        }
        // Any room to spare would be kept until the next round.
        let (mut len, mut words, mut next) = (self.len(), self.words.len(), 0);
        let mut places = Vec::with_capacity(edits.len());
        for (hash, state) in edits {
            let at = next + self.hashes[next..].iter().take_while(|&it| it < hash).count();
            next = at + usize::from(self.hashes.get(at) == Some(hash));
            len = len + usize::from(state.is_some()) - (next - at);
            words += state.map_or(0, |it| len_of(&it.to_words()));
            words -= words_in(&self.lens[at..next]);
            places.push(at..next);
        }
        let mut all = Self {
            hashes: Vec::with_capacity(len),
            lens: Vec::with_capacity(len),
            words: Vec::with_capacity(words),
            starts: Vec::new(),
        };
        let (mut index, mut word) = (0, 0);
        for (replaced, (hash, state)) in places.into_iter().zip(edits) {
            word += all.copy(self, index..replaced.start, word);
            word += words_in(&self.lens[replaced.clone()]);
            index = replaced.end;
            state.inspect(|state| all.push(*hash, state));
        }
        all.copy(self, index..self.len(), word);
        *self = Self { starts: starts_of(&all.lens), ..all };
    }

    fn push(&mut self, hash: u64, state: &State) {
        debug_assert!(self.hashes.last() < Some(&hash));
        let (words, len) = (state.to_words(), len_of(&state.to_words()));
        self.hashes.push(hash);
        self.lens.push(len as u8);
        self.words.extend_from_slice(&words[..len]);
    }

    /// Adds some of another list's vehicles, given their first word. Returns how many words they have.
    fn copy(&mut self, from: &Self, indices: Range<usize>, first: usize) -> usize {
        let words = words_in(&from.lens[indices.clone()]);
        self.hashes.extend_from_slice(&from.hashes[indices.clone()]);
        self.lens.extend_from_slice(&from.lens[indices]);
        self.words.extend_from_slice(&from.words[first..first + words]);
        words
    }
}

/// Changes states in place where their length stays the same, and all others at its finish.
pub(crate) struct Editor<'a> {
    states: &'a mut States,
    /// Where each state's words begin.
    starts: Vec<u32>,
    edits: Vec<(u64, Option<State>)>,
}

impl Editor<'_> {
    #[inline]
    pub(super) fn front(&mut self, index: usize) -> &mut Front {
        let words = &mut self.states.words[self.starts[index] as usize..];
        words[..self.states.lens[index].into()].first_chunk_mut().expect("it is travelling")
    }

    pub fn get(&self, index: usize) -> State {
        self.states.unpack(self.starts[index] as usize, self.states.lens[index])
    }

    pub fn set(&mut self, index: usize, state: State) {
        let (words, len) = (state.to_words(), self.states.lens[index].into());
        if len_of(&words) == len {
            self.states.words[self.starts[index] as usize..][..len].copy_from_slice(&words[..len]);
        } else {
            self.edits.push((self.states.hashes[index], Some(state)));
        }
    }

    pub fn add(&mut self, hash: u64, state: State) {
        self.edits.push((hash, Some(state)));
    }

    pub fn remove(&mut self, index: usize) {
        self.edits.push((self.states.hashes[index], None));
    }

    pub fn finish(mut self) {
        self.edits.sort_by_key(|(hash, _)| *hash);
        self.states.edit(&self.edits);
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
    #[inline]
    pub fn read(&mut self, index: usize) -> State {
        let (States { lens, starts, .. }, noted) = (self.states, index / STRIDE);
        if index != self.index {
            self.word = starts[noted] as usize + words_in(&lens[noted * STRIDE..index]);
        }
        let state = self.states.unpack(self.word, lens[index]);
        (self.index, self.word) = (index + 1, self.word + usize::from(lens[index]));
        state
    }
}

/// The vehicles must come in order of hash.
impl FromIterator<(u64, State)> for States {
    fn from_iter<I: IntoIterator<Item = (u64, State)>>(entries: I) -> Self {
        let mut all = Self::default();
        entries.into_iter().for_each(|(hash, state)| all.push(hash, &state));
        Self { starts: starts_of(&all.lens), ..all }
    }
}

impl<'de> Deserialize<'de> for States {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Saved(
            #[serde(with = "format::plain")] Vec<u64>,
            #[serde(with = "format::plain")] Vec<u8>,
            #[serde(with = "format::plain")] Vec<u32>,
        );
        let Saved(hashes, lens, words) = Saved::deserialize(from)?;
        let is_too_long = |&len: &u8| usize::from(len) > WORDS;
        if hashes.len() != lens.len()
            || lens.iter().any(is_too_long)
            || words_in(&lens) != words.len()
        {
            return Err(D::Error::custom("the states' lists do not match"));
        }
        Ok(Self { starts: starts_of(&lens), hashes, lens, words })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    fn any_state(rng: &mut StdRng) -> State {
        let zero_share = rng.random_range(0..5) as f64 / 4.0;
        let lane = |_| if rng.random_bool(zero_share) { 0 } else { rng.random() };
        bytemuck::cast::<[u16; 32], State>(std::array::from_fn(lane))
    }

    #[test]
    fn any_state_comes_back_as_it_was_in_any_order_and_after_saving() {
        let rng = &mut StdRng::seed_from_u64(1);
        let entries = Vec::from_iter((0..1_000).map(|hash| (hash, any_state(rng))));
        let states = States::from_iter(entries.iter().copied());
        let loaded: States = postcard::from_bytes(&postcard::to_stdvec(&states).unwrap()).unwrap();
        assert!(loaded == states && loaded.iter().eq(entries.iter().copied()));
        let mut reader = states.reader();
        for index in (0..3_000).map(|_| rng.random_range(0..entries.len())) {
            assert_eq!(reader.read(index), entries[index].1);
        }
    }

    #[test]
    fn edits_give_the_same_list_as_a_fresh_start() {
        let rng = &mut StdRng::seed_from_u64(2);
        let (mut states, mut expected) = (States::default(), BTreeMap::new());
        for _ in 0..50 {
            let hashes = states.hashes.clone();
            let mut editor = states.editor();
            for (index, hash) in hashes.into_iter().enumerate() {
                if rng.random_bool(0.1) {
                    editor.remove(index);
                    expected.remove(&hash);
                } else if rng.random() {
                    expected.insert(hash, any_state(rng));
                    editor.set(index, expected[&hash]);
                }
            }
            for _ in 0..30 {
                let (hash, state) = (rng.random(), any_state(rng));
                editor.add(hash, state);
                expected.insert(hash, state);
            }
            editor.finish();
            assert_eq!(states, States::from_iter(expected.clone()));
        }
    }
}
