//! Which offsets may be committed. It does no I/O.
//!
//! Rows are settled in any order. They are counted in *runs* of one partition's records, and a
//! partition's offset passes a run once that and all its earlier ones are settled. After a rebalance
//! records may come again, in new runs, so what an offset says stays true whoever owns the partition.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crate::payload::INDEX_BITS;

/// A row's tag has its run's number, its record's place in the run, and its index in the record.
const PLACE_BITS: u32 = 12;

pub type Partition = (Arc<str>, i32);

struct Run {
    partition: Partition,
    offsets: Range<i64>,
    unsettled: usize,
}

#[derive(Default)]
pub struct Offsets {
    runs: BTreeMap<u32, Run>,
    /// Each partition's runs, in the order of reading.
    queues: HashMap<Partition, VecDeque<u32>>,
    /// The run that records are being added to, whose number is `count`.
    open: Option<Run>,
    /// It wraps, long after the run that had the number has gone.
    count: u32,
}

impl Offsets {
    /// Notes a record that has so many rows to send. A row's tag is the result plus its index.
    pub fn add(&mut self, (topic, number): (&Arc<str>, i32), offset: i64, rows: usize) -> u64 {
        let goes_on = |run: &Run| {
            (&run.partition.0, run.partition.1) == (topic, number)
                && (run.offsets.end..run.offsets.start + (1 << PLACE_BITS)).contains(&offset)
        };
        if !self.open.as_ref().is_some_and(goes_on) {
            self.close();
        }
        let run = self.open.get_or_insert_with(|| Run {
            partition: (topic.clone(), number),
            offsets: offset..offset,
            unsettled: 0,
        });
        (run.offsets.end, run.unsettled) = (offset + 1, run.unsettled + rows);
        (u64::from(self.count) << PLACE_BITS | (offset - run.offsets.start) as u64) << INDEX_BITS
    }

    /// Ends the open run. This must come before any of its rows is settled.
    pub fn close(&mut self) {
        if let Some(run) = self.open.take() {
            self.queues.entry(run.partition.clone()).or_default().push_back(self.count);
            self.runs.insert(self.count, run);
            self.count = self.count.wrapping_add(1);
        }
    }

    /// Notes that a row is stored or refused for good. Gives its partition, offset and index.
    pub fn settle(&mut self, tag: u64) -> (&Partition, i64, usize) {
        let (record, index) = (tag >> INDEX_BITS, tag % (1 << INDEX_BITS));
        let run = self.runs.get_mut(&((record >> PLACE_BITS) as u32));
        let run = run.expect("a row is settled once");
        run.unsettled -= 1;
        (&run.partition, run.offsets.start + (record % (1 << PLACE_BITS)) as i64, index as usize)
    }

    /// The offsets to commit, of the partitions that have moved on since the last call.
    pub fn take_settled(&mut self) -> BTreeMap<Partition, i64> {
        let mut settled = BTreeMap::new();
        for queue in self.queues.values_mut() {
            while let Some(number) = queue.pop_front_if(|it| self.runs[it].unsettled == 0) {
                settled.extend(self.runs.remove(&number).map(|it| (it.partition, it.offsets.end)));
            }
        }
        settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled(offsets: &mut Offsets) -> Vec<(i32, i64)> {
        offsets.take_settled().into_iter().map(|(partition, next)| (partition.1, next)).collect()
    }

    #[test]
    fn an_offset_passes_only_settled_rows_and_waits_for_no_other_partition() {
        let (mut offsets, topic) = (Offsets::default(), Arc::from("t"));
        let records = [(0, 5, 2), (0, 6, 0), (1, 9, 1), (0, 7, 1), (0, 90_000, 1)];
        let tags =
            records.map(|(number, offset, rows)| offsets.add((&topic, number), offset, rows));
        offsets.close();
        assert_eq!(offsets.settle(tags[0] + 3), (&(topic.clone(), 0), 5, 3));
        assert_eq!([4, 3, 2].map(|at| offsets.settle(tags[at]).1), [90_000, 7, 9]);
        assert_eq!(settled(&mut offsets), [(1, 10)]);
        offsets.settle(tags[0]);
        assert_eq!(settled(&mut offsets), [(0, 90_001)]);
        assert!(offsets.runs.is_empty());
    }

    #[test]
    fn records_that_come_again_are_counted_anew() {
        let (mut offsets, topic) = (Offsets::default(), Arc::from("t"));
        let tags = [1, 2, 1, 2, 3].map(|offset| offsets.add((&topic, 0), offset, 1));
        offsets.close();
        assert_eq!([0, 1, 2, 4].map(|at| offsets.settle(tags[at]).1), [1, 2, 1, 3]);
        assert_eq!(settled(&mut offsets), [(0, 3)]);
    }
}
