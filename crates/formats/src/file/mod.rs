//! Files of fixes, of any size, read as a stream of batches.
//!
//! The format follows from the content, not the name, so standard input works like any file.

mod live;
mod numbering;
mod parquet;
mod source;
mod text;

use std::collections::VecDeque;
use std::path::Path;

use convoy_core::{Fix, ReceivedBatch, Vehicle};

use self::live::Live;
use self::numbering::Numbering;
use self::parquet::ParquetFile;
use self::source::{Content, Source};
use self::text::TextFile;
use crate::row::{Chosen, Field, Rows};
use crate::{Arrival, Error, ReadOptions, Result, Tally};

/// A file in some format.
trait Table: Send {
    /// The next few runs of rows, in order, parsed on the current rayon pool; none at the end.
    fn read(&mut self) -> Result<Vec<Rows>>;

    /// The columns, as far as they are known before any row is given out.
    fn chosen(&self) -> Option<Chosen>;

    /// Whether a slow pipe has yet to give as much as a file's first read, to judge it by.
    fn is_opening(&self) -> bool {
        false
    }

    /// What a row's place counts.
    fn unit(&self) -> &'static str;
}

/// Gives a file's good rows in the file's order, and counts the bad ones.
///
/// It ends with an error if the file has rows but none is good, as soon as most rows are refused
/// for the way in which a whole column is written, or at a flaw that puts all later rows in doubt.
pub struct Reader {
    table: Box<dyn Table>,
    ready: VecDeque<ReceivedBatch>,
    tally: Tally,
    places_read: usize,
    /// Rows refused for the way in which a whole column is written.
    misread: u64,
    ended: bool,
    is_live: bool,
    keeps_unplaced: bool,
    numbering: Option<Numbering>,
}

/// Opens a file, or standard input for `-`. On a terminal, a long read shows its progress.
pub fn open(path: &Path, options: &ReadOptions) -> Result<Reader> {
    read(Source::open(path)?, options, false)
}

/// Like [`open`], but the rows of a pipe are given as they come. If all that came were refused,
/// the batch is empty.
pub fn open_live(path: &Path, options: &ReadOptions) -> Result<Reader> {
    let source = Source::open(path)?;
    let is_live = !source.is_regular();
    read(source, options, is_live)
}

fn read(source: Source, options: &ReadOptions, is_live: bool) -> Result<Reader> {
    let arrival = if is_live { Arrival::Now } else { Arrival::Unknown };
    let options = &ReadOptions { arrival, ..options.clone() };
    let table: Box<dyn Table> = match source.content()? {
        Content::Text(stream) => {
            let stream = if is_live { Box::new(Live::new(stream)) } else { stream };
            Box::new(TextFile::new(stream, options, is_live)?)
        }
        Content::Parquet(file) => Box::new(ParquetFile::new(file, options)?),
    };
    let mut reader =
        Reader { is_live, keeps_unplaced: options.keeps_unplaced, ..Reader::new(table) };
    let names =
        Field::OMISSIBLE.into_iter().filter_map(|it| Some((it, it.flagged(options)?.into())));
    reader.tally.named = names.collect();
    Ok(reader)
}

impl Reader {
    fn new(table: Box<dyn Table>) -> Self {
        let mut tally = Tally::default();
        table.chosen().into_iter().for_each(|chosen| tally.keys.add(chosen, 0));
        let ready = VecDeque::new();
        Self {
            table,
            ready,
            tally,
            places_read: 0,
            misread: 0,
            ended: false,
            is_live: false,
            keeps_unplaced: false,
            numbering: None,
        }
    }

    /// Has it give each alarm a delivery ID, from the file's `fingerprint` and its rows up to that alarm.
    pub fn numbered(self, fingerprint: u64) -> Self {
        Self { numbering: Some(Numbering(fingerprint)), ..self }
    }

    /// The rows read so far.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// The alarms of refused rows, once the fixes that were read with them have been given out.
    /// Those without a time wait while most rows need an option, since the file may be an old log.
    pub fn take_unplaced(&mut self) -> Vec<(Vehicle, Fix)> {
        if !self.ready.is_empty() {
            return Vec::new();
        }
        let is_readable = self.misread <= self.tally.accepted;
        let is_due = |it: &mut (_, Fix)| is_readable || it.1.time_ms >= crate::UNDATED_UNTIL_MS;
        self.tally.unplaced.extract_if(.., is_due).collect()
    }

    /// Whether the file gives received times. If not, each is the fix's own time.
    pub fn has_received(&self) -> bool {
        self.tally.received_column().is_some()
    }

    fn refill(&mut self) -> Result<()> {
        self.ended = true;
        let runs = self.table.read()?;
        self.ended = runs.is_empty();
        let unit = self.table.unit();
        for mut rows in runs {
            if let Some(numbering) = &mut self.numbering {
                numbering.stamp(&mut rows);
            }
            for row in rows.refused {
                self.misread += u64::from(row.fault.cause.is_of_column());
                let place = self.places_read + row.place + 1;
                if row.fault.cause.ends_reading() {
                    self.ended = true;
                    self.ready.clear();
                    return Err(Error::unreadable(format!("{unit} {place}: {}", row.fault)));
                }
                self.tally.refuse(row.fault.cause.to_string(), || match row.fault.evidence() {
                    None => format!("{unit} {place}"),
                    Some(evidence) => format!("{unit} {place}: {evidence}"),
                });
                match (row.unplaced, row.vehicle.filter(|_| self.keeps_unplaced)) {
                    (Some(Ok(fix)), Some(vehicle)) => self.tally.unplaced.push((vehicle, fix)),
                    (unplaced, _) => self.tally.alarms_lost += u64::from(unplaced.is_some()),
                }
            }
            self.tally.keys.extend(rows.keys);
            self.tally.quoted_lines += rows.quoted_lines;
            self.places_read += rows.place;
            self.tally.accepted += rows.batch.fixes.len() as u64;
            self.ready.extend(Some(rows.batch).filter(|it| self.is_live || !it.fixes.is_empty()));
        }
        if self.misread > self.tally.accepted && (self.ended || !self.table.is_opening()) {
            self.ended = true;
            self.ready.clear();
            return Err(Error::unreadable(format!(
                "most rows cannot be read as they are\n{}",
                self.tally
            )));
        }
        if self.ended && self.tally.accepted == 0 && self.tally.refused() > 0 {
            return Err(Error::unreadable(format!("no row could be used\n{}", self.tally)));
        }
        Ok(())
    }
}

impl Iterator for Reader {
    type Item = Result<ReceivedBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() && !self.ended {
            if let Err(error) = self.refill() {
                return Some(Err(error));
            }
        }
        self.ready.pop_front().map(Ok)
    }
}

#[cfg(test)]
mod pipe_tests;
