//! Parquet files, read a run of rows at a time, however large their row groups.
//!
//! Columns are found by name, as in CSV. A row of ordinary typed values becomes a fix directly. Any
//! other row is turned into text, and so gets the meaning and the refusals of the text formats.

mod alarms;
mod column;
mod joined;

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use convoy_core::{Fix, Millis, Point};
use indicatif::ProgressBar;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use rayon::prelude::*;

use self::alarms::Nest;
use self::column::{Cells, Column};
use super::Table;
use crate::refusal::{Cause, Fault};
use crate::row::{Chosen, Field, Fields, Mapping, Rows, heading_cdeg};
use crate::{Error, ReadOptions, Result};

const RUN_ROWS: usize = 8192;

pub(super) struct ParquetFile {
    file: SerializedFileReader<File>,
    options: ReadOptions,
    /// Those that `mapping` counts.
    names: Vec<String>,
    mapping: Mapping,
    chosen: Chosen,
    next_group: usize,
    /// The current row group's reader for each field and then each mark, and how many rows they have left.
    columns: Vec<Option<Reader>>,
    rows_left: usize,
    progress: ProgressBar,
}

/// Runs library code, which panics on some damaged files.
fn guarded<T>(work: impl FnOnce() -> parquet::errors::Result<T>) -> Result<T> {
    let damaged = |_| Err(ParquetError::General("the file is damaged".into()));
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(damaged).map_err(Error::unreadable)
}

enum Reader {
    Leaf(Box<Column>),
    Nest(Nest),
}

impl ParquetFile {
    pub fn new(file: File, options: &ReadOptions) -> Result<Self> {
        let progress = super::source::progress(file.metadata().ok().map(|about| about.len()));
        let bytes = file.try_clone().map_err(Error::unreadable)?;
        let file = guarded(|| SerializedFileReader::new(file))?;
        if guarded(|| joined::follows_another(&bytes, file.metadata()))? {
            let cause = "it is several Parquet files joined together; give each by itself";
            return Err(Error::Unreadable(cause.into()));
        }
        let schema = file.metadata().file_metadata().schema_descr();
        let names = alarms::names(schema, options);
        let mapping = Mapping::new(&names, options, true);
        mapping.check(&names, options).map_err(Error::Unreadable)?;
        let (options, chosen) = (options.clone(), mapping.chosen(&names));
        Ok(Self {
            file,
            options,
            names,
            mapping,
            chosen,
            next_group: 0,
            columns: vec![],
            rows_left: 0,
            progress,
        })
    }

    /// Each field's cells in the next run of rows, and the length of the run.
    fn next_run(&mut self) -> parquet::errors::Result<Option<Run>> {
        while self.rows_left == 0 {
            if self.next_group == self.file.num_row_groups() {
                return Ok(None);
            }
            let group = self.file.get_row_group(self.next_group)?;
            let has_zone = self.options.time_zone.is_some();
            let open = |(field, at): (Field, usize)| match at < group.num_columns() {
                true => Column::new(&*group, at, has_zone, field == Field::Alarm)
                    .map(|it| Reader::Leaf(it.into())),
                false => Nest::new(&*group, &self.names[at], &self.options).map(Reader::Nest),
            };
            let marks = self.mapping.marks.iter().map(|mark| Some((mark.field, mark.column)));
            let fields = Field::ALL.map(|field| Some((field, self.mapping.column(field)?)));
            let opened = fields.into_iter().chain(marks).map(|it| it.map(open).transpose());
            self.columns = opened.collect::<parquet::errors::Result<_>>()?;
            self.rows_left = group.metadata().num_rows().try_into()?;
            self.progress.inc(group.metadata().compressed_size() as u64);
            self.next_group += 1;
        }
        let rows = self.rows_left.min(RUN_ROWS);
        self.rows_left -= rows;
        let read = |reader: &mut Option<Reader>| match reader {
            Some(Reader::Leaf(column)) => column.read(rows).map(Some),
            Some(Reader::Nest(nest)) => nest.read(rows).map(Some),
            None => Ok(None),
        };
        let cells = self.columns.iter_mut().map(read).collect::<parquet::errors::Result<_>>()?;
        Ok(Some(Run { cells, rows }))
    }
}

impl Table for ParquetFile {
    fn read(&mut self) -> Result<Vec<Rows>> {
        let runs = (0..rayon::current_num_threads())
            .map_while(|_| guarded(|| self.next_run()).transpose());
        let runs = runs.collect::<Result<Vec<Run>>>()?;
        Ok(runs.par_iter().map(|run| run.parse(&self.options, &self.mapping)).collect())
    }

    fn chosen(&self) -> Option<Chosen> {
        Some(self.chosen.clone())
    }

    fn unit(&self) -> &'static str {
        "row"
    }
}

