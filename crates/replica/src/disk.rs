//! The file system, reduced to what the store needs, so that a simulation can stand in for it.

use std::any::Any;
use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// One folder tree. Paths are relative and use `/`. Every call may block.
///
/// A file's bytes survive a power cut once [`DiskFile::sync`] has returned, and its name (or the
/// lack of it) once [`Disk::sync_folder`] has. After a failed sync, the bytes that it covered may
/// read well, also in a later process, and yet never reach the disk. Only a copy saves them.
pub trait Disk: Send + Sync + 'static {
    /// Claims the tree until the guard is dropped. Fails if it is claimed already.
    fn lock(&self) -> io::Result<Box<dyn Any + Send + Sync>>;
    /// Durably creates a folder whose parent exists. It may exist itself.
    fn create_folder(&self, path: &str) -> io::Result<()>;
    /// Creates an empty file, in place of any of that name.
    fn create(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;
    fn open(&self, path: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// The sorted names in a folder; none if it does not exist.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;
    /// Moves a file, in place of any of the new name, or a folder, to a name that is free.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file that will not change a second name, which must be free.
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let (source, copy) = (self.open(from)?, self.create(to)?);
        copy.write_at(0, &source.read_at(0, source.size()? as usize)?)?;
        copy.sync()
    }
    /// Removes a file, or a folder with all that is in it, or is put in it meanwhile. It need not exist.
    fn remove(&self, path: &str) -> io::Result<()>;
    fn sync_folder(&self, folder: &str) -> io::Result<()>;
    /// `None` for a disk that really blocks. A simulated one gives the time that a piece of work
    /// is to take, and is then called on the runtime's own thread.
    fn simulated_delay(&self) -> Option<Duration> {
        None
    }
}

/// An open file. It stays readable after it is renamed or removed.
pub trait DiskFile: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// Reads exactly `length` bytes.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// [`Self::write_at`] for bytes that are in pieces. Only one thread at a time may call it.
    fn write_pieces_at(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        self.write_at(offset, &pieces.concat())
    }
    /// [`Self::write_at`] for the first bytes of a file that nobody else uses yet, and that is seldom
    /// read. They may bypass the system's cache.
    fn fill(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(0, bytes)
    }
    fn sync(&self) -> io::Result<()>;
}

impl dyn Disk {
    /// Runs `work` where it cannot hold up the runtime.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        offload(self, work).await
    }
}

/// Runs `work` where it cannot hold up the runtime.
pub(crate) async fn offload<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let disk = disk.clone();
    match disk.simulated_delay() {
        Some(delay) => {
            tokio::time::sleep(delay).await;
            work(&*disk)
        }
        None => tokio::task::spawn_blocking(move || work(&*disk)).await?,
    }
}

/// A folder of the operating system's.
pub struct RealDisk {
    root: PathBuf,
}

impl RealDisk {
    /// The folder is created, for its owner alone, when it is first locked.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { root: folder.into() }
    }
}

impl Disk for RealDisk {
    fn lock(&self) -> io::Result<Box<dyn Any + Send + Sync>> {
        if !self.root.exists() {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.root)?;
            self.sync_folder("..")?;
        }
        let file = File::create(self.root.join("lock"))?;
        match file.try_lock() {
            Ok(()) => Ok(Box::new(file)),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("another node is using {}", self.root.display()),
            )),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn create_folder(&self, path: &str) -> io::Result<()> {
        fs::create_dir_all(self.root.join(path))?;
        self.sync_folder(&format!("{path}/.."))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.remove(path)?;
        Ok(Arc::new(File::create_new(self.root.join(path))?))
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File::options().read(true).write(true).open(self.root.join(path))?))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.root.join(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            other => other?,
        };
        let mut names = Vec::new();
        for entry in entries {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.root.join(from), self.root.join(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let path = self.root.join(path);
        loop {
            match if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) } {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                // Work on the disk outlasts a task that is cancelled, and may still add a file.
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
                other => return other,
            }
        }
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        File::open(self.root.join(folder))?.sync_all()
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    /// Not by `rustix`'s `pwritev`: the fault tests' power cuts undo only writes that go through libc.
    fn write_pieces_at(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let filled = pieces.iter().filter(|piece| !piece.is_empty());
        let mut slices = Vec::from_iter(filled.map(|piece| IoSlice::new(piece)));
        let (mut file, mut rest) = (self, &mut slices[..]);
        file.seek(SeekFrom::Start(offset))?;
        while !rest.is_empty() {
            match file.write_vectored(rest) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => IoSlice::advance_slices(&mut rest, written),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn fill(&self, bytes: &[u8]) -> io::Result<()> {
        let written = crate::direct::write_start(self, bytes)?;
        self.write_all_at(&bytes[written..], written as u64)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_folder_is_removed_although_files_are_being_put_in_it() {
        let root = tempfile::tempdir().unwrap();
        let (disk, begun) = (RealDisk::new(root.path()), Barrier::new(2));
        let create = |number: u32| disk.create(&format!("copy/{number}")).map(drop);
        for _ in 0..20 {
            fs::create_dir(root.path().join("copy")).unwrap();
            (0..200).try_for_each(create).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    begun.wait();
                    (200..1_000).try_for_each(create)
                });
                begun.wait();
                disk.remove("copy").unwrap();
            });
            assert!(disk.list("").unwrap().is_empty());
        }
    }
}
