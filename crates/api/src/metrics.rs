//! `GET /metrics`, in Prometheus's OpenMetrics text.
//!
//! Apart from counts of HTTP requests, every value is read from the service at the scrape. Each node
//! also reports the `convoy_cluster_*` series, so they outlive any one node; aggregate with `max`.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use axum::extract::MatchedPath;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use convoy_service::{CLUSTER_VERSIONS, ClusterStatus, Health};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::{Instant, timeout};

use crate::{Allowed, Api, ApiState, scope};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const STATUS_TIME_MAX: Duration = Duration::from_secs(2);

type Labels<const N: usize> = [(&'static str, String); N];

pub struct HttpMetrics {
    requests: Family<Labels<2>, Counter>,
    ack_s: Histogram,
}

impl Default for HttpMetrics {
    fn default() -> Self {
        Self {
            requests: Family::default(),
            ack_s: Histogram::new(exponential_buckets(1e-3, 2.0, 14)),
        }
    }
}

impl HttpMetrics {
    pub fn note_ack(&self, started: Instant) {
        self.ack_s.observe(started.elapsed().as_secs_f64());
    }

    /// Counts by the route's pattern, never the client's path, which would make series without bound.
    pub fn count(&self, route: Option<MatchedPath>, status: StatusCode) {
        let route = route.as_ref().map_or("other", MatchedPath::as_str).to_owned();
        self.requests.get_or_create(&[("route", route), ("code", status.as_str().into())]).inc();
    }
}

/// Read the metrics
#[utoipa::path(get, path = "/metrics", operation_id = "metrics", tag = "cluster",
    responses((status = 200, description = "OpenMetrics text", body = String,
        content_type = "application/openmetrics-text")))]
pub async fn get(_: Allowed<scope::Metrics>, api: ApiState) -> Response {
    let status = timeout(STATUS_TIME_MAX, api.service.status()).await.ok().and_then(Result::ok);
    let mut scrape = Scrape(Registry::with_prefix("convoy"));
    scrape.http(&api);
    scrape.node(api.service.health());
    let reachable = u8::from(status.is_some()).into();
    scrape.gauge("cluster_reachable", "Whether the coordinator answered this node", reachable);
    if let Some(status) = status {
        scrape.cluster(&status);
        scrape.latest_slice(&status);
        scrape.webhooks(&status);
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &scrape.0).expect("a String takes all");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text).into_response()
}

struct Scrape(Registry);

impl Scrape {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn http(&mut self, api: &Api) {
        let HttpMetrics { requests, ack_s } = &api.metrics;
        self.0.register("http_requests", "Requests answered", requests.clone());
        self.0.register("ack_seconds", "From a body's arrival to its verdicts", ack_s.clone());
        self.gauge("feed_readers", "Long polls and streams", api.feed.followers.taken() as f64);
        self.gauge("ingest_bytes", "Bytes of bodies in flight", api.gateway.bytes.taken() as f64);
        self.gauge(
            "answer_bytes",
            "Bytes held for other requests",
            api.requests.bytes_taken() as f64,
        );
        let unreadable = api.gateway.unreadable_rows.clone();
        self.0.register("unreadable_rows", "Rows refused before they became fixes", unreadable);
        let lost = api.gateway.lost_alarms.clone();
        self.0.register("lost_alarms", "Refused rows whose alarms could not be stored", lost);
    }

    fn node(&mut self, health: Health) {
        let fixes = Family::<Labels<1>, Counter>::default();
        for (status, count) in health.fixes {
            fixes.get_or_create(&[("status", status)]).inc_by(count);
        }
        self.0.register("fixes", "Fixes that came in through this node", fixes);
        self.0.register("cpu_seconds", "Processor time", ConstCounter::new(health.cpu_s));
        self.0.register("peer_calls", "Calls to other nodes", ConstCounter::new(health.calls));
        self.gauge("ready", "Whether it has joined and caught up", u8::from(health.ready).into());
        let newest = f64::from(*CLUSTER_VERSIONS.end());
        self.gauge("newest_version", "The newest cluster version that it speaks", newest);
        self.gauge("problems", "Problems that this node reports", health.problems.len() as f64);
        self.gauge("memory_bytes", "Memory in use", health.memory_bytes as f64);
        self.gauge("disk_free_bytes", "Free space for data", health.disk_free_bytes as f64);
        if let Some(days) = health.disk_days_left {
            self.gauge("disk_left_seconds", "How long the free space lasts", days * 86_400.0);
        }
        if let Some(left_s) = health.certificate_left_s {
            self.gauge("certificate_left_seconds", "Until a certificate expires", left_s as f64);
        }
        let offset_s = health.clock_offset_ms as f64 / 1e3;
        self.gauge("clock_offset_seconds", "This node's clock less the cluster's", offset_s);
    }

