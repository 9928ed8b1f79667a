//! Writes large files past the page cache.
//!
//! Checkpoints and archive files are most of the bytes that a node writes, and few are read soon. To
//! find a fresh page for each, and to write it back, costs ten times as much as the copy made here.
//! One piece at a time also leaves the disk's queue short, for the log's syncs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

const PIECE_BYTES: usize = 1 << 20;
/// Of memory, offsets and lengths. It suits every usual disk.
const ALIGN_BYTES: usize = 4 << 10;

/// Writes as many whole pieces as the file system takes in this way, and returns their length.
pub(crate) fn write_start(file: &File, bytes: &[u8]) -> io::Result<usize> {
    if bytes.len() < PIECE_BYTES {
        return Ok(0);
    }
    let flags = fcntl_getfl(file)?;
    if fcntl_setfl(file, flags | OFlags::DIRECT).is_err() {
        return Ok(0);
    }
    let written = write_pieces(file, bytes);
    fcntl_setfl(file, flags)?;
    written
}

fn write_pieces(file: &File, bytes: &[u8]) -> io::Result<usize> {
    let mut buffer = Vec::<u8>::with_capacity(ALIGN_BYTES + PIECE_BYTES);
    let start = buffer.as_ptr().align_offset(ALIGN_BYTES);
    let mut written = 0;
    for piece in bytes.chunks_exact(PIECE_BYTES) {
        buffer.resize(start, 0);
        buffer.extend_from_slice(piece);
        match file.write_all_at(&buffer[start..], written as u64) {
            Ok(()) => written += piece.len(),
            // This file system wants another alignment.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
