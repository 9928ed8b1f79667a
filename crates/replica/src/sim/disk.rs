//! A disk in memory that keeps only the promises in [`Disk`]'s contract.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{Disk, DiskFile};

const SECTOR_BYTES: usize = 512;

/// Where a write lies, and what it covered.
type Undo = (std::ops::Range<usize>, Vec<u8>);

#[derive(Default)]
struct Content {
    /// The file as reads see it, through the page cache.
    bytes: Vec<u8>,
    /// The writes since the last sync.
    unsynced: Vec<Undo>,
    /// The writes whose sync failed. As on Linux, their pages count as clean, so no later sync
    /// writes them. Nor does writing over them help, which not every file system promises.
    abandoned: Vec<Undo>,
    synced_length: usize,
}

impl Content {
    fn drop_cache(&mut self) {
        for (range, mut old) in self.abandoned.drain(..).rev() {
            old.resize(range.len(), 0);
            self.bytes[range].copy_from_slice(&old);
        }
    }

    /// Each unsynced sector may or may not have reached the disk, and so may the length.
    fn lose_power(&mut self, random: &mut StdRng) {
        let kept_share = [0.0, 0.5, 1.0][random.random_range(0..3)];
        for (range, mut old) in self.unsynced.drain(..).rev() {
            old.resize(range.len(), 0);
            let sectors = self.bytes[range].chunks_mut(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES));
            for (sector, old) in sectors.filter(|_| !random.random_bool(kept_share)) {
                sector.copy_from_slice(old);
            }
        }
        self.drop_cache();
        self.bytes.truncate(random.random_range(self.synced_length..=self.bytes.len()));
        self.synced_length = self.bytes.len();
    }
}

type Names = BTreeMap<String, Arc<Mutex<Content>>>;

struct State {
    random: StdRng,
    folders: BTreeSet<String>,
    names: Names,
    durable_names: Names,
    /// Rises whenever the process dies, which kills its handles.
    boot: u64,
    lock: Weak<()>,
    delay: std::ops::RangeInclusive<Duration>,
    full: bool,
    refused: Option<String>,
    unreadable: Option<String>,
    changes_left: Option<u32>,
    opened: BTreeMap<String, usize>,
}

impl State {
    fn reboot(&mut self) {
        self.boot += 1;
        self.lock = Weak::new();
        self.changes_left = None;
    }

    fn require_folder(&self, folder: &str) -> io::Result<()> {
        let exists = folder.is_empty() || self.folders.contains(folder);
        if exists { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// What follows `root` in `path`, if that is `root` or lies within it.
fn within<'a>(path: &'a str, root: &str) -> Option<&'a str> {
    path.strip_prefix(root).filter(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// A copy of a disk, as a backup would make it.
#[derive(Clone, Default)]
pub struct DiskImage {
    folders: BTreeSet<String>,
    files: BTreeMap<String, Vec<u8>>,
}

/// The hardware, which outlives the processes that use it.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

impl SimDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: StdRng::seed_from_u64(seed),
            folders: BTreeSet::new(),
            names: Names::new(),
            durable_names: Names::new(),
            boot: 0,
            lock: Weak::new(),
            delay: Duration::from_millis(1)..=Duration::from_millis(3),
            full: false,
            refused: None,
            unreadable: None,
            changes_left: None,
            opened: BTreeMap::new(),
        })))
    }

    /// A handle for one process. It dies at the next power loss, rollback or wipe.
    pub fn mount(&self) -> Arc<dyn Disk> {
        Arc::new(Mount { disk: self.clone(), boot: self.0.lock().boot })
    }

    /// Drops or tears what was not synced.
    pub fn power_loss(&self) {
        let state = &mut *self.0.lock();
        state.reboot();
        if state.random.random() {
            state.durable_names = state.names.clone();
        }
        state.names = state.durable_names.clone();
        for content in state.names.values() {
            content.lock().lose_power(&mut state.random);
        }
    }

    /// Ends the process but not the machine, so the page cache keeps what was not synced.
    pub fn kill_process(&self) {
        self.0.lock().reboot();
    }

    /// Fails every write and sync after the next `changes`, until the process ends. Use it for a
    /// failing fsync, or to make the power fail in the middle of a piece of work.
    pub fn fail_after(&self, changes: u32) {
        self.0.lock().changes_left = Some(changes);
    }

    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Fails the creation of files whose paths begin like this.
    pub fn refuse_files_in(&self, prefix: Option<&str>) {
        self.0.lock().refused = prefix.map(String::from);
    }

    /// Fails the opening of files whose paths contain this, and leaves their bytes as they are.
    pub fn fail_reads_of(&self, part: Option<&str>) {
        self.0.lock().unreadable = part.map(String::from);
    }

    /// How long each piece of work, such as a write with its sync, takes.
    pub fn set_delay(&self, delay: std::ops::RangeInclusive<Duration>) {
        self.0.lock().delay = delay;
    }

    pub fn image(&self) -> DiskImage {
        let state = self.0.lock();
        let files =
            state.names.iter().map(|(path, file)| (path.clone(), file.lock().bytes.clone()));
        DiskImage { folders: state.folders.clone(), files: files.collect() }
    }

    pub fn roll_back(&self, image: &DiskImage) {
        let content = |bytes: &Vec<u8>| {
            let (bytes, synced_length) = (bytes.clone(), bytes.len());
            let content = Content { bytes, synced_length, ..Content::default() };
            Arc::new(Mutex::new(content))
        };
        let mut state = self.0.lock();
        state.reboot();
        state.folders = image.folders.clone();
        state.names =
            image.files.iter().map(|(path, bytes)| (path.clone(), content(bytes))).collect();
        state.durable_names = state.names.clone();
    }

    pub fn wipe(&self) {
        self.roll_back(&DiskImage::default());
    }

    /// Every file's path and size.
    pub fn files(&self) -> BTreeMap<String, usize> {
        self.0
            .lock()
            .names
            .iter()
            .map(|(path, file)| (path.clone(), file.lock().bytes.len()))
            .collect()
    }

    /// What its files take of the process's memory.
    pub fn memory_bytes(&self) -> usize {
        let state = self.0.lock();
        let all = state.names.values().chain(state.durable_names.values());
        let files = BTreeMap::from_iter(all.map(|file| (Arc::as_ptr(file), file)));
        let bytes_of = |file: &Arc<Mutex<Content>>| {
            let Content { bytes, unsynced, .. } = &*file.lock();
            bytes.capacity() + unsynced.iter().map(|(_, old)| old.capacity()).sum::<usize>()
        };
        files.into_values().map(bytes_of).sum()
    }

    /// The path and size of every file that has been opened since the last call.
    pub fn take_opened(&self) -> BTreeMap<String, usize> {
        std::mem::take(&mut self.0.lock().opened)
    }

    /// # Panics
    /// If the file has no such byte.
    pub fn flip_bit(&self, path: &str, offset: usize) {
        let state = &mut *self.0.lock();
        state.names[path].lock().bytes[offset] ^= 1 << state.random.random_range(0..8);
    }
}

