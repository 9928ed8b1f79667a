//! One Parquet column's values, as numbers where they are plain and as text always.

use std::io::Write;

use convoy_core::Millis;
use half::f16;
use jiff::{Timestamp, tz::TimeZone};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType, Int96};
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescriptor;

use crate::row::time::in_range;

/// What a column's integers or bytes stand for.
#[derive(Clone, Copy)]
enum Meaning {
    Plain,
    Unsigned {
        bits: u32,
    },
    Decimal {
        scale: i32,
    },
    /// Without `utc`, it is a reading of some zone's clocks.
    Timestamp {
        tick_ns: i64,
        utc: bool,
    },
    Date,
    TimeOfDay {
        tick_ns: i64,
    },
    Uuid,
    Half,
}

impl Meaning {
    fn of(column: &ColumnDescriptor) -> Self {
        let tick_ns = |unit: &TimeUnit| match unit {
            TimeUnit::MILLIS => 1_000_000,
            TimeUnit::MICROS => 1000,
            TimeUnit::NANOS => 1,
        };
        match (column.logical_type_ref(), column.converted_type()) {
            (Some(LogicalType::Timestamp(time)), _) => {
                Self::Timestamp { tick_ns: tick_ns(&time.unit), utc: time.is_adjusted_to_u_t_c }
            }
            (Some(LogicalType::Time(time)), _) => Self::TimeOfDay { tick_ns: tick_ns(&time.unit) },
            (Some(LogicalType::Uuid), _) => Self::Uuid,
            (Some(LogicalType::Float16), _) => Self::Half,
            (_, ConvertedType::TIMESTAMP_MILLIS) => {
                Self::Timestamp { tick_ns: 1_000_000, utc: true }
            }
            (_, ConvertedType::TIMESTAMP_MICROS) => Self::Timestamp { tick_ns: 1000, utc: true },
            (_, ConvertedType::DECIMAL) => Self::Decimal { scale: column.type_scale() },
            (_, ConvertedType::DATE) => Self::Date,
            (_, ConvertedType::UINT_32) => Self::Unsigned { bits: 32 },
            (_, ConvertedType::UINT_64) => Self::Unsigned { bits: 64 },
            _ => Self::Plain,
        }
    }
}

pub(super) struct Column {
    reader: ColumnReader,
    meaning: Meaning,
    /// The definition level of a value that is there.
    present: i16,
}

enum Cell {
    Null,
    Integer(i64),
    Half(f16),
    Float(f32),
    Double(f64),
    Bytes(ByteArray),
    /// Of two elements or more.
    List(Vec<Cell>),
}

impl Cell {
    /// A float's value, and the digits and bits of its type.
    fn float(&self) -> Option<(f64, u32, u8)> {
        match *self {
            Self::Half(value) => Some((value.into(), f16::MANTISSA_DIGITS, 16)),
            Self::Float(value) => Some((value.into(), f32::MANTISSA_DIGITS, 32)),
            Self::Double(value) => Some((value, f64::MANTISSA_DIGITS, 64)),
            _ => None,
        }
    }

    /// Tables write NaN for a missing value.
    fn or_null(self) -> Self {
        if self.float().is_some_and(|it| it.0.is_nan()) { Self::Null } else { self }
    }
}

pub(super) struct Cells {
    cells: Vec<Cell>,
    meaning: Meaning,
}

impl Column {
    /// `has_zone` says that the user has named the zone of times that name none.
    pub fn new(
        group: &dyn RowGroupReader,
        at: usize,
        has_zone: bool,
        may_be_list: bool,
    ) -> Result<Self> {
        let column = group.metadata().column(at).column_descr();
        if column.max_rep_level() > 0 && !may_be_list {
            return Err(ParquetError::General(format!("column {} holds lists", column.path())));
        }
        let reader = group.get_column_reader(at)?;
        let meaning = match reader {
            // This old type does not say whether it is UTC, as Spark writes it, or local time.
            ColumnReader::Int96ColumnReader(_) => {
                Meaning::Timestamp { tick_ns: 1000, utc: !has_zone }
            }
            _ => Meaning::of(column),
        };
        Ok(Self { reader, meaning, present: column.max_def_level() })
    }

