//! Where a log's journal is kept: beside each node's `data/`, and in the object store.
//!
//! The catalog records every erasure, and the journal is a copy of that record which a restore does
//! not take back. The control log's has the revoked tokens.
//! [`super::lineage`] reads it. `journal/erasure-outlasts-a-restore.md` gives the reasons.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{Catalog, Journal, JournalEntry, Revocation, Statement, Timeline};
use convoy_replica::GroupId;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::ObjectStore;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::HistoryNode;
use super::bucket::{ask, is_listed, require};
use super::read::{HEAD_START, holders};
use super::remote::INTERVAL;
use super::resume::{ASKED_AT_ONCE, ask_each};
use super::{History, Job};
use crate::codec::{decode_stored, encode};
use crate::rpc::{Call, Result, Tagged, unavailable};
use crate::topology::CONTROL;

const ROOT: &str = "journal";
const STATEMENT_VERSION: u8 = 1;
/// How often each copy of the control log shows in the store that its cluster runs.
pub(super) const RENEWAL_PAUSE: Duration = Duration::from_secs(10);

/// The timeline that this node's cluster was founded as, which all its restores know.
pub(super) fn founded_as(node: &HistoryNode) -> Result<Timeline> {
    Timeline::from_str_radix(&node.known_charter()?.cluster, 16).map_err(unavailable)
}

/// It goes by the log's role, since a shard may have had another log at the time of a backup.
fn folder(node: &HistoryNode, group: GroupId) -> Result<String> {
    Ok(format!("{ROOT}/{:016x}-{}", founded_as(node)?, node.view()?.topology.name(group)))
}

async fn write_on_disk(
    node: &HistoryNode,
    group: GroupId,
    entries: Vec<JournalEntry>,
) -> Result<()> {
    let own = node.view()?.cluster;
    add_to_disk(node, group, entries.into_iter().map(|it| (own, it)).collect()).await
}

async fn add_to_disk(
    node: &HistoryNode,
    group: GroupId,
    entries: Vec<(Timeline, JournalEntry)>,
) -> Result<()> {
    let folder = folder(node, group)?;
    let write = node.env.disk.run(move |disk| {
        [ROOT, &folder].into_iter().try_for_each(|path| disk.create_folder(path))?;
        let present = disk.list(&folder)?;
        for (timeline, entry) in entries {
            let name = entry.file_name(timeline);
            if present.binary_search(&name).is_err() {
                if let JournalEntry::Since(_) = entry {
                    disk.sync_folder(&folder)?;
                }
                match disk.create(&format!("{folder}/{name}")) {
                    // Several logs may write the same entry at once.
                    Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                    file => file?.sync()?,
                }
            }
        }
        disk.sync_folder(&folder)
    });
    write.await.map_err(|it: io::Error| unavailable(format!("cannot write to {ROOT}/: {it}")))
}

/// What each copy of a log does for the journal. Only shards have erasures.
pub(super) async fn keep(node: &HistoryNode, history: &History) {
    if history.group == CONTROL {
        tokio::join!(renew_lease(node), copy_revocations(node, history));
    } else if history.is_shard(node).is_ok_and(|is_shard| is_shard) {
        mirror_on_disk(node, history).await;
    }
}

