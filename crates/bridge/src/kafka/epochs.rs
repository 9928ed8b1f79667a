//! Notices that an unclean election has cut a partition's log back, and given its offsets to other records.
//!
//! When records come from a later leader epoch, the leader is asked where the earlier one ended (Kafka's
//! KIP-320). `krafka` has that check too, but it forgets the epoch at each seek, and makes none at a
//! change of leader on brokers before Kafka 2.7.

use std::cell::RefCell;
use std::collections::BTreeMap;

use krafka::Kafka;
use krafka::admin::OffsetForLeaderEpochOptions;
use krafka::consumer::{Consumer, ConsumerRecord, TopicPartition};
use tokio::time::timeout;

use super::offsets::{Partition, Place};
use crate::RECONNECT_PAUSE;

/// The place after each partition's last record.
#[derive(Default)]
pub struct Epochs(RefCell<BTreeMap<Partition, Place>>);

fn partition_of(record: &ConsumerRecord) -> Partition {
    (record.topic.clone(), record.partition)
}

impl Epochs {
    /// Drops the records that do not follow on from the earlier ones, and sets the consumer back.
    pub async fn check(
        &self,
        kafka: &Kafka,
        consumer: &Consumer,
        records: &mut Vec<ConsumerRecord>,
    ) {
        let mut ends = BTreeMap::new();
        for run in records.chunk_by(|a, b| (&a.topic, a.partition) == (&b.topic, b.partition)) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            ends.entry(partition_of(first)).or_insert((first, last)).1 = last;
        }
        let ask = async |(first, _): &(&ConsumerRecord, _)| {
            // No partition is read meanwhile, so a broker that hangs gets little time.
            timeout(RECONNECT_PAUSE, self.sequel(kafka, consumer, first)).await.ok().flatten()
        };
        let sequels = futures::future::join_all(ends.values().map(ask)).await;
        let mut set_back = Vec::new();
        for ((partition, (first, last)), sequel) in ends.into_iter().zip(sequels) {
            let (topic, number) = &partition;
            if sequel == Some(first.offset) {
                let place = Place { offset: last.offset + 1, epoch: last.leader_epoch };
                self.0.borrow_mut().insert(partition, place);
                continue;
            }
            if let Some(offset) = sequel {
                tracing::info!(
                    "an election has cut {topic}/{number} back; reading on from {offset}"
                );
            }
            // This fails only if the partition is now another member's.
            consumer.seek(topic, *number, sequel.unwrap_or(first.offset)).await.ok();
            set_back.push(partition);
        }
        if !set_back.is_empty() {
            records.retain(|it| !set_back.contains(&partition_of(it)));
        }
    }

    /// A partition's next reader begins at its committed offset, which has an epoch of its own.
    pub fn keep(&self, is_own: impl Fn(&Partition) -> bool) {
        self.0.borrow_mut().retain(|partition, _| is_own(partition));
    }

    /// The offset from which to read on, which is that of the `next` record if nothing is amiss.
    /// It is `None` while Kafka cannot tell.
    async fn sequel(
        &self,
        kafka: &Kafka,
        consumer: &Consumer,
        next: &ConsumerRecord,
    ) -> Option<i64> {
        let known = self.0.borrow().get(&partition_of(next)).copied();
        let read = match known {
            Some(place) => Some(place),
            None => {
                let committed = consumer.committed(&[(&next.topic, next.partition)]).await.ok()?;
                let epoch = |epoch: i32| (epoch >= 0).then_some(epoch);
                committed
                    .values()
                    .next()
                    .map(|it| Place { offset: it.offset, epoch: epoch(it.leader_epoch) })
            }
        };
        let Some(Place { offset, epoch: Some(epoch) }) =
            read.filter(|it| it.epoch < next.leader_epoch)
        else {
            return Some(next.offset);
        };
        let asked = [(TopicPartition::new(&*next.topic, next.partition), epoch)];
        let options = OffsetForLeaderEpochOptions::default();
        let answers = kafka.admin().offset_for_leader_epoch(asked, options).await.ok()?;
        match answers.into_values().next()? {
            Ok(it) if (0..offset).contains(&it.end_offset) => Some(it.end_offset.min(next.offset)),
            Err(error) if error.is_retriable() => None,
            // Not every broker keeps epochs.
            _ => Some(next.offset),
        }
    }
}
