//! A checkpoint on disk: a manifest that lists blobs, which are the state and the archive files.
//!
//! A blob's file name ends in its checksum. So a blob is never overwritten by other bytes, and can
//! be taken from any peer, or from a damaged folder, without trusting where it came from.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::entry::SnapshotMeta;
use crate::sealed::{self, damage};
use crate::{Disk, format4};

const MANIFEST: &str = "manifest";
const PART_PREFIX: &str = "state-";
const NAME_BYTES_MAX: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Blob {
    pub name: String,
    pub length: u64,
    pub checksum: u64,
}

impl Blob {
    pub fn describe(name: String, bytes: &[u8]) -> Self {
        Self { name, length: bytes.len() as u64, checksum: xxh3_64(bytes) }
    }

    pub fn part_name(number: usize) -> String {
        format!("{PART_PREFIX}{number}")
    }

    /// Whether it is a part of the state. Unlike an archive file, no peer can be expected to have it.
    pub fn is_part(&self) -> bool {
        self.name.starts_with(PART_PREFIX)
    }

    pub fn file_name(&self) -> String {
        format!("{}.{:016x}", self.name, self.checksum)
    }

    /// Fails for a name that could lead out of the folder.
    pub fn path(&self, folder: &str) -> io::Result<String> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if self.name.len() > NAME_BYTES_MAX || !self.name.bytes().all(allowed) {
            let reason = format!("{:?} cannot name an archive file", self.name);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
        }
        Ok(format!("{folder}/{}", self.file_name()))
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.length && xxh3_64(bytes) == self.checksum
    }

    pub fn read(&self, disk: &dyn Disk, folder: &str) -> io::Result<Vec<u8>> {
        let path = self.path(folder)?;
        let bytes = sealed::read_whole(disk, &path)?;
        if self.matches(&bytes) { Ok(bytes) } else { Err(damage(format!("{path} is damaged"))) }
    }

    /// The name is durable once a manifest has been saved in the folder.
    pub fn write(&self, disk: &dyn Disk, folder: &str, bytes: &[u8]) -> io::Result<()> {
        static DRAFTS: AtomicU64 = AtomicU64::new(0);
        let draft = format!("{folder}/draft-{}", DRAFTS.fetch_add(1, Ordering::Relaxed));
        sealed::write_whole(disk, &draft, &self.path(folder)?, bytes)
    }

    /// Tells blobs from the manifest and from drafts.
    pub fn is_file_name(name: &str) -> bool {
        name.contains('.')
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub meta: SnapshotMeta,
    pub state: Blob,
    /// The archive files, and the parts of the state.
    pub files: BTreeMap<String, Blob>,
}

impl Manifest {
    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.files.values().chain([&self.state])
    }

    pub fn archive(&self) -> impl Iterator<Item = &Blob> {
        self.files.values().filter(|blob| !blob.is_part())
    }

    /// Whether a blob is one of its archive files.
    pub fn lists(&self, blob: &Blob) -> bool {
        !blob.is_part() && self.files.get(&blob.name) == Some(blob)
    }

    /// The index of the last entry that the checkpoint covers.
    pub fn index(&self) -> u64 {
        self.meta.last.index
    }

    pub fn save(&self, disk: &dyn Disk, folder: &str) -> io::Result<()> {
        disk.sync_folder(folder)?;
        sealed::save(disk, folder, MANIFEST, self)
    }

    pub fn remove(disk: &dyn Disk, folder: &str) -> io::Result<()> {
        disk.remove(&format!("{folder}/{MANIFEST}"))?;
        disk.sync_folder(folder)
    }

    /// Checks the state, but not the archive files: a restart must not slow down with history.
    pub fn load(disk: &dyn Disk, folder: &str) -> io::Result<Option<Self>> {
        let manifest: Self = match sealed::load(disk, folder, MANIFEST, format4::manifest) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        for blob in manifest.blobs().filter(|blob| !manifest.lists(blob)) {
            blob.read(disk, folder)?;
        }
        Ok(Some(manifest))
    }
}