/// No log has the revocations, so a disk that is new or was down takes them from each member's journal.
async fn copy_revocations(node: &HistoryNode, history: &History) {
    let mut heard = BTreeSet::new();
    loop {
        if let (Ok(view), Ok(holders), Ok(_)) =
            (node.view(), holders(node, CONTROL), node.known_charter())
        {
            let members = view.topology.by_address().into_keys();
            let left = members.filter(|at| !heard.contains(*at) && !node.is_down(at));
            let some = Vec::from_iter(left.take(ASKED_AT_ONCE).cloned());
            let (disks, journals): (BTreeSet<_>, Vec<_>) =
                ask_each(node, &some, &ReadJournal(CONTROL)).await.into_iter().unzip();
            let mut news = Journal::from_iter(journals.into_iter().flatten());
            news.retain(|(_, it)| matches!(it, JournalEntry::Revoked(_) | JournalEntry::Owner));
            let has_most = |it: &BTreeSet<_>| {
                2 * holders.iter().filter(|at| it.contains(*at)).count() > holders.len()
            };
            let all = &heard | &disks;
            let vouch = (has_most(&all) && !has_most(&heard))
                .then_some((view.cluster, JournalEntry::Since(0)));
            if !disks.is_empty() {
                let entries = news.into_iter().chain(vouch).collect();
                let outcome = add_to_disk(node, CONTROL, entries).await.map(|()| heard = all);
                history.note_trouble(Job::DiskJournal, outcome.err().map(|it| it.to_string()));
            }
        }
        node.next_tick(INTERVAL).await;
    }
}

/// Keeps the journal on this disk up with the catalog.
async fn mirror_on_disk(node: &HistoryNode, history: &History) {
    let mut written = None;
    loop {
        let catalog = history.catalog();
        // Release 0.6.0 told no disk of a takeover. A shard without ancestors has had none.
        let is_owner = catalog.lineage.taken.is_some() && !catalog.lineage.ancestors.is_empty();
        let due = Some((catalog.erased.len(), catalog.tombstones.unnamed_before_ms, is_owner));
        if written != due && history.require_replayed(node).is_ok() {
            let entries = catalog.journal_entries().collect();
            let mut outcome = write_on_disk(node, history.group, entries).await;
            if is_owner && outcome.is_ok() {
                outcome = write_on_disk(node, CONTROL, vec![JournalEntry::Owner]).await;
            }
            written = due.filter(|_| outcome.is_ok());
            history.note_trouble(Job::DiskJournal, outcome.err().map(|it| it.to_string()));
        }
        node.next_tick(if written.is_some() { INTERVAL } else { INTERVAL / 10 }).await;
    }
}

/// A node that is leaving will hear of no later erasure, so its journal must not vouch for a log that it
/// gives up, in any timeline: an owner's erasures bind the restores of its ancestors too. Only holding that
/// log again makes it vouch for its own.
pub async fn stop_vouching(node: &HistoryNode, group: GroupId) -> io::Result<()> {
    let Ok(folder) = folder(node, group) else { return Ok(()) };
    let vouches =
        |name: &String| matches!(JournalEntry::parse(name), Some((_, JournalEntry::Since(_))));
    let remove = node.env.disk.run(move |disk| {
        disk.list(&folder)?.into_iter().filter(vouches).try_for_each(|name| {
            disk.remove(&format!("{folder}/{name}"))?;
            disk.sync_folder(&folder)
        })
    });
    remove.await
}

/// Writes an entry in the store, if that answers soon. Otherwise the log's leader does so later.
pub async fn try_to_store(node: &HistoryNode, group: GroupId, entry: JournalEntry) {
    if let Ok(Some(stored)) = Stored::of(node, group) {
        timeout(HEAD_START, stored.add(stored.own, entry)).await.ok();
    }
}

/// Has a node write an entry in its journal, whether or not it holds the log.
#[derive(Serialize, Deserialize)]
pub struct NoteEntry(GroupId, JournalEntry);

impl Call for NoteEntry {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        write_on_disk(node, self.0, vec![self.1]).await
    }
}

/// Has a node write revocations in its journal, and delete those of tokens that have expired.
#[derive(Serialize, Deserialize)]
pub struct NoteRevocations {
    revoked: Vec<Revocation>,
    passed_ms: Millis,
}

