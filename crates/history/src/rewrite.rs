//! Makes one segment of several, a piece at a time, so that it holds one block of each in memory.

use std::collections::BTreeSet;
use std::mem::take;

use convoy_core::{Fix, Millis};
use convoy_formats::archive::{BLOCK_ROWS, Encoder, Tracks, decode_block};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::catalog::cover;
use crate::late::drop_repeats;
use crate::{Damage, Entry, Erasure, Index, Kind, LATE_AGE_MS_MAX, Segment, Span};

/// What to leave out.
#[derive(Clone, Debug)]
pub struct Filter {
    pub keep_from_ms: Millis,
    pub erasures: Vec<Erasure>,
}

impl Filter {
    /// The fixes of a vehicle that were received before this are left out.
    pub fn floor_ms(&self, vehicle: &[u8]) -> Millis {
        let its = self.erasures.iter().filter(|erasure| erasure.is_of(vehicle));
        its.map(|erasure| erasure.before_ms).fold(self.keep_from_ms, Millis::max)
    }

    /// Which of a vehicle's fixes stay in a file of this kind, given when each was received.
    ///
    /// A shard refuses a late fix from before an erasure, unless it has yet to learn of that erasure.
    /// Those that it has kept meanwhile are left out too, but for alarms without a place or a sound date.
    pub fn keeps(&self, vehicle: &[u8], kind: Kind) -> impl Fn(&Fix, Millis) -> bool + use<> {
        let its = self.erasures.iter().filter(|erasure| erasure.is_of(vehicle));
        let erased_ms = its.map(|erasure| erasure.before_ms).fold(Millis::MIN, Millis::max);
        let floor_ms = erased_ms.max(self.keep_from_ms);
        move |fix, received_ms| {
            let was_sent_again = kind.is_late()
                && !fix.is_unplaced()
                && (received_ms - LATE_AGE_MS_MAX..erased_ms).contains(&fix.time_ms);
            received_ms >= floor_ms && !was_sent_again
        }
    }
}

struct Input {
    index: Index,
    /// The place of the next piece to be read.
    next: usize,
    tracks: Tracks,
    /// How many of `tracks` have been taken.
    taken: usize,
}

impl Input {
    fn vehicle(&self) -> Option<&[u8]> {
        self.tracks.get(self.taken).map(|(vehicle, _)| vehicle)
    }

    fn wanted(&self) -> Option<&Entry> {
        self.index.entries.get(self.next).filter(|_| self.vehicle().is_none())
    }
}

/// The new file, as far as it goes.
#[derive(Default)]
struct Output {
    index: Index,
    unwritten: Vec<u8>,
    checksum: Xxh3,
    encoder: Encoder,
    /// Of the rows in the encoder.
    span_ms: Option<Span>,
    /// The track that is being gathered.
    vehicle: Vec<u8>,
    rows: Vec<(Fix, Millis)>,
    is_late: bool,
}

impl Output {
    fn length(&self) -> u64 {
        self.index.entries.last().map_or(0, |entry| entry.bytes.end)
    }

    fn add_piece(&mut self, key: Vec<u8>, span_ms: Span, piece: &[u8]) {
        let bytes = self.length()..self.length() + piece.len() as u64;
        self.index.entries.push(Entry { key, bytes, checksum: xxh3_64(piece), span_ms });
        self.checksum.update(piece);
        self.unwritten.extend_from_slice(piece);
    }

    fn add_rows<'a>(&mut self, vehicle: &[u8], rows: impl Iterator<Item = &'a (Fix, Millis)>) {
        if vehicle != self.vehicle {
            self.end_track();
            vehicle.clone_into(&mut self.vehicle);
        }
        self.rows.extend(rows);
        // So many end a block, and the track goes on in the next.
        if self.rows.len() >= BLOCK_ROWS {
            self.end_track();
        }
    }

    fn end_track(&mut self) {
        let is_part = self.rows.len() >= BLOCK_ROWS;
        if self.is_late {
            drop_repeats(&mut self.rows);
        }
        let received = self.rows.iter().map(|&(_, received_ms)| (received_ms, received_ms));
        self.span_ms = cover(received.chain(self.span_ms));
        let block = self.encoder.push(&self.vehicle, &self.rows);
        self.rows.clear();
        // A track's part must end its block, also if dropping the repeats has made it short.
        let block = block.or_else(|| is_part.then(|| self.encoder.flush())?);
        self.add_block(block);
    }

    fn end_block(&mut self) {
        self.end_track();
        let block = self.encoder.flush();
        self.add_block(block);
    }

    fn add_block(&mut self, block: Option<(Vec<u8>, Vec<u8>)>) {
        let Some((last, block)) = block else { return };
        let span_ms = self.span_ms.take().expect("a block has rows");
        self.add_piece(last, span_ms, &block);
    }
}

