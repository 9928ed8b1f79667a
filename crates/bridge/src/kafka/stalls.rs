//! Tells of partitions that are not being read, and has them read as soon as they can be.
//!
//! After failed fetches, `krafka` leaves a partition alone for up to 30 s, even if it has a new leader.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use krafka::Kafka;
use krafka::admin::OffsetForLeaderEpochOptions;
use krafka::consumer::{Consumer, ConsumerRecord, TopicPartition};
use tokio::time::{Instant, sleep};

use super::offsets::Partition;
use super::{Patience, REQUEST_TIME_MAX};

const LOOK_GAP: Duration = Duration::from_secs(1);
/// In place of a time, this asks for a partition's end.
const LATEST: i64 = -1;
/// So many rounds of all the partitions may pass before one has its turn, since the order is not strict.
const ROUNDS_MAX: usize = 2;

type Places = BTreeMap<(String, i32), Option<i64>>;

#[derive(Default)]
pub struct Stalls {
    /// The partitions that stand still, and are not known to be read to their end.
    stalls: RefCell<BTreeMap<(String, i32), Stall>>,
    /// The leader epoch of each partition's last record.
    epochs: RefCell<BTreeMap<Partition, i32>>,
}

struct Stall {
    place: Option<i64>,
    since: Instant,
    has_leader: bool,
    /// Where to go on, once its leader has answered twice in a row, so that the consumer has had its chance.
    resume_at: Option<i64>,
    /// At how many looks it was taken to be waiting for its turn.
    turns_waited: usize,
}

impl Stall {
    fn new(place: Option<i64>, since: Instant) -> Self {
        Self { place, since, has_leader: false, resume_at: None, turns_waited: 0 }
    }

    /// Another partition has had a turn. That explains the wait only until all should have had theirs.
    fn yield_turn(&mut self, partitions: usize, now: Instant) {
        if self.turns_waited < ROUNDS_MAX * partitions {
            (self.since, self.turns_waited) = (now, self.turns_waited + 1);
        }
    }
}

impl Stalls {
    pub async fn watch(&self, kafka: &Kafka, consumer: impl Fn() -> Rc<Consumer>) -> Infallible {
        let mut patience = Patience::default();
        loop {
            self.look(kafka, &consumer()).await;
            let long = self.long_ones();
            if !long.is_empty() {
                patience.complain(format_args!("cannot read {}", long.join(", ")));
            }
        }
    }

    async fn look(&self, kafka: &Kafka, consumer: &Consumer) {
        let (before, fetched) = (hungry(consumer).await, behind(consumer).await);
        sleep(LOOK_GAP).await;
        let (asked_at, mut still) = (Instant::now(), hungry(consumer).await);
        still.retain(|partition, place| before.get(partition) == Some(place));
        // A backlog fills each fetch, and the partitions take turns.
        let is_busy =
            behind(consumer).await.iter().any(|(it, place)| fetched.get(it) != Some(place));
        let asked = Vec::from_iter(still.keys().map(|(topic, number)| (&**topic, *number)));
        let ends = consumer.offsets_for_times(&asked, LATEST).await;
        let partitions = consumer.assignment().await.values().map(Vec::len).sum();
        let mut resumptions = BTreeMap::new();
        for (partition, &place) in &still {
            let is_overdue = self
                .stalls
                .borrow()
                .get(partition)
                .is_some_and(|it| it.place == place && it.has_leader);
            if let Some(place) =
                place.filter(|_| is_overdue && matches!(ends.get(partition), Some(Ok(_))))
            {
                resumptions.insert(
                    partition.clone(),
                    self.shared_end(kafka, consumer, partition, place).await,
                );
            }
        }
        let (after, mut earlier) = (hungry(consumer).await, self.stalls.take());
        for (partition, place) in still {
            let end = ends.get(&partition).and_then(|it| it.as_ref().ok().copied());
            let has_leader = end.is_some();
            if after.get(&partition) == Some(&place) && (!has_leader || end != place) {
                let earlier = earlier.remove(&partition).filter(|it| it.place == place);
                let mut stall = earlier.unwrap_or_else(|| Stall::new(place, asked_at));
                (stall.resume_at, stall.has_leader) =
                    (resumptions.remove(&partition).flatten(), has_leader);
                if has_leader && is_busy {
                    stall.yield_turn(partitions, asked_at);
                }
                self.stalls.borrow_mut().insert(partition, stall);
            }
        }
    }

