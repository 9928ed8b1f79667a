//! A shard's side of chaining: sending candidates to the reducers.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Segment, Vehicle};

use super::fleet::Slot;
use super::history::{Changes, Digests, Judgements, Mark, Past, set_bits};
use super::{Draft, Segments, Shard};
use crate::cells::{Label, NO_LABEL};
use crate::chain::{
    Banner, Candidate, Labels, Linger, NO_LABELS, Nominations, Preamble, SAME_LABELS, Scope,
    Wanted, is_under_way, quiet_moving_max, reducer_of,
};
use crate::track::Trace;
use convoy_core::prefetch::prefetch;

/// How many candidates ahead memory is fetched.
const PREFETCH_AHEAD: usize = 16;

/// The slots of a set that has a bit for each.
fn slots_of(words: &[u64]) -> impl Iterator<Item = usize> {
    let slots = |(index, &word)| set_bits(word).map(move |bit| index * 64 + bit);
    words.iter().enumerate().flat_map(slots)
}

/// Looks up slots, which must ascend, in one pass over a map.
fn reader<'a, T>(map: &'a BTreeMap<Slot, T>) -> impl FnMut(usize) -> Option<&'a T> {
    let mut entries = map.iter().peekable();
    move |slot| {
        while entries.next_if(|(at, _)| (**at as usize) < slot).is_some() {}
        entries.next_if(|(at, _)| **at as usize == slot).map(|(_, value)| value)
    }
}

/// What both rounds of a slice are sent from.
pub struct Reserve {
    /// By slot.
    pub marks: Vec<Mark>,
    pub digests: Digests,
    /// The vehicles whose segment has a jump, in order.
    pub jumps: Vec<(Slot, Vehicle)>,
    /// The members of cuts that have just fallen silent.
    pub unheard: Vec<Vehicle>,
    /// A bit for each slot, set for those that the second round may need.
    slots: Vec<u64>,
}

/// The labels of two marks, if both have one.
#[inline]
fn pair(marks: [Mark; 2], is_same: bool) -> Labels {
    match marks.map(Mark::label) {
        [NO_LABEL, _] | [_, NO_LABEL] => NO_LABELS,
        _ if is_same => SAME_LABELS,
        [high, low] => Labels::from(high) << 32 | Labels::from(low),
    }
}

