//! Takes back the changes to a dead node's folders that no fsync of the folder covered.
//!
//! For each folder, the shim keeps one under `names/`, with the entries that it had at its last
//! fsync: a hard link for a file, and for a folder a symbolic link that holds its key. That is all
//! that POSIX promises. Most file systems keep more.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rand::Rng;

use super::shim::key_of;

const NAMES: &str = "names";

/// Most folders go back to their synced entries, and the rest keep theirs. Returns how many changed.
pub fn lose_unsynced(data: &Path, undo_folder: &Path, dice: &mut impl Rng) -> Result<usize> {
    let names = undo_folder.join(NAMES);
    let lost = if names.exists() && data.exists() {
        let mut loses = || dice.random_bool(0.75);
        take_back(data, &key_of(&data.metadata()?)?, &names, &mut loses)?
    } else {
        0
    };
    forget(undo_folder)?;
    Ok(lost)
}

/// Makes the node's next start take its disk as synced.
pub fn forget(undo_folder: &Path) -> Result<()> {
    let names = undo_folder.join(NAMES);
    if names.exists() {
        fs::remove_dir_all(names)?;
    }
    Ok(())
}

fn take_back(
    folder: &Path,
    key: &str,
    names: &Path,
    loses: &mut dyn FnMut() -> bool,
) -> Result<usize> {
    let (synced, is_taken_back, mut lost) = (names.join(key), loses(), 0);
    for entry in fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()? {
        let (path, metadata) = (entry.path(), entry.metadata()?);
        let key = key_of(&metadata)?;
        if is_taken_back && synced_key(&synced.join(entry.file_name()))?.as_ref() != Some(&key) {
            if metadata.is_dir() {
                fs::remove_dir_all(path)?
            } else {
                fs::remove_file(path)?
            }
            lost += 1;
        } else if metadata.is_dir() {
            lost += take_back(&path, &key, names, loses)?;
        }
    }
    if !is_taken_back || !synced.exists() {
        return Ok(lost);
    }
    for entry in fs::read_dir(synced)? {
        let entry = entry?;
        let path = folder.join(entry.file_name());
        if path.exists() {
            continue;
        }
        lost += 1;
        if entry.file_type()?.is_symlink() {
            fs::create_dir(&path)?;
            take_back(&path, &fs::read_link(entry.path())?.to_string_lossy(), names, &mut || true)?;
        } else {
            fs::hard_link(entry.path(), path)?;
        }
    }
    Ok(lost)
}

fn synced_key(entry: &Path) -> Result<Option<String>> {
    match entry.symlink_metadata() {
        Ok(link) if link.is_symlink() => Ok(Some(fs::read_link(entry)?.display().to_string())),
        Ok(file) => key_of(&file).map(Some),
        Err(_) => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;
    use crate::lab::{disk, shim};

    #[test]
    fn only_what_a_folders_fsync_covered_outlasts_a_power_loss() {
        let scratch = tempfile::tempdir().unwrap();
        let [data, undo, control] = ["data", "undo", "control"].map(|it| scratch.path().join(it));
        [&data, &undo].into_iter().for_each(|it| fs::create_dir(it).unwrap());
        shim::Control::create(&control).unwrap();
        fs::write(data.join("old"), "").unwrap();
        let script = "mkdir kept gone && touch kept/a gone/b && sync kept gone . \
                      && mv kept/a kept/renamed && rm -r old gone && touch new \
                      && mkdir orphan && touch orphan/c && sync orphan orphan/c";
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).current_dir(&data);
        shell.env("LD_PRELOAD", shim::build(scratch.path()).unwrap());
        shell.env("FAULTS_CONTROL", control).env("FAULTS_UNDO", &undo).env("FAULTS_DATA", &data);
        assert!(shell.status().unwrap().success());

        let key = key_of(&data.metadata().unwrap()).unwrap();
        take_back(&data, &key, &undo.join(NAMES), &mut || true).unwrap();
        assert_eq!(
            disk::files(&data).unwrap(),
            ["gone/b", "kept/a", "old"].map(|it| data.join(it))
        );
    }
}
