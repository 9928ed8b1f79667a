//! The going-back test of the readers: whoever has passed a reset holds what the cluster has open.
//!
//! A simulated cluster is restored, or goes on from a stale copy, at random moments. Readers keep their
//! cursors through it. What they hold after each later slice is compared with what the feed's own events
//! give from its beginning, without any reset. The Kafka bridge is such a reader, with triage's events.
//! `RESET_SEEDS=100` runs more stories.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use convoy_api::tokens::{Entry, List, Scope, generate};
use convoy_api::{Access, ApiConfig};
use convoy_core::{Alarms, Fix, FixBatch, Point, Slice};
use convoy_node::RemoteStore;
use convoy_replica::sim::DiskImage;
use convoy_service::wire::{Cursor, Reset, WAY_ON};
use convoy_service::{HOUR_MS, Order, Service};
use convoy_simulation::backups::{back_up, images_of, restart_from};
use convoy_simulation::cluster::Cluster;
use convoy_simulation::traffic::{Clients, deliver};
use convoy_simulation::{runner, seconds};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tower::ServiceExt;

use crate::Dispatch;

/// Of each, every second one is a tenant's.
const CONVOYS: usize = 8;
const TRUCKS: usize = 8;
/// The end of the URLs whose receivers refuse a notice at first.
const PICKY: &str = "picky";

/// Each with its ID.
type Messages = Vec<(String, Value)>;

thread_local! {
    /// A simulation has no sockets. This has each URL's messages, on a thread that runs one.
    static POSTED: RefCell<Option<BTreeMap<String, Messages>>> = const { RefCell::new(None) };
    /// How often each notice has come, by its URL and ID.
    static ATTEMPTS: RefCell<BTreeMap<(String, String), u32>> = RefCell::default();
}

/// Answers a webhook's message, if this thread runs this test.
///
/// Some receivers are slow to take a notice, so that an alarm could overtake it. Others refuse it at first.
pub async fn receive(url: &str, id: &str, body: &[u8]) -> Option<Result<(), String>> {
    POSTED.with_borrow(|posted| posted.as_ref().map(drop))?;
    let data = json_of(body)["data"].take();
    if data["type"] == "alerts.voided" {
        sleep(seconds(0.5)).await;
        let count = |all: &mut BTreeMap<_, u32>| {
            *all.entry((url.into(), id.into())).and_modify(|it| *it += 1).or_insert(1)
        };
        if url.ends_with(PICKY) && ATTEMPTS.with_borrow_mut(count) <= 3 {
            return Some(Err("it answered 500".into()));
        }
    }
    POSTED.with_borrow_mut(|posted| {
        let taken = posted.as_mut()?.entry(url.into()).or_default();
        if taken.iter().all(|(known, _)| known != id) {
            taken.push((id.into(), data));
        }
        Some(Ok(()))
    })
}

fn json_of(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap_or_default()
}

fn name(stem: &str, number: usize) -> String {
    format!("{}{stem}{number}", ["", "acme::"][number % 2])
}

/// Convoys form and scatter, and watched trucks fall silent, come back and call for help.
///
/// After the first seconds, two convoys and two trucks are heard only in slices that will be lost. So
/// those slices start what the cluster will not know of, and end silences that it will have open. Two
/// other convoys are always heard.
async fn drive(cluster: Arc<Cluster>, seed: u64, will_be_lost: Arc<AtomicBool>) {
    let (mut random, began_ms) = (StdRng::seed_from_u64(seed), cluster.now_ms());
    let mut is_on = [true; CONVOYS + TRUCKS];
    loop {
        is_on.iter_mut().for_each(|it| *it ^= random.random_bool(0.025));
        let (mut batch, now_ms) = (FixBatch::default(), cluster.now_ms());
        is_on[..2].fill(will_be_lost.load(Relaxed));
        is_on[2..4].fill(true);
        is_on[CONVOYS..][..2].fill(will_be_lost.load(Relaxed) || now_ms < began_ms + 60_000);
        let fix = |road: usize, ahead_m: i64| {
            let east_m = (now_ms - began_ms) / 50 + ahead_m;
            Fix::new(
                now_ms,
                Point::from_degrees(0.1 * road as f64, 1.0 + east_m as f64 / 111_195.0),
            )
        };
        for convoy in (0..CONVOYS).filter(|it| is_on[*it]) {
            for member in 0..5 {
                let vehicle = format!("{}-{member}", name("convoy", convoy));
                batch.push(vehicle.as_bytes(), &fix(convoy, 8 * member)).unwrap();
            }
        }
        for truck in (0..TRUCKS).filter(|it| is_on[CONVOYS + it]) {
            let alarms = if random.random_bool(0.005) { Alarms::SOS } else { Alarms::default() };
            let fix = Fix { alarms, ..fix(CONVOYS + truck, 0) };
            batch.push(name("truck", truck).as_bytes(), &fix).unwrap();
        }
        tokio::spawn(deliver(cluster.clone(), Arc::default(), batch, random.random()));
        sleep(seconds(1.0)).await;
    }
}

