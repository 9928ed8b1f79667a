//! Dates old alarms that have no usable time, which the cluster would take for new ones.
//!
//! A producer's clock may be wrong, and a live alarm that passed for old could be refused. So a
//! timestamp counts only if the broker gave it, or if the record was there before the group began.

use std::collections::HashMap;

use convoy_core::{Fix, Millis};
use futures::future::try_join_all;
use krafka::consumer::{ConsumerRecord, TimestampType};

use super::member::{Layout, Member};
use super::offsets::Partition;

#[derive(Default)]
pub struct Dating {
    /// Where each partition ended when the group began, if this bridge has seen that.
    ends: HashMap<Partition, i64>,
}

impl Dating {
    /// This must come before the consumer reads.
    pub async fn ask(member: &Member, topics: &[String]) -> krafka::Result<Self> {
        let consumer = &member.consumer();
        let layout = Layout::ask(consumer, topics).await?;
        let partitions = layout.partitions();
        if !member.committed(&partitions).await?.is_empty() {
            return Ok(Self::default());
        }
        let ends = partitions.into_iter().map(|(topic, number)| async move {
            let (_, end) = consumer.fetch_watermarks(topic, number).await?;
            krafka::Result::Ok(((topic.into(), number), end))
        });
        Ok(Self { ends: HashMap::from_iter(try_join_all(ends).await?) })
    }

    /// What to send in place of a row, if it is such an alarm.
    pub fn redate(&self, fix: &Fix, record: &ConsumerRecord, now_ms: Millis) -> Option<Fix> {
        let is_trusted = || {
            record.timestamp_type == TimestampType::LogAppendTime
                || Some(&record.offset) < self.ends.get(&(record.topic.clone(), record.partition))
        };
        let is_old = Fix::is_credible(record.timestamp, now_ms - Fix::RESENT_WITHIN_MS);
        (fix.has_unset_clock(now_ms) && is_old && is_trusted())
            .then_some(Fix { time_ms: record.timestamp, ..*fix })
    }
}