    fn cluster(&mut self, status: &ClusterStatus) {
        let due_ms = status.charter.settings.close_of(status.published + 1);
        let overdue_s = (status.now_ms - due_ms).max(0) as f64 / 1e3;
        let up = status.nodes.iter().filter(|node| node.up).count();
        let sets = || status.replicas.iter();
        let short = sets().filter(|set| set.current.len() < set.wanted.len()).count();
        let unfilled = sets().filter(|set| set.history.complete.len() < set.wanted.len()).count();
        let history_bytes: u64 = sets().map(|set| set.history.local_bytes).sum();
        let triage_lag_s =
            (status.triage_lag_slices * status.charter.settings.slice_ms) as f64 / 1e3;
        let leaderless = sets().filter(|set| set.leader.is_none()).count();
        let vehicles: u64 = sets().map(|set| set.vehicles).sum();
        for (name, help, value) in [
            ("version", "The cluster version in force", status.charter.version().into()),
            ("published_slice", "The latest slice published", status.published as f64),
            ("lag_slices", "Closed slices not yet published", status.lag_slices as f64),
            ("overdue_seconds", "How long the oldest of them has been closed", overdue_s),
            ("triage_lag_seconds", "How far triage is behind the published slices", triage_lag_s),
            ("nodes_up", "Nodes that answer", up as f64),
            ("nodes_down", "Nodes that do not answer", (status.nodes.len() - up) as f64),
            ("logs_short_of_copies", "Logs with a copy down or behind", short as f64),
            ("logs_short_of_history", "Logs with a copy that lacks history", unfilled as f64),
            ("history_bytes", "The size of one copy of all history on disk", history_bytes as f64),
            ("logs_without_leader", "Logs that take no writes", leaderless as f64),
            ("vehicles", "Vehicles heard from lately", vehicles as f64),
            ("problems", "Problems that the coordinator reports", status.problems.len() as f64),
            ("lost_files", "Files of history that no copy has", status.lost_files().len() as f64),
        ] {
            self.gauge(&format!("cluster_{name}"), help, value);
        }
    }

    fn webhooks(&mut self, status: &ClusterStatus) {
        let [lag_s, lost] = [(); 2].map(|()| Family::<Labels<1>, Gauge>::default());
        let settings = &status.charter.settings;
        let slice_s = (settings.end_of(0) - settings.start_of(0)) / 1000;
        for webhook in &status.webhooks {
            let label = [("webhook", webhook.name.clone())];
            lag_s.get_or_create(&label).set(webhook.lag_slices * slice_s);
            lost.get_or_create(&label).set(webhook.lost_slices);
        }
        self.0.register("cluster_webhook_lag_seconds", "How far a webhook is behind", lag_s);
        self.0.register("cluster_webhook_lost_slices", "Slices that expired undelivered", lost);
    }

    fn latest_slice(&mut self, status: &ClusterStatus) {
        let Some(slice) = status.slices.last() else { return };
        let wait_s = slice.close_to_alert_ms as f64 / 1e3;
        for (name, help, value) in [
            ("close_to_alert_seconds", "The latest slice's wait from close to alerts", wait_s),
            ("slice_segments", "The latest slice's segments", slice.segments as f64),
            ("slice_events", "The latest slice's events", slice.events as f64),
            ("busiest_owner_ratio", "The busiest cell owner's share of it", slice.busiest_share),
        ] {
            self.gauge(&format!("cluster_{name}"), help, value);
        }
        let stages = Family::<Labels<1>, Gauge<f64, AtomicU64>>::default();
        for (stage, took_ms) in &slice.stages {
            stages.get_or_create(&[("stage", stage.clone())]).set(took_ms / 1e3);
        }
        self.0.register("cluster_stage_seconds", "Each stage of the latest slice", stages);
    }
}
