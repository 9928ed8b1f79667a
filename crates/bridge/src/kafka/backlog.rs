//! Lets new positions overtake a backlog, whose rows are late in any case.
//!
//! The group's reader skips to the records that may still be timely. A second one, in no group, reads
//! what was skipped. [`super::offsets`] keeps the committed offset before that.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use convoy_client::{Client, Method, Sender};
use convoy_core::Millis;
use convoy_service::stream::{NodeState, PATH};
use krafka::consumer::{Consumer, ConsumerRecord};
use tokio::time::{Instant, sleep, timeout};

use super::member::Layout;
use super::offsets::Partition;
use super::positions::{Intake, POLL_RECORDS, POLL_WAIT};
use super::{Patience, REQUEST_TIME_MAX};
use crate::BridgeOptions;

/// Fewer records than one poll's delay nothing.
const GAP_RECORDS_MIN: i64 = POLL_RECORDS as i64;
const LOOK_GAP: Duration = Duration::from_secs(5);
/// The rest of the sender's room is for new positions.
const UNSETTLED_ROWS_MAX: usize = 200_000;
const IDLE_GAP: Duration = Duration::from_millis(50);

/// Keeps the cluster's lateness at hand. A token that may only send can ask for it.
pub async fn follow_lateness(cluster: &Client, lateness_ms: &Cell<Millis>) -> Infallible {
    loop {
        let state = cluster.request_bytes(Method::GET, PATH, |it| it.timeout(REQUEST_TIME_MAX));
        let state = state.await.ok().and_then(|it| serde_json::from_slice(&it).ok());
        if let Some(NodeState { schedule: Some(schedule), .. }) = state {
            lateness_ms.set(schedule.lateness_ms);
        }
        sleep(LOOK_GAP).await;
    }
}

/// Skips in each partition that is far behind, unless it is too soon to look again.
pub async fn overtake(
    consumer: &Consumer,
    (polled, timely_ms): (&[ConsumerRecord], Millis),
    note_gap: impl Fn(&Partition, Range<i64>),
    due: &mut Instant,
) {
    if Instant::now() < *due {
        return;
    }
    let mut behind = consumer.lag().await;
    behind.retain(|_, it| it.lag > Some(GAP_RECORDS_MIN as u64));
    if behind.is_empty() {
        return;
    }
    let asked = Vec::from_iter(behind.keys().map(|it| (&*it.topic, it.partition)));
    let skip = async |(topic, number): (String, i32), found: i64| {
        let start = consumer.position(&topic, number).await?;
        // Kafka finds only the first record that is so new, which may be an old one from a fast clock.
        let read = polled.iter().filter(|it| (&*it.topic, it.partition) == (&topic, number));
        let is_amid_old =
            2 * read.clone().filter(|it| it.timestamp < timely_ms).count() > read.count();
        let last = async || Some(consumer.fetch_watermarks(&topic, number).await.ok()?.1);
        let end = match found {
            ..0 => last().await?,
            // Where the timely ones begin is unknown, so as many are left as delay nothing.
            _ if found < start && is_amid_old => last().await? - GAP_RECORDS_MIN,
            _ => found,
        };
        (end - start > GAP_RECORDS_MIN).then_some(())?;
        tracing::info!(
            "reading {} old records of {topic}/{number} beside the new ones",
            end - start
        );
        note_gap(&(topic.as_str().into(), number), start..end);
        consumer.seek(&topic, number, end).await.ok()
    };
    // If this fails, the partitions are read in order until the next look.
    let look = async {
        for (partition, found) in consumer.offsets_for_times(&asked, timely_ms).await {
            if let Ok(found) = found {
                skip(partition, found).await;
            }
        }
    };
    let began = Instant::now();
    timeout(REQUEST_TIME_MAX, look).await.ok();
    // No partition is read during a look, so a broker that hangs is asked seldom.
    *due = Instant::now() + LOOK_GAP.max(4 * began.elapsed());
}

pub async fn read(
    consumer: &Consumer,
    options: &BridgeOptions,
    sender: &Sender,
    intake: &RefCell<Intake<'_>>,
) -> Result<Infallible> {
    let mut patience = Patience::default();
    loop {
        let gaps = intake.borrow().offsets.gaps();
        let is_full = !intake.borrow().has_room(sender)
            || intake.borrow().offsets.unsettled_of_gaps() >= UNSETTLED_ROWS_MAX;
        if gaps.is_empty() || is_full {
            sleep(IDLE_GAP).await;
            continue;
        }
        let mut places = Vec::from_iter(gaps.iter().map(|(key, gap)| (key.clone(), gap.start)));
        let polled = poll_from(consumer, &options.topics.topics, &mut places).await;
        let Some(mut records) = patience.bear(polled).await? else { continue };
        {
            let mut intake = intake.borrow_mut();
            let mut unchanged = intake.offsets.gaps();
            unchanged.retain(|partition, gap| gaps.get(partition) == Some(gap));
            records.retain(|it| {
                let gap = unchanged.get(&(it.topic.clone(), it.partition));
                gap.is_some_and(|gap| gap.contains(&it.offset))
            });
            intake.send(&records, (&options.payload, true), sender)?;
            for (partition, next) in places.iter().filter(|it| unchanged.contains_key(&it.0)) {
                intake.offsets.narrow(partition, *next);
            }
        }
        tokio::task::yield_now().await;
    }
}

/// Reads some partitions from the given offsets, and moves those on. They may pass offsets without records.
async fn poll_from(
    consumer: &Consumer,
    topics: &[String],
    places: &mut [(Partition, i64)],
) -> krafka::Result<Vec<ConsumerRecord>> {
    // If nobody tells who leads, the last known leaders are tried.
    Layout::ask(consumer, topics).await.ok();
    let mut assigned = consumer.assignment().await;
    for topic in topics {
        let of_topic = places.iter().filter(|((name, _), _)| **name == **topic);
        let wanted = Vec::from_iter(of_topic.map(|((_, number), _)| *number));
        let mut had = assigned.remove(topic).unwrap_or_default();
        had.sort_unstable();
        if had != wanted {
            consumer.assign(topic, wanted).await?;
        }
    }
    for ((topic, number), offset) in &*places {
        if consumer.position(topic, *number).await != Some(*offset) {
            consumer.seek(topic, *number, *offset).await?;
        }
    }
    let records = consumer.poll(POLL_WAIT).await?;
    for ((topic, number), offset) in places {
        *offset = consumer.position(topic, *number).await.unwrap_or(*offset);
    }
    Ok(records)
}
