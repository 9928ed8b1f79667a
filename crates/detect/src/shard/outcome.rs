//! Taking in a slice's outcome.
//!
//! An outcome holds the labels that changed, the banners that moved and where their bearers are, all by slot.
//! So a copy takes it in without looking at a vehicle. It is a function of the slice alone, whatever the
//! plan, the count of reducers, or the fixes that came after the seal.

mod legacy;

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{GroupId, Point, Slice, Vehicle};
use serde::{Deserialize, Serialize};

use super::Shard;
use super::fleet::Slot;
use super::history::{Changes, Judgements};
use super::nominate::{Reserve, reader};
use crate::chain::{Banner, Notice, Order, read_all};

const OUTCOME_VERSION: u8 = 4;

#[derive(Serialize, Deserialize)]
struct Outcome {
    version: u8,
    slice: Slice,
    /// Those of the slice's own marks, and of the second marks of the slice that was judged again.
    first: Changes,
    second: Changes,
    /// The banners to take up, or to put down. A vehicle puts one down before it takes up another.
    assignments: Vec<(Slot, Option<Banner>)>,
    /// In order.
    notices: Vec<(Slot, Notice)>,
    places: Places,
}

/// Where the bearers of the slice before are at the end of this one, if they have a segment. Each is its
/// slot, latitude and longitude, little-endian.
#[derive(Clone, Serialize, Deserialize)]
pub struct Places(Bytes);

impl FromIterator<(Slot, Point)> for Places {
    fn from_iter<I: IntoIterator<Item = (Slot, Point)>>(places: I) -> Self {
        let words = |(slot, Point { lat_e7, lon_e7 }): (Slot, Point)| {
            [slot.to_le_bytes(), lat_e7.to_le_bytes(), lon_e7.to_le_bytes()]
        };
        let words = Vec::from_iter(places.into_iter().map(words));
        Self(words.into_flattened().into_flattened().into())
    }
}

impl Places {
    fn iter(&self) -> impl Iterator<Item = (Slot, Point)> {
        self.0.as_chunks().0.as_chunks().0.iter().map(|&[slot, lat, lon]| {
            let place = Point { lat_e7: i32::from_le_bytes(lat), lon_e7: i32::from_le_bytes(lon) };
            (Slot::from_le_bytes(slot), place)
        })
    }
}

/// An outcome that still lacks the reducers' answers.
#[derive(Clone)]
pub struct Draft {
    pub(super) slice: Slice,
    /// The spacing of the shard's keys.
    pub(super) shards: u32,
    pub(super) judgements: Judgements,
    pub(super) places: Places,
    pub(super) reserve: Arc<Reserve>,
}

impl Draft {
    /// Frees what only [`Shard::recall`] needs, unless a clone shares it.
    pub fn end_rounds(&mut self) {
        if let Some(reserve) = Arc::get_mut(&mut self.reserve) {
            reserve.end_rounds();
        }
    }

    /// The outcome for the shard's log, given what each reducer returned for this shard.
    pub fn finish(self, orders: &[Bytes]) -> Bytes {
        let Self { slice, shards, judgements: Judgements { first, second }, places, reserve } =
            self;
        let (mut assignments, mut notices) = (Vec::new(), Vec::new());
        for (key, order) in orders.iter().flat_map(|bytes| read_all::<(u32, Order)>(bytes)) {
            match order {
                Order::Assign(banner) => assignments.push((key / shards, banner)),
                Order::Notify(notice) => notices.push((key / shards, notice)),
            }
        }
        assignments.sort_unstable_by_key(|(slot, banner)| (*slot, banner.is_some()));
        notices.extend(reserve.jumps.iter().map(|&slot| (slot, Notice::Jump)));
        notices.extend(reserve.unheard.iter().map(|&slot| (slot, Notice::Unheard)));
        notices.sort_unstable();
        let outcome = Outcome {
            version: OUTCOME_VERSION,
            slice,
            first,
            second,
            assignments,
            notices,
            places,
        };
        postcard::to_stdvec(&outcome).expect("an outcome is plain data").into()
    }
}

impl Shard {
    /// Takes in the outcome of slice [`Self::next`], and moves on to the slice after.
    ///
    /// # Panics
    /// If the slice is not sealed, or the outcome is not this shard's for it.
    pub fn advance(&mut self, outcome: &[u8]) {
        assert!(self.next <= self.sealed, "slice {} is still open", self.next);
        self.merge_sealed();
        let outcome = match outcome.first() {
            Some(&OUTCOME_VERSION) => postcard::from_bytes(outcome),
            _ => legacy::read(self, outcome),
        };
        let Outcome { slice, first, second, assignments, notices, places, .. } =
            outcome.expect("the outcome is whole");
        assert_eq!(slice, self.next, "the outcome is of another slice");
        for (slot, banner) in assignments {
            match banner {
                Some(banner) => self.banners.insert(slot, banner),
                None => self.banners.remove(&slot),
            };
        }
        self.lingering.retain(|_, linger| linger.since < slice);
        let mut shares = Vec::new();
        for (slot, notice) in notices {
            match notice {
                Notice::Linger(linger) => _ = self.lingering.insert(slot, linger),
                Notice::Release => _ = self.lingering.remove(&slot),
                Notice::Forming => _ = self.forming.insert(slot, slice),
                Notice::Jump => _ = self.jumped.insert(slot, slice),
                Notice::OldCut(old) => shares.push((slot, self.cuts.with_old(slot, old))),
                Notice::Unheard => self.cuts.note_unheard(slot),
                Notice::Cut(share) => shares.push((slot, share)),
            }
        }
        self.cuts.renew(shares);
        self.move_banners(&places);
        let judgements = Judgements { first, second };
        self.shrink(&judgements);
        Arc::make_mut(&mut self.history).push(judgements);
        self.change_at(self.next + 1);
        self.move_to(self.next + 1);
    }

    /// A group that lingers keeps the place where it was last found.
    fn move_banners(&mut self, places: &Places) {
        let (mut places, mut lingering) = (places.iter().peekable(), reader(&self.lingering));
        for (&slot, banner) in &mut self.banners {
            while places.next_if(|it| it.0 < slot).is_some() {}
            if let Some((_, place)) = places.next_if(|it| it.0 == slot)
                && lingering(slot as usize).is_none()
            {
                banner.place = place;
            }
        }
    }

    /// Gives each group whose smallest member is a key of `ids` that ID, and its cut the tag that goes with it.
    pub(crate) fn rename_groups(
        &mut self,
        ids: &HashMap<&Vehicle, &GroupId>,
        tags: &HashMap<u64, u64>,
    ) {
        self.cuts.retag(tags);
        for (&slot, banner) in &mut self.banners {
            if let Some(&id) = ids.get(&self.fleet.records[slot as usize].vehicle) {
                banner.id = id.clone();
            }
        }
    }
}
