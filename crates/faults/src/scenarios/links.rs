//! Bad links between the coordinator and some of its peers, while every log keeps a majority in touch.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use tokio::time::sleep;

use super::slow::{HOLD, SHAPE, report_recovery};
use super::{Scenario, scenario};
use crate::clock::real_now_ms;
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, Shape};

/// Over every wait that a node has for an answer.
const CONGESTED: Duration = Duration::from_secs(3);

pub fn all() -> Vec<Scenario> {
    let of = |nodes| Shape { nodes, ..SHAPE };
    vec![
        scenario("links-cut-of-nine", of(9), |lab| half_cut_off(lab).boxed()),
        scenario("links-cut-of-five", of(5), |lab| half_cut_off(lab).boxed()),
        scenario("link-cut-then-down", of(3), |lab| half_cut_then_down(lab).boxed()),
        scenario("link-congested-of-five", of(5), |lab| congested(lab).boxed()),
        scenario("link-congested-of-three", of(3), |lab| congested(lab).boxed()),
    ]
}

/// The coordinator keeps only its links to the other copies of the control log.
async fn half_cut_off(lab: &mut Lab) -> Result<()> {
    let (coordinator, status) = (lab.holder(Role::Coordinator).await?, lab.healthy().await?);
    let voters = &status.replicas.first().context("there is no control log")?.wanted;
    let mut others = lab.running();
    others.retain(|node| !voters.contains(&lab.machines[*node].address().to_string()));
    let from_ms = real_now_ms();
    lab.cut_links(coordinator, &others, HOLD).await?;
    report_recovery(lab, format!("node {coordinator} cut off from {others:?}"), from_ms).await
}

/// The coordinator lacks one link for long enough to pair up, and then fails wholly.
async fn half_cut_then_down(lab: &mut Lab) -> Result<()> {
    for (step, fault) in [(1, Fault::Kill), (2, Fault::Cut)] {
        let node = lab.holder(Role::Coordinator).await?;
        lab.cut_between(&[node], &[(node + step) % 3])?;
        sleep(HOLD).await;
        lab.suffer(fault, node, HOLD).await?;
        lab.mend(Fault::CutOneLink, node).await?;
    }
    Ok(())
}

async fn congested(lab: &mut Lab) -> Result<()> {
    for step in 1..=2 {
        let coordinator = lab.holder(Role::Coordinator).await?;
        let (other, from_ms) = ((coordinator + step) % lab.machines.len(), real_now_ms());
        lab.congest_link(coordinator, other, CONGESTED, HOLD).await?;
        report_recovery(lab, format!("the link from {coordinator} to {other}"), from_ms).await?;
    }
    Ok(())
}