    pub fn note_epochs(&self, records: &[ConsumerRecord]) {
        let mut epochs = self.epochs.borrow_mut();
        for run in records.chunk_by(|a, b| (&a.topic, a.partition) == (&b.topic, b.partition)) {
            let ConsumerRecord { topic, partition, leader_epoch, .. } = &run[run.len() - 1];
            epochs.extend(leader_epoch.map(|epoch| ((topic.clone(), *partition), epoch)));
        }
    }

    /// A partition's next reader begins at its committed offset, which has an epoch of its own.
    pub fn forget_epochs(&self, is_own: impl Fn(&Partition) -> bool) {
        self.epochs.borrow_mut().retain(|partition, _| is_own(partition));
    }

    /// How much of what has been read up to a place the partition's leader has too. That is less
    /// after an unclean election. The consumer would ask by itself, but a seek makes it forget the epoch.
    async fn shared_end(
        &self,
        kafka: &Kafka,
        consumer: &Consumer,
        (topic, number): &(String, i32),
        place: i64,
    ) -> Option<i64> {
        let read = self.epochs.borrow().get(&(topic.as_str().into(), *number)).copied();
        let epoch = match read {
            Some(epoch) => epoch,
            None => {
                let committed = consumer.committed(&[(topic, *number)]).await.ok()?;
                committed.values().next().map_or(-1, |it| it.leader_epoch)
            }
        };
        if epoch < 0 {
            return Some(place);
        }
        let asked = [(TopicPartition::new(topic, *number), epoch)];
        let options = OffsetForLeaderEpochOptions::default().timeout(REQUEST_TIME_MAX);
        let answers = kafka.admin().offset_for_leader_epoch(asked, options).await.ok()?;
        match answers.into_values().next()? {
            Ok(it) if it.end_offset >= 0 => Some(place.min(it.end_offset)),
            Err(error) if error.is_retriable() => None,
            // Not every broker keeps epochs.
            _ => Some(place),
        }
    }

    pub fn long_ones(&self) -> Vec<String> {
        let stalls = self.stalls.borrow();
        let long = stalls.iter().filter(|(_, it)| it.since.elapsed() >= REQUEST_TIME_MAX);
        long.map(|((topic, number), _)| format!("{topic}/{number}")).collect()
    }

    /// A seek ends the consumer's pause. It would also void a fetch, so this is for between polls.
    pub async fn revive(&self, consumer: &Consumer) {
        if !self.stalls.borrow().values().any(|it| it.resume_at.is_some()) {
            return;
        }
        for (partition, place) in hungry(consumer).await {
            let take = |it: &mut Stall| it.resume_at.take().filter(|_| it.place == place);
            let resume_at = self.stalls.borrow_mut().get_mut(&partition).and_then(take);
            if let Some(place) = resume_at {
                consumer.seek(&partition.0, partition.1, place).await.ok();
            }
        }
    }
}

/// How far those partitions have been fetched whose broker has told of more records than it sent.
async fn behind(consumer: &Consumer) -> Places {
    let mut places = Places::new();
    for (it, lag) in consumer.lag().await {
        let fetched = consumer.fetch_position(&it.topic, it.partition).await;
        if lag.position.zip(lag.lag).map(|(place, lag)| place + lag as i64) > fetched {
            places.insert((it.topic, it.partition), fetched);
        }
    }
    places
}

/// The positions of the partitions that wait for Kafka: they are not paused, and have no records at hand.
async fn hungry(consumer: &Consumer) -> Places {
    let (paused, mut places) = (consumer.paused_partitions().await, Places::new());
    for (it, lag) in consumer.lag().await {
        let fetched = consumer.fetch_position(&it.topic, it.partition).await;
        let partition = (it.topic, it.partition);
        if fetched == lag.position && !paused.contains(&partition) {
            places.insert(partition, fetched);
        }
    }
    places
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a partition is named once it has stood for so many looks, beside another's backlog.
    async fn is_named(partitions: usize, looks: usize) -> bool {
        let mut stall = Stall::new(Some(0), Instant::now());
        for _ in 0..looks {
            sleep(LOOK_GAP).await;
            stall.yield_turn(partitions, Instant::now());
        }
        let stalls = BTreeMap::from([(("t".into(), 0), stall)]).into();
        !Stalls { stalls, ..Stalls::default() }.long_ones().is_empty()
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_explains_a_wait_only_until_every_partition_has_had_its_turn() {
        assert!(is_named(2, 15).await);
        assert!(!is_named(48, 60).await);
        assert!(is_named(48, 120).await);
    }
}
