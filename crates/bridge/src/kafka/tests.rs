//! Members and producers against three of `krafka`'s brokers in memory, in simulated time.

use std::cell::RefCell;
use std::collections::BTreeSet;

use convoy_core::{Alarms, Fix, Millis, Point};
use krafka::testing::{ApiKey, Control, FakeBroker};
use tokio::time::timeout;

use super::*;

const TOPIC: &str = "t";
const GROUP: &str = "g";
const SECOND: Duration = Duration::from_secs(1);
const NOW_MS: Millis = 1_780_000_000_000;
const DAY_MS: Millis = 86_400_000;

struct Scene {
    brokers: FakeBroker,
    member: Member,
    reached: watch::Sender<bool>,
    topics: Vec<String>,
    read: RefCell<BTreeSet<(i32, i64)>>,
}

impl Scene {
    /// Each broker leads the partition of its own number, and broker 0 coordinates.
    async fn new() -> Self {
        krafka::testing::seed_rng(1);
        let brokers = FakeBroker::start_in_memory(3);
        brokers.create_topic(TOPIC, 3);
        (0..3).for_each(|it| assert!(brokers.set_leader(TOPIC, it, it)));
        brokers.set_group_coordinator(GROUP, 0);
        let kafka = connect(brokers.kafka(), &[]).await.unwrap();
        let reached = watch::Sender::new(true);
        let member = Member::new(kafka, reached.subscribe(), GROUP.into()).await.unwrap();
        Self { brokers, member, reached, topics: vec![TOPIC.into()], read: RefCell::default() }
    }

    async fn play(&self, story: impl Future<Output = ()>) {
        let mut patience = Patience::default();
        let read = async {
            loop {
                let polled = self.member.poll(positions::POLL_WAIT).await;
                let records = patience.bear(polled).await.unwrap().unwrap_or_default();
                self.read.borrow_mut().extend(records.iter().map(|it| (it.partition, it.offset)));
            }
        };
        tokio::select! {
            biased;
            Err(error) = self.member.attend(&self.topics) => panic!("{error}"),
            () = read => {}
            ended = timeout(600 * SECOND, story) => ended.unwrap(),
        }
    }

    /// Writes a record to each partition, and checks that all are read in time.
    async fn reads_within(&self, partitions: i32, seconds: u32) {
        let writer = producer(&self.brokers.kafka().connect().await.unwrap()).await.unwrap();
        let records = (0..partitions).map(|it| Record::new(TOPIC, "fix").partition(it));
        publish(&writer, &Vec::from_iter(records)).await.unwrap();
        sleep(seconds * SECOND).await;
        let all = self.brokers.all_records(TOPIC).unwrap();
        assert_eq!(*self.read.borrow(), all.iter().map(|it| (it.partition, it.offset)).collect());
    }

    /// Writes records with these timestamps to the first partition.
    async fn write(&self, times_ms: impl IntoIterator<Item = Millis>) {
        let writer = producer(&self.brokers.kafka().connect().await.unwrap()).await.unwrap();
        let record = |it| Record::new(TOPIC, "fix").partition(0).timestamp(it);
        publish(&writer, &Vec::from_iter(times_ms.into_iter().map(record))).await.unwrap();
    }

    fn hang(&self, broker: i32) {
        use ApiKey::*;
        for api in [ApiVersions, Metadata, Fetch, ListOffsets, Produce, Heartbeat, JoinGroup] {
            self.silence(broker, api);
        }
    }

    fn silence(&self, broker: i32, api: ApiKey) {
        self.brokers
            .on(api, move |it| if it.node_id == broker { Control::Silence } else { Control::Pass });
    }

