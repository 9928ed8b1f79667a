//! A small table that outlasts the bridge: a sparse file of numbered slots, each of a few words.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

/// Losing the file may raise an alarm twice, but an outdated slot could hide one. So a file that
/// cannot be written is deleted, and is never read.
pub(crate) struct SlotFile<const WORDS: usize> {
    /// `None` without a spool.
    path: Option<PathBuf>,
    unsynced: Option<File>,
    is_failing: bool,
}

impl<const WORDS: usize> SlotFile<WORDS> {
    pub fn new(path: Option<PathBuf>) -> Self {
        Self { path, unsynced: None, is_failing: false }
    }

    /// The slots that are not all zero, with their numbers.
    pub fn load(&self) -> Vec<(u16, [u64; WORDS])> {
        let Some(bytes) = self.path.as_ref().and_then(|it| read_if_writable(it).ok()) else {
            return Vec::new();
        };
        let slots = bytes.as_chunks::<8>().0.as_chunks::<WORDS>().0;
        let slots = slots.iter().map(|slot| slot.map(u64::from_le_bytes));
        (0..=u16::MAX).zip(slots).filter(|(_, slot)| *slot != [0; WORDS]).collect()
    }

    pub fn store(&mut self, number: u16, slot: [u64; WORDS]) {
        let Some(path) = &self.path else { return };
        let bytes = slot.map(u64::to_le_bytes);
        let written = write(path, bytes.as_flattened(), u64::from(number) * 8 * WORDS as u64);
        let written = written.map(|file| self.unsynced = Some(file));
        self.check(written);
    }

    pub fn sync(&mut self) {
        if let Some(file) = self.unsynced.take() {
            self.check(file.sync_data());
        }
    }

    pub fn clear(&mut self) {
        self.unsynced = None;
        if let Some(path) = &self.path {
            fs::remove_file(path).ok();
        }
    }

    fn check(&mut self, written: io::Result<()>) {
        if let Err(error) = &written {
            self.clear();
            if let (Some(path), false) = (&self.path, self.is_failing) {
                let path = path.display();
                tracing::info!("cannot write {path}: {error}; a restart may raise an alarm twice");
            }
        }
        self.is_failing = written.is_err();
    }
}

fn read_if_writable(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::options().read(true).write(true).open(path)?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn write(path: &Path, bytes: &[u8], offset: u64) -> io::Result<File> {
    let folder = path.parent().expect("it is in the spool's folder");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, offset)?;
    Ok(file)
}
