//! Overload: nodes share a few cores, and are offered several times what they can take.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use convoy_core::{Fix, Millis, Point};
use convoy_formats::body::BodyFormat;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::PLAIN;
use crate::http::eventually;
use crate::lab::{Lab, PATIENCE, Shape};
use crate::promise::Promise;
use crate::record::Recorder;
use crate::record::answer::Said;
use crate::record::row::Row;

/// The clock is real here, since the load a slice is what is tested. `--memory` is where a node
/// starts to refuse, and the manual allows it 256 MiB of bodies in flight beside that.
pub const SHAPE: Shape = Shape {
    flags: &["--cores=1", "--memory=512MiB", "--lateness-ms=15000", "--duration-ms=30000"],
    cores: &[0],
    memory_bytes_max: (512 + 256) << 20,
    timed: &[Promise::AlertTime],
    ..PLAIN
};
/// Half of the nodes share one core, so they are the slow machines of a large cluster.
pub const UNEVEN: Shape = Shape { nodes: 12, cores: &[0, 1, 0, 2], ..SHAPE };

pub struct Bursts {
    vehicles: u64,
    /// Each one's rate, as a multiple of the measured capacity.
    times: &'static [f64],
    length: Duration,
}

pub const SHORT: Bursts =
    Bursts { vehicles: 100_000, times: &[3.0, 10.0], length: Duration::from_secs(12) };
/// It outlasts the lateness, so slices of a large fleet close while it goes on.
pub const LASTING: Bursts =
    Bursts { vehicles: 2_000_000, times: &[4.0], length: Duration::from_secs(50) };

const BATCH_ROWS: u64 = 4_000;
const MEASURING: Duration = Duration::from_secs(5);
/// Enough to fill the cores, however long a loaded cluster gathers its batches.
const MEASURING_CLIENTS: usize = 48;
/// Ingest has recovered when it saves so many batches in a row.
const RECOVERED_BATCHES: usize = 12;
const RECOVERY_MAX: Duration = Duration::from_secs(30);
/// Bounds this program's own memory.
const REQUESTS_MAX: usize = 4_000;

/// Parked vehicles, too far apart to group, that report as often as they are asked to.
#[derive(Clone)]
pub struct Flood {
    recorder: Arc<Recorder>,
    vehicles: u64,
    /// How old the rows are, but for those of one vehicle in a hundred.
    age_ms: Millis,
    rows_made: Arc<AtomicU64>,
}

impl Flood {
    pub fn new(lab: &Lab, vehicles: u64) -> Self {
        Self { recorder: lab.recorder.clone(), vehicles, age_ms: 0, rows_made: Arc::default() }
    }

    pub fn aged(self, age_ms: Millis) -> Self {
        Self { age_ms, ..self }
    }

    /// Sends a batch once, and returns how many rows were saved.
    async fn offer(self) -> u64 {
        let (first, now_ms) =
            (self.rows_made.fetch_add(BATCH_ROWS, Relaxed), self.recorder.clock.now_ms());
        let row = |number: u64| {
            let vehicle = (number % self.vehicles) as i32;
            let (lat_e7, lon_e7) = (100_000_000 + vehicle / 300 * 50_000, vehicle % 300 * 50_000);
            let time_ms = if vehicle % 100 == 0 { now_ms } else { now_ms - self.age_ms };
            Row::new(format!("flood-{vehicle}"), Fix::new(time_ms, Point { lat_e7, lon_e7 }))
        };
        let rows = (first..first + BATCH_ROWS).map(row).collect();
        self.recorder.offer(rows, BodyFormat::Csv).await as u64
    }

    /// Rows saved a second, for clients that wait for each answer.
    pub async fn capacity(&self) -> f64 {
        let (started, mut clients, mut saved) = (Instant::now(), JoinSet::new(), 0);
        (0..MEASURING_CLIENTS).for_each(|_| drop(clients.spawn(self.clone().offer())));
        while let Some(rows) = clients.join_next().await {
            saved += rows.unwrap_or(0);
            if started.elapsed() < MEASURING {
                clients.spawn(self.clone().offer());
            }
        }
        saved as f64 / started.elapsed().as_secs_f64()
    }

    /// Sends at a rate, whatever the answers. Returns the requests under way, and the rate reached.
    pub async fn burst(&self, rows_a_s: f64, length: Duration) -> (JoinSet<u64>, f64) {
        let (started, mut requests, mut sent) = (Instant::now(), JoinSet::new(), 0.0);
        let (mut due, gap) = (started, Duration::from_secs_f64(BATCH_ROWS as f64 / rows_a_s));
        while started.elapsed() < length {
            sleep_until(due).await;
            due += gap;
            while requests.try_join_next().is_some() {}
            if requests.len() < REQUESTS_MAX {
                requests.spawn(self.clone().offer());
                sent += BATCH_ROWS as f64;
            }
        }
        (requests, sent / started.elapsed().as_secs_f64())
    }

    /// Waits until all is answered, nothing is refused and the cluster is whole. Returns how long
    /// after the burst's end that was.
    pub async fn recovered(
        &self,
        lab: &mut Lab,
        requests: JoinSet<u64>,
        ended: Instant,
    ) -> Result<Duration> {
        requests.join_all().await;
        eventually(PATIENCE, || async {
            for _ in 0..RECOVERED_BATCHES {
                ensure!(self.clone().offer().await == BATCH_ROWS, "rows are still refused");
            }
            Ok(())
        })
        .await?;
        lab.healthy().await?;
        Ok(ended.elapsed())
    }

    /// Reports a burst, and holds its recovery against the promise.
    pub fn judge(&self, burst: &str, recovery: Duration) {
        let summary = format!("{burst}, recovered in {recovery:.1?}");
        self.recorder.figures.lock().remarks.push(summary.clone());
        if self.recorder.figures.lock().exceeds("recovery", recovery, RECOVERY_MAX) {
            self.recorder.findings.add(Promise::IngestTime, || summary);
        }
    }
}

pub async fn bursts(lab: &mut Lab, bursts: Bursts) -> Result<()> {
    let flood = Flood::new(lab, bursts.vehicles);
    let capacity = flood.capacity().await;
    ensure!(capacity > 0.0, "the cluster saves nothing");
    for times in bursts.times {
        sleep(MEASURING).await;
        let refused = lab.recorder.figures.lock().count(Said::Retry);
        let (requests, reached) = flood.burst(times * capacity, bursts.length).await;
        let took = flood.recovered(lab, requests, Instant::now()).await?;
        let refused = lab.recorder.figures.lock().count(Said::Retry) - refused;
        let summary = format!(
            "{times}x of {capacity:.0} rows/s: offered {reached:.0} rows/s, {refused} told to retry"
        );
        flood.judge(&summary, took);
    }
    let (figures, findings) = (lab.recorder.figures.lock(), &lab.recorder.findings);
    if figures.count(Said::Retry) == 0 {
        findings.add(Promise::Exercised, || "the bursts caused no refusal".into());
    }
    if let unanswered @ 1.. = figures.count(Said::Nothing) {
        findings.add(Promise::Answered, || {
            format!("{unanswered} rows had no answer: {}", figures.last_silence)
        });
    }
    Ok(())
}
