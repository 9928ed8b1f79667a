//! CSV: finding the header and the delimiter, and reading rows under them.

use std::borrow::Cow;

use convoy_core::{Alarms, Millis, VEHICLE_BYTES_MAX};
use fearless_simd::Level;

use super::later_header::{Header, Line};
use super::plain::{PlainRows, Syntax, Template};
use super::record::{self, Record};
use super::{ROW_BYTES_MAX, split_line, whole_lines};
use crate::refusal::{Cause, Fault};
use crate::row::time::SURE_FROM_MS;
use crate::row::time::is_beyond_a_day;
use crate::row::{Field, Fields, Mapping, Rows, decimal, is_nothing, is_rounded_id};
use crate::{Error, ReadOptions, Result};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many lines of titles and notes may stand above the header.
pub(crate) const TITLE_LINES_MAX: usize = 50;

/// What a header says about the rows below it.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    delimiter: u8,
    pub names: Vec<String>,
    pub mapping: Mapping,
    /// The length of the header and of everything above it.
    pub header_bytes: usize,
    header_lines: usize,
    /// The fields of the first line under the header that is not blank.
    next_line: Vec<String>,
}

impl Layout {
    /// The header is the first line that, under some delimiter, names every required field.
    pub fn find(text: &[u8], options: &ReadOptions, with_received: bool) -> Result<Self> {
        let text = &text[..text.len().min(2 * ROW_BYTES_MAX)];
        if let Some(names) = &options.columns {
            return Self::without_header(text, names, options, with_received);
        }
        let (mut rest, mut record) = (text, Record::new());
        let mut best: Option<Self> = None;
        'lines: for _ in 0..=TITLE_LINES_MAX {
            for delimiter in DELIMITERS {
                let mut after = rest;
                if !record::take(&mut after, delimiter, None, &mut record) {
                    continue;
                }
                let names = texts(&record);
                let mapping = Mapping::new(&names, options, with_received);
                let score = (mapping.required_found(), names.len());
                if best.as_ref().is_none_or(|b| score > (b.mapping.required_found(), b.names.len()))
                {
                    let header_bytes = text.len() - after.len();
                    let header_lines = lines(&text[..header_bytes]).count();
                    best = Some(Self {
                        delimiter,
                        names,
                        mapping,
                        header_bytes,
                        header_lines,
                        next_line: vec![],
                    });
                }
                if score.0 == Field::REQUIRED.len() {
                    break 'lines;
                }
            }
            rest = split_line(rest).1;
        }
        let mut layout = best.ok_or_else(|| Error::unreadable("no CSV header was found"))?;
        if layout.mapping.required_found() > 0 && layout.names.iter().any(|it| it.contains('\0')) {
            return Err(Error::unreadable(
                "the header has zero bytes, as UTF-16 without a byte order mark has; save it as UTF-8",
            ));
        }
        layout.mapping.check(&layout.names, options).map_err(Error::Unreadable)?;
        let mut below = text[layout.header_bytes..].trim_ascii_start();
        record::take(&mut below, layout.delimiter, Some(layout.names.len()), &mut record);
        layout.next_line = texts(&record);
        Ok(layout)
    }

    /// Refuses the lines down to the header that are rows and not titles. They are not read, since
    /// they may have had a header of their own.
    pub fn above(&self, text: &[u8]) -> Rows {
        let mut rows = Rows::default();
        for line in lines(&text[..self.header_bytes]) {
            let has_numbers = |&delimiter| cells(line, delimiter).filter(is_number).count() >= 2;
            // A header may have numbers for names, or a stray quote that draws rows into it.
            let is_header = rows.place + 1 == self.header_lines;
            if self.is_row(line) || (!is_header && DELIMITERS.iter().any(has_numbers)) {
                let named = cells(line, self.delimiter).map(Alarms::named_in);
                rows.refuse_losing(
                    named.fold(Alarms::NONE, Alarms::union),
                    Cause::AboveHeader.at(line),
                );
            }
            rows.place += 1;
        }
        rows
    }

    /// Whether a line, with stray quotes taken for text, has two of time, lat and lon in their columns.
    fn is_row(&self, line: &[u8]) -> bool {
        let cells: Vec<_> = cells(line, self.delimiter).collect();
        let cell = |field| self.mapping.column(field).and_then(|at| cells.get(at));
        let has_time = cell(Field::Time).and_then(|it| it.first()).is_some_and(u8::is_ascii_digit);
        let [has_lat, has_lon] = [Field::Lat, Field::Lon].map(|it| cell(it).is_some_and(is_number));
        u8::from(has_time) + u8::from(has_lat) + u8::from(has_lon) >= 2
    }

    /// The time of a line that has a readable one, and a number or nothing for lat and lon.
    fn time_as_row(&self, line: &[u8], options: &ReadOptions) -> Option<Millis> {
        let cells: Vec<_> = cells(line, self.delimiter).collect();
        let fields = Fields::pick(&self.mapping, |at| cells.get(at).copied().unwrap_or_default());
        let fits = |field| {
            self.mapping.column(field) < Some(cells.len())
                && fields.get(field).as_ref().is_none_or(is_number)
        };
        fields.fix_time(options).ok().filter(|_| fits(Field::Lat) && fits(Field::Lon))
    }

    /// Whether a line is as wide as the header, and has numbers for lat and lon but no time.
    fn is_timeless_row(&self, line: &[u8]) -> bool {
        let cells: Vec<_> = cells(line, self.delimiter).collect();
        cells.len() >= self.names.len() && {
            let fields = Fields::pick(&self.mapping, |at| cells[at]);
            let has_number = |field| fields.get(field).as_ref().is_some_and(is_number);
            fields.get(Field::Time).is_none() && has_number(Field::Lat) && has_number(Field::Lon)
        }
    }

    /// Whether a record of several lines is several rows if its quotes are stray. An ID may hold
    /// rows, since an export must read back, unless its opening quote stands alone in its cell.
    fn encloses_rows(&self, record: &Record, source: &[u8], options: &ReadOptions) -> bool {
        let is_id = |at, field: &[u8]| {
            Some(at) == self.mapping.column(Field::Vehicle)
                && field.len() <= VEHICLE_BYTES_MAX
                && field.first().is_none_or(|it| ![self.delimiter, b'\n', b'\r'].contains(it))
        };
        let has_line_end = |(at, field): (usize, &Cow<[u8]>)| {
            !is_id(at, field) && memchr::memchr2(b'\n', b'\r', field).is_some()
        };
        // In a narrow line, numbers behind the closing quote are only the record's later fields.
        let is_whole = |line: &[u8]| {
            let quoted = &line[..memchr::memchr(b'"', line).unwrap_or(line.len())];
            cells(line, self.delimiter).count() >= self.names.len()
                || self.time_as_row(quoted, options).is_some_and(is_beyond_a_day)
        };
        // The line that holds the record's own time looks like a row by right, if no earlier one does.
        let before_time = record.iter().take(self.mapping.column(Field::Time).unwrap_or(0));
        let own: usize = before_time.map(|it| lines(&[it, &b"."[..]].concat()).count() - 1).sum();
        let rows = lines(source).enumerate().filter(|(_, line)| {
            self.time_as_row(line, options).is_some() || self.is_timeless_row(line)
        });
        record.iter().enumerate().any(has_line_end)
            && rows.enumerate().any(|(nth, (at, line))| (nth > 0 || at != own) && is_whole(line))
    }

    /// The delimiter is the first under which a line near the top gives a fix.
    fn without_header(
        text: &[u8],
        names: &str,
        options: &ReadOptions,
        with_received: bool,
    ) -> Result<Self> {
        let names: Vec<String> = names.split(',').map(|name| name.trim().into()).collect();
        let mapping = Mapping::new(&names, options, with_received);
        mapping.check(&names, options).map_err(Error::Unreadable)?;
        let (header_bytes, header_lines, next_line) = Default::default();
        let mut layout = Self {
            delimiter: DELIMITERS[0],
            names,
            mapping,
            header_bytes,
            header_lines,
            next_line,
        };
        // Failing that, it gives the width and looks like a row, gives only the width, or saves an alarm.
        let (mut by_look, mut by_width, mut by_alarm) = (None, None, None);
        let (mut rest, mut record) = (text, Record::new());
        for _ in 0..=TITLE_LINES_MAX {
            for delimiter in DELIMITERS {
                let mut after = rest;
                let has_width = record::take(&mut after, delimiter, None, &mut record)
                    && record.len() == layout.names.len();
                layout.delimiter = delimiter;
                let rows = layout.parse(
                    Rows::default(),
                    &rest[..rest.len() - after.len()],
                    options,
                    usize::MAX,
                );
                if !rows.batch.fixes.is_empty() {
                    return Ok(layout);
                }
                if has_width {
                    by_width.get_or_insert(delimiter);
                    let line = split_line(rest).0;
                    if layout.time_as_row(line, options).is_some() || layout.is_timeless_row(line) {
                        by_look.get_or_insert(delimiter);
                    }
                }
                if rows.refused.iter().any(|it| matches!(it.unplaced, Some(Ok(_)))) {
                    by_alarm.get_or_insert(delimiter);
                }
            }
            rest = split_line(rest).1;
        }
        if let Some(delimiter) = by_look.or(by_width).or(by_alarm) {
            return Ok(Self { delimiter, ..layout });
        }
        Err(Error::unreadable(format!(
            "no line near the top has {} fields; name every column, needed or not, with --columns",
            layout.names.len()
        )))
    }

    /// The length of the records in `text` that no later text can change.
    pub fn whole_rows(&self, text: &[u8]) -> usize {
        if memchr::memchr(b'"', text).is_none() {
            return whole_lines(text);
        }
        let (mut rest, mut record) = (&text[..whole_lines(text)], Record::new());
        let length = rest.len();
        while rest.len() > ROW_BYTES_MAX {
            record::take(&mut rest, self.delimiter, Some(self.names.len()), &mut record);
        }
        length - rest.len()
    }

    /// The length of the whole lines before a pause, less those of a record that is cut inside its
    /// quotes. A quote is a stray one if a good row or many lines have followed it.
    pub fn closed_rows(&self, text: &[u8], options: &ReadOptions) -> usize {
        const QUOTED_LINES_MAX: usize = 16;
        let text = &text[..whole_lines(text)];
        if memchr::memchr(b'"', text).is_none() {
            return text.len();
        }
        let (mut rest, mut record) = (text, Record::new());
        while !rest.is_empty() {
            let start = rest;
            if !record::take(&mut rest, self.delimiter, Some(self.names.len()), &mut record)
                && lines(start).nth(QUOTED_LINES_MAX).is_none()
                && record::is_open(start, self.delimiter)
                && self.parse(Rows::default(), rest, options, usize::MAX).batch.fixes.is_empty()
            {
                return text.len() - start.len();
            }
        }
        text.len()
    }

    /// Adds the rows of `text` to `rows`.
    pub fn parse(
        &self,
        rows: Rows,
        text: &[u8],
        options: &ReadOptions,
        refused_max: usize,
    ) -> Rows {
        self.parse_with(Some(Level::new()), rows, text, options, refused_max)
    }

    /// Without a `level` of vector instructions, it does not take the fast path.
    pub(super) fn parse_with(
        &self,
        level: Option<Level>,
        mut rows: Rows,
        mut text: &[u8],
        options: &ReadOptions,
        refused_max: usize,
    ) -> Rows {
        let mut plain = PlainRows::new(level, Syntax::Csv { delimiter: self.delimiter }, options);
        let (mut record, mut taken) = (Record::new(), 0);
        rows.reserve(text, b'\n');
        while !text.is_empty() && !rows.is_hopeless(refused_max) {
            plain.take(&mut text, &mut rows);
            if text.is_empty() {
                break;
            }
            let start = text;
            let well_formed =
                record::take(&mut text, self.delimiter, Some(self.names.len()), &mut record);
            let source = &start[..start.len() - text.len()];
            let length = lines(source).count();
            if well_formed && length > 1 && self.encloses_rows(&record, source, options) {
                for line in lines(source) {
                    if !line.trim_ascii().is_empty() {
                        self.refuse_quoted(line, Cause::Enclosed, options, &mut rows);
                    }
                    rows.place += 1;
                }
                continue;
            }
            if well_formed {
                rows.quoted_lines += length.saturating_sub(1) as u64;
                let (refused, fixes) = (rows.refused.len(), rows.batch.fixes.len());
                self.add(&record, source.trim_ascii_end(), options, &mut rows);
                if rows.refused.len() > refused {
                    self.check_for_header(&record, source.trim_ascii_end(), options, &mut rows);
                } else if rows.batch.fixes.len() > fixes && length == 1 {
                    taken += 1;
                    let learn = || {
                        Template::of_csv(&self.mapping, self.names.len(), self.delimiter, source)
                    };
                    if let Some(template) = plain.wants_model(taken, text).then(learn).flatten() {
                        plain.learn(template, &mut rows.keys);
                    }
                }
            } else if record.len() == record::COLUMNS_MAX {
                rows.refuse(Cause::LongRow.at(source));
            } else {
                self.refuse_quoted(source.trim_ascii_end(), Cause::Quote, options, &mut rows);
            }
            rows.place += length;
        }
        rows
    }

    /// Refuses a line for its stray quotes, or for those around it.
    fn refuse_quoted(&self, line: &[u8], cause: Cause, options: &ReadOptions, rows: &mut Rows) {
        let bare = Vec::from_iter(line.iter().copied().filter(|it| *it != b'"'));
        let cells = bare.split(|it| *it == self.delimiter).map(|it| it.trim_ascii().into());
        self.refuse_misshapen(&cells.collect(), cause.at(line), options, rows);
    }

    /// Looks again at the record that was refused last: joined files have a header in their midst.
    fn check_for_header(
        &self,
        record: &Record,
        source: &[u8],
        options: &ReadOptions,
        rows: &mut Rows,
    ) {
        let is_word = |field: &&Cow<[u8]>| !field.is_empty() && !is_number(&&field[..]);
        if options.columns.is_some() || record.iter().filter(is_word).count() < 3 {
            return;
        }
        let header =
            Header { names: &self.names, mapping: &self.mapping, next_line: &self.next_line };
        match header.judge(&texts(record), options) {
            Line::Harmless => {}
            Line::Repeat => drop(rows.refused.pop()),
            Line::OtherHeader => {
                rows.refused.pop();
                rows.refuse(Cause::OtherHeader.at(source));
            }
        }
    }

    /// Whether a column is no field's, and so may hold any text.
    fn is_free(&self, at: usize) -> bool {
        Field::ALL.iter().all(|it| self.mapping.column(*it) != Some(at))
    }

    /// Which cell of a misshapen row is its alarm: the one so far from its start, or from its end.
    /// That is unknown if a column of free text may have put a word there.
    fn sure_place(&self, record: &Record, [from_start, from_end]: [usize; 2]) -> Option<usize> {
        let is_free = |at| self.is_free(at);
        let Some(own) = record.get(from_start) else {
            return (!is_free(from_end)).then_some(from_end);
        };
        if record.len() <= self.names.len() {
            Some(if own.is_empty() && !is_free(from_end) { from_end } else { from_start })
        } else if decimal::parse(own, 0).is_some() && !Alarms::parse(own).is_empty() {
            // A decimal comma has moved a number here.
            Some(from_end)
        } else if !(0..from_start).any(is_free) {
            Some(from_start)
        } else {
            (!(from_start..self.names.len()).any(is_free)).then_some(from_end)
        }
    }

    /// Refuses a row whose fields do not line up with the header. An alarm that is in doubt counts as lost.
    /// Its vehicle is known if a time follows in its own column, since nothing up to there has then moved.
    fn refuse_misshapen(
        &self,
        record: &Record,
        fault: Fault,
        options: &ReadOptions,
        rows: &mut Rows,
    ) {
        let cell = |at: usize| record.get(at).map_or(&[][..], |it| it);
        let column = |field| self.mapping.column(field);
        let Some(at) = column(Field::Alarm) else { return rows.refuse(fault) };
        let places = [at, (at + record.len()).wrapping_sub(self.names.len())];
        let is_named = |it: &&[u8]| !Alarms::named_in(it).is_empty();
        let is_word =
            |it: &&[u8]| !Alarms::parse(it).is_empty() && !it.iter().any(u8::is_ascii_digit);
        let sure = self.sure_place(record, places).map(cell);
        let named = sure.into_iter().chain(places.map(cell)).find(is_named);
        let Some(alarm) = named.or(sure.filter(is_word)) else { return rows.refuse(fault) };
        let mut fields = Fields::pick(&self.mapping, cell);
        fields.set(Field::Alarm, alarm);
        // A list without quotes fills the cells between the two places, but so may free text.
        // An SOS is too grave to doubt beside a sure alarm.
        let spilled = record.get(at..=places[1]).into_iter().flatten();
        let spilled = spilled.map(|it| Alarms::named_in(it)).fold(Alarms::NONE, Alarms::union);
        if !(0..self.names.len()).any(|it| self.is_free(it)) {
            fields.add_alarms(spilled);
        } else if spilled.contains(Alarms::SOS) {
            fields.add_alarms(Alarms::SOS);
        }
        let is_known = sure.filter(is_named).is_some()
            && column(Field::Vehicle) < column(Field::Time)
            && !is_nothing(fields.vehicle())
            && !is_rounded_id(fields.vehicle())
            && fields.fix_time(options).is_ok_and(|it| it >= SURE_FROM_MS);
        match is_known {
            true => rows.refuse_of(&fields, options, fault),
            false => rows.refuse_losing(fields.alarms(), fault),
        }
    }

    fn add(&self, record: &Record, source: &[u8], options: &ReadOptions, rows: &mut Rows) {
        let is_header = || record.iter().map(|f| &**f).eq(self.names.iter().map(String::as_bytes));
        if record.iter().all(|field| field.is_empty()) || is_header() {
            return;
        }
        let Some(surplus) = record.get(self.names.len()..) else {
            return self.refuse_misshapen(record, Cause::ShortRow.at(source), options, rows);
        };
        let mut fields = Fields::pick(&self.mapping, |column| &record[column]);
        for mark in &self.mapping.marks {
            fields.heed(mark, &record[mark.column], options);
        }
        // Empty fields at the end are harmless, unless a decimal comma has pushed them there.
        let is_whole = |field| {
            fields.get(field).is_some_and(|text| text.contains(&b'.') || text.contains(&b','))
        };
        let padded = || surplus.iter().all(|field| field.is_empty());
        let fits = surplus.is_empty() || (padded() && is_whole(Field::Lat) && is_whole(Field::Lon));
        if !fits {
            let is_cut = |field| {
                !is_whole(field) && fields.get(field).and_then(|it| decimal::parse(it, 0)).is_some()
            };
            let comma = self.delimiter == b',' && (is_cut(Field::Lat) || is_cut(Field::Lon));
            let cause = if comma { Cause::DecimalComma } else { Cause::LongRow };
            return self.refuse_misshapen(record, cause.at(source), options, rows);
        }
        // An apostrophe in front marks it as text, as in an export.
        let id = fields.vehicle();
        let is_text = || memchr::memmem::find(source, &[b"'", id].concat()).is_some();
        if is_nothing(id) && !is_text() {
            fields.set(Field::Vehicle, b"");
        }
        if is_rounded_id(id) && !is_text() {
            return rows.refuse_losing(fields.alarms(), Cause::RoundedId.at(id));
        }
        rows.add(&fields, options, self.mapping.speed_unit);
    }
}

