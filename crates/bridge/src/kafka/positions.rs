//! Reads positions as a consumer group.
//!
//! An offset is committed only when each row before it is stored, or is refused for good and recorded.
//! Fetching, settling and committing go on side by side, so a slow commit holds up no position.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use convoy_client::{Client, Receipt, Rows, Sender};
use convoy_core::{Fix, Millis, Settings};
use krafka::Record;
use krafka::consumer::{Consumer, ConsumerRecord, OffsetAndMetadata, TopicPartition};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, timeout};

use super::dating::Dating;
use super::member::Member;
use super::offsets::{Offsets, Partition, Place};
use super::{Patience, REQUEST_TIME_MAX, backlog, producer, publish};
use crate::payload::Read;
use crate::record::{Line, Recorder, is_news, is_stranded};
use crate::{BridgeOptions, PayloadOptions};

pub const POLL_RECORDS: i32 = 10_000;
pub const POLL_WAIT: Duration = Duration::from_millis(500);
const COMMIT_GAP: Duration = Duration::from_millis(500);
/// With more refusals than this unwritten, the bridge stops fetching.
const UNWRITTEN_BYTES_MAX: usize = 32 << 20;
const REDATED: &str = "its time cannot be right, so its alarm has that of its record";

pub struct Intake<'a> {
    pub offsets: Offsets,
    dating: Dating,
    recorder: &'a mut Recorder,
}

impl Intake<'_> {
    pub fn has_room(&self, sender: &Sender) -> bool {
        sender.has_room() && self.recorder.unwritten_bytes() < UNWRITTEN_BYTES_MAX
    }

    pub fn send(
        &mut self,
        records: &[ConsumerRecord],
        (payload, is_of_gap): (&PayloadOptions, bool),
        sender: &Sender,
    ) -> Result<()> {
        let (mut rows, values) = (Rows::default(), records.iter().map(|it| it.value.as_deref()));
        let values = Vec::from_iter(values.map(Option::unwrap_or_default));
        let now_ms = jiff::Timestamp::now().as_millisecond();
        payload.read_each(&values, |at, read| {
            let ConsumerRecord { topic, partition, offset, value, .. } = &records[at];
            let message = (topic.as_bytes(), values[at]);
            let place = Place { offset: *offset, epoch: records[at].leader_epoch };
            let mut add = |rows| self.offsets.add((topic, *partition), place, rows, is_of_gap);
            let mut push = |vehicle: &[u8], mut fix: Fix, tag: u64, index: u32| {
                if !fix.alarms.is_empty() {
                    // The timestamp tells a record from that of a topic which was deleted and made anew.
                    let source = format!("{topic} {partition} {} {index}", records[at].timestamp);
                    fix.alarms = fix.alarms_sent_by(source.as_bytes(), *offset as u64);
                }
                let redated = self.dating.redate(&fix, &records[at], now_ms);
                if redated.is_some() && !is_stranded(&fix) {
                    let id = str::from_utf8(vehicle).ok();
                    let line = Line::unread(message, index as usize, id, REDATED);
                    self.recorder.add(&line.at(*partition, *offset));
                }
                rows.push(vehicle, &redated.unwrap_or(fix), tag + u64::from(index));
            };
            match read {
                // A tombstone only tells a compacted topic to forget a key.
                _ if value.is_none() => _ = add(0),
                Read::One(vehicle, fix) => push(vehicle, fix, add(1), 0),
                Read::Any(parsed) => {
                    let tag = add(parsed.to_send().count());
                    for (vehicle, fix, index) in parsed.to_send() {
                        push(vehicle, fix, tag, index);
                    }
                    for line in Line::all_unread(message, &parsed) {
                        self.recorder.add(&line.at(*partition, *offset));
                    }
                }
            }
        });
        self.offsets.close();
        if !rows.is_empty() {
            sender.add(rows)?;
        }
        Ok(())
    }

    /// A late row that is kept is stored, so it is no dead letter.
    fn settle(&mut self, receipt: &Receipt) {
        for ((vehicle, fix, tag), fate) in receipt.rows.iter().zip(receipt.fates()) {
            if fate.is_some_and(|it| it.is_retry()) {
                continue;
            }
            let Some(((topic, partition), offset, index)) = self.offsets.settle(tag) else {
                continue;
            };
            if let Some(refused) = fate.filter(|it| !it.kept && is_news(&fix, it)) {
                let line = Line::refused(topic.as_bytes(), index, vehicle, &fix, refused);
                self.recorder.add(&line.at(*partition, offset));
            }
        }
    }
}

