//! Request bodies. A `received` column is ignored: only the receiver's clock sets that time.

use std::borrow::Cow;

use convoy_core::{Alarms, Fix, FixBatch, Vehicle};

pub use crate::binary::encode as encode_binary;
use crate::refusal::Cause;
use crate::row::time::{self, TimeFault};
use crate::row::{Refused, Rows};
use crate::text::json::Framing;
use crate::text::{csv, decoded, json};
use crate::write::{self, Columns, TextFormat};
use crate::{Error, ReadOptions, Result, Stranded, binary};

/// A body with more bad rows than this is refused whole, which bounds the answer's size.
pub const REFUSED_ROWS_MAX: usize = 100_000;

const JOINED_LINES: &str = "the body is a single line, but a header and each row need their own; \
    curl's -d joins a file's lines, so use --data-binary";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum BodyFormat {
    Csv,
    JsonLines,
    /// An array of objects, or one object.
    JsonArray,
    Binary,
}

impl BodyFormat {
    pub const ALL: [Self; 4] = [Self::Csv, Self::JsonLines, Self::JsonArray, Self::Binary];

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv",
            Self::JsonLines => "application/x-ndjson",
            Self::JsonArray => "application/json",
            Self::Binary => "application/vnd.convoy.fixes",
        }
    }

    /// The format that a `Content-Type` header names.
    pub fn from_content_type(header: &str) -> Option<Self> {
        match &*header.split(';').next()?.trim().to_ascii_lowercase() {
            "application/jsonl" | "application/ndjson" => Some(Self::JsonLines),
            name => Self::ALL.into_iter().find(|format| format.content_type() == name),
        }
    }
}

/// A body's rows. They are numbered from 0, not counting titles, headers and blank lines.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parsed {
    pub fixes: FixBatch,
    /// The row of each fix.
    pub indexes: Vec<u32>,
    /// Each row that gave no fix, in order, with the reason.
    pub refused: Vec<(usize, String)>,
    /// The vehicle of each of those rows, where it could be read.
    pub refused_vehicles: Vec<Option<Vehicle>>,
    /// The alarms of those rows, each with its row.
    pub refused_alarms: Vec<(usize, Stranded)>,
}

impl Parsed {
    /// The alarms of the refused rows, each with its row and its vehicle.
    pub fn unplaced(&self) -> impl Iterator<Item = (usize, Option<&Vehicle>, Stranded)> {
        self.refused_alarms.iter().map(|&(row, fix)| {
            let at = self.refused.binary_search_by_key(&row, |it| it.0).expect("it is refused");
            (row, self.refused_vehicles[at].as_ref(), fix)
        })
    }

    /// What a sender passes on, each with its row: the fixes, and the alarms of the refused rows.
    pub fn to_send(&self) -> impl Iterator<Item = (&[u8], Fix, u32)> {
        let fixes = self.fixes.iter().zip(&self.indexes).map(|((id, fix), &row)| (id, fix, row));
        let alarms = self.unplaced();
        fixes.chain(
            alarms.filter_map(|(row, id, fix)| Some((id?.as_bytes(), fix.ok()?, row as u32))),
        )
    }

    pub fn has_alarms(&self) -> bool {
        self.fixes.has_alarms() || !self.refused_alarms.is_empty()
    }

    /// Gives each row [to send](Self::to_send) that has alarms those that `change` makes of its number,
    /// vehicle and fix.
    pub fn change_alarms(&mut self, mut change: impl FnMut(usize, &[u8], &Fix) -> Alarms) {
        let indexes = &self.indexes;
        self.fixes.change_alarms(|place, id, fix| change(indexes[place] as usize, id, fix));
        for (row, stranded) in &mut self.refused_alarms {
            let at = self.refused.binary_search_by_key(row, |it| it.0).expect("it is refused");
            if let (Some(vehicle), Ok(fix)) = (&self.refused_vehicles[at], stranded) {
                fix.alarms = change(*row, vehicle.as_bytes(), fix);
            }
        }
    }

    /// See [`FixBatch::put_winners_first`].
    pub fn put_winners_first(&mut self) {
        self.fixes.put_winners_first(&mut self.indexes);
    }
}