    pub fn read(&mut self, rows: usize) -> Result<Cells> {
        use ColumnReader::*;
        let wanted = (rows, self.present);
        let cells = match &mut self.reader {
            BoolColumnReader(reader) => read(reader, wanted, |value| Cell::Integer(value.into())),
            Int32ColumnReader(reader) => read(reader, wanted, |value| Cell::Integer(value.into())),
            Int64ColumnReader(reader) => read(reader, wanted, Cell::Integer),
            Int96ColumnReader(reader) => {
                read(reader, wanted, |v: Int96| Cell::Integer(v.to_micros()))
            }
            FloatColumnReader(reader) => read(reader, wanted, |v| Cell::Float(v).or_null()),
            DoubleColumnReader(reader) => read(reader, wanted, |v| Cell::Double(v).or_null()),
            ByteArrayColumnReader(reader) => read(reader, wanted, Cell::Bytes),
            FixedLenByteArrayColumnReader(reader) => {
                read(reader, wanted, |v| match (self.meaning, v.data()) {
                    (Meaning::Half, &[low, high]) => {
                        Cell::Half(f16::from_le_bytes([low, high])).or_null()
                    }
                    _ => Cell::Bytes(v.into()),
                })
            }
        }?;
        Ok(Cells { cells, meaning: self.meaning })
    }
}

fn read<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    (rows, present): (usize, i16),
    cell: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    let (mut levels, mut repeats, mut values) = (Vec::new(), Vec::new(), Vec::new());
    if reader.read_records(rows, Some(&mut levels), Some(&mut repeats), &mut values)?.0 != rows {
        return Err(ParquetError::General("a column is shorter than its row group".into()));
    }
    // A column that cannot hold nulls has no levels.
    levels.resize(levels.len().max(rows), present);
    repeats.resize(levels.len(), 0);
    let (mut values, mut cells) = (values.into_iter(), Vec::with_capacity(rows));
    for (level, repeat) in levels.into_iter().zip(repeats) {
        let next =
            values.by_ref().take(usize::from(level == present)).next().map_or(Cell::Null, &cell);
        match cells.last_mut().filter(|_| repeat > 0) {
            Some(Cell::List(list)) => list.push(next),
            Some(first) => *first = Cell::List(vec![std::mem::replace(first, Cell::Null), next]),
            None => cells.push(next),
        }
    }
    Ok(cells)
}

impl Cells {
    pub fn of_texts(texts: impl Iterator<Item = Option<String>>) -> Self {
        let cell = |text: String| Cell::Bytes(text.into_bytes().into());
        Self {
            cells: texts.map(|it| it.map_or(Cell::Null, cell)).collect(),
            meaning: Meaning::Plain,
        }
    }

    pub fn is_null(&self, at: usize) -> bool {
        matches!(self.cells[at], Cell::Null)
    }

    pub fn is_half(&self, at: usize) -> bool {
        matches!(self.cells[at], Cell::Half(_))
    }

    /// The width of a float that is so large that it may have lost whole units.
    pub fn coarse_float_bits(&self, at: usize) -> Option<u8> {
        let (value, digits, bits) = self.cells[at].float()?;
        (value.abs() >= (1u64 << digits) as f64).then_some(bits)
    }

    /// A double times `scale`, rounded, unless it is so near a tie that its digits must decide.
    pub fn scaled(&self, at: usize, scale: f64) -> Option<i64> {
        let Cell::Double(value) = self.cells[at] else { return None };
        let nearest = (value * scale + 0.5f64.copysign(value)) as i64;
        ((value * scale - nearest as f64).abs() < 0.499).then_some(nearest)
    }