struct Run {
    /// By field, and then by mark.
    cells: Vec<Option<Cells>>,
    rows: usize,
}

impl Run {
    fn parse(&self, options: &ReadOptions, mapping: &Mapping) -> Rows {
        let (mut rows, unit) = (Rows::default(), mapping.speed_unit);
        let mut texts = vec![Vec::new(); self.cells.len()];
        for at in 0..self.rows {
            let typed = self.typed(at, options).filter(|_| mapping.is_plain);
            // The vehicle is the first field, and the only one that a typed row needs as text.
            let needed = if typed.is_some() { 1 } else { texts.len() };
            for (text, cells) in texts.iter_mut().zip(&self.cells).take(needed) {
                text.clear();
                cells.iter().for_each(|cells| cells.write(at, text));
            }
            match (self.rounded(at), typed) {
                (Some(fault), Some((fix, _))) => rows.refuse_losing(fix.alarms, fault),
                (None, Some((fix, received_ms))) => rows.add_fix(&texts[0], &fix, received_ms),
                (rounded, None) => {
                    let mut fields = Fields::under(mapping, |field| &texts[field as usize]);
                    for (mark, text) in mapping.marks.iter().zip(&texts[Field::COUNT..]) {
                        fields.heed(mark, text, options);
                    }
                    match rounded.or_else(|| self.rounded_date(at, &fields, options)) {
                        Some(fault) => rows.refuse_losing(fields.alarms(), fault),
                        None => match self.rounded_place(at) {
                            Some(fault) => rows.refuse_of(&fields, options, fault),
                            None => rows.add(&fields, options, unit),
                        },
                    }
                }
            }
            rows.place += 1;
        }
        rows
    }

    /// The fault of a row whose ID or time is a float too large to be exact. What a 64-bit float
    /// loses of a time is under a microsecond.
    fn rounded(&self, at: usize) -> Option<Fault> {
        [Field::Vehicle, Field::Time, Field::Received].into_iter().find_map(|field| {
            let bits = self.cells[field as usize].as_ref()?.coarse_float_bits(at)?;
            (bits < 64 || field == Field::Vehicle).then(|| Cause::CoarseFloat(field, bits).at(b""))
        })
    }

    /// The same for a date, which counts only beside a time that has none of its own.
    fn rounded_date(&self, at: usize, fields: &Fields, options: &ReadOptions) -> Option<Fault> {
        let dates = [Field::Date, Field::SpareDate];
        let field = dates.into_iter().find(|&field| fields.get(field).is_some())?;
        let bits = self.cells[field as usize].as_ref()?.coarse_float_bits(at)?;
        let mut undated = *fields;
        dates.into_iter().for_each(|field| undated.set(field, b""));
        let counts = fields.fix_time(options).ok() != undated.fix_time(options).ok();
        counts.then(|| Cause::CoarseFloat(Field::Date, bits).at(b""))
    }

    /// A 16-bit float may put a position kilometres off.
    fn rounded_place(&self, at: usize) -> Option<Fault> {
        let is_half =
            |it: &Field| self.cells[*it as usize].as_ref().is_some_and(|it| it.is_half(at));
        let field = [Field::Lat, Field::Lon].into_iter().find(is_half)?;
        Some(Cause::CoarseFloat(field, 16).at(b""))
    }

    fn typed(&self, at: usize, options: &ReadOptions) -> Option<(Fix, Millis)> {
        let cells =
            |field: Field| self.cells[field as usize].as_ref().filter(|cells| !cells.is_null(at));
        let degrees = |field| cells(field)?.scaled(at, 1e7)?.try_into().ok();
        let point = Point { lat_e7: degrees(Field::Lat)?, lon_e7: degrees(Field::Lon)? };
        let mut fix = Fix::new(cells(Field::Time)?.instant(at)?, point);
        if let Some(speed) = cells(Field::Speed) {
            fix.speed_cms = speed.scaled(at, 100.0)?.try_into().ok();
        }
        if let Some(heading) = cells(Field::Heading) {
            fix.heading_cdeg = heading_cdeg(heading.scaled(at, 100.0)?);
        }
        if let Some(accuracy) = cells(Field::Accuracy) {
            fix.state_accuracy(accuracy.scaled(at, 100.0).filter(|&cm| options.is_accurate(cm))?);
        }
        if let Some(satellites) = cells(Field::Satellites) {
            satellites.scaled(at, 1.0).filter(|&count| options.has_satellites(count))?;
        }
        if [Field::Valid, Field::FixValid, Field::Alarm].into_iter().any(|it| cells(it).is_some()) {
            return None;
        }
        fix.check().ok()?;
        Some((fix, cells(Field::Received).map_or(Some(fix.time_ms), |cells| cells.instant(at))?))
    }
}
