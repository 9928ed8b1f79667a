//! Replaces a file so that a power loss leaves either the old one or the new, whole.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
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
