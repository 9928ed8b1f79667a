//! Replaces a file so that a power loss leaves either the old one or the new, whole.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};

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
