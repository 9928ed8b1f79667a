//! The order that makes a restored cluster the owner of its original's objects.
//!
//! A running cluster keeps changing its lease in the store. So the order watches the lease stand
//! still, and the new owner keeps looking, and looks before each deletion. It also leaves a fence, at which an
//! original that is started later stops deleting.
//!
//! The new owner deletes every object that it does not list. If one may hold history that it lacks,
//! the order is refused unless the operator accepts the loss.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{
    AWAITS_STORE, Catalog, Edit, JournalEntry, Leases, Lineage, Segment, Statement, Timeline,
    authors,
};
use convoy_replica::{GroupId, Replica};
use convoy_service::{Descent, EpochCause, ServiceError};
use futures::future::try_join_all;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::bucket::ask;
use super::journal::{RENEWAL_PAUSE, Stored, read_lease};
use super::keeper::{gather, record};
use super::lineage::{FENCED, Heir, descent};
use super::logs::BeginEpoch;
use super::recall::ForgoStore;
use super::remote::{INTERVAL, Survey, file_name, of_logs_from, survey};
use super::{History, HistoryNode, Job};
use crate::RemoteStore;
use crate::codec::encode;
use crate::rpc::{Call, Fault, Result, unavailable};
use crate::topology::CONTROL;

/// How long a lease must stand still. Up to three nodes would each have renewed it three times.
const STILL_FOR: Duration = RENEWAL_PAUSE.saturating_mul(3);
/// For each log's few requests to the store.
const PATIENCE: Duration = Duration::from_secs(25);

/// What the operator vouches for.
#[derive(Clone, Copy)]
pub struct Waivers {
    /// A timeline that has left no lease is gone.
    pub without_lease: bool,
    /// What only a silent store knows to be erased or revoked may come back.
    pub without_journal: bool,
    /// History that only the other timelines have may be deleted.
    pub accept_loss: bool,
}

fn rejected(why: String) -> Result<()> {
    Err(ServiceError::Rejected(why).into())
}

pub async fn take_over(node: &HistoryNode, waivers: Waivers) -> Result<()> {
    let Waivers { without_lease, without_journal, accept_loss } = waivers;
    let groups = 0..node.view()?.topology.groups.len() as GroupId;
    let find =
        async |group| node.call_group(group, &FindRivals(group), Bytes::new(), PATIENCE).await;
    let leases = async {
        let rivals = try_join_all(groups.clone().map(find)).await?.concat();
        read_leases(node, BTreeSet::from_iter(rivals).into_iter()).await
    };
    let leases = match leases.await {
        Err(fault) if without_lease || without_journal => {
            return go_on_without_store(node, fault, without_journal).await;
        }
        leases => leases?,
    };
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
    // No catalog here covers the logs that a rival has added since the backup.
    let mut orphans = Vec::new();
    for rival in leases.keys() {
        orphans.extend(of_logs_from(store(node)?, *rival, groups.end).await?);
    }
    gather(node, true).await?;
    let assess = async |group| {
        let call = FindLastCopies(group, leases.keys().copied().collect());
        node.call_group(group, &call, Bytes::new(), PATIENCE).await
    };
    let mut last_copies = try_join_all(groups.clone().map(assess)).await?.concat();
    last_copies.extend(orphans.iter().map(|it| (it.location.to_string(), it.size)));
    if let Some((example, _)) = last_copies.first().filter(|_| !accept_loss) {
        let megabytes = last_copies.iter().map(|it| it.1).sum::<u64>() as f64 / 1e6;
        return rejected(format!(
            "this would delete {} objects ({megabytes:.1} MB), such as {example}, that may be the \
             last copies of history which this cluster lacks, or has let expire. To keep that, run \
             the cluster that uploaded them, or restore its latest backup. Otherwise add \
             --accept-loss",
            last_copies.len()
        ));
    }
    let take = async |group| {
        node.call_group(group, &TakeOver(group, Some(leases.clone())), Bytes::new(), PATIENCE).await
    };
    try_join_all(groups.map(take)).await?;
    record(node, CONTROL, vec![JournalEntry::Owner]).await?;
    let Some(stored) = Stored::of(node, CONTROL)? else { return Ok(()) };
    for orphan in &orphans {
        delete(node, &stored, &leases, &orphan.location).await?;
    }
    Ok(())
}

