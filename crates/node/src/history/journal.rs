//! Where the journal is kept: beside each node's `data/`, and in the object store.
//!
//! It has the erasures and revocations, which a restore must not take back. The [`super::keeper`] copies
//! them between these places. `journal/erasure-outlasts-a-restore.md` gives the reasons.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::Millis;
use convoy_history::{Journal, JournalEntry, Note, Notes, Statement, Timeline};
use convoy_net::Address;
use convoy_replica::{Disk, GroupId};
use convoy_service::Charter;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::bucket::{ask, is_listed, require};
use super::other_stores::OtherStore;
use super::read::HEAD_START;
use super::{History, HistoryNode, statement};
use crate::rpc::{Call, Fault, Result, Tagged, unavailable};
use crate::topology::{CONTROL, Standing};

const ROOT: &str = "journal";
/// An entry is an object of its own, and one order may revoke thousands of tokens.
pub(super) const PUTS_AT_ONCE: usize = 64;
/// How often each copy of the control log shows in the store that its cluster runs.
pub(super) const RENEWAL_PAUSE: Duration = Duration::from_secs(10);

/// The timeline that this node's cluster was founded as, which all its restores know.
pub(super) fn founded_as(node: &HistoryNode) -> Result<Timeline> {
    Timeline::from_str_radix(&node.known_charter()?.cluster, 16).map_err(unavailable)
}

/// The name of each log's folder begins with this.
fn prefix(node: &HistoryNode) -> Result<String> {
    Ok(format!("{ROOT}/{:016x}-", founded_as(node)?))
}

fn folder(node: &HistoryNode, group: GroupId) -> Result<String> {
    Ok(prefix(node)? + &node.view()?.topology.name(group))
}

/// Where a copy of the journal lies.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Place {
    Disk(Address),
    /// The coordinator's own.
    Store,
    OtherStore(OtherStore),
}

/// What a place has.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub(super) notes: Notes,
    /// For a disk, its node's `history_store`.
    pub(super) store_url: Option<String>,
}

impl Place {
    pub(super) fn store(node: &HistoryNode) -> Option<Self> {
        node.env.remote.as_ref().map(|_| Self::Store)
    }

    pub(super) fn is_down(&self, node: &HistoryNode) -> bool {
        matches!(self, Self::Disk(address) if node.is_down(address))
    }

    pub(super) async fn read(&self, node: &HistoryNode) -> Result<Contents> {
        let notes = match self {
            Self::Disk(address) => return call_soon(node, address, &ReadJournal).await,
            Self::Store => read_store(node).await?,
            Self::OtherStore(store) => store.read(node).await?,
        };
        Ok(Contents { notes, store_url: None })
    }

    /// Adds notes durably, those that vouch last. The store tells its `progress`. A disk also deletes the
    /// revocations of tokens that expired before `passed_ms`.
    pub(super) async fn write(
        &self,
        node: &HistoryNode,
        notes: Notes,
        passed_ms: Millis,
        progress: &Notify,
    ) -> Result<()> {
        match self {
            Self::Disk(address) => {
                call_soon(node, address, &WriteJournal { notes, passed_ms }).await
            }
            Self::Store => write_store(node, notes, progress).await,
            Self::OtherStore(store) => store.write(node, notes, progress).await,
        }
    }
}

pub(super) async fn read_store(node: &HistoryNode) -> Result<Notes> {
    let (objects, prefix) = (objects(node), prefix(node)?);
    let all: Vec<_> = require(objects.list(Some(&ROOT.into())).try_collect()).await?;
    Ok(all.iter().filter_map(|it| Note::parse(&prefix, it.location.as_ref())).collect())
}

pub(super) async fn write_store(node: &HistoryNode, notes: Notes, progress: &Notify) -> Result<()> {
    let (objects, prefix) = (objects(node), prefix(node)?);
    let put = |path: Path| async move {
        require(objects.put(&path, Bytes::new().into())).await?;
        progress.notify_waiters();
        Result::Ok(())
    };
    for vouches in [false, true] {
        let some = notes.iter().filter(|it| it.vouches() == vouches);
        let paths = Vec::from_iter(some.map(|it| Path::from(it.path(&prefix))));
        let puts = stream::iter(paths).map(put).buffer_unordered(PUTS_AT_ONCE);
        puts.try_collect::<()>().await?;
    }
    Ok(())
}

fn objects(node: &HistoryNode) -> &dyn ObjectStore {
    &*node.env.remote.as_ref().expect("only a node with a store has it as a place").objects
}

async fn call_soon<C: Tagged>(node: &HistoryNode, address: &str, call: &C) -> Result<C::Reply> {
    let answer = timeout(HEAD_START, node.call(address, call, Bytes::new())).await;
    answer.map_err(|_| Fault::Unreachable(address.into()))?
}

/// Asks for the journal on a node's disk.
#[derive(Serialize, Deserialize)]
pub struct ReadJournal;

impl Call for ReadJournal {
    type Reply = Contents;

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<Contents> {
        let prefix = prefix(node)?;
        let read = node.env.disk.run(move |disk| {
            let mut notes = Notes::new();
            let folders = disk.list(ROOT)?.into_iter().map(|name| format!("{ROOT}/{name}"));
            for folder in folders.filter(|it| it.starts_with(&prefix)) {
                let paths = disk.list(&folder)?.into_iter().map(|it| format!("{folder}/{it}"));
                notes.extend(paths.filter_map(|path| Note::parse(&prefix, &path)));
            }
            Ok(notes)
        });
        let notes = read.await.map_err(|error| disk_failure(node, error))?;
        Ok(Contents { notes, store_url: node.env.remote.as_ref().map(|it| it.url.clone()) })
    }
}

