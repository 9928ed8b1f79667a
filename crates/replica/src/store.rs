//! A node's folder, and the identity that goes with it.
//!
//! ```text
//! data/identity       the node's ID and notes
//! data/wal/           the log, and up to two spare files for it
//! data/group-G-L/     group G's checkpoint and archive files, in its life L
//! damaged-ID/         what `data` held when it was found damaged, and the node became ID
//! backups/NAME/data/  what `data` held at a backup
//! ```
//!
//! An ID stands for the promises made under it. If the identity, the log or a checkpoint's state
//! cannot be read in full, those promises may be lost, so the node starts afresh under a new ID.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::offload;
use crate::entry::{LogId, Membership};
use crate::failure::Failure;
use crate::files::{Losses, Room};
use crate::incarnations::{self, Incarnations};
use crate::manifest::Manifest;
use crate::sealed::{self, damage, is_damage};
use crate::turns::Turns;
use crate::wal::Wal;
use crate::{Disk, GroupId, Members, NodeId};

pub(crate) const DATA: &str = "data";
pub(crate) const IDENTITY: &str = "identity";
/// Marks a folder that is being made, so that the lack of an identity does not pass for damage.
const UNFINISHED: &str = "unfinished";
const DAMAGED: &str = "damaged-";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    node: NodeId,
    pub notes: BTreeMap<String, Vec<u8>>,
}

type Manifests = BTreeMap<GroupId, Arc<Manifest>>;

/// What one disk knows about a group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    pub term: u64,
    pub last: LogId,
    pub membership: Membership,
    /// The index of the entry that set it, or 0 if the checkpoint covers that.
    pub membership_index: u64,
    /// The last entry of a log that was discarded.
    pub forgotten: LogId,
}

pub struct Store {
    opened: Instant,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) failure: Failure,
    pub(crate) wal: Arc<Wal>,
    node: NodeId,
    fresh_id: NodeId,
    lives: AtomicU64,
    pub(crate) incarnations: Incarnations,
    identity: Arc<Mutex<Identity>>,
    saving_identity: Arc<tokio::sync::Mutex<()>>,
    manifests: Mutex<Manifests>,
    /// Who holds each group now, as far as the node has been told.
    pub(crate) holders: Mutex<BTreeMap<GroupId, Members>>,
    pub(crate) losses: Losses,
    pub(crate) room: Room,
    /// For fetching the blobs of snapshots, and for installing those.
    pub(crate) fetches: Turns,
    pub(crate) installs: Turns,
    /// For checking files, which all copies begin at the same instant.
    pub(crate) scrubs: Turns,
    pub(crate) growth: AtomicI64,
    lock: Mutex<Option<Box<dyn Any + Send + Sync>>>,
}

impl Store {
    /// Locks the folder and reads it, blocking meanwhile. An empty or damaged folder durably gets
    /// `fresh_id`, which must never have been used before.
    pub fn open(disk: Arc<dyn Disk>, fresh_id: NodeId) -> io::Result<Self> {
        let lock = disk.lock()?;
        let failure = Failure::default();
        let (identity, wal, manifests) = match load(&disk, &failure) {
            Err(error) if is_damage(&error) => {
                let names = disk.list(DATA)?;
                let has = |name| names.iter().any(|it| it == name);
                if has(UNFINISHED) && !has(IDENTITY) {
                    disk.remove(crate::wal::FOLDER)?;
                } else if !names.is_empty() {
                    let folder = format!("{DAMAGED}{fresh_id}");
                    tracing::error!(%error, folder, "data set aside; starting as a new node");
                    disk.rename(DATA, &folder)?;
                }
                disk.create_folder(DATA)?;
                disk.create(&format!("{DATA}/{UNFINISHED}"))?;
                disk.sync_folder(DATA)?;
                let wal = Wal::create(disk.clone(), fresh_id, failure.clone())?;
                let identity = Identity { node: fresh_id, notes: BTreeMap::new() };
                sealed::save(&*disk, DATA, IDENTITY, &identity)?;
                (identity, wal, Manifests::new())
            }
            other => other?,
        };
        disk.remove(&format!("{DATA}/{UNFINISHED}"))?;
        disk.sync_folder(DATA)?;
        Ok(Self {
            opened: Instant::now(),
            disk,
            failure,
            wal,
            node: identity.node,
            fresh_id,
            lives: AtomicU64::new(0),
            incarnations: Incarnations::load(identity.notes.get(incarnations::NOTE))?,
            identity: Arc::new(Mutex::new(identity)),
            saving_identity: Arc::default(),
            manifests: Mutex::new(manifests),
            holders: Mutex::default(),
            losses: Losses::default(),
            room: Room::default(),
            fetches: Turns::default(),
            installs: Turns::default(),
            scrubs: Turns::default(),
            growth: AtomicI64::new(0),
            lock: Mutex::new(Some(lock)),
        })
    }

