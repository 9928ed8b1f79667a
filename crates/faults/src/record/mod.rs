//! The recorder: clients that send fixes and follow alerts, and write down all that they see.
//!
//! It knows a cluster only by its documented HTTP interface, and takes the time from its own
//! machine. What an answer shows by itself is judged at once; the rest waits for [`crate::check`].

pub mod answer;
pub mod carrier;
pub mod convoys;
pub mod desk;
pub mod feed;
pub mod figures;
pub mod guarded;
pub mod hooks;
pub mod ledger;
pub mod load;
mod probes;
pub mod row;
mod send;
pub mod trips;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use convoy_core::{Millis, Settings, Slice};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::convoys::Driven;
use self::desk::Desk;
use self::feed::{Feed, Style};
use self::figures::Figures;
use self::guarded::Stories;
use self::hooks::Inbox;
use self::ledger::Ledger;
use crate::clock::{Clock, real_now_ms};
use crate::http::{Nodes, Status};
use crate::promise::Findings;

const TRIPS_A_REQUEST: usize = 200;
const ROAM_AFTER: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Recorder {
    pub nodes: Nodes,
    pub cluster: String,
    pub clock: Clock,
    pub settings: Settings,
    /// The settings as the cluster gave them, since another release may have other fields.
    pub settings_json: serde_json::Value,
    pub first_slice: Slice,
    /// When the recording began. Fixes received earlier are somebody else's.
    pub started_ms: Millis,
    /// How far right clocks may differ from this machine's, on the cluster's scale.
    pub tolerance_ms: Millis,
    pub findings: Findings,
    pub figures: Mutex<Figures>,
    pub ledger: Mutex<Ledger>,
    pub desk: Mutex<Desk>,
    pub convoys: Mutex<Driven>,
    pub guarded: Mutex<Stories>,
    pub inboxes: Mutex<Vec<Inbox>>,
    pub faults_are_over: AtomicBool,
    /// Cancel it to end every client.
    pub ended: CancellationToken,
    published: AtomicI64,
    turn: AtomicUsize,
    avoid_until_ms: Vec<AtomicI64>,
    followers: Mutex<Vec<JoinHandle<Feed>>>,
}

impl Recorder {
    /// Starts to follow the feed through every node, and through all of them in turn.
    pub async fn start(nodes: Nodes, tolerance_real_ms: i64) -> Result<Arc<Self>> {
        let status: serde_json::Value = nodes.status().await?;
        let Status { charter, published, .. } = Status::deserialize(&status)?;
        let clock = Clock::of(&charter);
        let recorder = Arc::new(Self {
            settings: charter.settings,
            settings_json: status["charter"]["settings"].clone(),
            first_slice: charter.first_slice,
            started_ms: clock.now_ms(),
            tolerance_ms: tolerance_real_ms * clock.speed(),
            findings: Findings::default(),
            figures: Mutex::default(),
            ledger: Mutex::default(),
            cluster: charter.cluster,
            desk: Mutex::default(),
            convoys: Mutex::default(),
            guarded: Mutex::default(),
            inboxes: Mutex::default(),
            faults_are_over: false.into(),
            ended: CancellationToken::new(),
            published: published.into(),
            turn: 0.into(),
            avoid_until_ms: (0..nodes.count()).map(|_| 0.into()).collect(),
            followers: Mutex::default(),
            nodes,
            clock,
        });
        let follow = |node| tokio::spawn(recorder.clone().follow(node));
        let roamer = tokio::spawn(recorder.clone().roam());
        *recorder.followers.lock() =
            (0..recorder.nodes.count()).map(follow).chain([roamer]).collect();
        tokio::spawn(recorder.clone().watch_status());
        Ok(recorder)
    }

    /// Seeds the scripted trips' history, tags the watched vehicles, and subscribes webhooks that the nodes reach at `host`.
    pub async fn prepare(self: &Arc<Self>, host: &str, is_small_fleet: bool) -> Result<()> {
        for trips in trips::history().chunks(TRIPS_A_REQUEST) {
            self.nodes.insist(reqwest::Method::POST, "/v1/history", &trips.into()).await?;
        }
        self.nodes.insist(reqwest::Method::POST, "/v1/tags", &guarded::tags()).await?;
        hooks::subscribe(self, host, is_small_fleet).await
    }

    /// The last slice that a follower has read whole.
    pub fn published(&self) -> Slice {
        self.published.load(Relaxed)
    }

    pub fn close_ms(&self, slice: Slice) -> Millis {
        (slice + 1) * self.settings.slice_ms + self.settings.lateness_ms
    }

    /// The slice that closes next.
    pub fn closing(&self) -> Slice {
        self.closing_at(self.clock.now_ms())
    }

    fn closing_at(&self, time_ms: Millis) -> Slice {
        (time_ms - self.settings.lateness_ms).div_euclid(self.settings.slice_ms)
    }

    /// Ends the clients, and returns what each reader has read.
    pub async fn end(&self) -> Result<Vec<Feed>> {
        self.ended.cancel();
        let followers = std::mem::take(&mut *self.followers.lock());
        Ok(futures::future::try_join_all(followers).await?)
    }

    /// Stays with one node through all its faults.
    async fn follow(self: Arc<Self>, node: usize) -> Feed {
        let mut feed = Feed::before(self.first_slice);
        while let Some(page) =
            self.ended.run_until_cancelled(feed.advance(&self, node, Style::PLAIN)).await
        {
            if page.is_err() {
                sleep(RETRY_AFTER).await;
            }
            if let Some(incident) = feed.started.take() {
                self.desk.lock().incident = Some(incident);
            }
            for slice in self.published.fetch_max(feed.through(), Relaxed) + 1..=feed.through() {
                let wait_ms = self.clock.real_ms_since(self.close_ms(slice));
                let mut figures = self.figures.lock();
                figures.alerted(slice, real_now_ms() - wait_ms, wait_ms);
                figures.trip_events = feed.trip_events;
            }
        }
        feed
    }

    /// Takes each cursor to the next node, which may be behind it. It measures no wait.
    async fn roam(self: Arc<Self>) -> Feed {
        let mut feed = Feed::before(self.first_slice);
        let mut styles = [Style::SHORT, Style::PACKED].into_iter().cycle().peekable();
        for node in (0..self.nodes.count()).cycle() {
            let style = *styles.peek().expect("it is endless");
            let page = timeout(ROAM_AFTER, feed.advance(&self, node, style));
            match self.ended.run_until_cancelled(page).await {
                Some(Ok(Ok(()))) => drop(styles.next()),
                Some(_) => sleep(RETRY_AFTER).await,
                None => break,
            }
        }
        self.figures.lock().events_roamed = feed.events.len();
        feed
    }

    async fn watch_status(self: Arc<Self>) {
        let mut worst_lag = 0;
        while !self.ended.is_cancelled() {
            if let Ok(raw) = self.nodes.status::<serde_json::Value>().await
                && let Ok(Status { nodes, lag_slices, .. }) = Status::deserialize(&raw)
            {
                let mut figures = self.figures.lock();
                let used = nodes.iter().filter_map(|node| Some(node.health.as_ref()?.memory_bytes));
                figures.saw_memory(used.max().unwrap_or(0));
                if lag_slices > worst_lag {
                    (worst_lag, figures.worst_status) = (lag_slices, raw);
                }
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}
