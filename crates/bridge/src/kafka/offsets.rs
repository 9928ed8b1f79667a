//! Which offsets may be committed. It does no I/O.
//!
//! Rows are settled in any order. They are counted in *runs* of one partition's records, and a
//! partition's offset passes a run once that and all its earlier ones are settled. After a rebalance
//! records may come again, in new runs, so what an offset says stays true whoever owns the partition.
//!
//! A stretch of old records may be skipped, and read on the side. The offset stays before what is
//! unread or unsettled of such a *gap*, so whoever comes next reads it.
//!
//! An offset is committed with the leader epoch of the record before it. By that the next reader learns
//! whether an unclean election has given the same offsets to other records (Kafka's KIP-320).

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crate::payload::INDEX_BITS;

/// A row's tag has its run's number, its record's place in the run, and its index in the record.
const PLACE_BITS: u32 = 12;

pub type Partition = (Arc<str>, i32);

/// A place in a partition's log. Old brokers tell no epochs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Place {
    pub offset: i64,
    pub epoch: Option<i32>,
}

struct Run {
    partition: Partition,
    offsets: Range<i64>,
    /// That of all its records.
    epoch: Option<i32>,
    unsettled: usize,
    is_of_gap: bool,
}

#[derive(Default)]
struct Progress {
    /// The runs outside gaps, in the order of reading.
    runs: VecDeque<u32>,
    /// The end of the last of those that has been passed.
    passed: Option<i64>,
    /// That of the last record that has been passed, or else of a gap's. It may be earlier than
    /// an offset's own, which only makes the next reader begin further back.
    epoch: Option<i32>,
    /// What is unread of each gap, in order.
    gaps: VecDeque<Range<i64>>,
    /// The last place that was given out.
    given: Option<Place>,
}

#[derive(Default)]
pub struct Offsets {
    runs: BTreeMap<u32, Run>,
    partitions: HashMap<Partition, Progress>,
    /// The run that records are being added to, whose number is `count`.
    open: Option<Run>,
    /// It wraps, long after the run that had the number has gone.
    count: u32,
}

impl Offsets {
    /// Notes a record that has so many rows to send. A row's tag is the result plus its index.
    pub fn add(
        &mut self,
        (topic, number): (&Arc<str>, i32),
        Place { offset, epoch }: Place,
        rows: usize,
        is_of_gap: bool,
    ) -> u64 {
        let goes_on = |run: &Run| {
            (&run.partition.0, run.partition.1) == (topic, number)
                && (run.is_of_gap, run.epoch) == (is_of_gap, epoch)
                && (run.offsets.end..run.offsets.start + (1 << PLACE_BITS)).contains(&offset)
        };
        if !self.open.as_ref().is_some_and(goes_on) {
            self.close();
        }
        let run = self.open.get_or_insert_with(|| Run {
            partition: (topic.clone(), number),
            offsets: offset..offset,
            epoch,
            unsettled: 0,
            is_of_gap,
        });
        (run.offsets.end, run.unsettled) = (offset + 1, run.unsettled + rows);
        (u64::from(self.count) << PLACE_BITS | (offset - run.offsets.start) as u64) << INDEX_BITS
    }

    /// Ends the open run. This must come before any of its rows is settled.
    pub fn close(&mut self) {
        if let Some(run) = self.open.take() {
            if !run.is_of_gap {
                self.partitions
                    .entry(run.partition.clone())
                    .or_default()
                    .runs
                    .push_back(self.count);
            } else if let Some(progress) = self.partitions.get_mut(&run.partition) {
                progress.epoch = progress.epoch.or(run.epoch);
            }
            self.runs.insert(self.count, run);
            self.count = self.count.wrapping_add(1);
        }
    }

    /// Notes that a row is stored or refused for good. Gives its partition, offset and index,
    /// unless it has been forgotten.
    pub fn settle(&mut self, tag: u64) -> Option<(&Partition, i64, usize)> {
        let (record, index) = (tag >> INDEX_BITS, tag % (1 << INDEX_BITS));
        let run = self.runs.get_mut(&((record >> PLACE_BITS) as u32))?;
        run.unsettled -= 1;
        let offset = run.offsets.start + (record % (1 << PLACE_BITS)) as i64;
        Some((&run.partition, offset, index as usize))
    }