/// Ask [`Self::wanted`] what to read, [`Self::feed`] it, and write what that returns.
pub struct Rewriter {
    kind: Kind,
    level: u8,
    inputs: Vec<Input>,
    filter: Filter,
    /// With a single input, the places of the blocks in which something may have to be erased.
    suspect: BTreeSet<usize>,
    output: Output,
}

impl Rewriter {
    /// # Panics
    /// If there is no input.
    pub fn new(inputs: Vec<(Segment, Index)>, filter: Filter) -> Self {
        let (first, index) = &inputs[0];
        let (kind, level) = (first.kind, first.level + u8::from(inputs.len() > 1));
        let places =
            |it: &Erasure| it.named().map_or(0..index.entries.len(), |id| index.places_of(id));
        let suspect = filter.erasures.iter().flat_map(places).collect();
        let input = |(_, index)| Input { index, next: 0, tracks: Tracks::default(), taken: 0 };
        let inputs = inputs.into_iter().map(input).collect();
        let output = Output { is_late: kind == Kind::Late, ..Output::default() };
        Self { kind, level, inputs, filter, suspect, output }
    }

    /// The number of an input, and its piece.
    pub fn wanted(&self) -> Option<(usize, Entry)> {
        let mut inputs = self.inputs.iter().enumerate();
        inputs.find_map(|(number, input)| Some((number, input.wanted()?.clone())))
    }

    /// Takes the wanted piece. Returns the next bytes of the new file, if there are any yet.
    pub fn feed(&mut self, piece: &[u8]) -> Result<Vec<u8>, Damage> {
        let (number, entry) = self.wanted().expect("a piece is wanted");
        entry.check(piece)?;
        let (is_alone, input) = (self.inputs.len() == 1, &mut self.inputs[number]);
        let is_clean =
            entry.span_ms.0 >= self.filter.keep_from_ms && !self.suspect.contains(&input.next);
        input.next += 1;
        if entry.span_ms.1 < self.filter.keep_from_ms {
            // It has expired.
        } else if self.kind == Kind::Pack || (is_alone && is_clean) {
            self.output.end_block();
            self.output.add_piece(entry.key, entry.span_ms, piece);
        } else {
            (input.tracks, input.taken) = (decode_block(piece).or(Err(Damage))?, 0);
        }
        self.merge();
        Ok(take(&mut self.output.unwritten))
    }

    /// Takes tracks in the order of their vehicles, and then of the inputs, until an input runs dry.
    fn merge(&mut self) {
        if self.wanted().is_some() {
            return;
        }
        let mut number = 0;
        loop {
            let inputs = || self.inputs.iter().enumerate();
            let goes_on = |(_, input): &(_, &Input)| input.vehicle() == Some(&self.output.vehicle);
            let least = || inputs().filter_map(|(at, it)| Some((it.vehicle()?, at))).min();
            let next = inputs().skip(number).find(goes_on).map(|(at, _)| at);
            let Some(next) = next.or_else(|| Some(least()?.1)) else { return };
            number = next;
            let input = &mut self.inputs[number];
            let (vehicle, rows) = input.tracks.get(input.taken).expect("it has a vehicle");
            let keeps = self.filter.keeps(vehicle, self.kind);
            self.output.add_rows(vehicle, rows.iter().filter(|row| keeps(&row.0, row.1)));
            input.taken += 1;
            if input.wanted().is_some() {
                return;
            }
        }
    }

    /// The last bytes of the file, and its description. `None` if nothing was left to put in it.
    pub fn finish(mut self, born: u64) -> Option<(Vec<u8>, Segment)> {
        assert!(self.wanted().is_none(), "every piece has been read");
        let output = &mut self.output;
        output.end_block();
        let span_ms = cover(output.index.entries.iter().map(|entry| entry.span_ms))?;
        let index = output.index.encode();
        output.checksum.update(&index);
        let prefix = match self.kind {
            Kind::Fixes | Kind::Pack => "",
            Kind::Late => "late-",
            Kind::Repeats => "late-repeats-",
        };
        let segment = Segment {
            kind: self.kind,
            name: format!("{prefix}merged-{}", span_ms.0 / 1000),
            length: output.length() + index.len() as u64,
            checksum: output.checksum.digest(),
            born,
            span_ms,
            level: self.level,
            index: Some((index.len() as u64, xxh3_64(&index))),
            remote: None,
        };
        Some(([take(&mut output.unwritten), index].concat(), segment))
    }
}
