//! Batches in an unnamed temporary file, which vanishes with the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use convoy_core::{FixBatch, Millis, ReceivedBatch};
use rayon::prelude::*;

/// Where a batch is: its rows, and then its received times.
pub(super) struct Extent {
    offset: u64,
    /// Of each in the file.
    lengths: [usize; 2],
    row_bytes: usize,
    count: usize,
}

#[derive(Default)]
pub(super) struct Spill {
    file: Option<File>,
    length: u64,
    compresses: bool,
}

impl Spill {
    pub fn compressed() -> Self {
        Self { compresses: true, ..Self::default() }
    }

    pub fn write(&mut self, batch: &ReceivedBatch) -> io::Result<Extent> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile()?),
        };
        let rows = batch.fixes.as_bytes();
        let mut extent = Extent {
            offset: self.length,
            lengths: [0; 2],
            row_bytes: rows.len(),
            count: batch.fixes.len(),
        };
        let parts = [rows, bytemuck::cast_slice(&batch.received_ms)];
        for (part, length) in parts.into_iter().zip(&mut extent.lengths) {
            let packed = self.compresses.then(|| zstd::bulk::compress(part, 1)).transpose()?;
            let part = packed.as_deref().unwrap_or(part);
            *length = part.len();
            file.write_all_at(part, self.length)?;
            self.length += part.len() as u64;
        }
        Ok(extent)
    }

    pub fn read(&self, extents: &[Extent]) -> io::Result<Vec<ReceivedBatch>> {
        let Some(file) = &self.file else { return Ok(Vec::new()) };
        let fill = |part: &mut [u8], offset, length| {
            if !self.compresses {
                return file.read_exact_at(part, offset);
            }
            let mut packed = vec![0; length];
            file.read_exact_at(&mut packed, offset)?;
            zstd::bulk::decompress_to_buffer(&packed, part).map(drop)
        };
        let read = |extent: &Extent| {
            let mut rows = vec![0; extent.row_bytes];
            let mut received_ms: Vec<Millis> = vec![0; extent.count];
            let [first, second] = extent.lengths;
            fill(&mut rows, extent.offset, first)?;
            let times = bytemuck::cast_slice_mut(&mut received_ms);
            fill(times, extent.offset + first as u64, second)?;
            let fixes = FixBatch::from_bytes(rows).map_err(io::Error::other)?;
            Ok(ReceivedBatch { fixes, received_ms })
        };
        extents.par_iter().map(read).collect()
    }
}
