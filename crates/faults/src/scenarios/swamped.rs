//! Overload and a faulty machine at once.
//!
//! It has no partitions, since their proxies would share threads with the flood and delay every link.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use super::burst::{self, Flood};
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, Shape};
use crate::promise::Promise;
use crate::record::answer::Said;

/// Three nodes on one core.
pub const SHAPE: Shape = Shape {
    flags: &["--cores=1", "--memory=512MiB", "--lateness-ms=10000", "--duration-ms=20000"],
    cores: &[0],
    slow_by: Some("F221"),
    can_lose_power: true,
    ..burst::SHAPE
};

const VEHICLES: u64 = 100_000;
const TIMES_CAPACITY: f64 = 4.0;
const LENGTH: Duration = Duration::from_secs(36);
const HOLD: Duration = Duration::from_secs(4);

pub async fn faults(lab: &mut Lab) -> Result<()> {
    let flood = Flood::new(lab, VEHICLES);
    let capacity = flood.capacity().await;
    ensure!(capacity > 0.0, "the cluster saves nothing");
    let ends = Instant::now() + LENGTH;
    let ((requests, reached), struck) =
        tokio::join!(flood.burst(TIMES_CAPACITY * capacity, LENGTH), strike_until(lab, ends));
    let struck = struck?;
    let took = flood.recovered(lab, requests, ends).await?;
    let summary = format!(
        "{TIMES_CAPACITY}x of {capacity:.0} rows/s: offered {reached:.0} rows/s, met {struck:?}"
    );
    flood.judge(&summary, took);
    if struck.is_empty() {
        lab.recorder.findings.add(Promise::Exercised, || "no fault met an overload".into());
    }
    Ok(())
}

/// Strikes at each close that finds the cluster whole, once it has begun to refuse.
async fn strike_until(lab: &mut Lab, ends: Instant) -> Result<Vec<(Fault, Role)>> {
    let refused = |lab: &Lab| lab.recorder.figures.lock().count(Said::Retry);
    let refused_before = refused(lab);
    while refused(lab) == refused_before && Instant::now() < ends {
        sleep(Duration::from_millis(100)).await;
    }
    let mut faults = [Fault::PowerLoss, Fault::Pause, Fault::SlowDisk];
    faults.shuffle(&mut lab.dice);
    let roles = [Role::Coordinator, Role::ShardLeader].into_iter().cycle();
    let mut struck = Vec::new();
    for (fault, role) in faults.into_iter().cycle().zip(roles) {
        let node = lab.holder(role).await?;
        let at_ms =
            lab.recorder.close_ms(lab.recorder.closing()) + lab.dice.random_range(-100..300);
        let wait = Duration::from_millis((at_ms - lab.recorder.clock.now_ms()).max(0) as u64);
        if Instant::now() + wait + HOLD > ends {
            break;
        }
        sleep(wait).await;
        lab.suffer(fault, node, HOLD).await?;
        struck.push((fault, role));
    }
    Ok(struck)
}
