//! Open-loop load: each batch leaves at its time, however the earlier ones fared. The scripted trips
//! and convoys and the dispatcher start and stop with it.

use std::sync::Arc;

use anyhow::Result;
use convoy_core::Millis;
use convoy_formats::body::BodyFormat;
use convoy_traffic::{Report, TrafficOptions, World};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::carrier::Carrier;
use super::probes::Probes;
use super::row::Row;
use super::{Recorder, convoys, desk, guarded, trips};

/// Reports that arrive within this much real time share a request.
const TICK_MS: Millis = 20;
const BATCH_ROWS_MAX: usize = 10_000;
/// Every so many batches bring a request of probes.
const PROBE_EVERY: usize = 2;
const YEAR_MS: Millis = 31_536_000_000;
/// A low estimate of how fast the generator prepares its fleet.
const VEHICLES_READY_A_MS: u32 = 300;

pub struct Load {
    stop: CancellationToken,
    driver: JoinHandle<()>,
}

impl Load {
    /// Starts sending, in each of the formats in turn.
    pub fn start(
        recorder: &Arc<Recorder>,
        traffic: &TrafficOptions,
        formats: &[BodyFormat],
        carrier: Carrier,
    ) -> Result<Self> {
        let world = World::new(traffic)?;
        let lead_ms = Millis::from(world.vehicles() / VEHICLES_READY_A_MS) * recorder.clock.speed();
        let from_ms = recorder.clock.now_ms() + lead_ms;
        let (made, seconds) = mpsc::channel(8);
        std::thread::spawn(move || {
            world
                .stream(from_ms..from_ms + YEAR_MS)
                .try_for_each(|second| made.blocking_send(second))
        });
        let stop = CancellationToken::new();
        let probes = Probes::new(recorder.settings, traffic.seed ^ from_ms as u64);
        let (recorder, formats, stopped) = (recorder.clone(), formats.to_vec(), stop.clone());
        let driver = async move {
            let under_way = TaskTracker::new();
            tokio::join!(
                drive(&recorder, seconds, probes, carrier, formats, &stopped, &under_way),
                trips::drive(&recorder, &stopped, &under_way),
                convoys::drive(&recorder, &stopped, &under_way),
                guarded::drive(&recorder, &stopped, &under_way),
                desk::work(&recorder, &stopped, &under_way),
            );
            under_way.close();
            under_way.wait().await;
        };
        Ok(Self { stop, driver: tokio::spawn(driver) })
    }

    /// Stops sending, and waits for the last answers.
    pub async fn finish(mut self) -> Result<()> {
        self.stop.cancel();
        Ok((&mut self.driver).await?)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

async fn drive(
    recorder: &Arc<Recorder>,
    mut seconds: mpsc::Receiver<Vec<Report>>,
    mut probes: Probes,
    mut carrier: Carrier,
    formats: Vec<BodyFormat>,
    stop: &CancellationToken,
    under_way: &TaskTracker,
) {
    let clock = &recorder.clock;
    let tick_ms = TICK_MS * clock.speed();
    let mut formats = formats.into_iter().cycle().enumerate();
    let send = |rows, format| {
        let recorder = recorder.clone();
        under_way.spawn(async move {
            recorder.ended.run_until_cancelled(recorder.deliver(rows, format)).await
        });
    };
    while let Some(Some(reports)) = stop.run_until_cancelled(seconds.recv()).await {
        let ticks = reports.chunk_by(|a, b| a.received_ms / tick_ms == b.received_ms / tick_ms);
        let batches = ticks.flat_map(|tick| tick.chunks(BATCH_ROWS_MAX));
        for (batch, (number, format)) in batches.zip(&mut formats) {
            let rows: Vec<Row> = batch.iter().map(row_of).collect();
            let due_ms = batch[batch.len() - 1].received_ms;
            clock.sleep_until(due_ms).await;
            recorder.figures.lock().sent_behind(clock.real_ms_since(due_ms));
            let rows = carrier.pass(rows, due_ms, recorder, under_way);
            if number % PROBE_EVERY == 0 {
                send(probes.beside(&rows, clock.now_ms()), format);
            }
            send(rows, format);
        }
    }
}

fn row_of(report: &Report) -> Row {
    let vehicle = str::from_utf8(report.vehicle.as_bytes()).expect("generated names are text");
    Row::new(vehicle, report.fix())
}
