//! Faults that leave the disks' synced contents alone.

use std::time::Duration;

use anyhow::Result;
use convoy_core::{Fix, Point};
use convoy_formats::body::BodyFormat;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::lab::Lab;
use crate::lab::fault::{Fault, HOUR_MS, Role};
use crate::lab::shim::Knob;
use crate::promise::Promise;
use crate::record::row::Row;

/// Longer than ingest may stall, and than a slice stays open on the fast clock.
pub const HOLD: Duration = Duration::from_secs(6);
const MEDLEY: Duration = Duration::from_secs(45);
const ANSWER_WAIT: Duration = Duration::from_millis(500);
const CATCH_UP_MAX: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub enum Moment {
    /// From just before a close until its alerts would be out.
    Close,
    Random,
}

async fn wait_for(lab: &mut Lab, moment: Moment) {
    let clock = &lab.recorder.clock;
    let after_real_ms = match moment {
        Moment::Close => lab.dice.random_range(-10..30),
        Moment::Random => lab.dice.random_range(0..1_000),
    };
    let close_ms = lab.recorder.close_ms(lab.recorder.closing() + 1);
    clock.sleep_until(close_ms + after_real_ms * clock.speed()).await;
}

pub async fn each_role(lab: &mut Lab, fault: Fault, moment: Moment) -> Result<()> {
    for role in Role::ALL {
        let node = lab.holder(role).await?;
        wait_for(lab, moment).await;
        lab.suffer(fault, node, HOLD).await?;
    }
    Ok(())
}

/// One fault after another, of any kind and length.
pub async fn medley(lab: &mut Lab) -> Result<()> {
    use Fault::*;
    let faults = [
        Kill,
        Stop,
        PowerLoss,
        Pause,
        Cut,
        Mute,
        Deaf,
        CutOneLink,
        SlowDisk,
        FullDisk,
        JumpingClock,
    ];
    let started = Instant::now();
    while started.elapsed() < MEDLEY {
        let fault = faults[lab.dice.random_range(0..faults.len())];
        let role = Role::ALL[lab.dice.random_range(0..Role::ALL.len())];
        let moment = if lab.dice.random() { Moment::Close } else { Moment::Random };
        let hold = Duration::from_millis(1 << lab.dice.random_range(7..13));
        let node = lab.holder(role).await?;
        wait_for(lab, moment).await;
        lab.suffer(fault, node, hold).await?;
    }
    Ok(())
}

/// Every node dies at one instant, again and again.
pub async fn blackouts(lab: &mut Lab) -> Result<()> {
    for moment in [Moment::Close, Moment::Random, Moment::Close, Moment::Random] {
        lab.healthy().await?;
        wait_for(lab, moment).await;
        black_out(lab).await?;
    }
    Ok(())
}

/// Every disk hangs, one fix is sent, and the power fails. So if the fix is answered before its
/// fsync, it is lost. The cluster is idle, or the fix would wait behind another write's fsync.
pub async fn blackouts_mid_sync(lab: &mut Lab) -> Result<()> {
    sleep(HOLD).await;
    lab.stop_load().await?;
    for round in 0..6 {
        lab.healthy().await?;
        let recorder = lab.recorder.clone();
        let close_ms = recorder.close_ms(recorder.closing());
        recorder.clock.sleep_until(close_ms + recorder.settings.slice_ms * 2 / 3).await;
        for machine in &lab.machines {
            machine.control.set(Knob::SyncDelayMs, HOUR_MS)?;
        }
        let fix = Fix::new(recorder.clock.now_ms(), Point { lat_e7: 1, lon_e7: 1 });
        let rows = vec![Row::new(format!("lone-{round}"), fix)];
        let offer = tokio::spawn(async move { recorder.offer(rows, BodyFormat::Csv).await });
        sleep(ANSWER_WAIT).await;
        black_out(lab).await?;
        offer.await?;
    }
    lab.start_load()?;
    sleep(HOLD).await;
    Ok(())
}

async fn black_out(lab: &mut Lab) -> Result<()> {
    let mut nodes = lab.running();
    lab.cut_power(&nodes).await?;
    nodes.shuffle(&mut lab.dice);
    for node in nodes {
        sleep(Duration::from_millis(lab.dice.random_range(0..1_000))).await;
        let machine = &lab.machines[node];
        machine.control.set(Knob::SyncDelayMs, machine.usual_sync_ms)?;
        lab.mend(Fault::Kill, node).await?;
    }
    Ok(())
}

/// The whole cluster is off for ten hours of its clock.
pub async fn hours_down(lab: &mut Lab) -> Result<()> {
    lab.stop_load().await?;
    let nodes = lab.running();
    lab.cut_power(&nodes).await?;
    let skipped_real_ms = 10 * HOUR_MS / lab.recorder.clock.speed();
    lab.recorder.clock.skip(skipped_real_ms);
    for node in nodes {
        lab.machines[node].control.set(Knob::ClockOffsetMs, skipped_real_ms)?;
        lab.mend(Fault::Kill, node).await?;
    }
    let started = Instant::now();
    lab.start_load()?;
    lab.healthy().await?;
    let took = started.elapsed();
    lab.recorder.figures.lock().remarks.push(format!("caught up in {took:.1?}"));
    if lab.recorder.figures.lock().exceeds("catching up", took, CATCH_UP_MAX) {
        lab.recorder.findings.add(Promise::AlertTime, || format!("catching up took {took:?}"));
    }
    sleep(HOLD).await;
    Ok(())
}

/// A node starts with a wrong clock, so it has no earlier time to compare with.
pub async fn restart_wrong(lab: &mut Lab) -> Result<()> {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let node = lab.holder(Role::Coordinator).await?;
        lab.strike(Fault::Kill, node).await?;
        lab.strike(Fault::Clock(offset_ms), node).await?;
        lab.mend(Fault::Kill, node).await?;
        sleep(2 * HOLD).await;
        lab.mend(Fault::Clock(offset_ms), node).await?;
    }
    Ok(())
}
