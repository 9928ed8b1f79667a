//! Passing the trips of a range of vehicles to another shard.
//!
//! A trip outlasts its vehicle's ID by hours, so each state and each declared destination keeps the
//! [prefix](convoy_core::hash_prefix) that says which range it is in.

use convoy_core::HashRange;

use super::{Batch, Declared, Entry, Trips};

impl Trips {
    /// Whether every vehicle's prefix is known. Releases up to 0.5.0 kept none. Theirs are learned
    /// when the vehicle is next seen, or else end with the trip or the destination, within a day.
    pub fn can_release(&self) -> bool {
        self.batches.iter().all(|batch| {
            batch.states.iter().all(|&Entry(_, state)| state.prefix != 0)
                && batch.declared.values().all(|it| it.prefix != 0)
        })
    }

    /// Takes out the vehicles of a range, for [`Self::absorb`].
    pub fn release(&mut self, range: HashRange) -> Self {
        let split = |batch: &mut Batch| {
            let leaves = |&mut Entry(_, state): &mut Entry| range.has_prefix(state.prefix);
            let states = Vec::from_iter(batch.states.extract_if(.., leaves));
            let has_left = |hash: &u64| states.binary_search_by_key(hash, |it| it.0).is_ok();
            let trails = batch.trails.extract_if(|hash, _| has_left(hash)).collect();
            let episodes = batch.episodes.extract_if(.., |hash, _| has_left(hash)).collect();
            let leaves = |_: &u64, it: &mut Declared| range.has_prefix(it.prefix);
            let declared = batch.declared.extract_if(.., leaves).collect();
            batch.states.shrink_to_fit();
            batch.trails.shrink_to_fit();
            Batch { states, trails, episodes, declared }
        };
        Self { settings: self.settings, batches: self.batches.iter_mut().map(split).collect() }
    }

    /// Takes in another shard's vehicles.
    pub fn absorb(&mut self, other: Self) {
        for (batch, mut more) in self.batches.iter_mut().zip(other.batches) {
            batch.states.append(&mut more.states);
            batch.states.sort_by_key(|entry| entry.0);
            batch.trails.extend(more.trails);
            batch.episodes.append(&mut more.episodes);
            batch.declared.append(&mut more.declared);
        }
    }
}