impl Call for NoteRevocations {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let Self { revoked, passed_ms } = self;
        write_on_disk(node, CONTROL, revoked.into_iter().map(JournalEntry::Revoked).collect())
            .await?;
        if let Ok(history) = node.of(CONTROL) {
            let revocations = &mut history.state.lock().revocations;
            *revocations = (revocations.0 + 1, passed_ms);
        }
        let folder = folder(node, CONTROL)?;
        let prune = node.env.disk.run(move |disk| {
            let is_spent = |name: &&String| {
                JournalEntry::parse(name).is_some_and(|it| it.1.is_spent_at(passed_ms))
            };
            let names = disk.list(&folder)?;
            names.iter().filter(is_spent).try_for_each(|it| disk.remove(&format!("{folder}/{it}")))
        });
        // What is left goes with the next revocation.
        prune.await.ok();
        Ok(())
    }
}

pub async fn spread(node: &HistoryNode, group: GroupId, entry: JournalEntry) -> Result<()> {
    tell_all(node, group, &NoteEntry(group, entry)).await
}

pub async fn spread_revocations(
    node: &HistoryNode,
    revoked: Vec<Revocation>,
    passed_ms: Millis,
) -> Result<()> {
    tell_all(node, CONTROL, &NoteRevocations { revoked, passed_ms }).await
}

/// Tells every node, since an old backup may give the log to any. Most of its holders must answer.
async fn tell_all(node: &HistoryNode, group: GroupId, call: &(impl Tagged + Sync)) -> Result<()> {
    let view = node.view()?;
    let tell = async |at: &String| {
        let answer = timeout(HEAD_START, node.call(at, call, Bytes::new())).await;
        matches!(answer, Ok(Ok(_))).then(|| at.clone())
    };
    let addresses = Vec::from_iter(view.topology.by_address().into_keys());
    let told =
        Vec::from_iter(join_all(addresses.into_iter().map(tell)).await.into_iter().flatten());
    let holders = holders(node, group)?;
    if 2 * holders.iter().filter(|at| told.contains(at)).count() <= holders.len() {
        return Err(unavailable("the order has begun, but too few nodes have it in their journal"));
    }
    Ok(())
}

/// Asks for a log's journals on a node's disk.
#[derive(Serialize, Deserialize)]
pub struct ReadJournal(pub(super) GroupId);

impl Call for ReadJournal {
    type Reply = Journal;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Journal> {
        let folder = folder(node, self.0)?;
        let names = node.env.disk.run(move |disk| disk.list(&folder)).await.map_err(unavailable)?;
        Ok(names.iter().filter_map(|name| JournalEntry::parse(name)).collect())
    }
}

/// A log's journals in the object store.
pub(super) struct Stored<'a> {
    pub(super) objects: &'a dyn ObjectStore,
    folder: Path,
    pub(super) own: Timeline,
}

impl<'a> Stored<'a> {
    /// `None` on a node without a store.
    pub(super) fn of(node: &'a HistoryNode, group: GroupId) -> Result<Option<Self>> {
        let (folder, own) = (folder(node, group)?.into(), node.view()?.cluster);
        Ok(node.env.remote.as_ref().map(|store| Self { objects: &*store.objects, folder, own }))
    }

    fn path(&self, timeline: Timeline, entry: JournalEntry) -> Path {
        self.folder.child(entry.file_name(timeline))
    }

    pub(super) async fn list(&self) -> Result<Journal> {
        let all: Vec<_> = require(self.objects.list(Some(&self.folder)).try_collect()).await?;
        Ok(all.iter().filter_map(|it| JournalEntry::parse(it.location.filename()?)).collect())
    }

    pub(super) async fn add(&self, timeline: Timeline, entry: JournalEntry) -> Result<()> {
        require(self.objects.put(&self.path(timeline, entry), Bytes::new().into())).await.map(drop)
    }

    pub(super) async fn is_fenced(&self) -> Result<bool> {
        is_listed(self.objects, &self.path(self.own, JournalEntry::Fenced)).await
    }

    pub(super) async fn lift_fence(&self) -> Result<()> {
        self.remove(JournalEntry::Fenced).await
    }