    pub fn node_id(&self) -> NodeId {
        self.node
    }

    /// When a duty with this period is next due. All count from one instant, and so share their wake-ups.
    pub fn next_multiple(&self, period: Duration) -> Instant {
        convoy_net::next_multiple(self.opened, period)
    }

    /// The bytes of archive files that this node's checkpoints have added since the start, less those
    /// that they have removed and not handed over. Copies that move here or away do not count.
    pub fn growth_bytes(&self) -> i64 {
        self.growth.load(Ordering::Relaxed)
    }

    /// The folders that hold data which was found damaged.
    pub async fn set_aside(&self) -> io::Result<Vec<String>> {
        offload(&self.disk, set_aside).await
    }

    pub(crate) fn identity(&self) -> Identity {
        self.identity.lock().clone()
    }

    pub fn note(&self, name: &str) -> Option<Vec<u8>> {
        self.identity.lock().notes.get(name).cloned()
    }

    /// Durably keeps a small value for as long as the node keeps its ID.
    pub async fn set_note(&self, name: &str, value: Vec<u8>) -> io::Result<()> {
        let turn = self.saving_identity.clone().lock_owned().await;
        if self.lock.lock().is_none() {
            return Err(io::Error::other("the store is closed"));
        }
        let shared = self.identity.clone();
        let mut identity = shared.lock().clone();
        identity.notes.insert(name.to_owned(), value);
        self.write(move |disk| {
            sealed::save(disk, DATA, IDENTITY, &identity)?;
            *shared.lock() = identity;
            drop(turn);
            Ok(())
        })
        .await
    }

    /// Waits until all that the log holds now is on disk. It writes nothing, so timing it shows
    /// how far the disk is behind.
    pub async fn synced(&self) -> io::Result<()> {
        self.wal.synced().await
    }