/// The HTTP interface and the duties of each node.
struct Fronts {
    cluster: Arc<Cluster>,
    /// The operator's, and the tenant's.
    tokens: [(String, Entry); 2],
    running: Mutex<BTreeMap<usize, (Router, JoinSet<()>)>>,
}

impl Fronts {
    fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        let mut tokens = [generate("admin", &[Scope::Admin]), generate("acme", &[Scope::Read])];
        tokens[1].1.tenant = Some("acme".to_owned().try_into().unwrap());
        let fronts = Self { cluster: cluster.clone(), tokens, running: Mutex::default() };
        fronts.start();
        Arc::new(fronts)
    }

    fn start(&self) {
        for index in 0..self.cluster.servers.len() {
            let node = self.cluster.node(index).unwrap();
            let (dispatch, mut duties) = (Dispatch::new(node.clone()), JoinSet::new());
            let entries = List::new(self.tokens.iter().map(|it| it.1.clone()).collect());
            let mut config = ApiConfig::new(index.to_string(), Access::Tokens(entries));
            config.triage = Some(dispatch.clone());
            let router = convoy_api::router(node, config, dispatch.routes());
            duties.spawn(dispatch.run());
            self.running.lock().insert(index, (router, duties));
        }
    }

    fn crash(&self, index: usize) {
        self.running.lock().remove(&index);
        self.cluster.crash(index);
    }

    /// Null if the node gives no whole answer in time.
    async fn ask(
        &self,
        node: usize,
        is_tenant: bool,
        method: &str,
        path: &str,
        body: Value,
    ) -> Value {
        let Some(router) = self.running.lock().get(&node).map(|it| it.0.clone()) else {
            return Value::Null;
        };
        let request = (Request::builder().method(method).uri(path))
            .header("authorization", format!("Bearer {}", self.tokens[usize::from(is_tenant)].0))
            .header("content-type", "application/json");
        let request = request.body(Body::from(body.to_string())).unwrap();
        let answer = async {
            let response = router.oneshot(request).await.unwrap();
            json_of(&to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default())
        };
        tokio::time::timeout(seconds(5.0), answer).await.unwrap_or_default()
    }

    async fn change(&self, method: &str, path: &str, body: Value) {
        let answer = self.ask(0, false, method, path, body).await;
        assert!(!answer.is_null() && answer["error"].is_null(), "{path}: {answer}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Feed {
    is_tenant: bool,
    has_triage: bool,
}

struct Reader {
    feed: Feed,
    cursor: Cursor,
    events: Vec<Value>,
}

impl Reader {
    async fn step(&mut self, fronts: &Fronts, node: usize, limit: usize) {
        let Self { feed: Feed { is_tenant, has_triage }, cursor, .. } = *self;
        let path = format!("/v1/alerts?triage={has_triage}&limit={limit}&after={cursor}");
        let page = fronts.ask(node, is_tenant, "GET", &path, Value::Null).await;
        let way_on = page["error"].as_str().and_then(|it| Some(it.rsplit_once(WAY_ON)?.1));
        if let Some(next) = page["next"].as_str().or(way_on) {
            self.cursor = next.parse().unwrap();
            self.events.extend(page["events"].as_array().into_iter().flatten().cloned());
        }
    }

    async fn reach(&mut self, fronts: &Fronts, last: Slice) {
        for _ in 0..1_000 {
            if self.cursor.through() >= last {
                return;
            }
            self.step(fronts, 0, 10_000).await;
            sleep(seconds(0.01)).await;
        }
        panic!("{:?} stops at {}", self.feed, self.cursor);
    }
}

/// Reads in pages of some size, and now and then falls far behind, until it is told where to end.
async fn follow(
    fronts: Arc<Fronts>,
    feed: Feed,
    seed: u64,
    end: Arc<Mutex<Option<Slice>>>,
) -> Reader {
    let mut random = StdRng::seed_from_u64(seed);
    let mut reader = Reader { feed, cursor: Cursor::after_slice(0), events: Vec::new() };
    let limit = *[3, 20, 10_000].choose(&mut random).unwrap();
    loop {
        let last = *end.lock();
        if let Some(last) = last {
            reader.reach(&fronts, last).await;
            return reader;
        }
        reader.step(&fronts, random.random_range(0..3), limit).await;
        sleep(seconds(if random.random_bool(0.004) { 30.0 } else { 0.3 })).await;
    }
}

/// Each open thing, as the start of its events' types and its ID.
type Open = BTreeSet<(String, String)>;

/// `Some(true)` for a start, and `Some(false)` for an end.
fn turn(event: &Value) -> Option<((String, String), bool)> {
    let (family, verb) = event["type"].as_str()?.split_once('.')?;
    let opens = ["started", "raised"].contains(&verb);
    let key = (family.into(), event["id"].as_str()?.into());
    (opens || ["ended", "closed"].contains(&verb)).then_some((key, opens))
}

/// What a reader holds after a slice, if it follows the manual.
fn held<'a>(events: impl IntoIterator<Item = &'a Value>, last: Slice) -> Open {
    let mut open = Open::new();
    for event in events.into_iter().filter(|it| it["slice"].as_i64() <= Some(last)) {
        match turn(event) {
            _ if event["type"] == Reset::TYPE => open.clear(),
            Some((key, true)) => _ = open.insert(key),
            Some((key, false)) => _ = open.remove(&key),
            None => {}
        }
    }
    open
}