/// Has a node add to its journal, whichever logs it holds.
#[derive(Serialize, Deserialize)]
pub struct WriteJournal {
    notes: Notes,
    passed_ms: Millis,
}

impl Call for WriteJournal {
    type Reply = ();

    async fn serve(self, node: &Arc<HistoryNode>, _: Bytes) -> Result<()> {
        let (prefix, standing) =
            (prefix(node)?, node.view()?.topology.nodes.get(&node.id).map(|it| it.standing));
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for note in self.notes {
            if standing == Some(Standing::Active) || !note.vouches() {
                folders.entry(format!("{prefix}{}", note.log)).or_default().push(note);
            }
        }
        let write = node.env.disk.run(move |disk| {
            folders
                .iter()
                .try_for_each(|(it, notes)| add_to_folder(disk, it, notes, self.passed_ms))
        });
        write.await.map_err(|error| disk_failure(node, error))
    }
}

/// An entry is nothing but a name in its folder, so one sync of that serves any number of them.
fn add_to_folder(
    disk: &dyn Disk,
    folder: &str,
    notes: &[Note],
    passed_ms: Millis,
) -> io::Result<()> {
    [ROOT, folder].into_iter().try_for_each(|path| disk.create_folder(path))?;
    let present = disk.list(folder)?;
    for name in &present {
        if JournalEntry::parse(name).is_some_and(|(_, entry)| entry.is_spent_at(passed_ms)) {
            disk.remove(&format!("{folder}/{name}"))?;
        }
    }
    let (vouching, orders): (Vec<_>, Vec<_>) = notes.iter().partition(|it| it.vouches());
    for some in [orders, vouching].into_iter().filter(|it| !it.is_empty()) {
        let names = some.iter().map(|it| it.entry.file_name(it.timeline));
        for name in names.filter(|it| present.binary_search(it).is_err()) {
            match disk.create(&format!("{folder}/{name}")) {
                // Two calls may bring the same entry at once.
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                file => drop(file?),
            }
        }
        disk.sync_folder(folder)?;
    }
    Ok(())
}

fn disk_failure(node: &HistoryNode, error: io::Error) -> Fault {
    unavailable(format!("{} cannot use {ROOT}/: {error}", node.config.address))
}

/// A node that is leaving will hear of no later erasure, so its journal must not vouch for a log that it
/// gives up, in any timeline: an owner's erasures bind the restores of its ancestors too.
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

/// A log's journals in the object store.
pub(super) struct Stored<'a> {
    pub(super) objects: &'a dyn ObjectStore,
    folder: Path,
    pub(super) own: Timeline,
    charter: Arc<Charter>,
}

impl<'a> Stored<'a> {
    /// `None` on a node without a store.
    pub(super) fn of(node: &'a HistoryNode, group: GroupId) -> Result<Option<Self>> {
        let (folder, own) = (folder(node, group)?.into(), node.view()?.cluster);
        let (store, charter) = (node.env.remote.as_ref(), node.known_charter()?);
        Ok(store.map(|store| Self { objects: &*store.objects, folder, own, charter }))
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

    /// Deletes this timeline's revocations of tokens that have expired.
    pub(super) async fn prune(&self, journal: &Journal, passed_ms: Millis) -> Result<()> {
        for &(timeline, entry) in journal {
            if timeline == self.own && entry.is_spent_at(passed_ms) {
                self.remove(entry).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn state(&self, author: Timeline, statement: Statement) -> Result<()> {
        let bytes = statement::store(statement, &self.charter);
        let path = self.path(author, JournalEntry::Statement);
        require(self.objects.put(&path, bytes.into())).await.map(drop)
    }

    /// Release 0.6.0 left the IDs of erased vehicles in its statements.
    pub(super) async fn strike_names(&self, author: Timeline) -> Result<()> {
        match self.statement_of(author).await? {
            Some(Statement { keep_from_ms, catalog, lineage }) if !catalog.erasures.is_empty() => {
                self.state(author, Statement::new(keep_from_ms, catalog, lineage)).await
            }
            _ => Ok(()),
        }
    }

    pub(super) async fn statement_of(&self, author: Timeline) -> Result<Option<Statement>> {
        let path = self.path(author, JournalEntry::Statement);
        let Some(bytes) = get(self.objects, &path).await? else { return Ok(None) };
        statement::load(&bytes).map_err(|error| unavailable(format!("cannot read {path}: {error}")))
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
pub(super) async fn renew_lease(node: &HistoryNode, history: &History) {
    let (Some(store), Some(own), CONTROL) = (&node.env.remote, node.cluster_id(), history.group)
    else {
        return;
    };
    for count in 0_u64.. {
        let lease = format!("{:016x} {count}\n", node.env.fresh_id);
        if let Err(fault) = require(store.objects.put(&lease_path(own), lease.into())).await {
            tracing::debug!(%fault, "cannot renew the lease");
        }
        sleep(RENEWAL_PAUSE).await;
    }
}
