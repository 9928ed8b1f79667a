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
        let (after, earlier) = (hungry(consumer).await, self.0.take());
        for (partition, place) in still {
            let end = ends.get(&partition).and_then(|it| it.as_ref().ok().copied());
            let has_leader = end.is_some();
            if after.get(&partition) == Some(&place) && (!has_leader || end > place) {
                let earlier = earlier.get(&partition).filter(|it| it.place == place);
                let since =
                    earlier.filter(|_| !(has_leader && is_busy)).map_or(asked_at, |it| it.since);
                let is_overdue = has_leader && earlier.is_some_and(|it| it.has_leader);
                let stall = Stall { place, since, has_leader, is_overdue };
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