/// Likewise for a webhook's receiver. It takes the rule of `alerts.voided` at its word: any start of an
/// alert can void it.
fn held_by_receiver<'a>(
    messages: impl IntoIterator<Item = &'a (String, Value)>,
    last: Slice,
) -> Open {
    let mut open = BTreeMap::<_, Vec<(&str, Slice)>>::new();
    for (id, data) in messages {
        let timeline = id.split('_').next().unwrap();
        let slice = data["released"]["slice"].as_i64().or(data["slice"].as_i64()).unwrap();
        match (data["type"].as_str().unwrap(), turn(data)) {
            _ if slice > last => {}
            ("alerts.voided", _) => {
                open.retain(|_, starts| starts.iter().all(|it| it.0 == timeline || it.1 < slice))
            }
            ("groups.restarted", _) => open.retain(|(_, id): &(String, String), _| {
                id.split('-').next().unwrap().parse().ok().is_none_or(|born: Slice| born >= slice)
            }),
            (_, Some((key, true))) => open.entry(key).or_default().push((timeline, slice)),
            (_, Some((key, false))) => _ = open.remove(&key),
            _ => {}
        }
    }
    open.into_keys().collect()
}

/// Lets the cluster run on from a backup or without one node, and takes it back to that.
async fn go_back(fronts: &Fronts, random: &mut StdRng, will_be_lost: &AtomicBool) {
    let (cluster, lost) = (&fronts.cluster, seconds(random.random_range(0.0..50.0)));
    let run_on = async || {
        will_be_lost.store(true, Relaxed);
        sleep(lost).await;
        will_be_lost.store(false, Relaxed);
    };
    if random.random() {
        let images = back_up(cluster, &random.random::<u32>().to_string()).await;
        run_on().await;
        (0..3).for_each(|index| fronts.crash(index));
        restart_from(cluster, &images).await;
        fronts.start();
        cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(random.random_range(0.0..40.0))).await;
        let take_over =
            Order::TakeOver { without_lease: false, without_journal: false, accept_loss: false };
        cluster.node(0).unwrap().order(take_over).await.unwrap();
    } else {
        fronts.crash(0);
        run_on().await;
        for index in 1..3 {
            fronts.crash(index);
            cluster.servers[index].disk.wipe();
        }
        for index in 0..3 {
            cluster.start(index).await;
        }
        fronts.start();
        sleep(seconds(3.0)).await;
        cluster.node(0).unwrap().order(Order::TrustDisk).await.unwrap();
        cluster.until("there are three copies", Cluster::is_redundant).await;
    }
    cluster.heal().await;
}

