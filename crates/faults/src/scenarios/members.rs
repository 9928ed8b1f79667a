//! Nodes that join and leave under load, by the runbook's steps.

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::strikes::HOLD;
use crate::http::{Status, eventually};
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, PATIENCE, disk};

/// Waits until a node is asked to hold copies, or until it holds none.
pub async fn wait_for_copies(lab: &mut Lab, node: usize, wanted: bool) -> Result<()> {
    let address = lab.machines[node].address().to_string();
    eventually(2 * PATIENCE, || async {
        let status: Status = lab.recorder.nodes.status().await?;
        let mut copies =
            status.replicas.iter().flat_map(|set| set.wanted.iter().chain(&set.current));
        ensure!(copies.any(|copy| *copy == address) == wanted, "copies on {address}: {}", !wanted);
        Ok(())
    })
    .await
}

/// Twice, a new node joins, and the coordinator is drained and removed.
pub async fn renew(lab: &mut Lab) -> Result<()> {
    for new in [3, 4] {
        let old = lab.holder(Role::Coordinator).await?;
        let address = lab.machines[old].address().to_string();
        lab.mend(Fault::Kill, new).await?;
        wait_for_copies(lab, new, true).await?;
        lab.admin(new, &["drain", &address]).await?;
        wait_for_copies(lab, old, false).await?;
        lab.strike(Fault::Stop, old).await?;
        lab.admin(new, &["remove", &address]).await?;
        let listed = lab.healthy().await?.nodes.iter().any(|node| node.address == address);
        ensure!(!listed, "{address} is listed after its removal");
    }
    Ok(())
}

/// A node dies for good. Its copies are made again unasked, so that the next death is survived too.
pub async fn dead(lab: &mut Lab) -> Result<()> {
    let node = lab.holder(Role::Coordinator).await?;
    lab.strike(Fault::Kill, node).await?;
    wait_for_copies(lab, node, false).await?;
    let node = lab.holder(Role::Coordinator).await?;
    lab.suffer(Fault::Kill, node, HOLD).await
}

/// A copy of a cut-off node's folder starts elsewhere. The network then splits with a twin on each side.
pub async fn cloned(lab: &mut Lab) -> Result<()> {
    let (original, twin) = (0, 3);
    lab.cut_off(&[original])?;
    lab.strike(Fault::Pause, original).await?;
    disk::copy(&lab.machines[original].data, &lab.machines[twin].data).await?;
    lab.mend(Fault::Pause, original).await?;
    lab.mend(Fault::Kill, twin).await?;
    wait_for_copies(lab, twin, true).await?;
    eventually(PATIENCE, || lab.recorder.nodes.ready(twin)).await?;
    lab.suffer_together(Fault::Cut, &[original, 1], super::slow::HOLD).await?;
    let has_left = tokio::time::timeout(PATIENCE, lab.machines[original].reap()).await.is_ok();
    ensure!(has_left, "the original runs on, although it reaches its twin");
    Ok(())
}

/// Two nodes die and both return. Then two die and only one disk returns.
pub async fn two_down(lab: &mut Lab) -> Result<()> {
    lab.cut_power(&[0, 1]).await?;
    sleep(HOLD).await;
    lab.mend(Fault::Kill, 0).await?;
    lab.mend(Fault::Kill, 1).await?;
    lab.healthy().await?;

    lab.cut_power(&[1, 2]).await?;
    lab.machines[2].wipe()?;
    lab.mend(Fault::Kill, 1).await?;
    sleep(HOLD).await;
    lab.admin(1, &["trust-disk", "--accept-loss"]).await?;
    eventually(PATIENCE, || lab.recorder.nodes.ready(1)).await?;
    lab.mend(Fault::Kill, 2).await
}
