//! A copy of a running node's data, as a power cut at one instant would have left it.
//!
//! Taking the [`Cut`] writes nothing, so many nodes can take theirs at nearly the same time. It
//! holds the log's segments open and keeps the checkpoints' files from being deleted. Saving it
//! copies the log and links the files, so it needs little time or room however long the history is.

use std::io;
use std::sync::Arc;

use crate::disk::offload;
use crate::manifest::Manifest;
use crate::store::{DATA, IDENTITY, Identity};
use crate::wal::{self, Written};
use crate::{Disk, Host, sealed};

const BACKUPS: &str = "backups";
/// Each piece is synced by itself, so that the live log's fsyncs never queue behind much.
const COPY_BYTES: u64 = 1 << 20;

pub struct Cut {
    disk: Arc<dyn Disk>,
    /// Where it is to be saved.
    folder: String,
    identity: Identity,
    log: Vec<Written>,
    checkpoints: Vec<Checkpoint>,
    /// Further folders, parents first.
    included: Vec<String>,
}

/// A group's folder, and its manifest.
struct Checkpoint(String, Arc<Manifest>);

impl PartialEq for Checkpoint {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 && Arc::ptr_eq(&self.1, &other.1)
    }
}

impl Host {
    /// A cut that holds all that this node has acknowledged so far. `name` must be a plain file name.
    pub async fn cut(&self, name: &str) -> io::Result<Cut> {
        let folder = format!("{BACKUPS}/{name}");
        if offload(&self.store.disk, |disk| disk.list(BACKUPS)).await?.iter().any(|it| it == name) {
            let reason = format!("{folder} exists: remove it, or use another name");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, reason));
        }
        loop {
            let checkpoints = self.hold_checkpoints();
            self.store.synced().await?;
            let wal = self.store.wal.clone();
            let log = offload(&self.store.disk, move |_| Ok(wal.written())).await?;
            // A newer checkpoint may have let the log drop entries that these still need.
            if checkpoints == self.hold_checkpoints() {
                let (disk, identity) = (self.store.disk.clone(), self.store.identity());
                return Ok(Cut { disk, folder, identity, log, checkpoints, included: Vec::new() });
            }
        }
    }

    fn hold_checkpoints(&self) -> Vec<Checkpoint> {
        let hold = |group| {
            let manifest = self.store.manifest(group)?;
            if let Some(replica) = self.replica(group) {
                replica.context.files.note_sending(&manifest);
            }
            Some(Checkpoint(self.store.folder(group), manifest))
        };
        self.store.groups().into_iter().filter_map(hold).collect()
    }
}

impl Cut {
    /// Sets a note in the copy alone.
    pub fn set_note(&mut self, name: &str, value: Vec<u8>) {
        self.identity.notes.insert(name.to_owned(), value);
    }

    /// Has the copy take in a folder, after its parent. Only names with a dot are taken, and those must
    /// be files that never change. They are taken as they are when the cut is saved.
    pub fn include(&mut self, folder: String) {
        self.included.push(folder);
    }

    /// Writes `backups/NAME`, which is a node's folder in its own right and appears only once it is
    /// whole. `draft` is a number that no other cut has.
    pub async fn save(self, draft: u64) -> io::Result<()> {
        let draft = format!("{BACKUPS}/unfinished.{draft:016x}");
        offload(&self.disk.clone(), move |disk| {
            let saved = self.write(disk, &draft).and_then(|()| disk.rename(&draft, &self.folder));
            disk.remove(&draft)?;
            saved.and_then(|()| disk.sync_folder(BACKUPS))
        })
        .await
    }

    fn write(&self, disk: &dyn Disk, root: &str) -> io::Result<()> {
        let (data, log) = (format!("{root}/{DATA}"), format!("{root}/{}", wal::FOLDER));
        [BACKUPS, root, &data, &log].into_iter().try_for_each(|path| disk.create_folder(path))?;
        for folder in &self.included {
            link_files(disk, folder, &format!("{root}/{folder}"))?;
        }
        for Checkpoint(folder, manifest) in &self.checkpoints {
            let copy = format!("{root}/{folder}");
            disk.create_folder(&copy)?;
            for blob in manifest.blobs() {
                match disk.link(&blob.path(folder)?, &blob.path(&copy)?) {
                    // A restored node fetches an archive file that it lacks, as a running one does.
                    Err(error)
                        if error.kind() == io::ErrorKind::NotFound && manifest.lists(blob) => {}
                    other => other?,
                }
            }
            manifest.save(disk, &copy)?;
        }
        for Written { path, file, length } in &self.log {
            let copy = disk.create(&format!("{root}/{path}"))?;
            for offset in (0..*length).step_by(COPY_BYTES as usize) {
                let piece = file.read_at(offset, COPY_BYTES.min(length - offset) as usize)?;
                copy.write_at(offset, &piece)?;
                copy.sync()?;
            }
        }
        disk.sync_folder(&log)?;
        sealed::save(disk, &data, IDENTITY, &self.identity)
    }
}

fn link_files(disk: &dyn Disk, folder: &str, copy: &str) -> io::Result<()> {
    disk.create_folder(copy)?;
    for name in disk.list(folder)?.iter().filter(|name| name.contains('.')) {
        match disk.link(&format!("{folder}/{name}"), &format!("{copy}/{name}")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            other => other?,
        }
    }
    disk.sync_folder(copy)
}
