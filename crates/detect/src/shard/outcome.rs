//! Taking in a slice's outcome.
//!
//! An outcome holds the labels that changed and the banners that moved. It is a function of the
//! slice alone, whatever the plan, the count of reducers, or the fixes that came after the seal.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{GroupId, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use super::Shard;
use super::history::{Changes, Judgements};
use super::nominate::Reserve;
use crate::chain::{Assignment, Notice, Order, read_all};

const OUTCOME_VERSION: u8 = 3;
/// Releases up to 0.3.0 wrote no [`Addendum`].
const OUTCOME_VERSION_BARE: u8 = 2;

#[derive(Serialize, Deserialize)]
struct Outcome {
    version: u8,
    slice: Slice,
    changes: Changes,
    /// By vehicle.
    assignments: Vec<Assignment>,
}

/// Follows an [`Outcome`].
#[derive(Default, Serialize, Deserialize)]
struct Addendum {
    second: Changes,
    /// By vehicle.
    notices: Vec<(Vehicle, Notice)>,
}

/// An outcome that still lacks the reducers' answers.
#[derive(Clone)]
pub struct Draft {
    pub(super) slice: Slice,
    pub(super) judgements: Judgements,
    pub(super) reserve: Arc<Reserve>,
}

impl Draft {
    /// The outcome for the shard's log, given what each reducer returned for this shard.
    pub fn finish(self, orders: &[Bytes]) -> Bytes {
        let (mut assignments, mut notices) = (Vec::new(), Vec::new());
        for order in orders.iter().flat_map(|bytes| read_all(bytes)) {
            match order {
                Order::Assign(assignment) => assignments.push(assignment),
                Order::Notify(vehicle, notice) => notices.push((vehicle, notice)),
            }
        }
        assignments.sort_unstable_by(|a, b| a.order().cmp(&b.order()));
        notices.extend(self.reserve.jumps.iter().map(|(_, it)| (it.clone(), Notice::Jump)));
        notices.extend(self.reserve.unheard.iter().map(|it| (it.clone(), Notice::Unheard)));
        notices.sort_unstable();
        let Self { slice, judgements: Judgements { first: changes, second }, .. } = self;
        let outcome = Outcome { version: OUTCOME_VERSION, slice, changes, assignments };
        let whole = (outcome, Addendum { second, notices });
        postcard::to_stdvec(&whole).expect("an outcome is plain data").into()
    }
}

fn read(bytes: &[u8]) -> postcard::Result<(Outcome, Addendum)> {
    match bytes.first() {
        Some(&OUTCOME_VERSION) => postcard::from_bytes(bytes),
        Some(&OUTCOME_VERSION_BARE) => Ok((postcard::from_bytes(bytes)?, Addendum::default())),
        other => panic!("the outcome is of version {other:?}"),
    }
}

impl Shard {
    /// Takes in the outcome of slice [`Self::next`], and moves on to the slice after.
    ///
    /// # Panics
    /// If the slice is not sealed, or the outcome is not this shard's for it.
    pub fn advance(&mut self, outcome: &[u8]) {
        let (outcome, Addendum { second, notices }) = read(outcome).expect("the outcome is whole");
        assert_eq!(outcome.slice, self.next, "the outcome is of another slice");
        assert!(self.next <= self.sealed, "slice {} is still open", self.next);
        self.merge_sealed();
        let slot_of = |vehicle: Vehicle| {
            self.fleet.find(vehicle.as_bytes()).expect("a candidate keeps its slot")
        };
        for Assignment { vehicle, banner } in outcome.assignments {
            match banner {
                Some(banner) => self.banners.insert(slot_of(vehicle), banner),
                None => self.banners.remove(&slot_of(vehicle)),
            };
        }
        self.lingering.retain(|_, linger| linger.since < outcome.slice);
        for (vehicle, notice) in notices {
            match notice {
                Notice::Linger(linger) => _ = self.lingering.insert(slot_of(vehicle), linger),
                Notice::Release => _ = self.lingering.remove(&slot_of(vehicle)),
                Notice::Forming => _ = self.forming.insert(slot_of(vehicle), outcome.slice),
                Notice::Jump => _ = self.jumped.insert(slot_of(vehicle), outcome.slice),
                Notice::Cut(id, share) => self.cuts.add(slot_of(vehicle), id, share),
                Notice::Unheard => self.cuts.note_unheard(slot_of(vehicle), outcome.slice),
            }
        }
        // Every replica can work out the places, so they need not go through the log.
        let window = self.window();
        self.banners.keys().for_each(|&slot| self.fleet.prefetch_fixes(slot));
        let found = self.banners.iter_mut().filter(|(slot, _)| !self.lingering.contains_key(slot));
        for (&slot, banner) in found {
            // It has none if its group's other shards were lost. All groups are then about to be forgotten.
            if let Some(segment) = self.fleet.fixes(slot, &self.rule).segment(&window) {
                banner.place = segment.ends[1];
            }
        }
        let judgements = Judgements { first: outcome.changes, second };
        self.shrink(&judgements);
        self.history.get_mut().push(judgements);
        self.change_at(self.next + 1);
        self.move_to(self.next + 1);
    }

    /// The work that [`Self::advance`] has left for the first reader of the labels. It needs no
    /// access to the shard, so another thread can do it beforehand.
    pub fn settler(&self) -> impl FnOnce() + Send + use<> {
        let history = self.history.clone();
        move || history.settle()
    }

    /// Gives each group whose smallest member is a key of `ids` that ID.
    pub(crate) fn rename_groups(&mut self, ids: &HashMap<&Vehicle, &GroupId>) {
        for (&slot, banner) in &mut self.banners {
            if let Some(&id) = ids.get(&self.fleet.records[slot as usize].vehicle) {
                banner.id = id.clone();
            }
        }
    }
}
