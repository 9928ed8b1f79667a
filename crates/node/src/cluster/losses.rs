//! Files of history that no copy has: saying what was in them, and refusing exports that need them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{Kind, overlaps};
use convoy_replica::Loss;
use convoy_service::{ClusterStatus, LostFile, ServiceError};

use super::ClusterNode;
use crate::history::read::read_file;
use crate::rpc::{Fault, Result};
use crate::shard::archive::kind_of;
use crate::topology::Role;

const INTERVAL: Duration = Duration::from_millis(500);
/// Every heartbeat carries the list.
const LISTED_MAX: usize = 32;

/// Keeps the list in the node's health up to date.
pub async fn run(node: Arc<ClusterNode>) {
    loop {
        let mut files = Vec::new();
        for loss in node.host.store().losses().iter().take(LISTED_MAX) {
            files.extend(describe(&node, loss).await);
        }
        if let Ok(view) = node.view() {
            files.extend(node.histories.lost_files(&view.topology).into_iter().take(LISTED_MAX));
        }
        *node.meters.lost_files.lock() = files;
        node.next_tick(INTERVAL).await;
    }
}

/// Nothing, for a shard whose copy here is not running or no longer lists the file.
async fn describe(node: &ClusterNode, loss: &Loss) -> Option<LostFile> {
    let view = node.view().ok()?;
    let mut received_ms = None;
    if let Some(Role::Shard(shard)) = view.topology.role(loss.group) {
        let copy = node.shards.copy(shard).ok()?;
        received_ms = Some(copy.machine.glance(|state| state.archive.span_of(&loss.name)).await?);
    }
    Some(LostFile { log: view.topology.name(loss.group), name: loss.file_name(), received_ms })
}

/// A line for each copy that cannot start.
pub fn obstacles(node: &ClusterNode) -> Vec<String> {
    let explain = |loss: Loss| {
        let (log, holding) = (node.view().ok()?.topology.name(loss.group), loss.needed_for?);
        Some(format!(
            "{log} cannot start without {}, which is damaged on every copy and holds {holding}. \
             Put the file back from a backup, or restore one",
            loss.path
        ))
    };
    node.host.store().losses().into_iter().filter_map(explain).collect()
}

fn refusal(file: &LostFile) -> Fault {
    ServiceError::Rejected(format!("{file}; ask for a window without them")).into()
}

/// Fails if fixes of a kind and a window are known to be lost, in one log or else in any. An export that
/// finds a loss can only break off.
pub fn require_none_in(
    status: &ClusterStatus,
    window: &Range<Millis>,
    kind: Kind,
    log: Option<&str>,
) -> Result<()> {
    let matters = |file: &&LostFile| {
        log.is_none_or(|log| log == file.log)
            && kind_of(&file.name) == kind
            && file.received_ms.is_some_and(|span| overlaps(span, window))
    };
    status.lost_files().into_iter().find(matters).map_or(Ok(()), |file| Err(refusal(file)))
}

/// Reads a file of fixes from this node's copy. Unless it is lost, another copy may do better.
pub async fn read(node: &ClusterNode, shard: usize, name: &str) -> Result<Bytes> {
    let log = node.log_of(shard)?;
    if let Ok(file) = read_file(&node.histories, log, name).await {
        return Ok(file);
    }
    let is_it = |loss: &Loss| loss.group == log && loss.name == name;
    let loss = node.host.store().losses().into_iter().find(is_it).ok_or(Fault::Elsewhere(None))?;
    Err(describe(node, &loss).await.map_or(Fault::Elsewhere(None), |file| refusal(&file)))
}
