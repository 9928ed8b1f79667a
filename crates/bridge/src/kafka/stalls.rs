//! Tells of partitions that are not being read, and has them read as soon as they can be.
//!
//! After failed fetches, `krafka` leaves a partition alone for up to 30 s, even if it has a new leader.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use krafka::consumer::Consumer;
use tokio::time::{Instant, sleep};

use super::{Patience, REQUEST_TIME_MAX};

const LOOK_GAP: Duration = Duration::from_secs(1);
/// In place of a time, this asks for a partition's end.
const LATEST: i64 = -1;
/// So many rounds of all the partitions may pass before one has its turn, since the order is not strict.
const ROUNDS_MAX: usize = 2;

type Places = BTreeMap<(String, i32), Option<i64>>;

/// The partitions that stand still, and are not known to be read to their end.
#[derive(Default)]
pub struct Stalls(RefCell<BTreeMap<(String, i32), Stall>>);

struct Stall {
    place: Option<i64>,
    since: Instant,
    has_leader: bool,
    /// Its leader has answered twice in a row, so the consumer has had its chance.
    is_overdue: bool,
    /// At how many looks it was taken to be waiting for its turn.
    turns_waited: usize,
}

impl Stall {
    fn new(place: Option<i64>, since: Instant) -> Self {
        Self { place, since, has_leader: false, is_overdue: false, turns_waited: 0 }
    }

    /// Another partition has had a turn. That explains the wait only until all should have had theirs.
    fn yield_turn(&mut self, partitions: usize, now: Instant) {
        if self.turns_waited < ROUNDS_MAX * partitions {
            (self.since, self.turns_waited) = (now, self.turns_waited + 1);
        }
    }
}

impl Stalls {
    pub async fn watch(&self, consumer: impl Fn() -> Rc<Consumer>) -> Infallible {
        let mut patience = Patience::default();
        loop {
            self.look(&consumer()).await;
            let long = self.long_ones();
            if !long.is_empty() {
                patience.complain(format_args!("cannot read {}", long.join(", ")));
            }
        }
    }

    async fn look(&self, consumer: &Consumer) {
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
        let (after, mut earlier) = (hungry(consumer).await, self.0.take());
        for (partition, place) in still {
            let end = ends.get(&partition).and_then(|it| it.as_ref().ok().copied());
            let has_leader = end.is_some();
            if after.get(&partition) == Some(&place) && (!has_leader || end > place) {
                let earlier = earlier.remove(&partition).filter(|it| it.place == place);
                let mut stall = earlier.unwrap_or_else(|| Stall::new(place, asked_at));
                (stall.is_overdue, stall.has_leader) = (has_leader && stall.has_leader, has_leader);
                if has_leader && is_busy {
                    stall.yield_turn(partitions, asked_at);
                }
                self.0.borrow_mut().insert(partition, stall);
            }
        }
    }

    pub fn long_ones(&self) -> Vec<String> {
        let stalls = self.0.borrow();
        let long = stalls.iter().filter(|(_, it)| it.since.elapsed() >= REQUEST_TIME_MAX);
        long.map(|((topic, number), _)| format!("{topic}/{number}")).collect()
    }

    /// A seek ends the consumer's pause. It would also void a fetch, so this is for between polls.
    pub async fn revive(&self, consumer: &Consumer) {
        if !self.0.borrow().values().any(|it| it.is_overdue) {
            return;
        }
        for (partition, place) in hungry(consumer).await {
            let take = |it: &mut Stall| std::mem::take(&mut it.is_overdue) && it.place == place;
            let is_overdue = self.0.borrow_mut().get_mut(&partition).is_some_and(take);
            if let Some(place) = place.filter(|_| is_overdue) {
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
        !Stalls(BTreeMap::from([(("t".into(), 0), stall)]).into()).long_ones().is_empty()
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_explains_a_wait_only_until_every_partition_has_had_its_turn() {
        assert!(is_named(2, 15).await);
        assert!(!is_named(48, 60).await);
        assert!(is_named(48, 120).await);
    }
}
