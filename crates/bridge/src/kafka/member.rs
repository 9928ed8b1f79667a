//! A member of a consumer group that follows changes in Kafka's cluster.
//!
//! `krafka` asks who leads a partition only when a broker answers that it does not, which a dead one
//! never does. Nor does it look for new partitions. So a member keeps asking for the topics' layout.
//! It stays in its group only while its bridge is [fit](super::fitness) to.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use krafka::Kafka;
use krafka::admin::ListConsumerGroupOffsetsOptions;
use krafka::consumer::{Consumer, ConsumerRecord, TopicPartition};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::epochs::Epochs;
use super::offsets::Partition;
use super::stalls::Stalls;
use super::{LAYOUT_AGE_MAX, LAYOUT_MEMORY, Patience, REQUEST_TIME_MAX, persist, reader};
use crate::RECONNECT_PAUSE;

/// Longer than a group waits for a dead member.
pub const JOIN_TIME_MAX: Duration = Duration::from_secs(15);

pub type Committed = BTreeMap<(String, i32), i64>;

pub struct Member {
    pub kafka: Kafka,
    is_fit: watch::Receiver<bool>,
    group: String,
    consumer: RefCell<Rc<Consumer>>,
    /// Ends a poll, which may be waiting for a broker that has lost its partitions.
    changed: Notify,
    pub stalls: Stalls,
    epochs: Epochs,
}

impl Member {
    pub async fn new(kafka: Kafka, is_fit: watch::Receiver<bool>, group: String) -> Result<Self> {
        let consumer = RefCell::new(Rc::new(reader(kafka.consumer(&group)).await?));
        Ok(Self {
            kafka,
            is_fit,
            group,
            consumer,
            changed: Notify::new(),
            stalls: Stalls::default(),
            epochs: Epochs::default(),
        })
    }

    /// It is replaced at times, so ask again for each use.
    pub fn consumer(&self) -> Rc<Consumer> {
        self.consumer.borrow().clone()
    }

    /// Joins the group, and follows the cluster. This must run beside the polls.
    pub async fn attend(&self, topics: &[String]) -> Result<Infallible> {
        tokio::select! {
            ended = self.join_and_rejoin(topics) => ended,
            never = self.stalls.watch(|| self.consumer()) => Ok(never),
        }
    }

    pub async fn poll(&self, wait: Duration) -> krafka::Result<Vec<ConsumerRecord>> {
        let consumer = self.consumer();
        self.stalls.revive(&consumer).await;
        let mut records = tokio::select! {
            biased;
            () = self.changed.notified() => Vec::new(),
            records = consumer.poll(wait) => records?,
        };
        self.epochs.check(&self.kafka, &consumer, &mut records).await;
        self.epochs.keep(self.ownership().await);
        Ok(records)
    }

    pub async fn ownership(&self) -> impl Fn(&Partition) -> bool + use<> {
        let own = self.consumer().assignment().await;
        move |(topic, number)| own.get(&**topic).is_some_and(|it| it.contains(number))
    }

    /// The group's offsets, where it has any. A consumer would take a partition's error for none.
    pub async fn committed(&self, partitions: &[(&str, i32)]) -> krafka::Result<Committed> {
        let asked = partitions.iter().map(|&(topic, number)| TopicPartition::new(topic, number));
        let options = ListConsumerGroupOffsetsOptions::default()
            .partitions(Vec::from_iter(asked))
            .timeout(REQUEST_TIME_MAX);
        let mut committed = Committed::new();
        for (it, found) in
            self.kafka.admin().list_consumer_group_offsets(&self.group, options).await?
        {
            committed.extend(found?.offset.map(|offset| ((it.topic, it.partition), offset)));
        }
        Ok(committed)
    }

    /// The other members then take over at once.
    pub async fn leave(&self) {
        leave(&self.consumer()).await;
    }

    /// It rejoins as a new consumer, since a newcomer makes any broker rebalance. The group's leader
    /// deals out the partitions that it knows of, so each member rejoins when it learns of more.
    async fn join_and_rejoin(&self, topics: &[String]) -> Result<Infallible> {
        loop {
            let mut is_fit = self.is_fit.clone();
            is_fit.wait_for(|it| *it).await?;
            let consumer = self.consumer();
            let known = Layout::wait_for(&consumer, topics).await;
            persist(async || consumer.subscribe(topics).await).await?;
            tokio::select! {
                cause = self.follow(&consumer, topics, known) => {
                    tracing::info!("joining {} again, as {cause}", self.group);
                }
                _ = is_fit.wait_for(|it| !it) => {
                    tracing::info!("leaving {} until a node can serve this bridge", self.group);
                }
            }
            let next = reader(self.kafka.consumer(&self.group)).await?;
            self.consumer.replace(Rc::new(next));
            self.changed.notify_waiters();
            leave(&consumer).await;
        }
    }

    /// Returns with a reason to join anew.
    async fn follow(&self, consumer: &Consumer, topics: &[String], mut known: Layout) -> &str {
        let mut join_due = None;
        loop {
            sleep(2 * LAYOUT_AGE_MAX).await;
            let layout = Layout::wait_for(consumer, topics).await;
            if !layout.leaders.keys().eq(known.leaders.keys()) {
                // By then, a leader that reads other topics has forgotten the old number.
                sleep(2 * LAYOUT_MEMORY).await;
                return "the number of partitions has changed";
            }
            if !layout.brokers.is_superset(&known.brokers) {
                join_due.get_or_insert(Instant::now() + JOIN_TIME_MAX);
            }
            // With no heartbeats beside it, a join waits five minutes for a coordinator that hangs.
            if join_due.take_if(|due| Instant::now() >= *due).is_some()
                && consumer.group_metadata().await.is_none_or(|it| it.generation_id() < 0)
            {
                return "a broker has gone, and the join has no answer";
            }
            if layout.leaders != known.leaders {
                self.changed.notify_waiters();
            }
            known = layout;
        }
    }
}

async fn leave(consumer: &Consumer) {
    timeout(2 * RECONNECT_PAUSE, consumer.close()).await.ok();
}

#[derive(Default)]
pub struct Layout {
    brokers: BTreeSet<i32>,
    leaders: BTreeMap<(String, i32), i32>,
}

impl Layout {
    /// Asking also renews what the consumer's client knows. The client makes one request of all that are
    /// asked for at once. A topic that has been deleted has no partitions.
    pub async fn ask(consumer: &Consumer, topics: &[String]) -> krafka::Result<Self> {
        let mut layout = Self::default();
        let answers = try_join_all(topics.iter().map(|it| consumer.fetch_metadata(Some(it))));
        for (topic, found) in topics.iter().zip(answers.await?) {
            let partitions = found.topics.iter().flat_map(|it| it.partitions_iter());
            layout.leaders.extend(partitions.map(|it| ((topic.clone(), it.partition), it.leader)));
            layout.brokers = found.brokers.iter().map(|it| it.id()).collect();
        }
        Ok(layout)
    }

    pub fn partitions(&self) -> Vec<(&str, i32)> {
        self.leaders.keys().map(|(topic, number)| (topic.as_str(), *number)).collect()
    }

    async fn wait_for(consumer: &Consumer, topics: &[String]) -> Self {
        let mut patience = Patience::default();
        loop {
            match Self::ask(consumer, topics).await {
                Ok(layout) => return layout,
                Err(error) => patience.complain(error),
            }
            sleep(LAYOUT_AGE_MAX).await;
        }
    }
}
