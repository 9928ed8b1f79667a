//! Power cuts aimed at the moments when history is being written.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::{LOSSY, routes};
use crate::lab::fault::Fault;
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