    pub fn instant(&self, at: usize) -> Option<Millis> {
        match (&self.cells[at], self.meaning) {
            (&Cell::Integer(ticks @ 0..), Meaning::Timestamp { tick_ns, utc: true }) => {
                in_range(ticks.checked_mul(tick_ns)?.checked_add(500_000)? / 1_000_000).ok()
            }
            _ => None,
        }
    }

    /// Appends a cell as a text file would have it.
    pub fn write(&self, at: usize, out: &mut Vec<u8>) {
        self.write_cell(&self.cells[at], out);
    }

    fn write_cell(&self, cell: &Cell, out: &mut Vec<u8>) {
        let civil = |ticks: i64, tick_ns: i64| {
            let instant = Timestamp::from_nanosecond(i128::from(ticks) * i128::from(tick_ns));
            instant.map(|instant| TimeZone::UTC.to_datetime(instant))
        };
        let written = match (cell, self.meaning) {
            (Cell::List(list), _) => list.iter().try_for_each(|it| {
                self.write_cell(it, out);
                out.write_all(b"|")
            }),
            (Cell::Null, _) => Ok(()),
            (Cell::Half(value), _) => write!(out, "{}", value.to_f64()),
            (Cell::Float(value), _) => write!(out, "{value}"),
            (Cell::Double(value), _) => write!(out, "{value}"),
            (Cell::Bytes(bytes), Meaning::Decimal { scale })
                if bytes.len() <= DECIMAL_BYTES_MAX =>
            {
                write_decimal(num_bigint::BigInt::from_signed_bytes_be(bytes.data()), scale, out)
            }
            (Cell::Bytes(bytes), Meaning::Uuid) => {
                (0..).zip(bytes.data()).try_for_each(|(at, byte)| {
                    write!(out, "{}{byte:02x}", if matches!(at, 4 | 6 | 8 | 10) { "-" } else { "" })
                })
            }
            (Cell::Bytes(bytes), _) => out.write_all(bytes.data()),
            (&Cell::Integer(value), Meaning::Decimal { scale }) => write_decimal(value, scale, out),
            (&Cell::Integer(value), Meaning::Unsigned { bits }) => {
                write!(out, "{}", value as u64 & u64::MAX >> (64 - bits))
            }
            (&Cell::Integer(ticks), Meaning::Timestamp { tick_ns, utc }) => {
                match civil(ticks, tick_ns) {
                    Ok(time) => write!(out, "{time}{}", if utc { "Z" } else { "" }),
                    Err(_) => write!(out, "{ticks} ticks"),
                }
            }
            (&Cell::Integer(days), Meaning::Date)
                if let Ok(time) = civil(days, 86_400_000_000_000) =>
            {
                write!(out, "{}", time.date())
            }
            (&Cell::Integer(ticks), Meaning::TimeOfDay { tick_ns })
                if let Ok(time) = civil(ticks, tick_ns) =>
            {
                write!(out, "{}", time.time())
            }
            (Cell::Integer(value), _) => write!(out, "{value}"),
        };
        written.expect("writing to memory succeeds");
    }
}

/// Twice the width of DECIMAL(76). Spelling takes time that grows with the square of the width.
const DECIMAL_BYTES_MAX: usize = 64;

/// In its shortest form, like a float, so that an ID is the same whatever its column's type.
fn write_decimal(value: impl ToString, scale: i32, out: &mut Vec<u8>) -> std::io::Result<()> {
    let value = value.to_string();
    let Ok(places) = u8::try_from(scale).map(usize::from) else {
        return write!(out, "{value}e-{scale}");
    };
    let (sign, digits) = value.split_at(value.starts_with('-').into());
    let digits = format!("{digits:0>0$}", places + 1);
    let (whole, part) = digits.split_at(digits.len() - places);
    let part = part.trim_end_matches('0');
    write!(out, "{sign}{whole}{}{part}", if part.is_empty() { "" } else { "." })
}