#[derive(Clone)]
struct Mount {
    disk: SimDisk,
    boot: u64,
}

impl Mount {
    fn look(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.boot == self.boot { Ok(state) } else { Err(io::Error::other("the power is off")) }
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.look()?;
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("input/output error"))?;
        }
        Ok(state)
    }
}

impl Disk for Mount {
    fn lock(&self) -> io::Result<Box<dyn Any + Send + Sync>> {
        let mut state = self.look()?;
        if state.lock.strong_count() > 0 {
            return Err(ErrorKind::ResourceBusy.into());
        }
        let guard = Arc::new(());
        state.lock = Arc::downgrade(&guard);
        Ok(Box::new(guard))
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        self.change()?.folders.insert(path.to_owned());
        Ok(())
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.change()?;
        state.require_folder(split(path).0)?;
        if state.refused.as_ref().is_some_and(|prefix| path.starts_with(prefix)) {
            return Err(ErrorKind::StorageFull.into());
        }
        let content = Arc::<Mutex<Content>>::default();
        state.names.insert(path.to_owned(), content.clone());
        Ok(Arc::new(File { mount: self.clone(), content }))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.look()?;
        if state.unreadable.as_ref().is_some_and(|part| path.contains(part)) {
            return Err(io::Error::other("too many open files"));
        }
        let content = state.names.get(path).ok_or(ErrorKind::NotFound)?.clone();
        state.opened.insert(path.to_owned(), content.lock().bytes.len());
        Ok(Arc::new(File { mount: self.clone(), content }))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let state = self.look()?;
        let paths = state.names.keys().chain(&state.folders).map(|path| split(path));
        let names: BTreeSet<_> = paths.filter(|(parent, _)| *parent == folder).collect();
        Ok(names.into_iter().map(|(_, name)| name.to_owned()).collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let state = &mut *self.change()?;
        state.require_folder(split(to).0)?;
        if let Some(content) = state.names.remove(from) {
            state.names.insert(to.to_owned(), content);
            return Ok(());
        }
        state.require_folder(from)?;
        let moved =
            |path: &String| within(path, from).map_or(path.clone(), |rest| format!("{to}{rest}"));
        state.folders = state.folders.iter().map(moved).collect();
        for names in [&mut state.names, &mut state.durable_names] {
            *names = names.iter().map(|(path, content)| (moved(path), content.clone())).collect();
        }
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let bytes = self.look()?.names.get(from).ok_or(ErrorKind::NotFound)?.lock().bytes.clone();
        let copy = self.create(to)?;
        copy.write_at(0, &bytes)?;
        copy.sync()
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.names.retain(|name, _| within(name, path).is_none());
        if state.folders.contains(path) {
            state.folders.retain(|name| within(name, path).is_none());
            state.durable_names.retain(|name, _| within(name, path).is_none());
        }
        Ok(())
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let state = &mut *self.change()?;
        state.require_folder(folder)?;
        state.durable_names.retain(|path, _| split(path).0 != folder);
        let inside = state.names.iter().filter(|(path, _)| split(path).0 == folder);
        state.durable_names.extend(inside.map(|(path, content)| (path.clone(), content.clone())));
        Ok(())
    }

    fn simulated_delay(&self) -> Option<Duration> {
        let state = &mut *self.disk.0.lock();
        Some(state.random.random_range(state.delay.clone()))
    }
}

struct File {
    mount: Mount,
    content: Arc<Mutex<Content>>,
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        let _state = self.mount.look()?;
        Ok(self.content.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let _state = self.mount.look()?;
        let content = self.content.lock();
        let bytes = content.bytes.get(offset as usize..).and_then(|rest| rest.get(..length));
        Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.mount.change()?.full {
            return Err(ErrorKind::StorageFull.into());
        }
        let mut content = self.content.lock();
        let range = offset as usize..offset as usize + bytes.len();
        let length = content.bytes.len();
        let old = content.bytes[range.start.min(length)..range.end.min(length)].to_vec();
        content.bytes.resize(length.max(range.end), 0);
        content.bytes[range.clone()].copy_from_slice(bytes);
        content.unsynced.push((range, old));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        drop(self.mount.look()?);
        let state = self.mount.change();
        let content = &mut *self.content.lock();
        if let Err(error) = state {
            content.abandoned.append(&mut content.unsynced);
            return Err(error);
        }
        content.unsynced.clear();
        content.synced_length = content.bytes.len();
        Ok(())
    }
}