/// Returns the outlets that would have been wrong without a notice, or without the restated starts.
async fn story(seed: u64) -> BTreeSet<String> {
    POSTED.set(Some(BTreeMap::new()));
    ATTEMPTS.take();
    let (cluster, mut random) = (Cluster::found(seed, 3).await, StdRng::seed_from_u64(seed));
    cluster.heal().await;
    let (fronts, end) = (Fronts::new(&cluster), Arc::<Mutex<Option<Slice>>>::default());
    let tags = (0..TRUCKS).map(|it| json!({ "vehicle": name("truck", it), "watched": true }));
    fronts.change("POST", "/v1/tags", tags.collect()).await;
    let endpoints = [(false, "/v1/webhooks/pager"), (true, "/v1/tenant-webhooks/acme")];
    for (_, path) in endpoints {
        fronts.change("PUT", path, json!({ "url": format!("http://localhost{path}") })).await;
    }
    // Their vehicles leave their routes, which makes episodes.
    let _clients = Clients::start(&cluster, seed);
    let will_be_lost = Arc::<AtomicBool>::default();
    tokio::spawn(drive(cluster.clone(), seed, will_be_lost.clone()));
    let feeds = [false, true]
        .map(|is_tenant| [false, true].map(|has_triage| Feed { is_tenant, has_triage }));
    let mut readers = JoinSet::new();
    for &feed in feeds.as_flattened().iter().cycle().take(8) {
        readers.spawn(follow(fronts.clone(), feed, random.random(), end.clone()));
    }
    sleep(seconds(50.0)).await;
    for _ in 0..random.random_range(1..=2) {
        go_back(&fronts, &mut random, &will_be_lost).await;
        sleep(seconds(random.random_range(0.0..20.0))).await;
    }
    sleep(seconds(15.0)).await;
    let last = *end.lock().insert(cluster.node(0).unwrap().health().published.unwrap());
    let readers = readers.join_all().await;
    sleep(seconds(5.0)).await;

    let (mut news, mut resets) = (BTreeMap::new(), BTreeSet::new());
    for &feed in feeds.as_flattened() {
        let mut fresh = Reader { feed, cursor: Cursor::after_slice(0), events: Vec::new() };
        fresh.reach(&fronts, last).await;
        let is_reset = |it: &&Value| it["type"] == Reset::TYPE;
        resets.insert(fresh.events.iter().rfind(is_reset).expect("no reset")["slice"].as_i64());
        fresh.events.retain(|it| !is_reset(&it) && it["restated"].is_null());
        news.insert(feed, fresh.events);
    }
    assert_eq!(resets.len(), 1, "the feeds reset in different slices");
    let slices = resets.pop_first().flatten().unwrap()..=last;
    assert!(slices.clone().count() > 2, "{slices:?}");

    let (mut noticed, posted) = (BTreeSet::new(), POSTED.take().unwrap());
    for slice in slices {
        for Reader { feed, events, .. } in &readers {
            let open = held(&news[feed], slice);
            assert_same(&held(events, slice), &open, (feed, slice));
            for left_out in ["lost_from", "restated"] {
                if held(events.iter().filter(|it| it.get(left_out).is_none()), slice) != open {
                    noticed.insert(format!("{feed:?} without {left_out}"));
                }
            }
            noticed.extend(open.into_iter().map(|(family, _)| family));
        }
        for (is_tenant, path) in endpoints {
            // Which of the other groups an endpoint is sent depends on their kinds.
            let is_sent = |(family, id): &(String, String)| {
                is_tenant || (family != "alert" && (family != "group" || id.contains("convoy")))
            };
            let sent = |open: Open| Open::from_iter(open.into_iter().filter(is_sent));
            let open = sent(held(&news[&Feed { is_tenant, has_triage: true }], slice));
            let messages = &posted[&format!("http://localhost{path}")];
            assert_same(&sent(held_by_receiver(messages, slice)), &open, (path, slice));
            for left_out in ["alerts.voided", "released"] {
                let is_kept =
                    |(_, it): &&(_, Value)| it["type"] != left_out && it[left_out].is_null();
                if sent(held_by_receiver(messages.iter().filter(is_kept), slice)) != open {
                    noticed.insert(format!("{path} without {left_out}"));
                }
            }
        }
    }
    noticed
}