    /// Runs work whose failure is the node's.
    pub(crate) async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.failure.check()?;
        let result = offload(&self.disk, work).await;
        result.inspect_err(|error| self.failure.raise(format!("cannot write to disk: {error}")))
    }

    pub(crate) fn groups(&self) -> Vec<GroupId> {
        let stored =
            |group: &GroupId| self.wal.head(*group).last > 0 || self.manifest(*group).is_some();
        self.wal.groups().into_iter().filter(stored).collect()
    }

    pub(crate) fn told_holders(&self, group: GroupId) -> Members {
        self.holders.lock().get(&group).cloned().unwrap_or_default()
    }

    pub(crate) fn folder(&self, group: GroupId) -> String {
        group_folder(group, self.wal.head(group).life)
    }

    pub(crate) fn manifest(&self, group: GroupId) -> Option<Arc<Manifest>> {
        self.manifests.lock().get(&group).cloned()
    }

    pub(crate) fn set_manifest(&self, group: GroupId, manifest: Arc<Manifest>) {
        self.manifests.lock().insert(group, manifest);
    }

    /// Reads the log before the checkpoint, which is the order in which entries pass through them.
    pub(crate) fn knowledge(&self, group: GroupId) -> Knowledge {
        let log = self.wal.summary(group);
        let meta = self.manifest(group).map(|manifest| manifest.meta.clone()).unwrap_or_default();
        // A log that does not lead up to the checkpoint is about to be dropped.
        let fits = self.wal.term_at(group, meta.last.index) == Some(meta.last.term)
            || self.wal.head(group).purged > meta.last;
        let (membership_index, membership) = match log.membership {
            Some((index, membership)) if fits && index > meta.last.index => (index, membership),
            _ => (0, meta.membership),
        };
        let last = if fits { log.last } else { meta.last };
        let (term, forgotten) = (log.head.term.max(last.term), log.head.forgotten);
        Knowledge { term, last, membership, membership_index, forgotten }
    }

    /// Drops a log that does not lead up to the checkpoint, which is then a leader's snapshot.
    pub(crate) fn fit_log_to_checkpoint(&self, group: GroupId) {
        let Some(last) = self.manifest(group).map(|manifest| manifest.meta.last) else { return };
        if self.wal.term_at(group, last.index) != Some(last.term) {
            self.wal.edit(group, |head| {
                (head.purged, head.last) = (last, last.index);
                if head.term < last.term {
                    (head.term, head.vote) = (last.term, None);
                }
            });
        }
    }

    /// A number that no other start of a replica on this node has had.
    pub(crate) fn new_life(&self) -> u64 {
        let count = self.lives.fetch_add(1, Ordering::Relaxed);
        xxh3_64_with_seed(&count.to_le_bytes(), self.fresh_id)
    }

    /// Deletes a group, but remembers its vote and how far its log went.
    pub(crate) async fn discard(&self, group: GroupId) -> io::Result<()> {
        let folder = self.end_life(group).await?;
        self.write(move |disk| disk.remove(&folder)).await
    }

    /// Like [`Self::discard`], but leaves the archive files for the leader's snapshot to find.
    pub(crate) async fn start_over(&self, group: GroupId) -> io::Result<()> {
        let (old, new) = (self.end_life(group).await?, self.folder(group));
        self.write(move |disk| {
            Manifest::remove(disk, &old)?;
            disk.rename(&old, &new)?;
            disk.sync_folder(DATA)
        })
        .await
    }

    /// Returns the group's folder, which is no longer in use.
    async fn end_life(&self, group: GroupId) -> io::Result<String> {
        let (folder, last) = (self.folder(group), self.knowledge(group).last);
        self.wal.edit(group, |head| {
            (head.purged, head.last) = (LogId::default(), 0);
            head.forgotten = head.forgotten.max(last);
            head.life += 1;
        });
        self.manifests.lock().remove(&group);
        self.losses.lock().retain(|(of, _), _| *of != group);
        self.wal.synced().await.map(|()| folder)
    }

    pub(crate) async fn close(&self) {
        self.wal.close().await;
        let _turn = self.saving_identity.lock().await;
        self.lock.lock().take();
    }
}

fn group_folder(group: GroupId, life: u32) -> String {
    format!("{DATA}/group-{group}-{life}")
}

fn set_aside(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list("")?.into_iter().filter(|name| name.starts_with(DAMAGED)).collect())
}

/// The group's folders among the data that was set aside.
pub(crate) fn damaged_folders(disk: &dyn Disk, group: GroupId) -> io::Result<Vec<String>> {
    let prefix = format!("group-{group}-");
    let mut folders = Vec::new();
    for aside in set_aside(disk)? {
        let names = disk.list(&aside)?.into_iter().filter(|name| name.starts_with(&prefix));
        folders.extend(names.map(|name| format!("{aside}/{name}")));
    }
    Ok(folders)
}

fn load(disk: &Arc<dyn Disk>, failure: &Failure) -> io::Result<(Identity, Arc<Wal>, Manifests)> {
    let identity: Identity =
        sealed::load(&**disk, DATA, IDENTITY, |old| postcard::from_bytes(old))?;
    // An earlier release must refuse the folder before it could take a new frame for damage.
    sealed::save(&**disk, DATA, IDENTITY, &identity)?;
    let wal = Wal::open(disk.clone(), identity.node, failure.clone())?;
    let mut manifests = Manifests::new();
    for group in wal.groups() {
        let head = wal.head(group);
        if let Some(last_life) = head.life.checked_sub(1) {
            disk.remove(&group_folder(group, last_life))?;
        }
        let manifest = Manifest::load(&**disk, &group_folder(group, head.life))?;
        if manifest.as_ref().map_or(0, Manifest::index) < head.purged.index {
            return Err(damage(format!("the checkpoint of group {group} is missing")));
        }
        // Only a leader's snapshot is ahead of the log, and a sole voter gets none.
        if let Some(Manifest { meta, .. }) = &manifest
            && meta.membership.voters().keys().eq([&identity.node])
            && meta.last.index > head.last.max(head.forgotten.index)
        {
            return Err(damage(format!("the log of group {group} ends before its checkpoint")));
        }
        manifests.extend(manifest.map(|manifest| (group, Arc::new(manifest))));
    }
    Ok((identity, wal, manifests))
}