    /// Kafka stops listing a broker, and broker 1 takes its work.
    fn replace(&self, broker: i32) {
        self.brokers.with_state(|it| it.brokers.retain(|it| it.node_id != broker));
        self.brokers.set_leader(TOPIC, broker, 1);
        if broker == 0 {
            self.brokers.set_group_coordinator(GROUP, 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn partitions_that_are_added_are_read() {
    let scene = Scene::new().await;
    let story = async {
        scene.reads_within(3, 5).await;
        for count in [4, 9] {
            scene.brokers.add_partitions(TOPIC, count);
            scene.reads_within(count, 5).await;
        }
    };
    scene.play(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_read_soon_after_it_has_a_new_leader_however_long_that_took() {
    for election_s in [2, 9, 30, 70] {
        let scene = Scene::new().await;
        let story = async {
            scene.reads_within(3, 5).await;
            scene.brokers.crash(2);
            sleep(election_s * SECOND).await;
            let told = Vec::from_iter((election_s > 10).then_some("t/2"));
            assert_eq!(scene.member.stalls.long_ones(), told);
            scene.replace(2);
            scene.reads_within(3, 6).await;
            sleep(15 * SECOND).await;
            assert!(scene.member.stalls.long_ones().is_empty());
        };
        scene.play(story).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hangs_costs_one_request() {
    let scene = Scene::new().await;
    let story = async {
        scene.reads_within(3, 5).await;
        scene.hang(2);
        sleep(12 * SECOND).await;
        scene.replace(2);
        scene.reads_within(3, 4).await;
    };
    scene.play(story).await;
}

#[tokio::test(start_paused = true)]
async fn reading_outlasts_the_coordinator() {
    let scene = Scene::new().await;
    let story = async {
        scene.reads_within(3, 5).await;
        scene.brokers.crash(0);
        sleep(2 * SECOND).await;
        scene.replace(0);
        scene.reads_within(3, 15).await;
    };
    scene.play(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_join_does_not_wait_for_a_coordinator_that_kafka_has_replaced() {
    let scene = Scene::new().await;
    scene.silence(0, ApiKey::JoinGroup);
    let story = async {
        sleep(9 * SECOND).await;
        scene.replace(0);
        sleep(member::JOIN_TIME_MAX).await;
        scene.reads_within(3, 5).await;
    };
    scene.play(story).await;
}

#[tokio::test(start_paused = true)]
async fn alerts_and_dead_letters_reach_a_new_leader() {
    for hangs in [false, true] {
        let scene = Scene::new().await;
        let writer = producer(&scene.member.kafka).await.unwrap();
        let records = ["a", "b", "c"].map(|it| Record::new(TOPIC, it).partition(2));
        publish(&writer, &records[..1]).await.unwrap();
        match hangs {
            true => scene.hang(2),
            false => scene.brokers.crash(2),
        }
        let elect = async {
            sleep(2 * SECOND).await;
            scene.replace(2);
        };
        let limit = if hangs { REQUEST_TIME_MAX } else { Duration::ZERO } + 5 * SECOND;
        tokio::join!(timeout(limit, publish(&writer, &records[1..])), elect).0.unwrap().unwrap();
        let written = scene.brokers.all_records(TOPIC).unwrap();
        assert!(written.iter().filter_map(|it| it.value_str()).eq(["a", "b", "c"]));
    }
}

#[tokio::test(start_paused = true)]
async fn other_topics_hide_no_new_leader_whether_many_or_deleted() {
    for (others, is_deleted) in [(1, true), (200, false)] {
        let mut scene = Scene::new().await;
        for number in 0..others {
            scene.topics.insert(0, format!("other{number}"));
            scene.brokers.create_topic(&scene.topics[0], 1);
        }
        let story = async {
            scene.reads_within(3, 5).await;
            if is_deleted {
                scene.brokers.with_state(|it| it.topics.remove("other0").unwrap());
            }
            sleep(5 * SECOND).await;
            scene.brokers.crash(2);
            sleep(2 * SECOND).await;
            scene.replace(2);
            scene.reads_within(3, 6).await;
            scene.brokers.add_partitions(TOPIC, 4);
            scene.reads_within(4, 5).await;
        };
        scene.play(story).await;
    }
}

/// These brokers put no limit on a fetch's size, so each record waits for the one before.
#[tokio::test(start_paused = true)]
async fn brokers_with_quiet_partitions_do_not_slow_the_fetches_from_a_busy_one() {
    let scene = Scene::new().await;
    let story = async {
        scene.reads_within(3, 5).await;
        let writer = producer(&scene.brokers.kafka().connect().await.unwrap()).await.unwrap();
        let started = tokio::time::Instant::now();
        for offset in 1..=50 {
            publish(&writer, &[Record::new(TOPIC, "fix").partition(1)]).await.unwrap();
            while !scene.read.borrow().contains(&(1, offset)) {
                sleep(SECOND / 1_000).await;
            }
        }
        assert!(started.elapsed() < 3 * SECOND, "{:?}", started.elapsed());
    };
    scene.play(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_has_partitions_only_while_it_reaches_a_node() {
    let scene = Scene::new().await;
    let story = async {
        for (is_reached, count) in [(true, 3), (false, 0), (true, 3)] {
            scene.reached.send_replace(is_reached);
            sleep(10 * SECOND).await;
            let own = scene.member.consumer().assignment().await;
            assert_eq!(own.values().flatten().count(), count);
        }
    };
    scene.play(story).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_timeless_alarm_from_before_the_group_is_dated_by_its_producer() {
    let (scene, old_ms) = (Scene::new().await, NOW_MS - 30 * DAY_MS);
    scene.write([old_ms, 1_000, NOW_MS - 5_000]).await;
    let consumer = scene.member.consumer();
    let first = dating::Dating::ask(&scene.member, &scene.topics).await.unwrap();
    scene.write([old_ms]).await;
    consumer.subscribe(&scene.topics).await.unwrap();
    let mut records = Vec::new();
    while records.len() < 4 {
        records.extend(consumer.poll(SECOND).await.unwrap());
    }
    let dates = |dating: &dating::Dating, time_ms| {
        let sos = Fix::unplaced(time_ms, Alarms::SOS);
        Vec::from_iter(records.iter().map(|it| Some(dating.redate(&sos, it, NOW_MS)?.time_ms)))
    };
    for unset_ms in [None, Some(315_964_920_000)] {
        assert_eq!(dates(&first, unset_ms), [Some(old_ms), None, None, None]);
    }
    assert_eq!(dates(&first, Some(NOW_MS)), [None; 4]);
    let placed =
        |time_ms| Fix { alarms: Alarms::SOS, ..Fix::new(time_ms, Point::from_degrees(50.0, 8.0)) };
    assert_eq!(first.redate(&placed(315_964_920_000), &records[0], NOW_MS), Some(placed(old_ms)));
    let place = krafka::consumer::TopicPartition::new(TOPIC, 0);
    consumer.commit_offsets([(place, krafka::consumer::OffsetAndMetadata::new(1))]).await.unwrap();
    let later = dating::Dating::ask(&scene.member, &scene.topics).await.unwrap();
    assert_eq!(dates(&later, None), [None; 4]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "N332")]
async fn open_n332_a_second_bridge_amid_the_first_backlog_does_not_date_an_old_alarm_now() {
    let (scene, old_ms) = (Scene::new().await, NOW_MS - 30 * DAY_MS);
    scene.write([old_ms; 2]).await;
    let (consumer, mut records) = (scene.member.consumer(), Vec::new());
    consumer.subscribe(&scene.topics).await.unwrap();
    while records.len() < 2 {
        records.extend(consumer.poll(SECOND).await.unwrap());
    }
    let date = async || {
        let dating = dating::Dating::ask(&scene.member, &scene.topics).await.unwrap();
        Some(dating.redate(&Fix::unplaced(None, Alarms::SOS), &records[1], NOW_MS)?.time_ms)
    };
    assert_eq!(date().await, Some(old_ms));
    let place = krafka::consumer::TopicPartition::new(TOPIC, 0);
    consumer.commit_offsets([(place, krafka::consumer::OffsetAndMetadata::new(1))]).await.unwrap();
    assert_eq!(date().await, Some(old_ms), "N332");
}

/// Where the reader goes on, behind 40,000 records of which some are from a fast clock, and the rest old.
async fn skips_to(is_fast: fn(i64) -> bool, timely: usize) -> Option<i64> {
    let scene = Scene::new().await;
    let backlog = (0..40_000).map(|it| NOW_MS + if is_fast(it) { DAY_MS } else { -DAY_MS });
    scene.write(backlog.chain(vec![NOW_MS; timely])).await;
    let (consumer, gaps, mut read) = (scene.member.consumer(), RefCell::new(Vec::new()), 0);
    consumer.subscribe(&scene.topics).await.unwrap();
    while read < 40_000 && gaps.borrow().is_empty() {
        let records = consumer.poll(SECOND).await.unwrap();
        read += records.len();
        let note = |_: &_, gap: std::ops::Range<i64>| gaps.borrow_mut().push(gap);
        backlog::overtake(&consumer, (&records, NOW_MS), note, &mut Instant::now()).await;
    }
    let gap = gaps.take().pop()?;
    assert_eq!(gap.start, read as i64);
    Some(gap.end)
}

#[tokio::test(start_paused = true)]
async fn a_record_from_a_fast_clock_does_not_stop_the_skip_past_a_backlog() {
    assert_eq!(skips_to(|it| it == 7, 10_000).await, Some(40_000));
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_fast_tracker_that_is_in_every_poll() {
    assert_eq!(skips_to(|it| it % 500 == 0, 10_000).await, Some(40_000));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "N391")]
async fn open_n391_such_a_skip_passes_no_timely_record_of_a_busy_partition() {
    assert!(skips_to(|it| it == 7, 15_000).await.unwrap() <= 40_000, "N391");
}
