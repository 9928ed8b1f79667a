//! Replaces a file so that a power loss leaves either the old one or the new, whole.

use std::fs::{DirBuilder, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// As in Linux.
const LINKS_MAX: usize = 40;

/// Makes the folder if need be. Nobody else can read the file before it has its `mode`.
pub fn write(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> Result<()> {
    let folder = path.parent().expect("a file is in a folder");
    let written = || -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(content.as_ref())?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        put_in_place(file.path(), path)?;
        file.disable_cleanup(true);
        Ok(())
    };
    written().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes an empty file for the readers of an earlier one, as far as we may, and for no others.
pub fn create_like(path: &Path, earlier: &Metadata) -> io::Result<()> {
    let (file, mut mode) = (File::create(path)?, earlier.mode() & 0o777 | 0o600);
    if fchown(&file, None, Some(earlier.gid())).is_err() {
        // The group is another one, so it and the rest get only what both had.
        let common = mode & (mode >> 3) & 0o7;
        mode = mode & 0o700 | common << 3 | common;
    }
    file.set_permissions(Permissions::from_mode(mode))?;
    // Only root may give a file away.
    fchown(&file, Some(earlier.uid()), None).ok();
    Ok(())
}

/// Gives a finished file its name, on the same file system.
pub fn put_in_place(finished: &Path, path: &Path) -> io::Result<()> {
    File::open(finished)?.sync_all()?;
    std::fs::rename(finished, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

/// The file that writing to a path would make or replace, behind any symbolic links. `None` for
/// what cannot be replaced: a pipe, a device, or an open file such as `/dev/stdout`.
pub fn replaceable(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = path.to_owned();
    for _ in 0..LINKS_MAX {
        let folder = path.with_file_name(".").canonicalize()?;
        match path.symlink_metadata() {
            _ if folder.starts_with("/proc") => return Ok(None),
            Ok(about) if about.is_symlink() => path = folder.join(path.read_link()?),
            Ok(about) => return Ok(about.is_file().then_some(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(path)),
            Err(error) => return Err(error),
        }
    }
    Err(io::Error::other("too many levels of symbolic links"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_file_is_for_the_readers_of_the_earlier_one() {
        let folder = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| folder.path().join(name));
        let file = File::create(&old).unwrap();
        file.set_permissions(Permissions::from_mode(0o640)).unwrap();
        // Without root, the owner and group stay our own.
        fchown(&file, Some(1234), Some(2345)).ok();
        create_like(&new, &old.metadata().unwrap()).unwrap();
        let access = |path: &Path| path.metadata().map(|it| (it.uid(), it.gid(), it.mode()));
        assert_eq!(access(&new).unwrap(), access(&old).unwrap());
    }
}