#[track_caller]
fn assert_same(held: &Open, open: &Open, place: impl std::fmt::Debug) {
    assert!(held == open, "{place:?} lacks {:?}, and is left with {:?}", open - held, held - open);
}

#[test]
fn whoever_has_passed_a_reset_holds_what_the_cluster_has_open() {
    let seeds = std::env::var("RESET_SEEDS").map_or(6, |it| it.parse().unwrap());
    let noticed = BTreeSet::from_iter(runner::run_all(0..seeds, story).into_iter().flatten());
    let (faults, families): (Vec<_>, Vec<_>) =
        noticed.iter().partition(|it| it.contains("without"));
    assert_eq!(
        faults.len(),
        2 * 6,
        "the stories are too mild to notice each planted fault: {faults:?}"
    );
    assert!(families.len() >= 5, "too few kinds of alerts were open: {families:?}");
}

/// A story of a few presses, with a sound and a picky receiver of each kind of endpoint.
struct Pagers {
    cluster: Arc<Cluster>,
    fronts: Arc<Fronts>,
}

impl Pagers {
    const PATHS: [&str; 4] = [
        "/v1/webhooks/sound",
        "/v1/webhooks/picky",
        "/v1/tenant-webhooks/sound",
        "/v1/tenant-webhooks/picky",
    ];

    async fn new(cluster: Arc<Cluster>) -> Self {
        POSTED.set(Some(BTreeMap::new()));
        ATTEMPTS.take();
        cluster.heal().await;
        let fronts = Fronts::new(&cluster);
        for path in Self::PATHS {
            fronts.change("PUT", path, json!({ "url": format!("http://localhost{path}") })).await;
        }
        sleep(seconds(20.0)).await;
        Self { cluster, fronts }
    }

    /// In a truck of each tenant.
    async fn press(&self, truck: &str) {
        let (mut batch, fix) =
            (FixBatch::default(), Fix::new(self.cluster.now_ms(), Point::from_degrees(1.0, 1.0)));
        for tenant in ["sound", PICKY] {
            let vehicle = format!("{tenant}::{truck}");
            batch.push(vehicle.as_bytes(), &Fix { alarms: Alarms::SOS, ..fix }).unwrap();
        }
        deliver(self.cluster.clone(), Arc::default(), batch, 0).await;
        sleep(seconds(4.0)).await;
    }

    async fn start_from(&self, images: &[DiskImage]) {
        (0..3).for_each(|index| self.fronts.crash(index));
        restart_from(&self.cluster, images).await;
        self.fronts.start();
        self.cluster.until("there are three copies", Cluster::is_redundant).await;
        sleep(seconds(4.0)).await;
    }

    async fn take_over(&self) {
        let take_over =
            Order::TakeOver { without_lease: false, without_journal: false, accept_loss: true };
        self.cluster.node(0).unwrap().order(take_over).await.unwrap();
        sleep(seconds(8.0)).await;
    }

    fn messages(path: &str) -> Messages {
        POSTED.with_borrow(|it| it.as_ref().unwrap()[&format!("http://localhost{path}")].clone())
    }

