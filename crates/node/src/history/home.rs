//! Keeps uploads from going to another place than the history that is in a store already.
//!
//! A typo in `history_store` on every node looks just like an emptied bucket, but for the URL. So the
//! control log records the URL, and a node that has another uploads nothing until it finds the cluster's
//! objects there, or the operator vouches for it.

use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use object_store::path::Path;

use super::HistoryNode;
use super::bucket::require;
use super::logs::{AskHome, Home, SetHome};
use crate::RemoteStore;
use crate::health::ReadStatus;
use crate::rpc::{Result, unavailable};
use crate::topology::CONTROL;

/// Fails unless this node may upload to its store.
pub(super) async fn require_home(node: &HistoryNode, store: &RemoteStore) -> Result<()> {
    if node.is_at_home.load(Relaxed) {
        return Ok(());
    }
    let recorded = node.ask(CONTROL, &AskHome).await?;
    if let Some(home) = recorded.as_ref().filter(|it| it.url != store.url)
        && !has_objects_of(store, home).await?
        && may_list_objects(node).await?
    {
        return Err(unavailable(format!(
            "nothing is uploaded, since this cluster's history is in {}, and none of it is in {}. \
             Correct history_store, or copy the objects. If they are gone for good, give `convoy \
             admin trust-store`",
            home.url, store.url
        )));
    }
    let mut timelines = recorded.map(|it| it.timelines).unwrap_or_default();
    timelines.insert(node.view()?.cluster);
    node.ask(CONTROL, &SetHome(Some(Home { url: store.url.clone(), timelines }))).await?;
    node.is_at_home.store(true, Relaxed);
    Ok(())
}

/// Leases and journals are written to any store, and show nothing.
async fn has_objects_of(store: &RemoteStore, home: &Home) -> Result<bool> {
    for timeline in &home.timelines {
        let mut listing = store.objects.list(Some(&Path::from(format!("{timeline:016x}"))));
        if require(listing.try_next()).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn may_list_objects(node: &HistoryNode) -> Result<bool> {
    let logs = node.ask(CONTROL, &ReadStatus).await?.replicas;
    Ok(logs.iter().any(|log| log.leader.is_none() || log.history.remote_bytes > 0))
}
