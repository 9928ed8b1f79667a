//! A link and a cluster, in simulated time. All connections share one queue on the way to the nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use convoy_client::{ClientError, Event, Line, Rows, SendOptions, Sender, Transport};
use convoy_core::{Fix, HashRange, Millis, Point, Settings, shard_of};
use convoy_service::stream::{Answer, BEAT, Leads, NodeState, Notice, Schedule};
use convoy_service::{Code, IngestAnswer, Refusal};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

const FIRST_MS: Millis = 1_780_300_800_000;
pub const ROW_BYTES: f64 = 24.0;
const HEADER_BYTES: usize = 90;
const HANDSHAKE_BYTES: usize = 1_000;
const PACKET_BYTES: usize = 1_400;
const POST_TIME_MAX: Duration = Duration::from_secs(10);
pub const SHARDS: u32 = 12;

/// Seconds from the start.
pub type Span = Range<f64>;

#[derive(Clone)]
pub struct Story {
    pub bytes_per_s: f64,
    pub delay_s: f64,
    pub nodes: usize,
    /// One URL, which gives each connection to the node that this names, by the connection's number.
    pub balancer: Option<fn(usize) -> usize>,
    /// No WebSocket gets through, so each frame is a request, which a balancer deals out by itself.
    pub posts: bool,
    /// Nothing crosses the link, in either direction.
    pub cut: Span,
    pub paused: fn(node: usize, at_s: f64) -> bool,
    /// Its own link carries only so many bytes a second towards it. Its beats still come.
    pub narrowed: fn(node: usize, at_s: f64) -> Option<f64>,
    /// It refuses connections, and its own break.
    pub dead: fn(node: usize, at_s: f64) -> bool,
    /// It says that it is not ready, and reaches no shard.
    pub isolated: fn(node: usize, at_s: f64) -> bool,
    /// It reaches no shard either, but says that it is ready.
    pub misled: Option<usize>,
    /// The node that says that it leads a shard.
    pub leader: fn(shard: usize, at_s: f64) -> usize,
    /// What the nodes put before each ID, as for a tenant.
    pub prefix: &'static str,
    /// Until then no node knows the time.
    pub founded_s: f64,
    pub turns_away: fn(node: usize, at_s: f64) -> bool,
    /// Why a row must be sent again. `Unavailable` takes 2 s, as a wait for a leader does.
    pub refuses: fn(vehicle: u32, is_late: bool, at_s: f64) -> Option<Code>,
}

impl Default for Story {
    fn default() -> Self {
        Self {
            bytes_per_s: 1e9,
            delay_s: 0.02,
            nodes: 3,
            balancer: None,
            posts: false,
            cut: 0.0..0.0,
            paused: |_, _| false,
            narrowed: |_, _| None,
            dead: |_, _| false,
            isolated: |_, _| false,
            misled: None,
            leader: |shard, _| shard % 3,
            prefix: "",
            founded_s: 0.0,
            turns_away: |_, _| false,
            refuses: |_, _, _| None,
        }
    }
}

#[derive(Default)]
pub struct Seen {
    /// By vehicle and time: whether it was late, and how long after its time it was stored.
    pub stored: BTreeMap<(u32, Millis), (bool, f64)>,
    pub rows_carried: usize,
    /// Those that came to a node which did not lead them.
    pub rows_passed_on: usize,
    pub dials: usize,
    pub requests: usize,
    free_at_s: f64,
    narrow_free_at_s: f64,
}

impl Seen {
    pub fn late(&self, is_counted: impl Fn(u32) -> bool) -> usize {
        self.stored
            .iter()
            .filter(|((vehicle, _), (is_late, _))| *is_late && is_counted(*vehicle))
            .count()
    }

    /// The longest wait of the rows that are dated from so many seconds on.
    pub fn wait_s_max(&self, from_s: f64, is_counted: impl Fn(u32) -> bool) -> f64 {
        let from_ms = FIRST_MS + (from_s * 1e3) as Millis;
        let rows =
            self.stored.iter().filter(|((vehicle, ms), _)| *ms >= from_ms && is_counted(*vehicle));
        rows.map(|(_, (_, wait_s))| *wait_s).reduce(f64::max).expect("there are such rows")
    }
}

#[derive(Clone)]
pub struct World {
    story: Story,
    began: Instant,
    pub seen: Arc<Mutex<Seen>>,
}

impl World {
    pub fn new(story: Story) -> Self {
        Self { story, began: Instant::now(), seen: Arc::default() }
    }

