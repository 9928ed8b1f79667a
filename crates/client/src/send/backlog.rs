//! The fixes of a live load that wait to be sent for the first time.
//!
//! A carrier's backlog mixes fixes that have a minute left with some that have a second, in every
//! batch. So batches that must wait pool their fixes, and each takes as many back when its turn
//! comes: the oldest, whose slices close first. The requests stay as many and as large.

use std::collections::{BTreeMap, VecDeque};

use convoy_core::{FixBatch, Millis};
use tokio::time::Instant;

use super::parcel::{Parcel, cut};

/// Fixes within so long of each other keep the order in which they came.
const STEP_MS: Millis = 1_000;

/// By the fixes' step in time: each batch's share, and when it was due.
#[derive(Default)]
pub struct Backlog(BTreeMap<Millis, VecDeque<(FixBatch, Instant)>>);

impl Backlog {
    pub fn add(&mut self, fixes: &FixBatch, due: Instant) {
        let steps = Vec::from_iter(fixes.iter().map(|(_, fix)| fix.time_ms.div_euclid(STEP_MS)));
        let mut distinct = steps.clone();
        distinct.sort_unstable();
        distinct.dedup();
        let mut places = steps.iter().map(|step| distinct.partition_point(|it| it < step));
        let shares = fixes.split(distinct.len().max(1), |_| places.next().unwrap_or_default());
        for (step, share) in distinct.into_iter().zip(&shares) {
            // The copy has no spare room, which nothing would count.
            self.0.entry(step).or_default().push_back((share.clone(), due));
        }
    }

    /// The oldest so many.
    pub fn take(&mut self, count: usize) -> Parcel {
        let mut parcel = Parcel::default();
        while parcel.fixes.len() < count
            && let Some(mut oldest) = self.0.first_entry()
            && let Some((share, due)) = oldest.get_mut().pop_front()
        {
            let (taken, rest) = cut(&share, count - parcel.fixes.len());
            parcel.append(&taken, due);
            if !rest.is_empty() {
                oldest.get_mut().push_front((rest, due));
            } else if oldest.get().is_empty() {
                oldest.remove();
            }
        }
        parcel
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::{Fix, Point};

    use super::*;

    #[test]
    fn pooled_fixes_hold_no_more_than_was_counted() {
        let (mut backlog, mut fixes) = (Backlog::default(), FixBatch::default());
        for row in 0..1_000 {
            let time_ms = 1_780_300_800_000 + STEP_MS * row.min(9);
            fixes.push(b"a", &Fix::new(time_ms, Point::from_degrees(50.0, 10.0))).unwrap();
        }
        backlog.add(&fixes, Instant::now());
        let held: usize = backlog.0.values().flatten().map(|(share, _)| share.capacity()).sum();
        assert_eq!(held, fixes.as_bytes().len());
    }
}
