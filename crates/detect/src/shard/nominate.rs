//! A shard's side of chaining: sending candidates to the reducers.

use std::hint::black_box;

use bytes::Bytes;
use convoy_core::Segment;

use super::history::{Changes, Mark, Past, set_bits};
use super::{Draft, Segments, Shard};
use crate::cells::{Label, NO_LABEL};
use crate::chain::{Candidate, Nominations, SAME_LABEL, Scope, Wanted, quiet_moving_max};
use convoy_core::prefetch::prefetch;

/// How many candidates ahead memory is fetched.
const PREFETCH_AHEAD: usize = 16;

/// The slots of a set that has a bit for each.
fn slots_of(words: &[u64]) -> impl Iterator<Item = usize> {
    let slots = |(index, &word)| set_bits(word).map(move |bit| index * 64 + bit);
    words.iter().enumerate().flat_map(slots)
}

fn candidate<'a>(past: &Past, mark: Mark, segment: &Segment, vehicle: &'a [u8]) -> Candidate<'a> {
    Candidate {
        digest: past.digest,
        label: if mark.label() == past.newest.label() { SAME_LABEL } else { mark.label() },
        old_label: if past.parted { past.oldest.label() } else { SAME_LABEL },
        moving: past.moving + mark.moving(),
        place: segment.ends[1],
        vehicle,
        ..Candidate::default()
    }
}

impl Shard {
    /// Sends the vehicles that may be in a group of this slice, or of the one before, to the reducer
    /// for their digest. `labels` are aligned with `segments`.
    pub fn nominate(
        &self,
        segments: &Segments,
        labels: Vec<Label>,
        reducers: usize,
        scope: Scope,
    ) -> (Vec<Bytes>, Draft) {
        assert_eq!(segments.slice(), self.next, "the segments are of another slice");
        assert_eq!(segments.keys().len(), labels.len(), "each segment has one label");
        let mut marks = vec![Mark::NONE; self.fleet.records.len()];
        for ((label, key), segment) in labels.iter().zip(segments.keys()).zip(segments.segments()) {
            let [surely, maybe] = segment.moving_bounds();
            // Kept whole, since each part alone would be a branch that cannot be predicted.
            let is_doubtful = black_box((*label != NO_LABEL) & maybe & !surely);
            let moving = if is_doubtful { segment.is_moving() } else { surely };
            marks[(key / self.shards) as usize] = Mark::new(*label, moving);
        }
        let [mut sent, mut quiet, changed] =
            self.history.classify(&marks, quiet_moving_max(self.settings()));
        if scope == Scope::All {
            sent.iter_mut().zip(std::mem::take(&mut quiet)).for_each(|(sent, more)| *sent |= more);
        } else {
            for &slot in self.banners.keys() {
                let (word, bit) = (slot as usize / 64, 1 << (slot % 64));
                (sent[word], quiet[word]) = (sent[word] | bit, quiet[word] & !bit);
            }
        }
        let slots: Vec<_> = slots_of(&sent).collect();
        let mut nominations = Nominations::new(scope, reducers, slots.len());
        let mut banners = self.banners.iter().peekable();
        self.visit(segments, &slots, |slot, segment, vehicle| {
            let banner = banners.next_if(|(bearer, _)| **bearer as usize == slot);
            let candidate = candidate(&self.history.pasts[slot], marks[slot], segment, vehicle);
            nominations.add(&candidate, banner.map(|(_, banner)| banner));
        });
        assert!(banners.next().is_none(), "every bearer is a candidate");
        let changes = Changes::of(changed, &marks);
        (nominations.finish(), Draft { slice: self.next, changes, quiet })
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
        self.visit(segments, &slots, |slot, segment, vehicle| {
            let mark = Mark::new(pasts[slot].newest.label(), segment.is_moving());
            nominations.add(&candidate(&pasts[slot], mark, segment, vehicle), None);
        });
        nominations.finish()
    }

    /// Hands over the segment and the ID of each of `slots`, which ascend. A slot without a segment
    /// gets an empty one.
    #[inline]
    fn visit<'a>(
        &'a self,
        segments: &Segments,
        slots: &[usize],
        mut each: impl FnMut(usize, &Segment, &'a [u8]),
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
            let segment = (keys.get(at) == Some(&key)).then(|| segments.segments()[at]);
            each(slot, &segment.unwrap_or_default(), records[slot].vehicle.as_bytes());
        }
    }
}
