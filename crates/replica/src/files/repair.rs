//! Getting blobs from elsewhere: for a snapshot, and in place of damaged ones.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use convoy_net::{Address, Lane};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::Files;
use super::loss::is_lost;
use crate::disk::offload;
use crate::manifest::{Blob, Manifest};
use crate::sealed::{damage, is_damage};
use crate::store::damaged_folders;
use crate::wire::{CHUNK_BYTES, CallError, Refusal, Request};
use crate::{NodeId, Store};

const CHUNKS_IN_FLIGHT: usize = 4;
const SCRUB_BYTES_PER_S: u64 = 512 << 10;
const SCRUB_STEP: Duration = Duration::from_secs(1);
/// The rest before each pass, so that a small archive is not read over and over.
const SCRUB_REST: Duration = Duration::from_secs(60);

pub(crate) type Room = OnceLock<Box<dyn Fn(u64) -> bool + Send + Sync>>;

impl Store {
    /// Has a copy without a checkpoint fetch one only while `has_room_for` its bytes. The first call counts.
    pub fn limit_new_copies(&self, has_room_for: impl Fn(u64) -> bool + Send + Sync + 'static) {
        self.room.get_or_init(|| Box::new(has_room_for));
    }
}

impl Files {
    /// Gets the files of a leader's manifest, and its state too if `with_state`.
    pub(crate) async fn pull(
        &self,
        manifest: &Arc<Manifest>,
        leader: (NodeId, Address),
        with_state: bool,
    ) -> io::Result<()> {
        self.0.receiving.lock().push(Arc::downgrade(manifest));
        let mut pulled = self.0.pulled.lock().await;
        let mut others = manifest.meta.membership.voters();
        // Copies may have moved since the checkpoint.
        others.extend(self.holders());
        others.remove(&leader.0);
        let sources: Vec<_> = [leader].into_iter().chain(others).collect();
        let group = self.0.caller.group;
        let mut folders =
            offload(&self.0.store.disk, move |disk| damaged_folders(disk, group)).await?;
        folders.insert(0, self.0.folder.clone());

        let own = self.manifest();
        for blob in manifest.blobs().filter(|blob| with_state || manifest.lists(blob)) {
            if pulled.contains(blob) || own.as_ref().is_some_and(|own| own.lists(blob)) {
                continue;
            }
            if !self.salvage(blob, folders.clone()).await? {
                // The copies that run here already would stop if the disk filled up.
                let lacking =
                    manifest.blobs().filter(|it| !pulled.contains(it)).map(|it| it.length);
                if own.is_none() && self.0.store.room.get().is_some_and(|fits| !fits(lacking.sum()))
                {
                    return Err(io::ErrorKind::StorageFull.into());
                }
                // It is held as chunks, and then whole.
                match self.0.store.fetches.take(2 * blob.length, self.fetch(blob, &sources)).await {
                    Err(error) if is_lost(&error) && manifest.lists(blob) => {
                        self.note_lost(blob);
                        continue;
                    }
                    other => other?,
                };
            }
            pulled.insert(blob.clone());
        }
        Ok(())
    }

    /// Moves a good copy into place, if one of `folders` has one.
    async fn salvage(&self, blob: &Blob, folders: Vec<String>) -> io::Result<bool> {
        let (blob, path) = (blob.clone(), blob.path(&self.0.folder)?);
        offload(&self.0.store.disk, move |disk| {
            match folders.iter().find(|folder| blob.read(disk, folder).is_ok()) {
                Some(folder) => disk.rename(&blob.path(folder)?, &path).map(|()| true),
                None => Ok(false),
            }
        })
        .await
    }

