//! Orders one epoch's rows.
//!
//! Verdicts depend on the order of rows only where two of them give one vehicle two positions at
//! one time. So an epoch that is in received order is left as it is, unless such a pair was
//! received in the same millisecond with the larger position first.

use convoy_core::{FixBatch, Millis, Point, ReceivedBatch, vehicle_hash};
use foldhash::HashMap;
use rayon::prelude::*;

use super::BATCH_ROWS;

pub(super) fn arrange(batches: Vec<ReceivedBatch>) -> Vec<ReceivedBatch> {
    let times = batches.iter().flat_map(|batch| &batch.received_ms);
    if times.is_sorted()
        && (0..batches.len()).into_par_iter().all(|at| ties_are_settled(&batches, at))
    {
        return batches;
    }
    sort(&batches)
}

/// Checks each run of equal received times that starts in batch `at`.
fn ties_are_settled(batches: &[ReceivedBatch], at: usize) -> bool {
    let before_ms = at.checked_sub(1).and_then(|before| batches[before].received_ms.last());
    let last_ms = batches[at].received_ms.last();
    if before_ms == last_ms {
        return true;
    }
    // Keyed by a hash of vehicle and time: a collision can only cause a needless sort.
    let mut seen: HashMap<u64, Point> = HashMap::default();
    let mut run_ms = None;
    for batch in &batches[at..] {
        for (vehicle, fix, received_ms) in batch.iter() {
            if Some(&received_ms) > last_ms {
                return true;
            }
            if run_ms.replace(received_ms) != Some(received_ms) {
                seen.clear();
            }
            let key = vehicle_hash(vehicle).wrapping_add_signed(fix.time_ms);
            if seen.insert(key, fix.point).is_some_and(|earlier| earlier > fix.point) {
                return false;
            }
        }
    }
    true
}

fn sort(batches: &[ReceivedBatch]) -> Vec<ReceivedBatch> {
    fn keys(batch: &ReceivedBatch) -> impl Iterator<Item = (Millis, Point, &[u8])> {
        let mut rest = batch.fixes.as_bytes();
        batch.received_ms.iter().map_while(move |&received_ms| {
            let row = rest;
            Some((received_ms, FixBatch::read_row(&mut rest)?.1.point, row))
        })
    }
    let mut rows: Vec<_> = batches.par_iter().flat_map_iter(keys).collect();
    rows.par_sort_unstable_by_key(|&(received_ms, point, _)| (received_ms, point));
    let gather = |rows: &[(Millis, Point, &[u8])]| {
        let mut batch = ReceivedBatch::default();
        for &(received_ms, _, mut row) in rows {
            let (vehicle, fix) = FixBatch::read_row(&mut row).expect("the row was read before");
            batch.push(vehicle, &fix, received_ms).expect("the fix comes from a batch");
        }
        batch
    };
    rows.par_chunks(BATCH_ROWS).map(gather).collect()
}