/// Whether a text is one line in which a header runs on into its rows.
pub(crate) fn has_lost_line_ends(text: &[u8]) -> bool {
    let (line, rest) = split_line(text);
    let fields = || line.split(|byte| DELIMITERS.contains(byte));
    let is_number = |field| is_number(&unquoted(field));
    rest.is_empty() && !fields().take(1).any(is_number) && fields().skip(4).any(is_number)
}

fn texts(record: &Record) -> Vec<String> {
    record.iter().map(|field| String::from_utf8_lossy(field).into()).collect()
}

/// A line's fields. A quote is text, unless it and the next stand at the two ends of a field.
fn cells(line: &[u8], delimiter: u8) -> impl Iterator<Item = &[u8]> {
    let end = move |text: &[u8]| memchr::memchr(delimiter, text).unwrap_or(text.len());
    let quoted_length = move |text: &[u8]| {
        let spaces = text.iter().take_while(|&&byte| byte == b' ').count();
        let length = spaces + 2 + memchr::memchr(b'"', text[spaces..].strip_prefix(b"\"")?)?;
        let after = &text[length..];
        after[..end(after)].trim_ascii().is_empty().then_some(length)
    };
    let mut rest = Some(line);
    std::iter::from_fn(move || {
        let text = rest?;
        let skipped = quoted_length(text).unwrap_or(0);
        let length = skipped + end(&text[skipped..]);
        rest = text.get(length + 1..);
        Some(unquoted(&text[..length]))
    })
}

fn unquoted(field: &[u8]) -> &[u8] {
    let field = field.trim_ascii();
    field.strip_prefix(b"\"").and_then(|it| it.strip_suffix(b"\"")).unwrap_or(field).trim_ascii()
}

fn is_number(field: &&[u8]) -> bool {
    decimal::parse(field, 0).is_some()
}

fn lines(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let line;
        (line, text) = (!text.is_empty()).then(|| split_line(text))?;
        Some(line)
    })
}
