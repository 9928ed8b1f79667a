//! What rows have in common with a *model*, a row that the general reader has taken: the literals
//! between its values, and what each value means.

use std::ops::Range;

use super::scan::{LITERAL_BYTES, Literal, Syntax};
use super::shape::{SHAPE_BYTES, SLOTS};
use super::shapes::Shapes;
use crate::SpeedUnit;
use crate::row::{Chosen, Field, KeyUse, Mapping};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Value {
    Unread,
    Vehicle,
    /// Beside a date column, only a time that has its own date will do.
    Time {
        has_date: bool,
        in_utc: bool,
    },
    Received {
        in_utc: bool,
    },
    Lat,
    Lon,
    Speed(SpeedUnit),
    Heading,
    Accuracy,
    Satellites,
    Validity,
    Alarm,
}

/// A literal, and then a value. The literals have the value's quotes.
#[derive(PartialEq)]
pub(super) struct Piece {
    pub literal: Vec<u8>,
    pub value: Value,
    pub is_quoted: bool,
}

/// A few numbers or fixed words in a row, which are read at once by their [shape](super::shape).
#[derive(Default, PartialEq)]
pub(super) struct Stretch {
    pub pieces: Vec<Piece>,
    /// The literal behind the last value, through a separator or a line end.
    pub end: Vec<u8>,
    /// How many of those its literals have in all.
    pub separators: usize,
    pub has_decimal_commas: bool,
}

#[derive(PartialEq)]
pub(super) enum Step {
    Literal(Literal),
    Text { before: Literal, is_quoted: bool, is_vehicle: bool },
    Numbers(Stretch),
}

pub(in crate::text) struct Template {
    pub(super) steps: Vec<Step>,
    /// For each step. Only those of numbers have any.
    pub(super) shapes: Vec<Shapes>,
    /// How many it has read.
    pub(super) rows: u64,
    /// The keys that it reads, if a file's summary is to tell of them.
    pub chosen: Option<Chosen>,
}

/// Where in the model a value is, inside any quotes.
struct Cell {
    span: Range<usize>,
    value: Value,
    is_quoted: bool,
}

impl Cell {
    /// `span` is that of a value with its quotes.
    fn new(model: &[u8], span: Range<usize>, value: Value) -> Self {
        let is_quoted = model[span.clone()].starts_with(b"\"");
        let quote = usize::from(is_quoted);
        Self { span: span.start + quote..span.end - quote, value, is_quoted }
    }

    fn is_text(&self, syntax: Syntax) -> bool {
        match self.value {
            Value::Unread => self.is_quoted || !syntax.is_json(),
            value => value == Value::Vehicle,
        }
    }
}

/// What each column holds, if the mapping suits the fast path.
fn values(mapping: &Mapping, width: usize) -> Option<Vec<Value>> {
    let mut values = vec![Value::Unread; width];
    for field in Field::ALL {
        let Some(column) = mapping.column(field) else { continue };
        let value = match field {
            Field::Vehicle => Value::Vehicle,
            Field::Time => Value::Time {
                has_date: mapping.column(Field::Date).is_some(),
                in_utc: mapping.in_utc.time,
            },
            Field::Lat => Value::Lat,
            Field::Lon => Value::Lon,
            Field::Received => Value::Received { in_utc: mapping.in_utc.received },
            Field::Speed => Value::Speed(mapping.speed_unit),
            Field::Heading => Value::Heading,
            Field::Accuracy => Value::Accuracy,
            Field::Satellites => Value::Satellites,
            Field::Valid | Field::FixValid => Value::Validity,
            Field::Alarm => Value::Alarm,
            Field::Date | Field::SpareDate => continue,
            Field::Approximate | Field::NorthSouth | Field::EastWest | Field::Kind => return None,
        };
        if std::mem::replace(&mut values[column], value) != Value::Unread {
            return None;
        }
    }
    let suits = mapping.stands_alone && mapping.required_found() == Field::REQUIRED.len();
    suits.then_some(values)
}

impl Template {
    /// `model` is a line with its end.
    pub fn of_csv(mapping: &Mapping, width: usize, delimiter: u8, model: &[u8]) -> Option<Self> {
        let (mut cells, mut at) = (Vec::new(), 0);
        let line = model.strip_suffix(b"\r\n").or(model.strip_suffix(b"\n"))?;
        for value in values(mapping, width)? {
            at += line.get(at..)?.iter().take_while(|it| **it == b' ').count();
            let length = match &line[at..] {
                [b'"', quoted @ ..] => 2 + memchr::memchr(b'"', quoted)?,
                bare => memchr::memchr(delimiter, bare).unwrap_or(bare.len()),
            };
            cells.push(Cell::new(model, at..at + length, value));
            line.get(at + length).is_none_or(|it| *it == delimiter).then_some(())?;
            at += length + 1;
        }
        // Beside decimal commas, an accuracy's point may stand between thousands.
        let has_commas = delimiter != b',' && mapping.column(Field::Accuracy).is_none();
        (at > line.len()).then(|| Self::new(model, &cells, Syntax::Csv { delimiter }, has_commas))
    }

