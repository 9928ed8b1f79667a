//! A file that holds room for the next start, so that a node can start on a full disk and take an
//! order that frees more.
//!
//! A start copies the last segment of the log, and then goes on logging. So the file grows with the log.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};

use crate::Gauges;
use crate::config::read_gauges;
use crate::health::disk_pressure;

const NAME: &str = "ballast";
const LOG_BYTES_MAX: u64 = 64 << 20;
const EXTRA_BYTES: u64 = 4 << 20;
pub const BYTES_MAX: u64 = LOG_BYTES_MAX + EXTRA_BYTES;
const INTERVAL: Duration = Duration::from_secs(5);

/// Comes before the node starts. The future keeps the file from then on.
pub fn tend_ballast(folder: PathBuf) -> io::Result<impl Future<Output = ()>> {
    release(&folder, read_gauges(&folder))?;
    Ok(async move {
        loop {
            tokio::time::sleep(INTERVAL).await;
            let folder = folder.clone();
            let grown = tokio::task::spawn_blocking(move || grow(&folder, read_gauges(&folder)));
            if let Ok(Err(error)) = grown.await {
                tracing::debug!(%error, "cannot set room aside for the next start");
            }
        }
    })
}

fn length(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |file| file.len())
}

fn release(folder: &Path, disk: Gauges) -> io::Result<()> {
    let path = folder.join(NAME);
    if disk.disk_free_bytes < length(&path) {
        tracing::warn!("the disk is full; starting in the room that was set aside");
        fs::remove_file(path)?;
    }
    Ok(())
}

/// It takes nothing of a disk that has less than twice its reserve.
fn grow(folder: &Path, disk: Gauges) -> io::Result<()> {
    let log = fs::read_dir(folder.join("data/wal"))?.flatten().map(|file| length(&file.path()));
    let (path, wanted) = (folder.join(NAME), log.sum::<u64>().min(LOG_BYTES_MAX) + EXTRA_BYTES);
    let more = wanted.saturating_sub(length(&path));
    let disk_free_bytes = disk.disk_free_bytes.saturating_sub(more) / 2;
    if more > EXTRA_BYTES / 4 && disk_pressure(&Gauges { disk_free_bytes, ..disk }).is_none() {
        let file = File::options().create(true).append(true).open(path)?;
        fallocate(file, FallocateFlags::empty(), 0, wanted)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn room_for_the_log_is_set_aside_while_there_is_plenty_and_given_back_on_a_full_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, log_bytes) = (folder.path(), 3 << 20);
        let disk = |disk_free_bytes| Gauges {
            disk_free_bytes,
            disk_total_bytes: 1 << 40,
            ..Gauges::default()
        };
        let held = || fs::metadata(folder.join(NAME)).map_or(0, |file| file.blocks() * 512);
        fs::create_dir_all(folder.join("data/wal")).unwrap();
        File::create(folder.join("data/wal/0")).unwrap().set_len(log_bytes).unwrap();

        grow(folder, disk(1 << 30)).unwrap();
        assert_eq!(held(), 0);
        grow(folder, disk(1 << 35)).unwrap();
        release(folder, disk(1 << 29)).unwrap();
        assert!(held() >= log_bytes + EXTRA_BYTES);
        release(folder, disk(0)).unwrap();
        assert_eq!(held(), 0);
    }
}
