//! A replica's checkpoint and archive files: writing, fetching, repairing and deleting them.
//!
//! A follower that needs a snapshot pulls the blobs it lacks, the same way that a damaged file is
//! repaired. A manifest keeps its blobs on disk for as long as anyone holds it, so a transfer
//! outlives the checkpoints that follow it.

mod loss;
mod repair;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::loss::Loss;
pub(crate) use self::loss::Losses;
pub(crate) use self::repair::Room;
use crate::disk::offload;
use crate::entry::SnapshotMeta;
use crate::manifest::{Blob, Manifest};
use crate::wire::Caller;
use crate::{Checkpoint, Disk, Store};

const POLL: Duration = Duration::from_millis(10);
/// How long a read waits for a file that a checkpoint under way may be about to add.
const PENDING_WAIT_MAX: Duration = Duration::from_secs(60);

/// The immutable files that a machine's checkpoints have added.
#[derive(Clone)]
pub struct Files(Arc<Inner>);

struct Inner {
    store: Arc<Store>,
    caller: Caller,
    folder: String,
    /// Shared with every [`Pending`].
    pending: Pending,
    /// Manifests on their way to or from a peer.
    sending: Mutex<Vec<Weak<Manifest>>>,
    receiving: Mutex<Vec<Weak<Manifest>>>,
    /// Listed files that are absent or damaged here, and that a peer may have.
    missing: Mutex<BTreeSet<Blob>>,
    /// Blobs known to be good that no manifest here lists yet. Locked for the length of a pull.
    pulled: tokio::sync::Mutex<BTreeSet<Blob>>,
    /// Whether the checkpoint has turned out to be of no use.
    given_up: AtomicBool,
}

/// Held from before a command is applied until its checkpoint, if it makes one, is on disk.
pub(crate) type Pending = Arc<()>;

fn alive(manifests: &Mutex<Vec<Weak<Manifest>>>) -> Vec<Arc<Manifest>> {
    let mut manifests = manifests.lock();
    manifests.retain(|manifest| manifest.strong_count() > 0);
    manifests.iter().filter_map(Weak::upgrade).collect()
}

impl Files {
    /// Reads a file and checks it. One that is still being written is waited for, and one that is
    /// damaged is fetched from a peer, or is `HostUnreachable` if a peer that may have it does not
    /// answer. It is `ResourceBusy` if only this disk may have it, and fails to read it. A name that
    /// no checkpoint lists is `NotFound`.
    pub async fn read(&self, name: &str) -> io::Result<Bytes> {
        let deadline = Instant::now() + PENDING_WAIT_MAX;
        loop {
            let settled = self.is_settled();
            if let Some(blob) =
                self.manifest().and_then(|manifest| manifest.files.get(name).cloned())
            {
                return self.read_or_repair(&blob).await;
            }
            if settled || Instant::now() > deadline {
                let kind = if settled { io::ErrorKind::NotFound } else { io::ErrorKind::TimedOut };
                return Err(io::Error::new(kind, format!("there is no archive file {name}")));
            }
            sleep(POLL).await;
        }
    }

    /// By name, the length and the XXH3 checksum of each file that the checkpoint on disk lists.
    pub fn list(&self) -> BTreeMap<String, (u64, u64)> {
        let describe = |blob: &Blob| (blob.name.clone(), (blob.length, blob.checksum));
        self.manifest().iter().flat_map(|manifest| manifest.archive()).map(describe).collect()
    }

    /// Where such a file is on the disk, until a checkpoint removes it.
    pub fn path(&self, name: &str) -> Option<String> {
        self.manifest()?.files.get(name)?.path(&self.0.folder).ok()
    }

    /// Reads one of [`Checkpoint::parts`], while the machine is being restored.
    pub async fn read_part(&self, number: usize) -> io::Result<Bytes> {
        let name = Blob::part_name(number);
        let blob = self.manifest().and_then(|manifest| manifest.files.get(&name).cloned());
        self.read_blob(&blob.ok_or_else(|| io::Error::other(format!("{name} is not listed")))?)
            .await
    }

    pub(crate) async fn open(store: Arc<Store>, caller: Caller) -> io::Result<Self> {
        let folder = store.folder(caller.group);
        let (path, manifest) = (folder.clone(), store.manifest(caller.group));
        let found = store.write(move |disk| {
            disk.create_folder(&path)?;
            let present: BTreeSet<_> = disk.list(&path)?.into_iter().collect();
            for draft in
                present.iter().filter(|n| n.starts_with("draft-") && !Blob::is_file_name(n))
            {
                disk.remove(&format!("{path}/{draft}"))?;
            }
            let listed = manifest.iter().flat_map(|manifest| manifest.archive());
            let (lost, rest): (BTreeSet<_>, BTreeSet<_>) =
                listed.cloned().partition(|blob| present.contains(&loss::mark(blob)));
            let missing = rest.into_iter().filter(|blob| !present.contains(&blob.file_name()));
            Ok((lost, missing.collect()))
        });
        let (lost, missing) = found.await?;
        let files = Self(Arc::new(Inner {
            store,
            caller,
            folder,
            pending: Pending::default(),
            sending: Mutex::default(),
            receiving: Mutex::default(),
            missing: Mutex::new(missing),
            pulled: tokio::sync::Mutex::default(),
            given_up: AtomicBool::new(false),
        }));
        lost.iter().for_each(|blob| files.note_lost(blob));
        Ok(files)
    }

