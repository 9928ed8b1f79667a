//! A shard's side of chaining: sending candidates to the reducers.

use std::hint::black_box;

use bytes::Bytes;
use convoy_core::Segment;

use super::history::{Changes, Judgements, Mark, Past, set_bits};
use super::{Draft, Segments, Shard};
use crate::cells::{Label, NO_LABEL};
use crate::chain::{
    Candidate, Labels, NO_LABELS, Nominations, SAME_LABELS, Scope, Wanted, quiet_moving_max,
};
use convoy_core::prefetch::prefetch;

/// How many candidates ahead memory is fetched.
const PREFETCH_AHEAD: usize = 16;

/// The slots of a set that has a bit for each.
fn slots_of(words: &[u64]) -> impl Iterator<Item = usize> {
    let slots = |(index, &word)| set_bits(word).map(move |bit| index * 64 + bit);
    words.iter().enumerate().flat_map(slots)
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
            digest: past.digest,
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
            let [surely, maybe] = segment.moving_bounds();
            // Kept whole, since each part alone would be a branch that cannot be predicted.
            let is_doubtful = black_box((*label != NO_LABEL) & maybe & !surely);
            let moving = if is_doubtful { segment.is_moving() } else { surely };
            marks[(key / self.shards) as usize] = Mark::new(*label, moving);
        }
        marks
    }

    /// Adds the labels of [`Self::second_segments`] to the slice's outcome.
    pub fn rejudge(&self, draft: &mut Draft, segments: &Segments, labels: &[Label]) {
        assert_eq!(draft.slice, self.next, "the draft is of another slice");
        let pasts = &self.history.pasts;
        let before = |slot: usize| pasts.get(slot).map_or(Mark::NONE, |past| past.second);
        draft.judgements.second = Changes::between(before, &self.marks(segments, labels));
    }

    /// Sends the vehicles that may be in a group of this slice, or of the one before, to the reducer
    /// for their block. `labels` are aligned with `segments`.
    pub fn nominate(
        &self,
        segments: &Segments,
        labels: Vec<Label>,
        reducers: usize,
        scope: Scope,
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
        let (slots, pasts) = (Vec::from_iter(slots_of(&sent)), &self.history.pasts);
        let mut nominations = Nominations::new(scope, reducers, slots.len());
        let router = self.router(reducers);
        let (mut banners, mut lingering) =
            (self.banners.iter().peekable(), self.lingering.iter().peekable());
        self.visit(segments, &slots, |slot, segment, vehicle| {
            let banner = banners.next_if(|(bearer, _)| **bearer as usize == slot);
            let linger = lingering.next_if(|(member, _)| **member as usize == slot).map(|it| it.1);
            let mut candidate = self.candidate(&pasts[slot], marks[slot], segment, vehicle);
            if let Some(linger) = linger {
                (candidate.old_label, candidate.lingers) = (linger.tag, true);
            }
            let reducer = router.reducer(candidate.digest, pasts[slot].anchor.label());
            nominations.add(reducer, &candidate, banner.map(|(_, banner)| (banner, linger)));
        });
        self.nominate_prospects(&marks, &mut nominations);
        let judgements =
            Judgements { first: Changes::of(changed, &marks), second: self.history.unrevised() };
        (nominations.finish(), Draft { slice: self.next, judgements, quiet })
    }

    /// Sends the quiet vehicles that [`Self::nominate`] left out, for the blocks that are wanted.
    pub fn recall(
        &self,
        segments: &Segments,
        draft: &Draft,
        wanted: &Wanted,
        reducers: usize,
    ) -> Vec<Bytes> {
        assert_eq!([segments.slice(), draft.slice], [self.next; 2], "they are of another slice");
        let (pasts, mut slots) = (&self.history.pasts, Vec::new());
        slots_of(&draft.quiet)
            .filter(|&at| wanted.has(pasts[at].digest))
            .for_each(|at| slots.push(at));
        let mut nominations = Nominations::new(Scope::All, reducers, slots.len());
        let router = self.router(reducers);
        self.visit(segments, &slots, |slot, segment, vehicle| {
            let past = &pasts[slot];
            let mark = Mark::new(past.newest.label(), segment.is_some_and(Segment::is_moving));
            let reducer = router.reducer(past.digest, past.anchor.label());
            nominations.add(reducer, &self.candidate(past, mark, segment, vehicle), None);
        });
        nominations.finish()
    }

    /// Hands over the segment and the ID of each of `slots`, which ascend.
    #[inline]
    fn visit<'a>(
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