/// Reads a body. It fails only if the rows cannot be told apart, or nearly all is bad.
pub fn parse(format: BodyFormat, body: &[u8], options: &ReadOptions) -> Result<Parsed> {
    let mut rows = parse_rows(format, body, options)?;
    let looks_rounded =
        |row: &Refused| matches!(row.fault.cause, Cause::Time(_, TimeFault::Rounded));
    if rows.refused.iter().any(looks_rounded)
        && rows.has_no_rounded_column()
        && time::shows_exact_floats(body)
    {
        rows =
            parse_rows(format, body, &ReadOptions { has_exact_floats: true, ..options.clone() })?;
    }
    if rows.is_hopeless(REFUSED_ROWS_MAX) {
        let first = &rows.refused[0];
        return Err(Error::unreadable(format!(
            "more than {REFUSED_ROWS_MAX} rows are bad; the first is row {}: {}",
            first.index, first.fault
        )));
    }
    if let Some(row) = rows.refused.iter().find(|row| row.fault.cause.ends_reading()) {
        return Err(Error::unreadable(format!("row {}: {}", row.index, row.fault)));
    }
    let (mut indexes, mut next) = (Vec::with_capacity(rows.batch.fixes.len()), 0);
    for row in &rows.refused {
        indexes.extend(next..row.index as u32);
        next = row.index as u32 + 1;
    }
    indexes.extend(next..(rows.batch.fixes.len() + rows.refused.len()) as u32);
    let refused = rows.refused.iter().map(|row| (row.index, row.fault.to_string())).collect();
    let refused_alarms =
        rows.refused.iter().filter_map(|it| Some((it.index, it.unplaced?))).collect();
    let refused_vehicles = rows.refused.into_iter().map(|row| row.vehicle).collect();
    Ok(Parsed { fixes: rows.batch.fixes, indexes, refused, refused_vehicles, refused_alarms })
}

fn parse_rows(format: BodyFormat, body: &[u8], options: &ReadOptions) -> Result<Rows> {
    let decoded = if format == BodyFormat::Binary { Cow::default() } else { decoded(body) };
    let text =
        &*if format == BodyFormat::Csv { Cow::from(&*decoded) } else { json::standard(&decoded) };
    let json = |framing, text| json::parse(framing, text, (options, false), REFUSED_ROWS_MAX);
    Ok(match (format, text.trim_ascii()) {
        (BodyFormat::Binary, _) => binary::parse(body, REFUSED_ROWS_MAX)?,
        (BodyFormat::Csv, []) => Rows::default(),
        (BodyFormat::Csv, line) if options.columns.is_none() && csv::has_lost_line_ends(line) => {
            return Err(Error::unreadable(JOINED_LINES));
        }
        (BodyFormat::Csv, _) => {
            let layout = csv::Layout::find(text, options, false)?;
            layout.parse(
                layout.above(text),
                &text[layout.header_bytes..],
                options,
                REFUSED_ROWS_MAX,
            )
        }
        (BodyFormat::JsonLines, _) => {
            let rows = json(Framing::Lines, text);
            let only_line_is_bad = rows.place == 1 && rows.batch.fixes.is_empty();
            let values =
                serde_json::Deserializer::from_slice(text).into_iter::<serde::de::IgnoredAny>();
            if only_line_is_bad && values.map_while(|value| value.ok()).nth(1).is_some() {
                return Err(Error::unreadable(JOINED_LINES));
            }
            rows
        }
        (BodyFormat::JsonArray, text @ [b'[', elements @ .., b']']) => {
            let rows = json(Framing::Elements, elements);
            // If each element gave a fix, the syntax has been checked already.
            if rows.place != rows.batch.fixes.len() || elements.ends_with(b",") {
                check_syntax(text)?;
            }
            rows
        }
        (BodyFormat::JsonArray, text) => {
            check_syntax(text)?;
            if !text.starts_with(b"{") {
                return Err(Error::unreadable("the body is not a JSON array or object"));
            }
            json(Framing::Elements, text)
        }
    })
}

/// Broken syntax can hide where rows end, and then no index in the answer is sure.
fn check_syntax(text: &[u8]) -> Result<()> {
    let checked = serde_json::from_slice::<serde::de::IgnoredAny>(text);
    checked.map(drop).map_err(|why| Error::unreadable(format!("the body is not JSON: {why}")))
}

/// Encodes fixes as a body that [`parse`] reads back exactly.
pub fn encode(format: BodyFormat, fixes: &FixBatch) -> Vec<u8> {
    let text = match format {
        BodyFormat::Binary => return encode_binary(fixes),
        BodyFormat::Csv => TextFormat::Csv,
        BodyFormat::JsonLines | BodyFormat::JsonArray => TextFormat::JsonLines,
    };
    let motion = fixes.iter().any(|(_, fix)| fix.speed_cms.or(fix.heading_cdeg).is_some());
    let alarm = fixes.iter().any(|(_, fix)| !fix.alarms.is_empty());
    let accuracy = fixes.iter().any(|(_, fix)| fix.accuracy_m().is_some());
    let (columns, mut body) = (Columns { received: false, motion, alarm, accuracy }, Vec::new());
    write::header(text, columns, &mut body);
    for (vehicle, fix) in fixes.iter() {
        write::row(text, columns, (vehicle, fix, 0), &mut body);
    }
    if format != BodyFormat::JsonArray {
        return body;
    }
    let lines: Vec<&[u8]> = body.trim_ascii_end().split(|&byte| byte == b'\n').collect();
    [b"[", &lines.join(&b',')[..], b"]"].concat()
}