    pub(crate) fn manifest(&self) -> Option<Arc<Manifest>> {
        self.0.store.manifest(self.0.caller.group).filter(|_| !self.is_discarded())
    }

    /// A reader may outlast its copy, whose folder is then gone even if the group has come back.
    fn is_discarded(&self) -> bool {
        self.0.store.folder(self.0.caller.group) != self.0.folder
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.0.missing.lock().is_empty()
    }

    pub(crate) fn pending(&self) -> Pending {
        self.0.pending.clone()
    }

    pub(crate) fn is_settled(&self) -> bool {
        Arc::strong_count(&self.0.pending) == 1
    }

    /// Waits until every checkpoint made so far is on disk.
    pub(crate) async fn settled(&self) {
        while !self.is_settled() {
            sleep(POLL).await;
        }
    }

    pub(crate) fn note_sending(&self, manifest: &Arc<Manifest>) {
        self.0.sending.lock().push(Arc::downgrade(manifest));
    }

    /// The oldest checkpoint that a peer is fetching, after which it will need the log.
    pub(crate) fn oldest_sending(&self) -> Option<u64> {
        alive(&self.0.sending).iter().map(|manifest| manifest.index()).min()
    }

    pub(crate) async fn read_blob(&self, blob: &Blob) -> io::Result<Bytes> {
        let (blob, folder) = (blob.clone(), self.0.folder.clone());
        Ok(offload(&self.0.store.disk, move |disk| blob.read(disk, &folder)).await?.into())
    }

    /// Makes one of this replica's own checkpoints durable.
    pub(crate) async fn save(&self, meta: SnapshotMeta, checkpoint: Checkpoint) -> io::Result<()> {
        let mut files = self.manifest().map(|previous| previous.files.clone()).unwrap_or_default();
        let kept = BTreeSet::from_iter((0..checkpoint.kept_parts).map(Blob::part_name));
        files.retain(|name, blob| !blob.is_part() || kept.contains(name));
        let freed =
            checkpoint.remove_files.iter().filter(|it| !checkpoint.handed_over.contains(*it));
        let removed = freed.filter_map(|name| files.get(name)).map(|blob| blob.length as i64);
        let added = checkpoint.add_files.iter().map(|(_, bytes)| bytes.len() as i64);
        self.0.store.growth.fetch_add(added.sum::<i64>() - removed.sum::<i64>(), Relaxed);
        for (name, bytes) in checkpoint.add_files {
            files.insert(name.clone(), self.write(name, bytes).await?);
        }
        for name in &checkpoint.remove_files {
            files.remove(name);
        }
        let state = self.write("state".to_owned(), checkpoint.state).await?;
        for (number, part) in (checkpoint.kept_parts..).zip(checkpoint.parts) {
            let blob = self.write(Blob::part_name(number), part.await).await?;
            files.insert(blob.name.clone(), blob);
        }
        self.adopt(Arc::new(Manifest { meta, state, files })).await
    }

    async fn write(&self, name: String, bytes: Vec<u8>) -> io::Result<Blob> {
        let folder = self.0.folder.clone();
        let write = move |disk: &dyn Disk| {
            let blob = Blob::describe(name, &bytes);
            blob.write(disk, &folder, &bytes).map(|()| blob)
        };
        self.0.store.write(write).await
    }

    /// Makes `manifest`, whose blobs are on disk, the replica's checkpoint.
    pub(crate) async fn adopt(&self, manifest: Arc<Manifest>) -> io::Result<()> {
        let Inner { store, caller, folder, .. } = &*self.0;
        let (saved, path) = (manifest.clone(), folder.clone());
        store.write(move |disk| saved.save(disk, &path)).await?;
        store.set_manifest(caller.group, manifest.clone());
        self.0.missing.lock().retain(|blob| manifest.lists(blob));
        store
            .losses
            .lock()
            .retain(|(group, blob), _| *group != caller.group || manifest.lists(blob));

        // While a pull is under way, the next checkpoint will have to tidy up.
        let Ok(mut pulled) = self.0.pulled.try_lock() else { return Ok(()) };
        pulled.clear();
        let held = [vec![manifest], alive(&self.0.sending), alive(&self.0.receiving)].concat();
        let folder = folder.clone();
        store
            .write(move |disk| {
                let blobs = held.iter().flat_map(|manifest| manifest.blobs());
                let wanted: BTreeSet<_> = blobs.map(Blob::file_name).collect();
                let mut names = disk.list(&folder)?;
                names.retain(|name| Blob::is_file_name(name) && !wanted.contains(name));
                names.iter().try_for_each(|name| disk.remove(&format!("{folder}/{name}")))
            })
            .await
    }
}