    /// `model` is valid JSON and then the row's end. `columns` are its parts that `mapping` speaks of.
    pub fn of_json(
        mapping: &Mapping,
        columns: &[&[u8]],
        syntax: Syntax,
        model: &[u8],
    ) -> Option<Self> {
        let mut values = values(mapping, columns.len())?;
        let (mut cells, mut at) = (Vec::new(), 0);
        while at < model.len() {
            let Some(length) = token_length(&model[at..]) else {
                at += 1;
                continue;
            };
            let is_key = model[at + length..].trim_ascii_start().starts_with(b":");
            if !is_key {
                let column = columns.iter().position(|it| it.as_ptr() == model[at..].as_ptr());
                let value = column.map(|it| std::mem::replace(&mut values[it], Value::Unread));
                cells.push(Cell::new(model, at..at + length, value.unwrap_or(Value::Unread)));
            }
            at += length;
        }
        // Any that is left is an object or an array, such as a list of alarms.
        let is_whole = values.iter().all(|it| *it == Value::Unread);
        // A line that ends in a lone CR could be the start of one that ends in CRLF.
        (is_whole && !model.ends_with(b"\r")).then(|| Self::new(model, &cells, syntax, false))
    }

    fn new(model: &[u8], mut cells: &[Cell], syntax: Syntax, has_decimal_commas: bool) -> Self {
        let is_separator = |byte: &u8| [syntax.separator(), b'\n'].contains(byte);
        // Where a stretch ends whose last value is this one.
        let end_behind = |cell: &Cell| {
            let distance = model[cell.span.end..].iter().position(is_separator);
            distance.map_or(model.len(), |it| cell.span.end + it + 1)
        };
        let (mut steps, mut at) = (Vec::new(), 0);
        while let Some(first) = cells.first() {
            // Other rows' values may be longer, so each gets a byte to spare.
            let fits = |(cell, count): &(&Cell, usize)| {
                !cell.is_text(syntax) && end_behind(cell) - at + count <= SHAPE_BYTES
            };
            let count = cells.iter().zip(1..=SLOTS).take_while(fits).count();
            let literal = &model[at..first.span.start];
            if first.is_text(syntax) && literal.len() <= LITERAL_BYTES {
                let (before, is_vehicle) = (Literal::new(literal), first.value == Value::Vehicle);
                steps.push(Step::Text { before, is_quoted: first.is_quoted, is_vehicle });
                (at, cells) = (first.span.end, &cells[1..]);
            } else if count == 0 && !literal.is_empty() {
                let part = &literal[..literal.len().min(LITERAL_BYTES)];
                steps.push(Step::Literal(Literal::new(part)));
                at += part.len();
            } else {
                let taken = cells.split_off(..count.max(1)).expect("it has so many");
                let mut stretch = Stretch { has_decimal_commas, ..Stretch::default() };
                for &Cell { ref span, value, is_quoted } in taken {
                    let literal = model[at..span.start].to_vec();
                    stretch.pieces.push(Piece { literal, value, is_quoted });
                    at = span.end;
                }
                stretch.end = model[at..end_behind(&taken[taken.len() - 1])].to_vec();
                at += stretch.end.len();
                let literals = stretch.pieces.iter().flat_map(|it| &it.literal).chain(&stretch.end);
                stretch.separators = literals.filter(|it| is_separator(it)).count();
                steps.push(Step::Numbers(stretch));
            }
        }
        steps.extend(model[at..].chunks(LITERAL_BYTES).map(|it| Step::Literal(Literal::new(it))));
        let shapes = steps.iter().map(|_| Shapes::default()).collect();
        Self { steps, shapes, rows: 0, chosen: None }
    }

    pub(super) fn report(self, keys: &mut KeyUse) {
        if let Some(chosen) = self.chosen.filter(|_| self.rows > 0) {
            keys.add(chosen, self.rows);
        }
    }
}

/// The length of the string, number or word with which some valid JSON starts, if it does.
fn token_length(json: &[u8]) -> Option<usize> {
    if json.starts_with(b"\"") {
        let mut at = 1;
        while json[at] != b'"' {
            at += 1 + usize::from(json[at] == b'\\');
        }
        return Some(at + 1);
    }
    let is_in_token = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-.".contains(byte);
    Some(json.iter().take_while(is_in_token).count()).filter(|&length| length > 0)
}