/// A store that was lost with the original, or with most disks, must not keep alerts from the webhooks.
/// Tokens and fixes go on waiting for it, unless the operator does without its journal.
async fn go_on_without_store(
    node: &HistoryNode,
    fault: Fault,
    without_journal: bool,
) -> Result<()> {
    let (view, Descent { is_drill, .. }) = (node.view()?, descent(node).await?);
    if is_drill {
        gather(node, false).await?;
        node.call_group(CONTROL, &TakeOver(CONTROL, None), Bytes::new(), PATIENCE).await?;
        record(node, CONTROL, vec![JournalEntry::Owner]).await?;
    }
    if !without_journal {
        let done = if is_drill { "delivers webhooks from here on, but " } else { "" };
        return rejected(format!(
            "this cluster {done}could not reach the store, so give the order again later. If status \
             says that tokens or reads wait for the store, they still do. --without-journal ends \
             that, and brings back the vehicles and tokens whose erasure or revocation only the \
             store has: {fault}"
        ));
    }
    let forgo = async |group| node.ask(group, &ForgoStore(group)).await;
    let waited = try_join_all((0..view.topology.groups.len() as GroupId).map(forgo)).await;
    if is_drill {
        return rejected(format!(
            "this cluster delivers webhooks from here on, but could not take over the objects, \
             so give the order again later. Until the store answers, vehicles and tokens whose \
             erasure or revocation only it has are back: {fault}"
        ));
    }
    let logs = waited?;
    if !logs.iter().any(|it| it.has_waited) {
        return Err(fault);
    }
    if logs.iter().all(|it| it.is_owner) {
        return Ok(());
    }
    rejected(format!(
        "this cluster no longer waits for the store, but could not take over the objects, so give \
         the order again later: {fault}"
    ))
}

fn store(node: &HistoryNode) -> Result<&RemoteStore> {
    let missing = || unavailable(format!("{} has no history_store set", node.config.address));
    node.env.remote.as_ref().ok_or_else(missing)
}

async fn read_leases(
    node: &HistoryNode,
    timelines: impl Iterator<Item = Timeline>,
) -> Result<Leases> {
    let mut leases = Leases::new();
    for timeline in Vec::from_iter(timelines) {
        leases.insert(timeline, read_lease(&*store(node)?.objects, timeline).await?);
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
        let Some(stored) = Stored::of(node, self.0)? else {
            if history.state.lock().has_objects() {
                let address = &node.config.address;
                rejected(format!(
                    "some history is in an object store, but {address} has no history_store set"
                ))?;
            }
            return Ok(Vec::new());
        };
        let journal = stored.list().await?;
        Ok(authors(&history.catalog().lineage, &journal, stored.own).into_iter().collect())
    }
}

/// Asks a log's leader which objects it would delete as the owner of these timelines' own, without being
/// sure that it has what they hold. The reply has their keys and sizes.
#[derive(Serialize, Deserialize)]
pub struct FindLastCopies(GroupId, BTreeSet<Timeline>);

impl Call for FindLastCopies {
    type Reply = Vec<(String, u64)>;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Self::Reply> {
        let Self(group, rivals) = self;
        let replica = &*node.replica(group).ok_or(Fault::Elsewhere(None))?;
        let history = &*node.of(group)?;
        replica.read_barrier().await?;
        let heir = Heir { node, history, replica };
        heir.catch_up().await?;
        if rivals.is_empty() {
            return Ok(Vec::new());
        }
        let store = store(node)?;
        // What it does not list by the takeover is deleted, rewritten objects too.
        heir.inherit().await?;
        let (catalog, has_lost) = {
            let state = history.state.lock();
            (state.catalog.clone(), !state.lost.is_empty())
        };
        let kept = catalog.segments.iter().map(Segment::file_name).collect();
        let Survey { mut strays, missing } =
            survey(node, (store, group), (&catalog, &kept), &rivals).await?;
        // A segment that it has struck off may have gone into one that it has lost since. Or it may have
        // expired, by a retention that the rival has lengthened.
        let charter = node.known_charter()?;
        let has_expired =
            expired_ms(node, history).await? > charter.settings.start_of(charter.first_slice);
        let is_whole = missing.is_empty() && !has_lost && !has_expired;
        strays.retain(|(uploader, it)| {
            rivals.contains(uploader) && !(is_whole && catalog.has_shared(*uploader, file_name(it)))
        });
        Ok(strays.into_iter().map(|(_, it)| (it.location.to_string(), it.size)).collect())
    }
}

/// Tells a log's leader that these leases have stood still. There are none if the store was not reached.
#[derive(Serialize, Deserialize)]
pub struct TakeOver(GroupId, Option<Leases>);

