//! A note of how far the log has been synced, in a file of its own.
//!
//! A log that has lost its end looks like one whose last write was torn. The note tells them apart.
//! It is written after each sync, so it is never ahead of the log. Syncing it too would double the
//! wait for every commit, so that is done only for a group that has no other copy to recover from.

use std::io;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::FOLDER;
use crate::sealed::{is_damage, read_whole};
use crate::{Disk, DiskFile, NodeId};

const PATH: &str = "data/wal/end";

/// A segment's number, and where its frames end.
pub(super) type Position = (u64, u64);

fn encode(node: NodeId, (segment, length): Position) -> Vec<u8> {
    let position = [segment, length].map(u64::to_le_bytes).concat();
    [&position[..], &xxh3_64_with_seed(&position, node).to_le_bytes()].concat()
}

/// A note that is missing or torn proves nothing. Earlier releases and backups have none.
pub(super) fn read(disk: &dyn Disk, node: NodeId) -> io::Result<Option<Position>> {
    let bytes = match read_whole(disk, PATH) {
        Err(error) if is_damage(&error) => return Ok(None),
        other => other?,
    };
    let ([segment, length, _], []) = bytes.as_chunks() else { return Ok(None) };
    let position = (u64::from_le_bytes(*segment), u64::from_le_bytes(*length));
    Ok((encode(node, position) == bytes).then_some(position))
}

pub(super) fn open(disk: &dyn Disk) -> io::Result<Arc<dyn DiskFile>> {
    match disk.open(PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let file = disk.create(PATH)?;
            disk.sync_folder(FOLDER).map(|()| file)
        }
        other => other,
    }
}

pub(super) fn write(file: &dyn DiskFile, node: NodeId, position: Position) -> io::Result<()> {
    file.write_at(0, &encode(node, position))
}
