//! Keeps uploads from going to another place than the history that is in a store already.
//!
//! A typo in `history_store` on every node looks just like an emptied bucket, but for the URL. So the
//! control log records the URL, and a node that has another uploads nothing until it finds the cluster's
//! objects there, or the operator vouches for it.

use std::sync::atomic::Ordering::Relaxed;

use convoy_service::ServiceError;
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
    record(node, store, recorded).await?;
    node.is_at_home.store(true, Relaxed);
    Ok(())
}

/// Makes this node's store the cluster's, on the operator's word.
pub async fn trust(node: &HistoryNode) -> Result<()> {
    let Some(store) = &node.env.remote else {
        let why = format!("{} has no history_store set", node.config.address);
        return Err(ServiceError::Rejected(why).into());
    };
    record(node, store, node.ask(CONTROL, &AskHome).await?).await
}

async fn record(node: &HistoryNode, store: &RemoteStore, former: Option<Home>) -> Result<()> {
    let mut timelines = former.map(|it| it.timelines).unwrap_or_default();
    timelines.insert(node.view()?.cluster);
    node.ask(CONTROL, &SetHome(Home { url: store.url.clone(), timelines })).await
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
