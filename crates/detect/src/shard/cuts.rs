//! A shard's side of cuts: each vehicle's shares in them, and sending it as a fellow.

use std::collections::BTreeMap;

use convoy_core::{Kind, Segment, Slice};
use serde::{Deserialize, Serialize};

use super::fleet::Slot;
use super::history::Past;
use super::nominate::Reserve;
use super::{Segments, Shard};
use crate::chain::{CutId, Fellow, Gait, Nominations, Share, Wanted};
use crate::track::place_before_cut;

/// One vehicle's shares, oldest first.
pub type Shares = Vec<(CutId, Share)>;

/// The vehicles that are in a cut.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cuts(BTreeMap<Slot, Shares>);

impl Cuts {
    pub fn add(&mut self, slot: Slot, id: CutId, share: Share) {
        let shares = self.0.entry(slot).or_default();
        // Nearly all vehicles have few, and an outage gives some to much of the fleet.
        shares.reserve_exact(1);
        shares.push((id, share));
    }

    pub fn set(&mut self, slot: Slot, shares: Shares) {
        self.0.insert(slot, shares);
    }

    pub fn note_unheard(&mut self, slot: Slot, slice: Slice) {
        for (_, share) in self.0.get_mut(&slot).into_iter().flatten() {
            share.unheard_in.get_or_insert(slice);
        }
    }

    /// Takes in a slice in which no vehicle has a segment.
    pub fn note_all_unheard(&mut self, slice: Slice) {
        for (_, share) in self.0.values_mut().flatten() {
            share.unheard_in.get_or_insert(slice);
        }
    }

    pub fn by_slot(&self) -> &BTreeMap<Slot, Shares> {
        &self.0
    }

    /// Keeps each cut for one slice more than it counts. Its members are never quiet, so a reducer then
    /// hears of the sets that it no longer holds back.
    pub fn expire(&mut self, next: Slice) {
        self.0.retain(|_, shares| {
            shares.retain(|(id, _)| id.last + 1 >= next);
            !shares.is_empty()
        });
    }

    pub fn memory_bytes(&self) -> usize {
        let shares: usize = self.0.values().map(super::allocated).sum();
        shares + self.0.len() * size_of::<(Slot, Shares)>() * 3 / 2
    }
}

impl Shard {
    /// Those of a vehicle's shares that count in slice `next`.
    pub(super) fn counting<'a>(
        &'a self,
        shares: &'a Shares,
    ) -> impl Iterator<Item = &'a (CutId, Share)> {
        shares.iter().filter(|(id, _)| id.last >= self.next)
    }

    pub(super) fn is_in_a_cut(&self, slot: Slot) -> bool {
        self.cuts.0.get(&slot).is_some_and(|shares| self.counting(shares).next().is_some())
    }

    pub(super) fn was_cut_in_this_period(&self, slot: Slot) -> bool {
        let period = self.settings().cut_period(self.next);
        let is_recent = |(id, _): &(CutId, Share)| self.settings().cut_period(id.slice) == period;
        self.cuts.0.get(&slot).is_some_and(|shares| self.counting(shares).any(is_recent))
    }

    /// The vehicles that have no segment, for the first time since one of their cuts.
    pub(super) fn newly_unheard(&self, segments: &Segments) -> Vec<Slot> {
        let was_heard = |shares: &Shares| shares.iter().any(|(_, it)| it.unheard_in.is_none());
        let members = self.cuts.0.iter().filter(|(_, shares)| was_heard(shares));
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
        let is_wanted = |(id, _): &&(CutId, Share)| wanted.has(id.name());
        let members =
            self.cuts.0.iter().filter(|(_, shares)| shares.iter().any(|it| is_wanted(&it)));
        let slots = Vec::from_iter(members.map(|(&slot, _)| slot as usize));
        self.visit(segments, &slots, |slot, segment, _| {
            for &(id, share) in self.counting(&self.cuts.0[&(slot as Slot)]).filter(is_wanted) {
                let fellow = self.fellow(reserve, reserve.past_of(slot), segment, Some(id), share);
                out.add_fellow(wanted.reducer_of(id.name(), out.reducers()), &fellow);
            }
        });
    }

    /// A vehicle as a member of a cut that may be made in this slice.
    #[cold]
    pub(super) fn fresh_fellow(
        &self,
        reserve: &Reserve,
        past: &Past,
        segment: Option<&Segment>,
    ) -> Option<Fellow<'_>> {
        let view = self.fleet.fixes(past.slot, &self.rule).cleaned_view(&self.earlier_window());
        let share = Share {
            place: place_before_cut(self.settings(), self.next, &view)?,
            gait: Gait::of(self.settings(), past.moving),
            unheard_in: None,
        };
        Some(self.fellow(reserve, past, segment, None, share))
    }

    fn fellow(
        &self,
        reserve: &Reserve,
        past: &Past,
        segment: Option<&Segment>,
        cut: Option<CutId>,
        mut then: Share,
    ) -> Fellow<'_> {
        let slot = past.slot as usize;
        if segment.is_none() {
            then.unheard_in.get_or_insert(self.next);
        }
        Fellow {
            cut,
            vehicle: self.fleet.records[slot].vehicle.as_bytes(),
            key: self.key_of(past.slot),
            then,
            place: segment.map(|it| it.ends[1]),
            moving: past.moving,
            first_cluster: past.anchor.label(),
            cluster: reserve.marks[slot].label(),
            heads_a_crowd: self.banners.get(&past.slot).is_some_and(|it| it.kind == Kind::Crowd),
        }
    }
}