pub async fn read(
    (member, of_gaps): (&Member, &Consumer),
    options: &BridgeOptions,
    (cluster, sender, mut receipts): (&Client, &Sender, UnboundedReceiver<Receipt>),
    recorder: &mut Recorder,
) -> Result<Infallible> {
    // Without an answer, alarms pass for new ones, so that none is lost.
    let dating = timeout(REQUEST_TIME_MAX, Dating::ask(member, &options.topics.topics));
    let dating = dating.await.ok().and_then(Result::ok).unwrap_or_default();
    tracing::info!("subscribed to {}", options.topics.topics.join(", "));
    let intake = RefCell::new(Intake { offsets: Offsets::default(), dating, recorder });
    let settle = |receipts: &[Receipt]| {
        receipts.iter().for_each(|it| intake.borrow_mut().settle(it));
        Ok(())
    };
    let lateness_ms = Cell::new(Settings::default().lateness_ms);
    tokio::select! {
        never = backlog::follow_lateness(cluster, &lateness_ms) => Ok(never),
        ended = member.attend(&options.topics.topics) => ended,
        ended = fetch(member, &options.payload, (sender, &lateness_ms), &intake) => ended,
        ended = backlog::read(of_gaps, options, sender, &intake) => ended,
        ended = crate::settle(sender, &mut receipts, settle) => ended,
        ended = commit(member, options.kafka.dead_letters.as_deref(), &intake) => ended,
    }
}

async fn fetch(
    member: &Member,
    payload: &PayloadOptions,
    (sender, lateness_ms): (&Sender, &Cell<Millis>),
    intake: &RefCell<Intake<'_>>,
) -> Result<Infallible> {
    let (mut patience, mut look_due) = (Patience::default(), Instant::now());
    let mut polled = member.consumer();
    loop {
        let consumer = member.consumer();
        // A consumer that stopped polling would hold up its group's next rebalance.
        if intake.borrow().has_room(sender) {
            for (topic, partition) in consumer.paused_partitions().await {
                consumer.resume(&topic, &[partition]).await;
            }
        } else {
            for (topic, partitions) in consumer.assignment().await {
                consumer.pause(&topic, &partitions).await;
            }
        }
        // A new consumer, or another bridge, reads again what is not committed. Only here is it certain
        // that all the rows at hand are an earlier consumer's, and that no more of those will come.
        if !Rc::ptr_eq(&polled, &member.consumer()) {
            polled = member.consumer();
            sender.discard();
            intake.borrow_mut().offsets.forget();
        }
        let records = patience.bear(member.poll(POLL_WAIT).await).await?.unwrap_or_default();
        intake.borrow_mut().send(&records, (payload, false), sender)?;
        let is_own = member.ownership().await;
        intake.borrow_mut().offsets.keep(is_own);
        let skip = |partition: &Partition, gap| intake.borrow_mut().offsets.skip(partition, gap);
        let timely_ms = jiff::Timestamp::now().as_millisecond() - lateness_ms.get();
        backlog::overtake(&polled, (&records, timely_ms), skip, &mut look_due).await;
        // A poll that finds records at hand does not wait, and the sender needs its turn.
        tokio::task::yield_now().await;
    }
}

async fn commit(
    member: &Member,
    dead_letters: Option<&str>,
    intake: &RefCell<Intake<'_>>,
) -> Result<Infallible> {
    let dead_letters = match dead_letters {
        Some(topic) => Some((topic, producer(&member.kafka).await?)),
        None => None,
    };
    let (mut due, mut patience) = (BTreeMap::new(), Patience::default());
    loop {
        sleep(COMMIT_GAP).await;
        due.append(&mut intake.borrow_mut().offsets.take_settled());
        if let Some((topic, producer)) = &dead_letters {
            let lines = intake.borrow_mut().recorder.take_lines();
            publish(producer, &Vec::from_iter(lines.into_iter().map(|it| Record::new(*topic, it))))
                .await?;
        } else {
            intake.borrow_mut().recorder.commit()?;
        }
        // To commit for a partition's new owner would only set it back.
        let (consumer, is_own) = (member.consumer(), member.ownership().await);
        due.retain(|partition, _| is_own(partition));
        let offsets = due.iter().map(|((topic, number), place)| {
            let mut offset = OffsetAndMetadata::new(place.offset);
            offset.leader_epoch = place.epoch;
            (TopicPartition::new(&**topic, *number), offset)
        });
        if !due.is_empty() && patience.bear(consumer.commit_offsets(offsets).await).await?.is_some()
        {
            due.clear();
        }
    }
}