impl Shard {
    #[inline]
    fn candidate<'a>(
        &self,
        past: &Past,
        mark: Mark,
        segment: Option<&Segment>,
        vehicle: &'a [u8],
    ) -> Candidate<'a> {
        let is_whole = past.labelled == self.history.whole();
        Candidate {
            label: if is_whole {
                pair([mark, past.second], past.holds_on(mark))
            } else {
                NO_LABELS
            },
            old_label: pair([past.oldest, past.first], past.held_on()),
            moving: self.history.moving(past, mark),
            place: segment.map(|segment| segment.ends[1]),
            vehicle,
            ..Candidate::default()
        }
    }

    /// Each slot's mark. `labels` are aligned with `segments`.
    fn marks(&self, segments: &Segments, labels: &[Label]) -> Vec<Mark> {
        assert_eq!(segments.keys().len(), labels.len(), "each segment has one label");
        let mut marks = vec![Mark::NONE; self.fleet.records.len()];
        for ((label, key), segment) in labels.iter().zip(segments.keys()).zip(segments.segments()) {
            prefetch((&raw const *segment).wrapping_add(8 * PREFETCH_AHEAD));
            let [surely, maybe] = segment.moving_bounds();
            // Kept whole, since each part alone would be a branch that cannot be predicted.
            let is_doubtful = black_box((*label != NO_LABEL) & maybe & !surely);
            let moving = if is_doubtful { segment.is_moving() } else { surely };
            marks[(key / self.shards) as usize] = Mark::new(*label, moving);
        }
        marks
    }

    fn jumps(&self, segments: &Segments) -> Vec<(Slot, Vehicle)> {
        let jumps = segments.segments().iter().zip(segments.keys()).filter(|it| it.0.jumps > 0);
        let slots = jumps.map(|(_, key)| key / self.shards);
        slots.map(|slot| (slot, self.fleet.records[slot as usize].vehicle.clone())).collect()
    }

    /// Whether a vehicle's segment has had a jump within the duration, this slice's included.
    #[inline]
    pub(super) fn has_jumped(&self, reserve: &Reserve, slot: Slot) -> bool {
        self.jumped.contains_key(&slot)
            || reserve.jumps.binary_search_by_key(&slot, |it| it.0).is_ok()
    }

    /// Adds the labels of [`Self::second_segments`] to the slice's outcome.
    pub fn rejudge(&self, draft: &mut Draft, segments: &Segments, labels: &[Label]) {
        assert_eq!(draft.slice, self.next, "the draft is of another slice");
        let pasts = &self.history.pasts;
        let before = |slot: usize| pasts.get(slot).map_or(Mark::NONE, |past| past.second);
        draft.judgements.second = Changes::between(before, &self.marks(segments, labels));
    }

    /// Sends the vehicles that may be in a group of this slice, or of the one before, to the reducer
    /// for their block. `labels` are aligned with `segments`. All shards take digests under one `key`.
    pub fn nominate(
        &self,
        segments: &Segments,
        labels: Vec<Label>,
        reducers: usize,
        scope: Scope,
        key: u64,
    ) -> (Vec<Bytes>, Draft) {
        assert_eq!(segments.slice(), self.next, "the segments are of another slice");
        let marks = self.marks(segments, &labels);
        // Under new settings, the quiet vehicles may be a group that nobody has heard of.
        let scope = if self.is_changing() { Scope::All } else { scope };
        let [mut sent, mut quiet, changed] =
            self.history.classify(&marks, quiet_moving_max(self.settings()));
        if scope == Scope::All {
            sent.iter_mut().zip(&mut quiet).for_each(|(sent, more)| *sent |= std::mem::take(more));
        }
        for &slot in self.banners.keys().chain(self.lingering.keys()) {
            let (word, bit) = (slot as usize / 64, 1 << (slot % 64));
            (sent[word], quiet[word]) = (sent[word] | bit, quiet[word] & !bit);
        }
        // A set that a cut holds back has no bearer to speak for it.
        for &slot in self.cuts.by_slot().keys() {
            let word = slot as usize / 64;
            let bit = quiet[word] & 1 << (slot % 64);
            sent[word] |= bit;
            quiet[word] &= !bit;
        }
        let slots = Vec::from_iter(slots_of(&sent));
        let digests = self.history.digests(key, self.settings().warning_lead());
        // Its reducer may be another in the second round, so a block is then sent whole.
        quiet.iter_mut().zip(sent).for_each(|(quiet, sent)| *quiet |= sent);
        let jumps = self.jumps(segments);
        let unheard = self.newly_unheard(segments);
        let reserve = Reserve { marks, digests, jumps, unheard, slots: quiet };
        let has_more = !self.lingering.is_empty();
        let preamble = Preamble { is_restless: scope == Scope::Restless, has_more };
        let mut nominations = Nominations::new(preamble, reducers, slots.len());
        let mut cuts = reader(self.cuts.by_slot());
        let mut names = Vec::new();
        self.each_candidate(segments, &reserve, &slots, |slot, _, candidate, banner| {
            let shares = cuts(slot);
            // A member of a group that lingers ties it to a block only if it may be in a new group, or may
            // leave one behind: the quiet vehicles of a set that its cut held back.
            let may_have_been_held =
                || shares.is_some() && self.history.pasts[slot].labelled == self.history.whole();
            if candidate.lingers && candidate.label == NO_LABELS && !may_have_been_held() {
                return;
            }
            names.clear();
            if let Some(shares) = shares {
                names.extend(self.counting(shares).map(|(id, _)| id.name().to_le_bytes()));
            }
            let candidate = Candidate { sent_cuts: &names, ..candidate };
            nominations.add(reducer_of(candidate.digest, reducers), &candidate, banner);
        });
        self.nominate_prospects(&reserve, &mut nominations);
        let first = Changes::of(changed, &reserve.marks);
        let judgements = Judgements { first, second: self.history.unrevised() };
        (nominations.finish(), Draft { slice: self.next, judgements, reserve: Arc::new(reserve) })
    }

    /// Sends what the reducers still lack of the blocks and cuts that are wanted, and of the groups that linger.
    pub fn recall(
        &self,
        segments: &Segments,
        draft: &Draft,
        wanted: &Wanted,
        reducers: usize,
    ) -> Vec<Bytes> {
        assert_eq!([segments.slice(), draft.slice], [self.next; 2], "they are of another slice");
        let reserve = &*draft.reserve;
        let mut lingering = reader(&self.lingering);
        let is_wanted =
            |&slot: &usize| lingering(slot).is_some() || wanted.has(reserve.digests.of_block(slot));
        let slots = Vec::from_iter(slots_of(&reserve.slots).filter(is_wanted));
        let mut nominations = Nominations::new(Preamble::default(), reducers, slots.len());
        self.each_candidate(segments, reserve, &slots, |slot, segment, candidate, banner| {
            let reducer = wanted.reducer(&candidate, reducers);
            let is_traced = candidate.label != NO_LABELS
                && is_under_way(self.settings(), candidate.moving)
                && wanted.has_traces(candidate.digest);
            let trace = is_traced.then(|| self.trace(slot as Slot)).flatten();
            let sent_trace = trace.as_deref().unwrap_or_default();
            nominations.add(reducer, &Candidate { sent_trace, ..candidate }, banner);
            // Under new settings all groups go by tags, so the first round has not shown who is unheard.
            if (wanted.has_fellows(candidate.digest) || self.is_changing())
                && let Some(fellow) = self.fresh_fellow(reserve, slot, segment)
            {
                nominations.add_fellow(reducer, &fellow);
            }
        });
        self.send_fellows(segments, reserve, wanted, &mut nominations);
        nominations.finish()
    }

    /// A vehicle's [`Trace`] as it is sent.
    #[cold]
    fn trace(&self, slot: Slot) -> Option<Vec<u8>> {
        let view = self.fleet.fixes(slot, &self.rule).cleaned_view(&self.earlier_window());
        let trace = Trace::new(self.settings(), self.next, &view)?;
        Some(postcard::to_stdvec(&trace).expect("a trace is plain data"))
    }

    /// Hands over each of `slots`, which ascend, with its segment, as a candidate and with what it bears.
    #[inline]
    fn each_candidate(
        &self,
        segments: &Segments,
        reserve: &Reserve,
        slots: &[usize],
        mut each: impl FnMut(usize, Option<&Segment>, Candidate, Option<(&Banner, Option<&Linger>)>),
    ) {
        let (mut banners, mut lingering) = (reader(&self.banners), reader(&self.lingering));
        let pasts = &self.history.pasts;
        self.visit(segments, slots, |slot, segment, vehicle| {
            let (past, banner, linger) = (&pasts[slot], banners(slot), lingering(slot));
            let mut candidate = Candidate {
                digest: reserve.digests.of_block(slot),
                number: banner.map(|_| self.key_of(slot as Slot)),
                has_jumped: self.has_jumped(reserve, slot as Slot),
                was_cut_in_this_period: segment.is_none()
                    && self.was_cut_in_this_period(slot as Slot),
                ..self.candidate(past, reserve.marks[slot], segment, vehicle)
            };
            if let Some(linger) = linger {
                (candidate.old_label, candidate.lingers) = (linger.tag, true);
                candidate.cluster = reserve.marks[slot].label();
            }
            each(slot, segment, candidate, banner.map(|banner| (banner, linger)));
        });
    }

    /// Hands over the segment and the ID of each of `slots`, which ascend.
    #[inline]
    pub(super) fn visit<'a>(
        &'a self,
        segments: &Segments,
        slots: &[usize],
        mut each: impl FnMut(usize, Option<&Segment>, &'a [u8]),
    ) {
        let (keys, records) = (segments.keys(), &self.fleet.records);
        let mut absent = 0;
        for (index, &slot) in slots.iter().enumerate() {
            if let Some(&ahead) = slots.get(index + PREFETCH_AHEAD) {
                prefetch(&raw const records[ahead]);
                prefetch(segments.segments().as_ptr().wrapping_add(ahead - absent));
            }
            // Segments are in slot order, so the count of slots without one only grows.
            let key = self.key_of(slot as u32);
            let mut at = (slot - absent).min(keys.len());
            while at > 0 && keys[at - 1] >= key {
                at -= 1;
            }
            absent = slot - at;
            let segment = (keys.get(at) == Some(&key)).then(|| &segments.segments()[at]);
            each(slot, segment, records[slot].vehicle.as_bytes());
        }
    }
}
