//! The fast path for CSV: one pass over a row of unquoted, ordinary values.
//!
//! It only ever accepts. Any row that it does not fully understand goes to the general reader, and
//! a property test holds the two to the same results.

use convoy_core::{Fix, Millis};

use crate::ReadOptions;
use crate::row::{Field, Mapping, decimal, heading_cdeg, is_nothing, is_rounded_id, time};

const USUAL: [Field; 4] = [Field::Vehicle, Field::Time, Field::Lat, Field::Lon];

#[derive(Clone, Debug)]
pub(super) struct PlainRows {
    delimiter: u8,
    /// What each column holds.
    columns: Vec<Option<Field>>,
    has_date: bool,
    /// Whether the first columns are the [`USUAL`] ones, which are read without asking what each holds.
    starts_as_usual: bool,
}

impl PlainRows {
    /// `None` if no row under this header can take the fast path.
    pub fn new(mapping: &Mapping, width: usize, delimiter: u8) -> Option<Self> {
        let has_date = mapping.column(Field::Date).is_some();
        let columns = columns(mapping, width)?;
        let starts_as_usual = columns.starts_with(&USUAL.map(Some));
        Some(Self { delimiter, columns, has_date, starts_as_usual })
    }

    /// Reads the first row: its vehicle, its unchecked fix, its received time, and the text after it.
    #[inline(always)]
    pub fn read<'a>(
        &self,
        mut text: &'a [u8],
        options: &ReadOptions,
    ) -> Option<(&'a [u8], Fix, Millis, &'a [u8])> {
        let (mut vehicle, mut fix, mut received_ms) = (&[][..], Fix::default(), None);
        if self.starts_as_usual {
            vehicle = self.take_text(&mut text)?;
            text = text.strip_prefix(&[self.delimiter])?;
            fix.time_ms = self.take_time(&mut text, options)?;
            text = text.strip_prefix(&[self.delimiter])?;
            fix.point.lat_e7 = take_degrees(&mut text)?;
            text = text.strip_prefix(&[self.delimiter])?;
            fix.point.lon_e7 = take_degrees(&mut text)?;
        }
        let first = USUAL.len() * usize::from(self.starts_as_usual);
        for (at, column) in (first..).zip(&self.columns[first..]) {
            if at > 0 {
                text = text.strip_prefix(&[self.delimiter])?;
            }
            match column {
                Some(Field::Vehicle) => vehicle = self.take_text(&mut text)?,
                Some(Field::Time) => fix.time_ms = self.take_time(&mut text, options)?,
                Some(Field::Received) => received_ms = Some(self.take_time(&mut text, options)?),
                Some(Field::Lat) => fix.point.lat_e7 = take_degrees(&mut text)?,
                Some(Field::Lon) => fix.point.lon_e7 = take_degrees(&mut text)?,
                Some(Field::Speed) => {
                    fix.speed_cms =
                        decimal::take::<2>(&mut text).and_then(|cms| cms.try_into().ok());
                }
                Some(Field::Heading) => {
                    fix.heading_cdeg = decimal::take::<2>(&mut text).and_then(heading_cdeg);
                }
                Some(Field::Accuracy) => {
                    if let Some(accuracy_cm) = decimal::take::<2>(&mut text) {
                        options.is_accurate(accuracy_cm).then_some(())?;
                        fix.state_accuracy(accuracy_cm);
                    }
                }
                Some(Field::Valid | Field::FixValid) => {
                    let flag = self.take_text(&mut text)?;
                    matches!(flag, b"" | b"1" | b"A" | b"true" | b"True" | b"TRUE").then_some(())?
                }
                Some(Field::Alarm) => {
                    matches!(self.take_text(&mut text)?, b"" | b"0" | b"false").then_some(())?
                }
                Some(Field::Satellites) => {
                    let count = decimal::take::<0>(&mut text);
                    count.is_none_or(|count| options.has_satellites(count)).then_some(())?
                }
                _ => _ = self.take_text(&mut text)?,
            }
        }
        let ([b'\n', rest @ ..] | [b'\r', b'\n', rest @ ..]) = text else { return None };
        let vehicle = vehicle.trim_ascii();
        if is_rounded_id(vehicle)
            || is_nothing(vehicle)
            || (self.has_date && !time::is_beyond_a_day(fix.time_ms))
        {
            return None;
        }
        Some((vehicle, fix, received_ms.unwrap_or(fix.time_ms), rest))
    }

    #[inline(always)]
    fn take_text<'a>(&self, text: &mut &'a [u8]) -> Option<&'a [u8]> {
        take_until(text, self.delimiter)
    }

    #[inline(always)]
    fn take_time(&self, text: &mut &[u8], options: &ReadOptions) -> Option<Millis> {
        let mut rest = *text;
        if let Some(time_ms) = time::take_unix(&mut rest)
            && rest.first().is_some_and(|&next| next == self.delimiter || next < 0x20)
        {
            *text = rest;
            return Some(time_ms);
        }
        time::parse_usual(self.take_text(text)?, options).ok()
    }
}

#[inline(always)]
fn take_degrees(text: &mut &[u8]) -> Option<i32> {
    decimal::take::<7>(text)?.try_into().ok()
}

/// What each column holds, if the mapping suits a fast path.
pub(super) fn columns(mapping: &Mapping, width: usize) -> Option<Vec<Option<Field>>> {
    let mut columns = vec![None; width];
    for field in Field::ALL.into_iter().filter(|&field| field != Field::Date) {
        if mapping.column(field).is_some_and(|at| columns[at].replace(field).is_some()) {
            return None;
        }
    }
    mapping.is_plain.then_some(columns)
}

/// Takes everything up to `stop`, a quote or a control character such as a line end.
#[inline(always)]
pub(super) fn take_until<'a>(text: &mut &'a [u8], stop: u8) -> Option<&'a [u8]> {
    const ONES: u64 = u64::MAX / 255;
    // The lowest bit set marks the first byte below `limit`.
    let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & (ONES * 0x80);
    let mut length = 0;
    loop {
        let word = u64::from_le_bytes(*text.get(length..)?.first_chunk()?);
        let equal = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        let stops = equal(stop) | equal(b'"') | below(word, 0x20);
        length += stops.trailing_zeros() as usize / 8;
        if stops != 0 {
            return text.split_off(..length);
        }
    }
}