    /// Writes the first good copy that a source has.
    async fn fetch(&self, blob: &Blob, sources: &[(NodeId, Address)]) -> io::Result<Bytes> {
        let mut unanswered = None;
        for (node, address) in sources.iter().filter(|(node, _)| *node != self.0.caller.node) {
            let chunks = match self.download(blob, (*node, address)).await {
                Ok(chunks) => chunks,
                Err(CallError::Refused(Refusal::NoFile | Refusal::OtherNode)) => continue,
                Err(error) => {
                    unanswered = Some(error);
                    continue;
                }
            };
            let (blob, files) = (blob.clone(), self.clone());
            let written = self.0.store.write(move |disk| {
                let bytes = chunks.concat();
                if !blob.matches(&bytes) {
                    return Ok(None);
                }
                match blob.write(disk, &files.0.folder, &bytes) {
                    // That is no fault of the disk.
                    Err(_) if files.is_discarded() => Ok(Some(bytes)),
                    written => written.map(|()| Some(bytes)),
                }
            });
            if let Some(bytes) = written.await? {
                return Ok(bytes.into());
            }
        }
        let name = &blob.name;
        if let Some(error) = unanswered {
            let cause = format!("cannot fetch {name} from a peer: {error}");
            return Err(io::Error::new(io::ErrorKind::HostUnreachable, cause));
        }
        Err(damage(format!("no replica has a good copy of {name}")))
    }

    async fn download(&self, blob: &Blob, from: (NodeId, &str)) -> Result<Vec<Bytes>, CallError> {
        let chunk = |offset| {
            self.0.caller.call::<Bytes>(
                from,
                Lane::Bulk,
                Request::Chunk(blob.clone(), offset),
                Bytes::new(),
            )
        };
        let offsets = (0..blob.length).step_by(CHUNK_BYTES as usize);
        stream::iter(offsets).map(chunk).buffered(CHUNKS_IN_FLIGHT).try_collect().await
    }

    pub(super) fn holders(&self) -> Vec<(NodeId, Address)> {
        let (store, group) = (&self.0.store, self.0.caller.group);
        let told = store.holders.lock().get(&group).cloned();
        Vec::from_iter(told.unwrap_or_else(|| store.knowledge(group).membership.voters()))
    }

    pub(super) async fn read_or_repair(&self, blob: &Blob) -> io::Result<Bytes> {
        let read = self.read_blob(blob).await;
        // A checkpoint may have removed it meanwhile.
        let is_listed = self.manifest().is_some_and(|manifest| manifest.lists(blob));
        let (Err(error), true) = (&read, is_listed) else {
            self.note_found(blob);
            return read;
        };
        // One that is known to be lost must not make the replica look incomplete at each new search.
        let group = self.0.caller.group;
        let is_known = self.0.store.losses.lock().contains_key(&(group, blob.clone()));
        if !is_known && self.0.missing.lock().insert(blob.clone()) {
            tracing::warn!(group, name = blob.name, %error, "repairing an archive file");
        }
        let fetched = self.fetch(blob, &self.holders()).await;
        match &fetched {
            Ok(_) => self.note_found(blob),
            // The file here may be good, so it is not lost.
            Err(elsewhere) if is_lost(elsewhere) && !is_damage(error) => {
                self.0.missing.lock().remove(blob);
                let cause = format!("cannot read {}: {error}", blob.name);
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, cause));
            }
            Err(error) if is_known || is_lost(error) => {
                self.0.missing.lock().remove(blob);
                self.note_lost(blob);
            }
            Err(_) => {}
        }
        fetched
    }

    /// For ever repairs the files known to be missing, and slowly reads the rest to find more.
    pub(crate) async fn scrub(&self) {
        let (mut unread, mut marks) = (Vec::new(), None);
        let mut due = Instant::now() + SCRUB_REST;
        loop {
            let missing = self.0.missing.lock().clone();
            for blob in missing.iter().chain(&self.loss_to_seek()) {
                // What cannot be repaired now stays missing, and is tried again.
                drop(self.read_or_repair(blob).await);
            }
            sleep_until(self.0.store.next_multiple(SCRUB_STEP)).await;
            self.keep_marks(&mut marks).await;
            if Instant::now() < due {
                continue;
            }
            if let (true, Some(manifest)) = (unread.is_empty(), self.manifest()) {
                unread = manifest.archive().cloned().collect();
                // A node that restarts often must not always begin with the same files.
                let first = manifest.index() as usize % unread.len().max(1);
                unread.rotate_left(first);
            }
            let Some(blob) = unread.pop() else { continue };
            drop(self.0.store.scrubs.take(blob.length, self.read_or_repair(&blob)).await);
            let rest = if unread.is_empty() { SCRUB_REST } else { Duration::ZERO };
            due = Instant::now() + rest + Duration::from_secs(blob.length / SCRUB_BYTES_PER_S);
        }
    }
}