    #[track_caller]
    fn assert_all_hold(&self, trucks: &[&str]) {
        for path in Self::PATHS {
            let held = held_by_receiver(&Self::messages(path), Slice::MAX);
            let held = held.iter().filter(|it| it.0 == "guard");
            let held = BTreeSet::from_iter(held.flat_map(|it| it.1.rsplit(['-', ':']).next()));
            assert_eq!(Vec::from_iter(held), trucks, "{path}");
        }
    }
}

#[test]
fn no_notice_closes_an_sos_that_is_open_after_one_restore_or_two() {
    runner::run_all(0..2, async |seed| {
        let pagers = Pagers::new(Cluster::found(seed, 3).await).await;
        pagers.press("twice").await;
        let images = back_up(&pagers.cluster, "first").await;
        pagers.press("twice").await;
        pagers.press("forgotten").await;
        pagers.start_from(&images).await;
        if seed % 2 == 1 {
            pagers.press("between").await;
            // A drill with webhooks is never without a problem, which `back_up` would wait for.
            let backup = Order::Backup { name: "second".into() };
            pagers.cluster.node(0).unwrap().order(backup).await.unwrap();
            pagers.start_from(&images_of(&pagers.cluster, 3, "second")).await;
        }
        pagers.press("drill").await;
        pagers.take_over().await;
        pagers.assert_all_hold(&["between", "drill", "twice"][1 - seed as usize % 2..]);
        for path in Pagers::PATHS {
            let messages = Pagers::messages(path);
            let notices = messages.iter().filter(|it| it.1["type"] == "alerts.voided");
            assert_eq!(notices.count(), 1, "{path}");
            let has_early = messages.iter().any(|it| it.0.ends_with("_early"));
            assert_eq!(has_early, path.ends_with(PICKY), "{path}");
        }
    });
}

#[test]
fn an_original_that_takes_its_place_back_voids_its_rivals_alerts_and_restates_its_own() {
    runner::run_all(0..1, async |seed| {
        let (objects, url) = (Arc::new(InMemory::new()), "s3://fleet/history".into());
        let store = Some(RemoteStore { objects, url, after_ms: 3_600_000 });
        let cluster = Cluster::found_with_history(seed, 3, Default::default(), store).await;
        let pagers = Pagers::new(cluster.clone()).await;
        let backup = back_up(&cluster, "nightly").await;
        pagers.press("original").await;
        let disks = Vec::from_iter(cluster.servers.iter().map(|it| it.disk.image()));
        pagers.start_from(&backup).await;
        pagers.take_over().await;
        pagers.press("rival").await;
        pagers.assert_all_hold(&["rival"]);
        pagers.start_from(&disks).await;
        pagers.take_over().await;
        pagers.assert_all_hold(&["original"]);
    });
}

#[test]
fn a_new_endpoint_is_told_of_a_state_that_has_lasted_for_hours() {
    runner::run_all(0..1, async |seed| {
        let Pagers { cluster, fronts } = Pagers::new(Cluster::found(seed, 3).await).await;
        fronts.change("POST", "/v1/tags", json!([{ "vehicle": "truck", "watched": true }])).await;
        let until_ms = (cluster.now_ms() / HOUR_MS + 2) * HOUR_MS + 300_000;
        while cluster.now_ms() < until_ms {
            let (mut batch, fix) =
                (FixBatch::default(), Fix::new(cluster.now_ms(), Point::from_degrees(1.0, 1.0)));
            batch.push(b"truck", &Fix { alarms: Alarms::parse(b"powerCut"), ..fix }).unwrap();
            deliver(cluster.clone(), Arc::default(), batch, 0).await;
            sleep(seconds(10.0)).await;
        }
        let path = "/v1/webhooks/new";
        fronts.change("PUT", path, json!({ "url": format!("http://localhost{path}") })).await;
        sleep(seconds(5.0)).await;
        let is_alarm = |it: &(String, Value)| it.1["reason"] == "alarm";
        let [old, new] = [Pagers::PATHS[0], path]
            .map(|it| Vec::from_iter(Pagers::messages(it).into_iter().filter(is_alarm)));
        assert_eq!((old.len(), new.len()), (1, 1));
        assert_eq!(old[0].1["id"], new[0].1["id"]);
    });
}