    /// For a reader that begins again from the committed offsets. No tag is given out twice.
    pub fn forget(&mut self) {
        *self = Self { count: self.count, ..Self::default() };
    }

    /// The offsets to commit, of the partitions that have moved on since the last call.
    pub fn take_settled(&mut self) -> BTreeMap<Partition, Place> {
        self.runs.retain(|_, run| !run.is_of_gap || run.unsettled > 0);
        let mut holds = HashMap::<_, i64>::new();
        for Run { partition, offsets, .. } in self.runs.values().filter(|it| it.is_of_gap) {
            let hold = holds.entry(partition.clone()).or_insert(offsets.start);
            *hold = offsets.start.min(*hold);
        }
        let mut settled = BTreeMap::new();
        for (partition, Progress { runs, passed, epoch, gaps, given }) in &mut self.partitions {
            while let Some(number) = runs.pop_front_if(|it| self.runs[it].unsettled == 0) {
                let run = self.runs.remove(&number).expect("it was just looked up");
                (*passed, *epoch) = (Some(run.offsets.end), run.epoch.or(*epoch));
            }
            let held = gaps.front().map(|it| &it.start).into_iter().chain(holds.get(partition));
            let offset = passed.map(|passed| held.copied().fold(passed, i64::min));
            let place = offset.map(|offset| Place { offset, epoch: *epoch });
            if place != std::mem::replace(given, place) {
                settled.extend(place.map(|it| (partition.clone(), it)));
            }
        }
        settled
    }

    /// Makes a gap of the records from the reader's position to where it goes on.
    pub fn skip(&mut self, partition: &Partition, gap: Range<i64>) {
        self.add((&partition.0, partition.1), Place { offset: gap.end - 1, epoch: None }, 0, false);
        self.close();
        let gaps = &mut self.partitions.entry(partition.clone()).or_default().gaps;
        // A rebalance may have set the reader back.
        gaps.iter_mut().for_each(|it| it.end = it.end.min(gap.start));
        gaps.retain(|it| !it.is_empty());
        gaps.push_back(gap);
    }

    /// What is unread of each partition's first gap.
    pub fn gaps(&self) -> BTreeMap<Partition, Range<i64>> {
        let first =
            |(key, it): (&Partition, &Progress)| Some((key.clone(), it.gaps.front()?.clone()));
        self.partitions.iter().filter_map(first).collect()
    }

    /// Notes that the records of a partition's first gap have been added, up to an offset.
    pub fn narrow(&mut self, partition: &Partition, next: i64) {
        let Some(Progress { gaps, .. }) = self.partitions.get_mut(partition) else { return };
        gaps.front_mut().into_iter().for_each(|it| it.start = next);
        gaps.pop_front_if(|it| it.is_empty());
    }

    pub fn unsettled_of_gaps(&self) -> usize {
        self.runs.values().filter(|it| it.is_of_gap).map(|it| it.unsettled).sum()
    }

