//! The order that makes a restored cluster the owner of its original's objects.
//!
//! A running cluster keeps changing its lease in the store. So the order watches the lease stand
//! still, and the new owner looks again before each deletion. It also leaves a fence, at which an
//! original that is started later stops deleting.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_history::{Catalog, Edit, JournalEntry, Leases, Lineage, Statement, Timeline};
use convoy_replica::GroupId;
use convoy_service::ServiceError;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::History;
use super::HistoryNode;
use super::journal::{RENEWAL_PAUSE, Stored, read_lease};
use super::lineage::{FENCED, Heir, authors};
use crate::rpc::{Call, Fault, Result, unavailable};

/// How long a lease must stand still. Up to three nodes would each have renewed it three times.
const STILL_FOR: Duration = RENEWAL_PAUSE.saturating_mul(3);
/// For each log's few requests to the store.
const PATIENCE: Duration = Duration::from_secs(25);

/// `without_lease` is the operator's word that a timeline which has left no lease is gone.
pub async fn take_over(node: &HistoryNode, without_lease: bool) -> Result<()> {
    let rejected = |why: String| Err(ServiceError::Rejected(why).into());
    let groups = 0..node.view()?.topology.groups.len() as GroupId;
    let find =
        async |group| node.call_group(group, &FindRivals(group), Bytes::new(), PATIENCE).await;
    let rivals = BTreeSet::from_iter(try_join_all(groups.clone().map(find)).await?.concat());
    let leases = read_leases(node, rivals.iter().copied()).await?;
    if let Some((rival, _)) = leases.iter().find(|(_, lease)| lease.is_none() && !without_lease) {
        return rejected(format!(
            "the store cannot show whether the cluster {rival:016x} still runs. Check \
             history_store. If that cluster never ran this release with this store, and is gone, \
             add --without-lease"
        ));
    }
    if !leases.is_empty() {
        sleep(STILL_FOR).await;
    }
    if let Some(rival) = find_running(node, &leases).await? {
        return rejected(format!("the cluster {rival:016x} is still running; stop it first"));
    }
    let take = async |group| {
        node.call_group(group, &TakeOver(group, leases.clone()), Bytes::new(), PATIENCE).await
    };
    try_join_all(groups.map(take)).await.map(drop)
}

async fn read_leases(
    node: &HistoryNode,
    timelines: impl Iterator<Item = Timeline>,
) -> Result<Leases> {
    let mut leases = Leases::new();
    for timeline in Vec::from_iter(timelines) {
        let missing = || unavailable(format!("{} has no history_store set", node.config.address));
        let store = node.env.remote.as_ref().ok_or_else(missing)?;
        leases.insert(timeline, read_lease(&*store.objects, timeline).await?);
    }
    Ok(leases)
}

async fn find_running(node: &HistoryNode, leases: &Leases) -> Result<Option<Timeline>> {
    let now = read_leases(node, leases.clone().into_keys()).await?;
    Ok(leases.iter().find(|(timeline, lease)| now[timeline] != **lease).map(|(it, _)| *it))
}

/// Asks a log's leader which other timelines may own objects that it needs.
#[derive(Serialize, Deserialize)]
pub struct FindRivals(GroupId);

impl Call for FindRivals {
    type Reply = Vec<Timeline>;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Vec<Timeline>> {
        let history = node.of(self.0)?;
        node.replica(self.0).ok_or(Fault::Elsewhere(None))?.read_barrier().await?;
        history.require_replayed(node)?;
        let Some(stored) = Stored::of(node, self.0)? else { return Ok(Vec::new()) };
        let journal = stored.list().await?;
        Ok(authors(&history.catalog().lineage, &journal, stored.own).into_iter().collect())
    }
}

/// Tells a log's leader that these leases have stood still.
#[derive(Serialize, Deserialize)]
pub struct TakeOver(GroupId, Leases);

impl Call for TakeOver {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let Self(group, leases) = self;
        let replica = &*node.replica(group).ok_or(Fault::Elsewhere(None))?;
        let heir = Heir { node, history: &*node.of(group)?, replica };
        replica.read_barrier().await?;
        if let Some(stored) = Stored::of(node, group)?.filter(|_| !leases.is_empty()) {
            // What it does not list by then is deleted, rewritten objects too.
            if !heir.learn(&stored, &stored.list().await?).await? {
                let why = "retention is still catching up with the original's; try again shortly";
                return Err(ServiceError::Rejected(why.into()).into());
            }
            for rival in leases.keys() {
                stored.add(*rival, JournalEntry::Fenced).await?;
            }
            stored.add(stored.own, JournalEntry::Owner).await?;
            stored.lift_fence().await?;
        }
        heir.edit(|catalog| {
            Some(Edit::Lineage(Lineage {
                taken: Some(leases.clone()),
                unheard: Default::default(),
                has_left_fixes: false,
                ..catalog.lineage.clone()
            }))
        })
        .await
    }
}

/// Must come before a leader deletes objects that its `catalog` no longer lists.
pub(super) async fn announce_deletion(
    node: &HistoryNode,
    history: &History,
    catalog: &Catalog,
) -> Result<()> {
    let stored = Stored::of(node, history.group)?.expect("the objects are in a store");
    let journal = stored.list().await?;
    if journal.contains(&(stored.own, JournalEntry::Fenced)) {
        return Err(unavailable(FENCED));
    }
    if let Some(leases) = &catalog.lineage.taken
        && let Some(rival) = find_running(node, leases).await?
    {
        return Err(unavailable(format!(
            "the cluster {rival:016x} has run since this one took over its objects, so none is \
             deleted. Stop it, and give `convoy admin take-over` again"
        )));
    }
    if !catalog.erased.is_empty() {
        stored.mirror(catalog, &journal).await?;
    }
    let keep_from_ms = history.log.keep_from_ms(&node.known_charter()?.settings).await;
    let lineage = catalog.lineage.clone();
    stored.state(&Statement { keep_from_ms, catalog: catalog.clone(), lineage }).await
}
