//! One slow machine, or a slow network between all three. Neither may break a promise of time.
//!
//! The worst slowness is just short of what makes the others give a node up. So each kind is swept
//! from too little to notice to as good as dead, across the nodes' timeouts wherever those lie.

use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;

use super::{PROXIED, Scenario, scenario};
use crate::clock::real_now_ms;
use crate::lab::fault::{Fault, Role};
use crate::lab::slowness::Slowness::{self, *};
use crate::lab::{Lab, Shape};

pub(super) const SHAPE: Shape = PROXIED;
/// On a real clock, since a slice has many round trips and a fast clock would multiply only their
/// number. The groups' duration is short so that there are events.
const SITES: Shape =
    Shape { flags: &["--cores=2", "--memory=1GiB", "--duration-ms=30000"], ..SHAPE };
/// Longer than an alert may take, so that a cluster cannot pass by waiting for the end.
pub(super) const HOLD: Duration = Duration::from_secs(12);

/// A few steps each, so that the sweeps can run side by side.
const STEADY: &[(&str, &[Slowness])] = &[
    ("delay-50-to-150ms", &[DelayMs(50), DelayMs(100), DelayMs(150)]),
    ("delay-220-to-270ms", &[DelayMs(220), DelayMs(250), DelayMs(270)]),
    ("delay-350-to-1200ms", &[DelayMs(350), DelayMs(550), DelayMs(800), DelayMs(1_200)]),
    ("jitter", &[JitterMs(150), JitterMs(300), JitterMs(800)]),
    ("loss", &[LossPercent(1), LossPercent(5), LossPercent(20)]),
    ("bandwidth", &[BandwidthKbitS(4_000), BandwidthKbitS(1_000), BandwidthKbitS(250)]),
    ("fsync", &[FsyncMs(70), FsyncMs(220), FsyncMs(600), FsyncMs(1_800)]),
    ("cpu", &[CpuWaitMs(80), CpuWaitMs(230), CpuWaitMs(450)]),
];
const IN_SPELLS: &[(&str, &[Slowness])] = &[
    ("network-in-spells", &[DelayMs(250), JitterMs(800), LossPercent(20), BandwidthKbitS(250)]),
    ("machine-in-spells", &[FsyncMs(600), CpuWaitMs(230)]),
];

pub fn all() -> Vec<Scenario> {
    let mut all = Vec::new();
    for (name, round_trips_ms) in [("near", &[30, 65, 100]), ("far", &[100, 100, 100])] {
        let shape = Shape { round_trips_ms, ..SITES };
        all.push(scenario(format!("three-sites-{name}"), shape, |lab| sites(lab).boxed()));
    }
    for (sweeps, in_spells) in [(STEADY, false), (IN_SPELLS, true)] {
        all.extend(sweeps.iter().map(|&(name, steps)| {
            scenario(format!("slow-{name}"), SHAPE, move |lab| sweep(lab, steps, in_spells).boxed())
        }));
    }
    all
}

/// Each step strikes the coordinator, and then each other node. A node that was slow may rightly
/// be left with no role for a while, so that the coordinator is the hardest case and goes first.
async fn sweep(lab: &mut Lab, steps: &[Slowness], in_spells: bool) -> Result<()> {
    for &how in steps {
        let coordinator = lab.holder(Role::Coordinator).await?;
        for node in (coordinator..coordinator + 3).map(|node| node % 3) {
            let role =
                if lab.holder(Role::Coordinator).await? == node { ", the coordinator" } else { "" };
            let from_ms = real_now_ms();
            if in_spells {
                lab.slow_down_in_spells(how, node, HOLD).await?;
            } else {
                lab.slow_down(how, node, HOLD).await?;
            }
            report_recovery(lab, format!("{how:?} on node {node}{role}"), from_ms).await?;
        }
    }
    Ok(())
}

/// The sites are apart from the founding on. They run undisturbed, until their first groups are
/// reported, and then each role is lost in each way.
async fn sites(lab: &mut Lab) -> Result<()> {
    let (from_ms, recorder) = (real_now_ms(), lab.recorder.clone());
    let first_groups =
        (recorder.started_ms + recorder.settings.duration_ms) / recorder.settings.slice_ms;
    recorder.clock.sleep_until(recorder.close_ms(first_groups)).await;
    report(lab, "no fault".into(), from_ms);
    let of_each_role = |fault| Role::ALL.map(|role| (fault, role));
    for (fault, role) in [Fault::Kill, Fault::Cut, Fault::Pause].into_iter().flat_map(of_each_role)
    {
        let (node, from_ms) = (lab.holder(role).await?, real_now_ms());
        recorder.clock.sleep_until(recorder.close_ms(recorder.closing())).await;
        lab.suffer(fault, node, HOLD).await?;
        report_recovery(lab, format!("{fault:?} of node {node}, a {role:?}"), from_ms).await?;
    }
    Ok(())
}

/// Like [`report`], but includes the time until the cluster is whole again.
pub(super) async fn report_recovery(lab: &mut Lab, name: String, from_ms: i64) -> Result<()> {
    let recovered = lab.healthy().await;
    report(lab, name, from_ms);
    recovered.map(drop)
}

/// Has the verdict give figures of their own for the time since then.
fn report(lab: &Lab, name: String, from_ms: i64) {
    lab.recorder.figures.lock().windows.push((name, from_ms / 1_000..real_now_ms() / 1_000));
}
