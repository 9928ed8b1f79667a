//! The senders of a retry storm. They do all that [`convoy_client::Sender`] takes care not to do:
//! give up on a request after a second, ignore `Retry-After`, and send whole bodies again.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use convoy_client::{Client, Method, RequestBuilder, SendOptions};
use convoy_core::{FixBatch, Millis};
use convoy_formats::body::{self, BodyFormat};
use convoy_service::{IngestAnswer, RefusalStatus};
use convoy_traffic::{Live, Part, TrafficOptions, World};
use futures::future::try_join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Run;

const TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Bounds this program's connections and memory. Further batches are offered, but never sent.
const BATCHES_MAX: usize = 4_000;

/// The quarters of a fleet, or of a part of one. The first sends steadily, and the rest storm.
pub fn quarters(traffic: &TrafficOptions) -> Result<Vec<World>> {
    let Part { index, count } = traffic.part.unwrap_or(Part::WHOLE);
    let quarter = |number: usize| {
        let part = Some(Part { index: index + number * count, count: 4 * count });
        Ok(World::new(&TrafficOptions { part, ..traffic.clone() })?)
    };
    (0..4).map(quarter).collect()
}

pub struct Storm {
    client: Client,
    format: BodyFormat,
    ends: Instant,
    room: Arc<Semaphore>,
    batches: AtomicU64,
    offered: AtomicU64,
    saved: AtomicU64,
}

impl Storm {
    /// Returns the fixes a second that were offered, and that were answered `saved`.
    pub async fn rage(
        run: &Run,
        worlds: Vec<World>,
        send: SendOptions,
        span_ms: Range<Millis>,
    ) -> Result<[f64; 2]> {
        let (clock, [starts, ends]) =
            (run.clock, [span_ms.start, span_ms.end].map(|ms| run.clock.instant_of(ms)));
        let lay_paths =
            move || worlds.iter().map(|it| Live::during(it, clock, span_ms.clone())).collect();
        let lives: Vec<Live> = tokio::task::spawn_blocking(lay_paths).await?;
        let storm = Arc::new(Self {
            client: run.client.clone(),
            format: send.body,
            ends,
            room: Arc::new(Semaphore::new(BATCHES_MAX)),
            batches: 0.into(),
            offered: 0.into(),
            saved: 0.into(),
        });
        let offer = |fixes, _| {
            storm.offer(fixes);
            anyhow::Ok(())
        };
        try_join_all(lives.into_iter().map(|live| live.drive_into(send.batch, offer))).await?;
        sleep_until(ends).await;
        Ok([&storm.offered, &storm.saved]
            .map(|count| count.load(Relaxed) as f64 / (ends - starts).as_secs_f64()))
    }

    fn offer(self: &Arc<Self>, fixes: FixBatch) {
        self.offered.fetch_add(fixes.len() as u64, Relaxed);
        let Ok(room) = self.room.clone().try_acquire_owned() else { return };
        let storm = self.clone();
        tokio::spawn(async move {
            // What is unsaved when the storm ends is dropped.
            let _ = timeout_at(storm.ends, storm.insist(&fixes)).await;
            drop(room);
        });
    }

    async fn insist(&self, fixes: &FixBatch) {
        let (body, mut saved) = (Bytes::from(body::encode(self.format, fixes)), 0);
        let build = |request: RequestBuilder| {
            let request = request.header("content-type", self.format.content_type());
            request.body(body.clone()).timeout(TIMEOUT)
        };
        for turn in self.batches.fetch_add(1, Relaxed) as usize.. {
            let node = turn % self.client.node_count();
            let answer =
                self.client.json_once::<IngestAnswer>(node, Method::POST, "/v1/positions", build);
            if let Ok(answer) = answer.await {
                // A fix that was saved before is answered `saved` again.
                self.saved.fetch_add(answer.saved.saturating_sub(saved) as u64, Relaxed);
                saved = saved.max(answer.saved);
                if answer.refused.iter().all(|refusal| refusal.status != RefusalStatus::Retry) {
                    return;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
