//! Vehicles that nobody guards press SOS all the while that slices are stalled, and coordinators die.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Json;
use axum::extract::State;
use convoy_core::{Alarms, Fix, Point};
use convoy_formats::body::BodyFormat;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};
use tokio_util::sync::CancellationToken;

use super::PLAIN;
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, Shape};
use crate::promise::{Promise, SOS_MS_MAX};
use crate::record::Recorder;
use crate::record::row::Row;

/// The clock is real, so that an SOS which waits for a close is late.
pub const SHAPE: Shape = Shape {
    nodes: 6,
    flags: &[
        "--cores=1",
        "--memory=1GiB",
        "--lateness-ms=6000",
        "--slice-ms=5000",
        "--duration-ms=20000",
    ],
    timed: &[Promise::SosTime],
    ..PLAIN
};
const PRESS_GAP: Duration = Duration::from_millis(200);
const LOOK_GAP: Duration = Duration::from_millis(100);
/// Longer than three slices.
const STALL: Duration = Duration::from_secs(16);
const HOLD: Duration = Duration::from_secs(5);

/// When each vehicle's press was first answered `saved`, or first seen somewhere.
type Times = Arc<Mutex<BTreeMap<String, Instant>>>;

/// What a webhook has been sent.
#[derive(Clone, Default)]
struct Receiver {
    times: Times,
    ids: Arc<Mutex<BTreeMap<String, BTreeSet<String>>>>,
}

async fn receive(receiver: State<Receiver>, headers: axum::http::HeaderMap, message: Json<Value>) {
    let (data, id) = (&message["data"], headers.get("webhook-id").and_then(|it| it.to_str().ok()));
    if let (Some("guard.started"), Some("alarm"), Some(vehicle)) =
        (data["type"].as_str(), data["reason"].as_str(), data["vehicle"].as_str())
    {
        receiver.times.lock().entry(vehicle.into()).or_insert_with(Instant::now);
        receiver.ids.lock().entry(vehicle.into()).or_default().extend(id.map(String::from));
    }
}

async fn subscribe(recorder: &Recorder) -> Result<Receiver> {
    let (listener, receiver) = (TcpListener::bind(("127.0.0.1", 0)).await?, Receiver::default());
    let url = format!("http://{}/", listener.local_addr()?);
    let router = axum::Router::new().route("/", axum::routing::post(receive));
    tokio::spawn(axum::serve(listener, router.with_state(receiver.clone())).into_future());
    let body = json!({"url": url, "allow_plain_http": true, "filter": {"kinds": ["guard"]}});
    recorder.nodes.insist(Method::PUT, "/v1/webhooks/sos", &body).await?;
    Ok(receiver)
}

/// Each vehicle presses once.
async fn press(recorder: Arc<Recorder>, saved: Times, stop: CancellationToken) {
    let (mut ticks, mut under_way) = (interval(PRESS_GAP), FuturesUnordered::new());
    let send = async |number: u32| {
        let (vehicle, place) =
            (format!("sos-{number}"), Point::from_degrees(-6.0, 0.1 * f64::from(number)));
        let fix = Fix { alarms: Alarms::SOS, ..Fix::new(recorder.clock.now_ms(), place) };
        if recorder.offer(vec![Row::new(&*vehicle, fix)], BodyFormat::Csv).await == 1 {
            saved.lock().insert(vehicle, Instant::now());
        }
    };
    let mut count = 0;
    while !stop.is_cancelled() {
        tokio::select! {
            _ = ticks.tick() => {
                count += 1;
                under_way.push(send(count));
            }
            Some(()) = under_way.next() => {}
        }
    }
    under_way.count().await;
}

/// Looks at the top of one node's New, as a console does.
async fn look(recorder: Arc<Recorder>, node: usize, seen: Times) {
    loop {
        if let Ok(page) = recorder.nodes.json(node, "/v1/incidents?limit=200").await {
            let alerts = page["incidents"].as_array().into_iter().flatten();
            for vehicle in alerts
                .filter(|it| it["reason"] == "alarm")
                .filter_map(|it| it["vehicles"][0].as_str())
            {
                seen.lock().entry(vehicle.into()).or_insert_with(Instant::now);
            }
        }
        sleep(LOOK_GAP).await;
    }
}

pub async fn stalls_and_failovers(lab: &mut Lab) -> Result<()> {
    let (recorder, status) = (lab.recorder.clone(), lab.healthy().await?);
    let (control, shards): (Vec<_>, Vec<_>) =
        status.replicas.iter().partition(|it| it.name == "control");
    let control = &control.first().context("there is no control log")?.wanted;
    let spare_holders = |set: &&crate::http::ReplicaSet| {
        Vec::from_iter(set.wanted.iter().filter(|it| !control.contains(it)).cloned())
    };
    let holders = shards.iter().map(spare_holders).find(|it| it.len() >= 2);
    let holders = holders.context("every shard has two copies on the control log's nodes")?;
    let doomed = [lab.node_at(&holders[0])?, lab.node_at(&holders[1])?];

    let (receiver, saved, seen) = (subscribe(&recorder).await?, Times::default(), Times::default());
    let (stop, mut consoles) = (CancellationToken::new(), JoinSet::new());
    for node in 0..SHAPE.nodes {
        consoles.spawn(look(recorder.clone(), node, seen.clone()));
    }
    sleep(HOLD).await;
    let pressing = tokio::spawn(press(recorder.clone(), saved.clone(), stop.clone()));
    let (published, began) = (recorder.published(), Instant::now());
    for node in doomed {
        lab.strike(Fault::Kill, node).await?;
    }
    sleep(STALL).await;
    ensure!(recorder.published() <= published + 1, "the slices have not stalled");
    let during_stall = saved.lock().values().filter(|it| **it > began + HOLD).count();
    ensure!(during_stall >= 5, "only {during_stall} presses were saved during the stall");
    for node in doomed {
        lab.mend(Fault::Kill, node).await?;
    }
    for fault in [Fault::Kill, Fault::Pause] {
        let coordinator = lab.holder(Role::Coordinator).await?;
        lab.suffer(fault, coordinator, HOLD).await?;
    }
    stop.cancel();
    pressing.await?;
    sleep(HOLD).await;

    judge(&recorder, "the webhook", &saved, &receiver.times);
    judge(&recorder, "a board", &saved, &seen);
    for (vehicle, ids) in receiver.ids.lock().iter().filter(|it| it.1.len() > 1) {
        recorder
            .findings
            .add(Promise::Delivered, || format!("{vehicle}'s SOS has the IDs {ids:?}"));
    }
    Ok(())
}

fn judge(recorder: &Recorder, outlet: &str, saved: &Times, told: &Times) {
    let (saved, told, mut longest_ms) = (saved.lock(), told.lock(), 0);
    for (vehicle, &answered) in saved.iter() {
        let Some(&at) = told.get(vehicle) else {
            recorder
                .findings
                .add(Promise::Delivered, || format!("{vehicle}'s SOS never reached {outlet}"));
            continue;
        };
        let wait_ms = at.saturating_duration_since(answered).as_millis() as i64;
        longest_ms = longest_ms.max(wait_ms);
        if wait_ms > SOS_MS_MAX {
            let describe = || format!("{vehicle}'s SOS took {wait_ms} ms to reach {outlet}");
            recorder.findings.add(Promise::SosTime, describe);
        }
    }
    let remark = format!("{} presses reached {outlet} within {longest_ms} ms", saved.len());
    recorder.figures.lock().remarks.push(remark);
}
