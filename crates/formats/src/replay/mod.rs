//! Puts fixes that come in any order into the order in which a cluster would have received them.
//!
//! An *epoch* is the span between two closes, named by the latest slice that is closed during it.
//! Rows are dealt out to their epochs as they come, and a batch that lies within one epoch is moved
//! whole. Past a memory budget, batches go to a temporary file. Only one epoch at a time is
//! ordered, and only if it is not in order already.

mod order;
mod spill;

use std::collections::{BTreeMap, btree_map};
use std::path::Path;

use convoy_core::{ReceivedBatch, Settings, Slice};

use self::spill::{Extent, Spill};
use crate::{Error, ReadOptions, Result, Tally, file};

const MEMORY_BYTES_DEFAULT: usize = 1 << 30;
const MEMORY_BYTES_FRUGAL: usize = 64 << 20;
const ROUND_BATCHES: usize = 128;
/// A batch with fewer rows is topped up with single rows.
const BATCH_ROWS: usize = 8192;

/// The fixes received between two closes.
#[derive(Clone, Debug, Default)]
pub struct Epoch {
    /// The latest slice closed when they were received.
    pub epoch: Slice,
    /// In order of received time. Of two rows received together for one vehicle and time, the one
    /// with the smaller (lat, lon) is first.
    pub batches: Vec<ReceivedBatch>,
}

/// An epoch's rows so far, the earlier ones on disk.
#[derive(Default)]
struct Pile {
    spilled: Vec<Extent>,
    held: Vec<ReceivedBatch>,
}

pub struct Replay {
    settings: Settings,
    piles: BTreeMap<Slice, Pile>,
    held_bytes: usize,
    held_bytes_max: usize,
    spill: Spill,
}

/// The epochs that have rows, in order.
pub struct Epochs {
    piles: btree_map::IntoIter<Slice, Pile>,
    spill: Spill,
}

impl Replay {
    pub fn new(settings: Settings) -> Self {
        Self::with_memory(settings, MEMORY_BYTES_DEFAULT)
    }

    /// Holds about `held_bytes_max` of rows in memory, and the rest in the temporary folder.
    pub fn with_memory(settings: Settings, held_bytes_max: usize) -> Self {
        Self {
            settings,
            piles: BTreeMap::new(),
            held_bytes: 0,
            held_bytes_max,
            spill: Spill::default(),
        }
    }

    /// Holds few rows in memory, and compresses the rest.
    pub fn frugal(settings: Settings) -> Self {
        Self { spill: Spill::compressed(), ..Self::with_memory(settings, MEMORY_BYTES_FRUGAL) }
    }

    /// Reads a whole file.
    pub fn read(path: &Path, options: &ReadOptions, settings: Settings) -> Result<(Epochs, Tally)> {
        let (mut reader, mut replay) = (file::open(path, options)?, Self::new(settings));
        let mut batches = Vec::new();
        loop {
            // Dealing and spilling use one thread, so the others parse on meanwhile.
            let read = || reader.by_ref().take(ROUND_BATCHES).collect::<Result<Vec<_>>>();
            let push = || batches.drain(..).try_for_each(|batch| replay.push(batch));
            let (next, pushed) = rayon::join(read, push);
            batches = pushed.and(next)?;
            if batches.is_empty() {
                break;
            }
        }
        Ok((replay.finish(), reader.tally().clone()))
    }

    pub fn push(&mut self, batch: ReceivedBatch) -> Result<()> {
        let Some(&first_ms) = batch.received_ms.first() else { return Ok(()) };
        self.held_bytes += bytes_of(&batch);
        let epoch = self.settings.closed_at(first_ms);
        let span = self.settings.close_of(epoch)..self.settings.close_of(epoch + 1);
        if batch.received_ms.iter().all(|received_ms| span.contains(received_ms)) {
            self.piles.entry(epoch).or_default().held.push(batch);
        } else {
            self.deal(&batch);
        }
        if self.held_bytes > self.held_bytes_max {
            self.make_room().map_err(spill_failed)?;
        }
        Ok(())
    }

    /// Spills the latest epochs, which are wanted last, until a little of the budget is free.
    fn make_room(&mut self) -> std::io::Result<()> {
        for pile in self.piles.values_mut().rev() {
            if self.held_bytes <= self.held_bytes_max - self.held_bytes_max / 32 {
                break;
            }
            for batch in std::mem::take(&mut pile.held) {
                self.held_bytes -= bytes_of(&batch);
                pile.spilled.push(self.spill.write(&batch)?);
            }
        }
        Ok(())
    }

    fn deal(&mut self, batch: &ReceivedBatch) {
        for (vehicle, fix, received_ms) in batch.iter() {
            let held =
                &mut self.piles.entry(self.settings.closed_at(received_ms)).or_default().held;
            if held.last().is_none_or(|last| last.fixes.len() >= BATCH_ROWS) {
                held.push(ReceivedBatch::default());
            }
            let last = held.last_mut().expect("one was just added");
            last.push(vehicle, &fix, received_ms).expect("the fix comes from a batch");
        }
    }

    pub fn finish(self) -> Epochs {
        Epochs { piles: self.piles.into_iter(), spill: self.spill }
    }
}

impl Epochs {
    /// The next epoch, with its rows in any order.
    pub fn next_unordered(&mut self) -> Option<Result<Epoch>> {
        let (epoch, pile) = self.piles.next()?;
        Some(self.spill.read(&pile.spilled).map_err(spill_failed).map(|mut batches| {
            batches.extend(pile.held);
            Epoch { epoch, batches }
        }))
    }
}

impl Iterator for Epochs {
    type Item = Result<Epoch>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_unordered()?.map(|it| Epoch { batches: order::arrange(it.batches), ..it }))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.piles.size_hint()
    }
}

impl ExactSizeIterator for Epochs {}

fn bytes_of(batch: &ReceivedBatch) -> usize {
    batch.fixes.as_bytes().len() + size_of_val(&batch.received_ms[..])
}

fn spill_failed(cause: std::io::Error) -> Error {
    let folder = std::env::temp_dir();
    Error::io(format!(
        "cannot keep rows in {} (set TMPDIR to use another folder)",
        folder.display()
    ))(cause)
}
