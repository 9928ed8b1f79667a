//! Sends generated traffic as a simple program would that has only read `docs/api.md`.
//!
//! It posts CSV to each node in turn, in the order in which the reports arrive, so late and timely rows
//! share a request. It obeys `Retry-After`, and repeats a row that gets `retry` after 0.1 to 0.5 s. Unlike
//! convoy's own sender, it never lets a timely row overtake a late one. It ends with its counts, as JSON.

use std::error::Error;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use clap::Parser;
use convoy_client::{Clock, ConnectArgs};
use convoy_core::{FixBatch, Millis, Settings};
use convoy_traffic::{Live, OutageOptions, TrafficOptions, World};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::task::TaskTracker;

const BATCH_ROWS: u32 = 1_000;
const ANSWER_WAIT: Duration = Duration::from_secs(10);
/// A row counts as timely if it was made at least so long before its close.
const SPARE_MS: Millis = 1_000;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    traffic: TrafficOptions,
    #[command(flatten)]
    outage: OutageOptions,
    #[arg(long)]
    duration_s: u32,
    /// When to begin, in Unix seconds [default: as soon as it can]
    #[arg(long)]
    start: Option<Millis>,
    /// The most requests under way
    #[arg(long, default_value_t = 384)]
    in_flight: usize,
    /// How long after the end it still repeats rows
    #[arg(long, default_value_t = 60)]
    give_up_s: u64,
}

#[derive(Deserialize)]
struct Answer<'a> {
    #[serde(borrow)]
    refused: Vec<Refused<'a>>,
}

#[derive(Deserialize)]
struct Refused<'a> {
    index: usize,
    status: &'a str,
}

#[derive(Default, Serialize)]
struct Counts {
    made: AtomicU64,
    /// Those that have had their last answer.
    settled: AtomicU64,
    late: AtomicU64,
    late_with_time_to_spare: AtomicU64,
    repeated: AtomicU64,
}

struct Sender {
    http: reqwest::Client,
    urls: Vec<String>,
    token: String,
    settings: Settings,
    places: Semaphore,
    requests: AtomicUsize,
    counts: Counts,
}

fn csv(rows: &FixBatch) -> Vec<u8> {
    let mut body = b"vehicle,time,lat,lon\n".to_vec();
    for (vehicle, fix) in rows.iter() {
        body.extend_from_slice(vehicle);
        write!(body, ",{}", fix.time_ms).expect("it writes to memory");
        for e7 in [fix.point.lat_e7, fix.point.lon_e7] {
            let (sign, e7) = (if e7 < 0 { "-" } else { "" }, e7.unsigned_abs());
            write!(body, ",{sign}{}.{:07}", e7 / 10_000_000, e7 % 10_000_000).expect("as above");
        }
        body.push(b'\n');
    }
    body
}

impl Sender {
    /// The body of a 200, or else how long to wait.
    async fn post(&self, rows: &FixBatch) -> Result<Vec<u8>, Option<Duration>> {
        let _place = self.places.acquire().await;
        let url = &self.urls[self.requests.fetch_add(1, Relaxed) % self.urls.len()];
        let request = self.http.post(url).bearer_auth(&self.token).header(CONTENT_TYPE, "text/csv");
        let answer = request.body(csv(rows)).send().await.map_err(|_| None)?;
        let is_ok = answer.status().is_success();
        let wait_s =
            answer.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        let body = answer.bytes().await.map_err(|_| None)?;
        if is_ok { Ok(body.into()) } else { Err(wait_s.map(Duration::from_secs)) }
    }

    /// Counts an answer, and returns the rows that are to be sent again.
    fn settle(&self, rows: &FixBatch, made_ms: Millis, answer: &[u8]) -> FixBatch {
        let answer: Answer = serde_json::from_slice(answer).expect("a 200 lists the refused rows");
        let mut statuses = vec!["saved"; rows.len()];
        answer.refused.iter().for_each(|row| statuses[row.index] = row.status);
        let (mut late, mut spared) = (0, 0);
        for ((_, fix), _) in rows.iter().zip(&statuses).filter(|(_, it)| **it == "late") {
            let close_ms = self.settings.close_of(self.settings.slice_of(fix.time_ms));
            late += 1;
            spared += u64::from(made_ms + SPARE_MS <= close_ms);
        }
        let again = rows.select(&Vec::from_iter(statuses.iter().map(|it| *it == "retry")));
        self.counts.late.fetch_add(late, Relaxed);
        self.counts.late_with_time_to_spare.fetch_add(spared, Relaxed);
        self.counts.settled.fetch_add((rows.len() - again.len()) as u64, Relaxed);
        again
    }

    async fn deliver(self: Arc<Self>, mut rows: FixBatch, made_ms: Millis) {
        self.counts.made.fetch_add(rows.len() as u64, Relaxed);
        loop {
            let mut wait = Duration::from_millis(100 + self.requests.load(Relaxed) as u64 % 400);
            match self.post(&rows).await {
                Ok(answer) => rows = self.settle(&rows, made_ms, &answer),
                Err(asked) => wait = asked.unwrap_or(wait),
            }
            if rows.is_empty() {
                return;
            }
            self.counts.repeated.fetch_add(rows.len() as u64, Relaxed);
            sleep(wait).await;
        }
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let world = World::new(&args.traffic)?;
    let charter = args.connect.connect()?.status().await?.charter;
    let mut http = reqwest::Client::builder().no_proxy().timeout(ANSWER_WAIT);
    if let Some(path) = &args.connect.ca {
        http = http.add_root_certificate(reqwest::Certificate::from_pem(&std::fs::read(path)?)?);
    }
    let path = |url: &_| format!("{}/v1/positions", ToString::to_string(url).trim_end_matches('/'));
    let sender = Arc::new(Sender {
        http: http.build()?,
        urls: args.connect.urls.iter().map(path).collect(),
        token: args.connect.token.clone().unwrap_or_default(),
        settings: charter.settings,
        places: Semaphore::new(args.in_flight),
        requests: AtomicUsize::new(0),
        counts: Counts::default(),
    });

    let (clock, length_ms) = (Clock::of(&charter), Millis::from(args.duration_s) * 1_000);
    let live = match args.start {
        Some(start_s) => Live::during(&world, clock, start_s * 1_000..start_s * 1_000 + length_ms),
        None => Live::new(&world, clock, Some(args.duration_s)),
    };
    let outage = args.outage.outage(live.span_ms().start)?;
    let deliveries = TaskTracker::new();
    let offer = |rows, made_ms| {
        deliveries.spawn(sender.clone().deliver(rows, made_ms));
        Ok::<_, Box<dyn Error>>(())
    };
    live.with_outage(outage).drive_into(BATCH_ROWS, offer).await?;
    deliveries.close();
    tokio::time::timeout(Duration::from_secs(args.give_up_s), deliveries.wait()).await.ok();
    println!("{}", serde_json::to_string(&sender.counts)?);
    Ok(())
}
