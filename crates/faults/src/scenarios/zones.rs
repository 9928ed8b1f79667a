//! Three zones: the loss of one, of two machines with five copies, and of all power, and new addresses.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use super::{EVERY_FAULT, Scenario, many_nodes, scenario};
use crate::http::{Status, eventually};
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, PATIENCE, Shape};
use crate::promise::Promise;

const ZONES: usize = 3;
const ZONED: Shape = Shape { zones: ZONES, flags: many_nodes::SHAPE.flags, ..EVERY_FAULT };
/// Longer than ingest may stall, and than a slice.
const HOLD: Duration = Duration::from_secs(4);
const ALERT_MS_MAX: i64 = 2_000;
const RESUMING_TIME_MAX: Duration = Duration::from_secs(10);

pub fn all() -> Vec<Scenario> {
    let of_size = |nodes| {
        let shape = Shape { nodes, ..ZONED };
        let (outage, name) = (Shape { timed: &[], ..shape }, |story| format!("{story}-{nodes}"));
        [
            scenario(name("zone-lost"), shape, |lab| zone_lost(lab).boxed()),
            scenario(name("five-copies"), shape, |lab| two_of_five(lab).boxed()),
            scenario(name("new-addresses"), shape, |lab| new_addresses(lab).boxed()),
            scenario(name("one-stays-off"), outage, |lab| blackouts(lab).boxed()),
        ]
    };
    [30, 9].into_iter().flat_map(of_size).collect()
}

fn judge_alerts(lab: &Lab) -> Result<()> {
    let waits_ms = lab.recorder.figures.lock().close_to_alert_ms.clone();
    let worst_ms = waits_ms.values().copied().max().unwrap_or(0);
    lab.recorder.figures.lock().note_margin("alerts in a failover", worst_ms, ALERT_MS_MAX);
    for (slice, wait_ms) in waits_ms.into_iter().filter(|(_, wait_ms)| *wait_ms > ALERT_MS_MAX) {
        lab.recorder
            .findings
            .add(Promise::AlertTime, || format!("slice {slice} took {wait_ms} ms"));
    }
    Ok(())
}

async fn until_a_close(lab: &mut Lab) {
    let close_ms = lab.recorder.close_ms(lab.recorder.closing());
    lab.recorder.clock.sleep_until(close_ms + lab.dice.random_range(-200..60)).await;
}

async fn keep_copies(lab: &mut Lab, count: usize) -> Result<()> {
    lab.admin(0, &["set", &format!("copies={count}")]).await?;
    eventually(PATIENCE, || async {
        let status: Status = lab.recorder.nodes.status().await?;
        let mut counts =
            status.replicas.iter().flat_map(|set| [set.wanted.len(), set.current.len()]);
        ensure!(counts.all(|it| it == count), "{:?}", status.problems);
        Ok(())
    })
    .await
}

async fn zone_lost(lab: &mut Lab) -> Result<()> {
    for fault in [Fault::PowerLoss, Fault::Pause, Fault::Cut] {
        let first = lab.holder(Role::Coordinator).await? % ZONES;
        let zone = Vec::from_iter((first..lab.machines.len()).step_by(ZONES));
        until_a_close(lab).await;
        lab.suffer_together(fault, &zone, HOLD).await?;
    }
    lab.healthy().await?;
    judge_alerts(lab)
}

/// Two nodes that share a log, the first of them its leader.
async fn pair(lab: &mut Lab) -> Result<[usize; 2]> {
    let status = lab.healthy().await?;
    let set = status.replicas.choose(&mut lab.dice).context("there is no log")?;
    let leader = set.leader.as_ref().context("it has no leader")?;
    let other = set.current.iter().filter(|it| *it != leader).choose(&mut lab.dice);
    Ok([lab.node_at(leader)?, lab.node_at(other.context("it has no follower")?)?])
}

async fn two_of_five(lab: &mut Lab) -> Result<()> {
    keep_copies(lab, 5).await?;
    for fault in [Fault::PowerLoss, Fault::Pause] {
        let pair = pair(lab).await?;
        until_a_close(lab).await;
        lab.suffer_together(fault, &pair, HOLD).await?;
    }
    // One dies during a rolling restart.
    let [dead, restarted] = pair(lab).await?;
    lab.strike(Fault::Stop, restarted).await?;
    lab.strike(Fault::PowerLoss, dead).await?;
    lab.mend(Fault::Stop, restarted).await?;
    eventually(PATIENCE, || lab.recorder.nodes.ready(restarted)).await?;
    lab.machines[dead].wipe()?;
    lab.mend(Fault::PowerLoss, dead).await?;
    lab.healthy().await?;
    judge_alerts(lab)
}

async fn new_addresses(lab: &mut Lab) -> Result<()> {
    for role in Role::ALL {
        let node = lab.holder(role).await?;
        until_a_close(lab).await;
        lab.strike(Fault::PowerLoss, node).await?;
        lab.change_address(node).await?;
        lab.mend(Fault::PowerLoss, node).await?;
        let (address, count) = (lab.machines[node].address().to_string(), lab.machines.len());
        eventually(PATIENCE, || async {
            let status: Status = lab.recorder.nodes.status().await?;
            ensure!(status.nodes.iter().any(|it| it.address == address), "{address} is no member");
            ensure!(status.nodes.len() == count, "{address} has joined as another node");
            Ok(())
        })
        .await?;
    }
    // The next slice's cells must name no former address.
    eventually(PATIENCE, || async {
        let status: Status = lab.recorder.nodes.status().await?;
        status.cells.iter().try_for_each(|cell| lab.node_at(&cell.owner).map(drop))
    })
    .await?;
    lab.healthy().await?;
    judge_alerts(lab)
}

/// All lose power, and the coordinator stays off. Three copies need one order, and five none.
async fn blackouts(lab: &mut Lab) -> Result<()> {
    for copies in [3, 5] {
        keep_copies(lab, copies).await?;
        let (off, all) = (lab.holder(Role::Coordinator).await?, lab.running());
        lab.cut_power(&all).await?;
        sleep(HOLD).await;
        for &node in all.iter().filter(|node| **node != off) {
            lab.mend(Fault::PowerLoss, node).await?;
        }
        if copies == 3 {
            sleep(HOLD).await;
            lab.admin((off + 1) % all.len(), &["trust-disk", "--all", "--accept-loss"]).await?;
        }
        let (began, closed) = (Instant::now(), lab.recorder.closing() - 1);
        eventually(PATIENCE, || async {
            let status: Status = lab.recorder.nodes.status().await?;
            ensure!(status.published >= closed, "alerts have not resumed: {:?}", status.problems);
            Ok(())
        })
        .await?;
        let resumed = format!("with {copies} copies, alerts resumed after {:?}", began.elapsed());
        lab.note(format_args!("{resumed}"));
        let what = format!("resuming with {copies} copies");
        if lab.recorder.figures.lock().exceeds(&what, began.elapsed(), RESUMING_TIME_MAX) {
            lab.recorder.findings.add(Promise::AlertTime, || resumed);
        }
        lab.mend(Fault::PowerLoss, off).await?;
    }
    Ok(())
}