    async fn remove(&self, entry: JournalEntry) -> Result<()> {
        let path = self.path(self.own, entry);
        ask(self.objects, &path, self.objects.delete(&path)).await.map(drop)
    }

    /// Adds what the catalog has recorded, and the `journal` lacks.
    pub(super) async fn mirror(&self, catalog: &Catalog, journal: &Journal) -> Result<()> {
        for entry in catalog.journal_entries().filter(|it| !journal.contains(&(self.own, *it))) {
            self.add(self.own, entry).await?;
        }
        Ok(())
    }

    /// Adds the revocations on this disk, earlier timelines' too, that the control log's `journal` lacks, and deletes spent ones.
    pub(super) async fn mirror_revocations(
        &self,
        node: &HistoryNode,
        journal: &Journal,
        passed_ms: Millis,
    ) -> Result<()> {
        let on_disk = ReadJournal(CONTROL).serve(&node.shared(), Bytes::new()).await?;
        for &(timeline, entry) in on_disk.difference(journal) {
            if let JournalEntry::Revoked(_) = entry {
                self.add(timeline, entry).await?;
            }
        }
        for &(timeline, entry) in journal {
            if timeline == self.own && entry.is_spent_at(passed_ms) {
                self.remove(entry).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn state(&self, author: Timeline, statement: &Statement) -> Result<()> {
        let content = encode(&(STATEMENT_VERSION, statement));
        let bytes = [&xxh3_64(&content).to_le_bytes()[..], &content].concat();
        let path = self.path(author, JournalEntry::Statement);
        require(self.objects.put(&path, bytes.into())).await.map(drop)
    }

    /// Release 0.6.0 left the IDs of erased vehicles in its statements.
    pub(super) async fn strike_names(&self, author: Timeline) -> Result<()> {
        match self.statement_of(author).await? {
            Some(Statement { keep_from_ms, catalog, lineage }) if !catalog.erasures.is_empty() => {
                self.state(author, &Statement::new(keep_from_ms, catalog, lineage)).await
            }
            _ => Ok(()),
        }
    }

    /// A damaged statement explains nothing.
    pub(super) async fn statement_of(&self, author: Timeline) -> Result<Option<Statement>> {
        let bytes = get(self.objects, &self.path(author, JournalEntry::Statement)).await?;
        let parts = bytes.as_ref().and_then(|bytes| bytes.split_first_chunk());
        let sound = parts.filter(|(sum, content)| u64::from_le_bytes(**sum) == xxh3_64(content));
        Ok(sound.and_then(|(_, content)| decode_stored(STATEMENT_VERSION, content).ok()))
    }
}

async fn get(objects: &dyn ObjectStore, path: &Path) -> Result<Option<Bytes>> {
    ask(objects, path, async { objects.get(path).await?.bytes().await }).await
}

fn lease_path(timeline: Timeline) -> Path {
    format!("{ROOT}/leases/{timeline:016x}").into()
}

/// A number that changes for as long as a timeline runs, so that no clocks need be compared.
pub(super) async fn read_lease(
    objects: &dyn ObjectStore,
    timeline: Timeline,
) -> Result<Option<u64>> {
    Ok(get(objects, &lease_path(timeline)).await?.map(|bytes| xxh3_64(&bytes)))
}

/// It needs no leader, so a cluster that has lost its majority still counts as running.
async fn renew_lease(node: &HistoryNode) {
    let (Some(store), Some(own)) = (&node.env.remote, node.cluster_id()) else { return };
    for count in 0_u64.. {
        let lease = format!("{:016x} {count}\n", node.env.fresh_id);
        if let Err(fault) = require(store.objects.put(&lease_path(own), lease.into())).await {
            tracing::debug!(%fault, "cannot renew the lease");
        }
        sleep(RENEWAL_PAUSE).await;
    }
}
