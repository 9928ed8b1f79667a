//! Passing the trips of a range of vehicles to another shard.
//!
//! A trip outlasts its vehicle's ID by hours, so each state and each declared destination keeps the
//! [prefix](convoy_core::hash_prefix) that says which range it is in.

use convoy_core::HashRange;

use super::{Batch, Declared, States, Trips};

impl Trips {
    /// Whether every vehicle's prefix is known. Releases up to 0.5.0 kept none. Theirs are learned
    /// when the vehicle is next seen, or else end with the trip or the destination, within a day.
    pub fn can_release(&self) -> bool {
        self.batches.iter().all(|batch| {
            batch.states.iter().all(|(_, state)| state.prefix != 0)
                && batch.declared.values().all(|it| it.prefix != 0)
        })
    }

    /// Takes out the vehicles of a range, for [`Self::absorb`].
    pub fn release(&mut self, range: HashRange) -> Self {
        let split = |batch: &mut Batch| {
            let side = |leaves: bool| {
                let all = batch.states.iter();
                States::from_iter(all.filter(|(_, state)| range.has_prefix(state.prefix) == leaves))
            };
            let states = side(true);
            batch.states = side(false);
            let has_left = |hash: &u64| states.find(*hash).is_some();
            let trails = batch.trails.iter().filter(|(hash, _)| has_left(hash)).collect();
            batch.trails = batch.trails.iter().filter(|(hash, _)| !has_left(hash)).collect();
            let episodes = batch.episodes.extract_if(.., |hash, _| has_left(hash)).collect();
            let leaves = |_: &u64, it: &mut Declared| range.has_prefix(it.prefix);
            let declared = batch.declared.extract_if(.., leaves).collect();
            let guarded =
                batch.guarded.extract_if(.., |_, it| range.has_prefix(it.prefix)).collect();
            Batch { states, trails, episodes, declared, guarded }
        };
        Self { settings: self.settings, batches: self.batches.iter_mut().map(split).collect() }
    }

    /// Takes in another shard's vehicles.
    pub fn absorb(&mut self, other: Self) {
        for (batch, mut more) in self.batches.iter_mut().zip(other.batches) {
            batch.states.merge(more.states.iter());
            batch.trails = batch.trails.iter().chain(more.trails.iter()).collect();
            batch.episodes.append(&mut more.episodes);
            batch.declared.append(&mut more.declared);
            batch.guarded.append(&mut more.guarded);
        }
    }
}