    /// Leaves the gaps of lost partitions to their new owners. What was read beyond a gap must then
    /// move no offset, even if the partition comes back.
    pub fn keep(&mut self, is_own: impl Fn(&Partition) -> bool) {
        for (_, lost) in self.partitions.extract_if(|it, _| !is_own(it)) {
            for number in lost.runs {
                self.runs.entry(number).and_modify(|it| it.is_of_gap = true);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(offset: i64) -> Place {
        Place { offset, epoch: None }
    }

    fn settled(offsets: &mut Offsets) -> Vec<(i32, i64)> {
        offsets
            .take_settled()
            .into_iter()
            .map(|(partition, next)| (partition.1, next.offset))
            .collect()
    }

    #[test]
    fn an_offset_passes_only_settled_rows_and_waits_for_no_other_partition() {
        let (mut offsets, topic) = (Offsets::default(), Arc::from("t"));
        let records = [(0, 5, 2), (0, 6, 0), (1, 9, 1), (0, 7, 1), (0, 90_000, 1)];
        let tags = records.map(|(number, offset, rows)| {
            offsets.add((&topic, number), place(offset), rows, false)
        });
        offsets.close();
        assert_eq!(offsets.settle(tags[0] + 3), Some((&(topic.clone(), 0), 5, 3)));
        assert_eq!([4, 3, 2].map(|at| offsets.settle(tags[at]).unwrap().1), [90_000, 7, 9]);
        assert_eq!(settled(&mut offsets), [(1, 10)]);
        offsets.settle(tags[0]);
        assert_eq!(settled(&mut offsets), [(0, 90_001)]);
        assert!(offsets.runs.is_empty());
    }

    /// It has skipped from 10 to 500. Gives the tag of the record there.
    fn with_gap() -> (Offsets, Partition, u64) {
        let (mut offsets, partition) = (Offsets::default(), (Arc::from("t"), 0));
        offsets.skip(&partition, 10..500);
        let tag = offsets.add((&partition.0, 0), place(500), 1, false);
        offsets.close();
        (offsets, partition, tag)
    }

    #[test]
    fn an_offset_passes_a_gap_only_once_that_is_read_and_settled() {
        let (mut offsets, partition, new) = with_gap();
        offsets.settle(new);
        assert_eq!(settled(&mut offsets), [(0, 10)]);
        let old = offsets.add((&partition.0, 0), place(499), 1, true);
        offsets.close();
        offsets.narrow(&partition, 501);
        assert_eq!((settled(&mut offsets), offsets.gaps().len()), (vec![(0, 499)], 0));
        offsets.settle(old);
        assert_eq!(settled(&mut offsets), [(0, 501)]);
        assert!(offsets.runs.is_empty());
    }

    #[test]
    fn a_gap_that_was_left_to_another_is_not_passed_when_its_partition_comes_back() {
        let (mut offsets, partition, new) = with_gap();
        offsets.keep(|_| false);
        let again = offsets.add((&partition.0, 0), place(10), 1, false);
        offsets.close();
        offsets.settle(new);
        assert_eq!(settled(&mut offsets), []);
        offsets.settle(again);
        assert_eq!(settled(&mut offsets), [(0, 11)]);
    }

    #[test]
    fn forgotten_rows_neither_hold_nor_move_an_offset() {
        let (mut offsets, partition, old) = with_gap();
        offsets.forget();
        let again = [10, 11].map(|at| {
            let tag = offsets.add((&partition.0, 0), place(at), 1, false);
            offsets.close();
            tag
        });
        offsets.settle(again[0]);
        assert_eq!(offsets.settle(old), None);
        assert_eq!((settled(&mut offsets), offsets.gaps().len()), (vec![(0, 11)], 0));
    }

    #[test]
    fn an_offset_keeps_the_epoch_of_its_own_record_while_a_new_leaders_are_unsettled() {
        let (mut offsets, topic) = (Offsets::default(), Arc::from("t"));
        let at = |offset, epoch| Place { offset, epoch: Some(epoch) };
        let tags =
            [at(399, 0), at(200, 1), at(201, 2)].map(|it| offsets.add((&topic, 0), it, 1, false));
        offsets.close();
        for (tag, next) in tags.into_iter().zip([at(400, 0), at(201, 1), at(202, 2)]) {
            offsets.settle(tag);
            assert_eq!(Vec::from_iter(offsets.take_settled().into_values()), [next]);
        }
    }

    #[test]
    fn a_partition_of_which_only_a_gap_was_read_has_an_epoch_too() {
        let (mut offsets, partition) = (Offsets::default(), (Arc::from("t"), 0));
        offsets.skip(&partition, 10..500);
        offsets.add((&partition.0, 0), Place { offset: 499, epoch: Some(3) }, 0, true);
        offsets.close();
        offsets.narrow(&partition, 500);
        assert_eq!(offsets.take_settled()[&partition], Place { offset: 500, epoch: Some(3) });
    }

    #[test]
    fn records_that_come_again_are_counted_anew() {
        let (mut offsets, topic) = (Offsets::default(), Arc::from("t"));
        let tags = [1, 2, 1, 2, 3].map(|offset| offsets.add((&topic, 0), place(offset), 1, false));
        offsets.close();
        assert_eq!([0, 1, 2, 4].map(|at| offsets.settle(tags[at]).unwrap().1), [1, 2, 1, 3]);
        assert_eq!(settled(&mut offsets), [(0, 3)]);
    }
}