impl Call for TakeOver {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let (group, lacks_store, leases) = (self.0, self.1.is_none(), self.1.unwrap_or_default());
        let replica = &*node.replica(group).ok_or(Fault::Elsewhere(None))?;
        let heir = Heir { node, history: &*node.of(group)?, replica };
        replica.read_barrier().await?;
        // An owner goes by fewer timelines than a drill.
        heir.catch_up().await?;
        if let Some(stored) = Stored::of(node, group)?.filter(|_| !leases.is_empty()) {
            for rival in leases.keys() {
                stored.add(*rival, JournalEntry::Fenced).await?;
            }
            stored.add(stored.own, JournalEntry::Owner).await?;
            stored.lift_fence().await?;
        }
        if group == CONTROL && gains_readers(&heir.history.catalog().lineage, &leases) {
            let id = xxh3_64(&encode(&(node.view()?.cluster, &leases)));
            node.ask(CONTROL, &BeginEpoch { id, cause: EpochCause::TakeOver }).await?;
        }
        heir.edit(|catalog| {
            // Only the store's answer or the operator's word ends a wait for it.
            let mut unheard = catalog.lineage.unheard.clone();
            unheard.retain(|_, bound_ms| *bound_ms == AWAITS_STORE && lacks_store);
            Some(Edit::Lineage(Lineage {
                taken: Some(leases.clone()),
                unheard,
                has_left_fixes: false,
                ..catalog.lineage.clone()
            }))
        })
        .await
    }
}

/// Whether another cluster may have served the readers until this takeover, which found these `leases`.
fn gains_readers(lineage: &Lineage, leases: &Leases) -> bool {
    match &lineage.taken {
        None => lineage.is_drill() || !leases.is_empty(),
        // An earlier one that could not reach the store has no leases, and has told the readers.
        Some(earlier) => !earlier.is_empty() && !leases.is_empty() && earlier != leases,
    }
}

/// Fails if another timeline has taken over, or if one of those with these `leases` has run again.
async fn require_ownership(node: &HistoryNode, stored: &Stored<'_>, leases: &Leases) -> Result<()> {
    if stored.is_fenced().await? {
        return Err(unavailable(FENCED));
    }
    find_running(node, leases).await?.map_or(Ok(()), |rival| Err(has_returned(rival)))
}

fn has_returned(rival: Timeline) -> Fault {
    unavailable(format!(
        "the cluster {rival:016x} has run since this one took over its objects, so none is \
         deleted. Stop it, and give `convoy admin take-over` again"
    ))
}

/// Has the control log's leader tell of a rival that runs again, though there is nothing to delete.
pub(super) async fn watch_rivals(node: &HistoryNode, history: &History, replica: &Replica) {
    if history.group != CONTROL {
        return;
    }
    let (mut watched, mut due) = (None, Instant::now());
    loop {
        let taken = history.catalog().lineage.taken.clone().filter(|_| replica.state().leading);
        if taken != watched {
            (watched, due) = (taken, Instant::now());
            history.note_trouble(Job::Rivals, None);
        }
        if let Some(leases) = watched.as_ref().filter(|_| due <= Instant::now()) {
            // Other jobs tell of a store that does not answer.
            let read = read_leases(node, leases.clone().into_keys());
            if let Ok(Ok(now)) = timeout(RENEWAL_PAUSE, read).await {
                // A lease that is gone stops deletions, but shows no run.
                let rival = leases.keys().find(|it| now[it].is_some() && now[it] != leases[it]);
                history.note_trouble(Job::Rivals, rival.map(|it| has_returned(*it).to_string()));
            }
            due = Instant::now() + RENEWAL_PAUSE;
        }
        node.next_tick(INTERVAL).await;
    }
}

/// Deletes an object, if this timeline still is the only owner.
pub(super) async fn delete(
    node: &HistoryNode,
    stored: &Stored<'_>,
    leases: &Leases,
    path: &Path,
) -> Result<()> {
    require_ownership(node, stored, leases).await?;
    ask(stored.objects, path, stored.objects.delete(path)).await.map(drop)
}

/// How far a log's retention has come.
async fn expired_ms(node: &HistoryNode, history: &History) -> Result<Millis> {
    let keep_from_ms = history.log.keep_from_ms(&node.known_charter()?.settings).await;
    // After a start, the log's own is unknown until its next checkpoint.
    Ok(keep_from_ms.max(history.log.expired_ms().await))
}

/// Must come before a leader deletes objects that its `catalog` no longer lists.
pub(super) async fn announce_deletion(
    node: &HistoryNode,
    history: &History,
    catalog: &Catalog,
) -> Result<()> {
    let stored = Stored::of(node, history.group)?.expect("the objects are in a store");
    require_ownership(node, &stored, &catalog.lineage.taken.clone().unwrap_or_default()).await?;
    // A restore that reads the rewritten objects must find the erasures too.
    if history.state.lock().journaled < catalog.erased.len() {
        return Err(unavailable(
            "the store lacks an erasure; check the coordinator's history_store",
        ));
    }
    let keep_from_ms = expired_ms(node, history).await?;
    let statement = Statement::new(keep_from_ms, catalog.clone(), catalog.lineage.clone());
    stored.state(stored.own, statement).await
}
