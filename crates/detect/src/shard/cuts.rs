//! A shard's side of cuts: each vehicle's share in one, and sending it as a fellow.

use std::collections::{BTreeMap, HashMap};

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

use super::fleet::Slot;
use super::nominate::Reserve;
use super::{Segments, Shard};
use crate::chain::{Fellow, Nominations, OldShare, Share, Wanted, across_blocks};

/// The vehicles that are in a cut, in order. An outage can put a whole fleet here, at 24 bytes a vehicle.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cuts(Vec<(Slot, Share)>);

/// As cluster version 5 stored them.
pub type OldCuts = BTreeMap<Slot, Vec<OldShare>>;

/// What is kept of a vehicle's old shares. The rule that read them is gone, but log entries name the slot
/// that they have kept.
pub fn converted(shares: &[OldShare]) -> Option<Share> {
    shares.iter().map(|it| it.last).max().map(Share::void)
}

impl From<OldCuts> for Cuts {
    fn from(old: OldCuts) -> Self {
        Self(old.iter().filter_map(|(&slot, shares)| Some((slot, converted(shares)?))).collect())
    }
}

impl Cuts {
    fn position(&self, slot: Slot) -> Option<usize> {
        self.0.binary_search_by_key(&slot, |it| it.0).ok()
    }

    pub fn get(&self, slot: Slot) -> Option<Share> {
        self.position(slot).map(|at| self.0[at].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Slot, &Share)> {
        self.0.iter().map(|(slot, share)| (slot, share))
    }

    pub fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.0.iter().map(|it| &it.0)
    }

    /// Gives some vehicles one share each, in place of any that they had.
    pub fn renew(&mut self, mut shares: Vec<(Slot, Share)>) {
        if shares.is_empty() {
            return;
        }
        shares.extend_from_slice(&self.0);
        // The sort is stable, so the new share comes first and stays.
        shares.sort_by_key(|it| it.0);
        shares.dedup_by_key(|it| it.0);
        shares.shrink_to_fit();
        self.0 = shares;
    }

    /// A vehicle's share, once it has got one more from a log entry of cluster version 5.
    pub fn with_old(&self, slot: Slot, old: OldShare) -> Share {
        Share::void(self.get(slot).map_or(old.last, |it| old.last.max(it.last)))
    }

    pub fn note_unheard(&mut self, slot: Slot) {
        if let Some(at) = self.position(slot) {
            self.0[at].1.was_unheard = true;
        }
    }

    /// Takes in a slice in which no vehicle has a segment.
    pub fn note_all_unheard(&mut self) {
        self.0.iter_mut().for_each(|(_, share)| share.was_unheard = true);
    }

    /// Gives the cuts that have some tags other ones.
    pub fn retag(&mut self, tags: &HashMap<u64, u64>) {
        for (_, share) in &mut self.0 {
            share.tag = tags.get(&{ share.tag }).copied().unwrap_or(share.tag);
        }
    }

    /// Keeps each share for one slice more than it counts. Its vehicle is never quiet, so a reducer then
    /// hears of the sets that are no longer held back.
    pub fn expire(&mut self, next: Slice) {
        self.0.retain(|(_, share)| share.last + 1 >= next);
        self.0.shrink_to_fit();
    }

    pub fn memory_bytes(&self) -> usize {
        super::allocated(&self.0)
    }
}

impl Shard {
    pub(super) fn is_in_a_cut(&self, slot: Slot) -> bool {
        self.cuts.get(slot).is_some_and(|share| share.counts_in(self.next))
    }

    /// The vehicles that have no segment, for the first time since their cut.
    pub(super) fn newly_unheard(&self, segments: &Segments) -> Vec<Slot> {
        let members = self.cuts.iter().filter(|(_, share)| !share.was_unheard);
        let slots = Vec::from_iter(members.map(|(&slot, _)| slot as usize));
        let mut unheard = Vec::new();
        self.visit(segments, &slots, |slot, segment, _| {
            if segment.is_none() {
                unheard.push(slot as Slot);
            }
        });
        unheard
    }

    /// Sends the members of the cuts that are wanted.
    pub(super) fn send_fellows(
        &self,
        segments: &Segments,
        reserve: &Reserve,
        wanted: &Wanted,
        out: &mut Nominations,
    ) {
        let members =
            self.cuts.iter().filter(|(_, it)| it.counts_in(self.next) && wanted.has(it.tag));
        let (slots, shares): (Vec<usize>, Vec<&Share>) =
            members.map(|(&slot, share)| (slot as usize, share)).unzip();
        let mut shares = shares.into_iter();
        self.visit(segments, &slots, |slot, segment, vehicle| {
            let mut share = *shares.next().expect("each slot is visited once");
            share.was_unheard |= segment.is_none();
            let past = reserve.past_of(slot);
            let fellow = Fellow {
                share,
                vehicle,
                key: self.key_of(past.slot),
                place: segment.map(|it| it.ends[1]),
                set: across_blocks(reserve.label_of(past), past.digest),
                cluster: reserve.marks[slot].label(),
            };
            out.add_fellow(wanted.reducer_of(share.tag, out.reducers()), &fellow);
        });
    }
}