    pub fn now_s(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    fn now_ms(&self) -> Millis {
        FIRST_MS + self.began.elapsed().as_millis() as Millis
    }

    pub async fn until_s(&self, at_s: f64) {
        sleep_until(self.began + Duration::from_secs_f64(at_s)).await;
    }

    /// One row for each vehicle, of this age.
    pub fn rows(&self, vehicles: Range<u32>, age_s: f64) -> Rows {
        let fix =
            Fix::new(self.now_ms() - (age_s * 1e3) as Millis, Point::from_degrees(50.0, 10.0));
        let mut rows = Rows::default();
        vehicles.for_each(|it| rows.push(format!("{it:08}").as_bytes(), &fix, it.into()));
        rows
    }

    /// Each vehicle reports once a second, in so many batches. Ends when all is settled.
    pub async fn run(story: Story, vehicles: u32, batches: u32, seconds: u32) -> Seen {
        let world = Self::new(story);
        let sender = Sender::new(world.clone(), SendOptions::default());
        world.feed(&sender, vehicles, batches, seconds).await;
        sender.finish().await.unwrap();
        let seen = std::mem::take(&mut *world.seen.lock());
        let (tally, count) = (sender.tally(), vehicles * seconds);
        assert_eq!((seen.stored.len(), tally.saved + tally.kept), (count as usize, count.into()));
        seen
    }

    pub async fn feed(&self, sender: &Sender, vehicles: u32, batches: u32, seconds: u32) {
        let (size, from_s) = (vehicles / batches, self.now_s());
        for step in 0..seconds * batches {
            self.until_s(from_s + f64::from(step) / f64::from(batches)).await;
            let first = step % batches * size;
            sender.offer(self.rows(first..first + size, 0.0)).unwrap();
        }
    }

    /// When bytes that leave now arrive. They cross even if their connection is closed meanwhile.
    fn arrival_s(&self, bytes: usize) -> f64 {
        let seen = &mut *self.seen.lock();
        seen.free_at_s = self.after_cut(seen.free_at_s.max(self.now_s()));
        seen.free_at_s += bytes as f64 / self.story.bytes_per_s;
        seen.free_at_s + self.story.delay_s
    }

    fn after_cut(&self, at_s: f64) -> f64 {
        if self.story.cut.contains(&at_s) { self.story.cut.end } else { at_s }
    }

    async fn awake(&self, node: usize) {
        while (self.story.paused)(node, self.now_s()) {
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn cross_to(&self, node: usize, rows: &Rows) {
        let Some(bytes_per_s) = (self.story.narrowed)(node, self.now_s()) else { return };
        let at_s = {
            let free_at_s = &mut self.seen.lock().narrow_free_at_s;
            *free_at_s = free_at_s.max(self.now_s()) + rows.len() as f64 * ROW_BYTES / bytes_per_s;
            *free_at_s
        };
        self.until_s(at_s).await;
    }

    async fn way_back(&self, node: usize) {
        self.awake(node).await;
        self.until_s(self.after_cut(self.now_s()) + self.story.delay_s).await;
    }

    fn state(&self, node: usize) -> NodeState {
        if self.now_s() < self.story.founded_s {
            return NodeState { ready: false, schedule: None, leads: Default::default() };
        }
        let Settings { slice_ms, lateness_ms, .. } = Settings::default();
        let schedule = Some(Schedule { now_ms: self.now_ms(), speed: 1, slice_ms, lateness_ms });
        let led = (0..SHARDS as usize).filter(|it| (self.story.leader)(*it, self.now_s()) == node);
        let ranges = led.map(|shard| HashRange::equal(shard, SHARDS as usize));
        let keys = ranges.map(|it| [it.first, it.last].map(Leads::key_of)).collect();
        let leads = Leads { prefix: self.story.prefix.into(), keys };
        NodeState { ready: !(self.story.isolated)(node, self.now_s()), schedule, leads }
    }

    async fn answer(&self, node: usize, frame: u64, rows: &Rows) -> Notice {
        let (settings, now_s) = (Settings::default(), self.now_s());
        if (self.story.turns_away)(node, now_s) || now_s < self.story.founded_s {
            return Notice::TurnedAway {
                frame,
                error: "overloaded".into(),
                retry_after_ms: Some(1_000),
            };
        }
        let mut answer = IngestAnswer::default();
        for (index, (vehicle, fix, tag)) in rows.iter().enumerate() {
            let shard =
                shard_of(&[self.story.prefix.as_bytes(), vehicle].concat(), SHARDS as usize);
            self.seen.lock().rows_passed_on +=
                usize::from((self.story.leader)(shard, now_s) != node);
            let is_late = self.now_ms() >= settings.close_of(settings.slice_of(fix.time_ms));
            let is_cut_off = (self.story.isolated)(node, now_s) || self.story.misled == Some(node);
            let isolation = is_cut_off.then_some(Code::Unavailable);
            let code =
                isolation.or((self.story.refuses)(tag as u32, is_late, now_s)).or_else(|| {
                    let fate = (is_late, (self.now_ms() - fix.time_ms) as f64 / 1e3);
                    self.seen.lock().stored.entry((tag as u32, fix.time_ms)).or_insert(fate);
                    is_late.then_some(Code::Closed)
                });
            answer.saved += usize::from(code.is_none());
            answer.refused.extend(code.map(|code| Refusal::new(index, code, String::new())));
        }
        let waits = answer.refused.iter().any(|it| it.code == Code::Unavailable);
        sleep(Duration::from_millis(if waits { 2_000 } else { 20 })).await;
        Notice::Answer(Answer::new(frame, answer, |index| rows.tags()[index] as u32 % SHARDS))
    }

    /// Requests have a socket each, so their packets take turns on the link.
    async fn post(&self, node: usize, frame: u64, rows: Arc<Rows>) -> Notice {
        let node = self.story.balancer.map_or(node, |choose| choose(node + frame as usize));
        self.seen.lock().rows_carried += rows.len();
        self.seen.lock().requests += 1;
        let (world, bytes) = (self.clone(), rows.fixes().as_bytes().len() + 3 * HEADER_BYTES);
        let crossing = tokio::spawn(async move {
            for sent in (0..bytes).step_by(PACKET_BYTES) {
                let arrival_s = world.arrival_s(PACKET_BYTES.min(bytes - sent));
                world.until_s((arrival_s - 2.0 * world.story.delay_s).max(0.0)).await;
            }
        });
        let answered = async {
            crossing.await.unwrap();
            self.cross_to(node, &rows).await;
            self.way_back(node).await;
            let answer = self.answer(node, frame, &rows).await;
            self.way_back(node).await;
            answer
        };
        let (error, retry_after_ms) = ("no answer in time".into(), Some(200));
        let timed_out = Notice::TurnedAway { frame, error, retry_after_ms };
        timeout(POST_TIME_MAX, answered).await.unwrap_or(timed_out)
    }

    async fn connect(self, node: usize, Line { mut frames, report, .. }: Line) -> ClientError {
        for bytes in [HEADER_BYTES, HANDSHAKE_BYTES / 2, HANDSHAKE_BYTES / 2] {
            self.until_s(self.arrival_s(bytes)).await;
            self.way_back(node).await;
        }
        let is_dead = || (self.story.dead)(node, self.now_s());
        if !is_dead() {
            report(Event::Opened { is_stream: !self.story.posts, state: self.state(node) });
        }
        let (mut work, mut beats, mut sent) = (FuturesUnordered::new(), interval(BEAT), 0);
        let (mut requests, mut made_up_beats) = (FuturesUnordered::new(), interval(BEAT));
        let (world, report) = (&self, &report);
        let say = move |notice| async move {
            world.way_back(node).await;
            report(Event::Notice(notice))
        };
        while !is_dead() {
            tokio::select! {
                biased;
                Some(()) = work.next() => {}
                Some(notice) = requests.next() => report(Event::Notice(notice)),
                _ = made_up_beats.tick(), if self.story.posts => report(Event::Notice(Notice::Received(0))),
                Some(rows) = frames.recv() => {
                    if self.story.posts {
                        requests.push(world.post(node, sent, rows));
                        sent += 1;
                        continue;
                    }
                    let arrival_s = world.arrival_s(rows.fixes().as_bytes().len() + HEADER_BYTES);
                    world.seen.lock().rows_carried += rows.len();
                    work.push(async move {
                        world.until_s(arrival_s).await;
                        world.cross_to(node, &rows).await;
                        world.awake(node).await;
                        let answered = async { say(world.answer(node, sent, &rows).await).await };
                        futures::join!(say(Notice::Received(sent + 1)), answered);
                    }.boxed());
                    sent += 1;
                }
                _ = beats.tick() => {
                    let is_heard = !(world.story.paused)(node, world.now_s()) && !world.story.cut.contains(&world.now_s());
                    work.extend(is_heard.then(|| say(Notice::State(world.state(node))).boxed()));
                }
            }
        }
        ClientError::unanswered("model", "connection refused")
    }
}

impl Transport for World {
    fn urls(&self) -> Vec<String> {
        vec!["model".into(); if self.story.balancer.is_some() { 1 } else { self.story.nodes }]
    }

    fn dial(&self, url: usize, _: SendOptions, line: Line) -> BoxFuture<'static, ClientError> {
        let dials = &mut self.seen.lock().dials;
        let node = self.story.balancer.map_or(url, |choose| choose(*dials));
        *dials += 1;
        self.clone().connect(node, line).boxed()
    }
}
