//! Power cuts aimed at the moments when history is being written, and a reboot that must move none.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::members::wait_for_copies;
use super::strikes::HOLD;
use super::{LOSSY, routes};
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, Shape, disk};

/// Each shard's first merge is due after about a minute.
pub const SHAPE: Shape = Shape { flags: routes::LONG_SLICES.flags, ..LOSSY };
const WATCH: Duration = Duration::from_secs(120);

/// One of these nodes that has just begun a file of history for this purpose.
async fn caught_writing(lab: &Lab, nodes: &[usize], purpose: &str) -> Result<usize> {
    let (began, draft) = (Instant::now(), format!("draft-{purpose}"));
    let is_new = |age: Duration| age <= began.elapsed();
    let is_writing = |node: &usize| {
        let logs = lab.machines[*node].data.join("data/history").read_dir().into_iter().flatten();
        let drafts = logs.flatten().filter_map(|log| log.path().join(&draft).metadata().ok());
        drafts.filter_map(|draft| draft.modified().ok()?.elapsed().ok()).any(is_new)
    };
    loop {
        if let Some(node) = nodes.iter().copied().find(is_writing) {
            return Ok(node);
        }
        ensure!(began.elapsed() < WATCH, "no node has written a {draft}");
        sleep(Duration::from_micros(200)).await;
    }
}

/// A node loses power in a merge. Then each disk is replaced, and loses power while it is refilled, so
/// that every fix in the end comes from history that was merged and copied through a fault.
pub async fn cuts(lab: &mut Lab) -> Result<()> {
    let node = caught_writing(lab, &[0, 1, 2], "merge").await?;
    lab.suffer(Fault::PowerLoss, node, Duration::from_secs(1)).await?;
    for node in 0..3 {
        lab.healthy().await?;
        lab.strike(Fault::Kill, node).await?;
        lab.machines[node].wipe()?;
        lab.mend(Fault::Kill, node).await?;
        caught_writing(lab, &[node], "copy").await?;
        lab.suffer(Fault::PowerLoss, node, Duration::from_secs(1)).await?;
    }
    lab.healthy().await?;
    let files = disk::files(&lab.machines[0].data)?;
    ensure!(files.iter().any(|file| disk::kind_of(file) == "merged"), "nothing has been merged");
    Ok(())
}

/// The names of a node's files of history, each with its log's folder.
fn names(lab: &Lab, node: usize) -> BTreeSet<PathBuf> {
    let root = lab.machines[node].data.join("data/history");
    let logs = root.read_dir().into_iter().flatten().flatten();
    let files = logs.flat_map(|log| log.path().read_dir().into_iter().flatten().flatten());
    let files = files.filter(|it| !it.file_name().to_string_lossy().starts_with("draft-"));
    files.filter_map(|it| Some(it.path().strip_prefix(&root).ok()?.into())).collect()
}

/// A node is away until its votes have gone elsewhere, and the cluster has gone on without it for a
/// while. Its history must not follow, and its logs must come back.
pub async fn reboot(lab: &mut Lab) -> Result<()> {
    let (node, all) = (lab.holder(Role::Coordinator).await?, lab.running());
    caught_writing(lab, &[node], "merge").await?;
    let old = names(lab, node);
    ensure!(!old.is_empty(), "there is no history");
    lab.strike(Fault::Stop, node).await?;
    sleep(HOLD).await;
    let before = Vec::from_iter(all.iter().map(|it| names(lab, *it)));
    let copied = |lab: &Lab| {
        let gains = all.iter().zip(&before).flat_map(|(it, had)| &names(lab, *it) - had);
        Vec::from_iter(gains.filter(|it| old.contains(it)))
    };
    wait_for_copies(lab, node, false).await?;
    sleep(HOLD).await;
    ensure!(copied(lab).is_empty(), "history has followed the votes: {:?}", copied(lab));
    lab.mend(Fault::Stop, node).await?;
    wait_for_copies(lab, node, true).await?;
    ensure!(copied(lab).is_empty(), "a move was not called off: {:?}", copied(lab));
    lab.healthy().await.map(drop)
}
