//! Works out a *shape*: which bytes of a stretch of numbers are digits, and what each digit is worth.
//!
//! All that decides whether a value is understood is decided here, once, in plain code. A row then
//! only has to fit the shape.

use std::ops::RangeInclusive;

use super::scan::Syntax;
use super::template::{Stretch, Value};
use crate::row::decimal::split_digits;
use crate::row::time::{self, SURE_FROM_MS};
use crate::row::zoned;
use crate::{ReadOptions, SpeedUnit, TimeFormat};

pub(super) const SHAPE_BYTES: usize = 64;
pub(super) const SLOTS: usize = 4;
/// A slot has a lane for each of a number's last 15 digits, and one for the digit to round by.
pub(super) const LANES: usize = 16;
/// The source of a lane that stays zero.
pub(super) const EMPTY: u8 = 0x80;

const ANY_DIGIT: RangeInclusive<u8> = b'0'..=b'9';

/// The value of a slot that has no number.
pub(super) const NOTHING: i64 = i64::MIN;

#[derive(Clone)]
#[repr(align(64))]
pub(super) struct Shape {
    /// A text fits if each byte is at least its `low`, and at most its `span` more.
    pub lows: [u8; SHAPE_BYTES],
    pub spans: [u8; SHAPE_BYTES],
    /// For each slot and lane, which of the 16 bytes from the slot's start it takes.
    pub sources: [[u8; LANES]; SLOTS],
    pub starts: [u8; SLOTS],
    /// A slot's value is its first eight digits times its weight, and the others rounded. That is
    /// negated if its sign is -1, and added to its base.
    weights: [u32; SLOTS],
    signs: [i64; SLOTS],
    bases: [i64; SLOTS],
    /// `None` for texts that are known to have other literals.
    pub length: Option<u8>,
}

impl Shape {
    const ANY: Self = Self {
        lows: [0; _],
        spans: [u8::MAX; _],
        sources: [[EMPTY; _]; _],
        starts: [0; _],
        weights: [10_000_000; _],
        signs: [0; _],
        bases: [NOTHING; _],
        length: None,
    };

    /// From the first and the last eight digits of each slot.
    #[inline(always)]
    pub fn values(&self, digits: [[u32; 2]; SLOTS]) -> [i64; SLOTS] {
        let mut values = self.bases;
        for (slot, [high, low]) in digits.into_iter().enumerate() {
            let magnitude =
                u64::from(high) * u64::from(self.weights[slot]) + u64::from((low + 5) / 10);
            values[slot] += (magnitude as i64 ^ self.signs[slot]) - self.signs[slot];
        }
        values
    }

    /// The shape of a text's start. The options must not let a time depend on its arrival.
    pub fn of(
        text: &[u8],
        stretch: &Stretch,
        syntax: Syntax,
        options: &ReadOptions,
    ) -> Option<Self> {
        let mut maker =
            Maker { text: &text[..SHAPE_BYTES], at: 0, shape: Self::ANY, syntax, options };
        for (slot, piece) in stretch.pieces.iter().enumerate() {
            if !maker.literal(&piece.literal) {
                return maker.misfit(&piece.literal);
            }
            maker.value(slot, piece.value, piece.is_quoted, stretch.has_decimal_commas)?;
        }
        if !maker.literal(&stretch.end) {
            return maker.misfit(&stretch.end);
        }
        Some(Self { length: Some(maker.at as u8), ..maker.shape })
    }
}

struct Maker<'a> {
    text: &'a [u8],
    at: usize,
    shape: Shape,
    syntax: Syntax,
    options: &'a ReadOptions,
}

/// A plain number, such as `-12.345`.
struct Number {
    is_negative: bool,
    /// Where its first digit is.
    start: usize,
    whole: usize,
    fraction: usize,
}

impl<'a> Maker<'a> {
    fn rest(&self) -> &'a [u8] {
        &self.text[self.at..]
    }

    fn allow(&mut self, at: usize, bytes: RangeInclusive<u8>) -> Option<()> {
        (self.shape.lows[at], self.shape.spans[at]) = (*bytes.start(), bytes.end() - bytes.start());
        bytes.contains(&self.text[at]).then_some(())
    }

    /// Passes bytes that must be as they are here.
    fn keep(&mut self, count: usize) {
        let kept = self.at..self.at + count;
        self.shape.lows[kept.clone()].copy_from_slice(&self.text[kept.clone()]);
        self.shape.spans[kept].fill(0);
        self.at += count;
    }

    fn literal(&mut self, literal: &[u8]) -> bool {
        let is_there = self.rest().starts_with(literal);
        if is_there {
            self.keep(literal.len());
        }
        is_there
    }

    /// Another template's rows differ in a literal. Their shape is kept too, so that they fail quickly.
    fn misfit(mut self, literal: &[u8]) -> Option<Shape> {
        let same = self.rest().iter().zip(literal).position(|(own, wanted)| own != wanted)?;
        self.keep(same + 1);
        Some(self.shape)
    }

    /// Passes a run of digits, and gives their count.
    fn digits(&mut self) -> usize {
        let count = split_digits(self.rest()).0.len();
        self.shape.lows[self.at..][..count].fill(b'0');
        self.shape.spans[self.at..][..count].fill(9);
        self.at += count;
        count
    }

    /// Passes a decimal mark and its digits, if they are there, and gives their count.
    fn fraction(&mut self, has_commas: bool) -> usize {
        match self.rest() {
            [b'.', b'0'..=b'9', ..] => self.keep(1),
            [b',', b'0'..=b'9', ..] if has_commas => self.keep(1),
            _ => return 0,
        }
        self.digits()
    }

    fn number(&mut self, is_bare_json: bool, has_commas: bool) -> Option<Number> {
        let is_negative = self.literal(b"-");
        let (start, whole) = (self.at, self.digits());
        // JSON forbids a number such as `01`.
        if is_bare_json && whole > 1 {
            self.allow(start, b'1'..=b'9')?;
        }
        let fraction = self.fraction(has_commas);
        (whole > 0).then_some(Number { is_negative, start, whole, fraction })
    }

    /// Has a slot take the digits at these places, of which the first `kept` make a whole number.
    fn fill(
        &mut self,
        slot: usize,
        start: usize,
        digits: impl Iterator<Item = usize>,
        kept: usize,
    ) -> Option<()> {
        let lanes = self.shape.sources[slot].get_mut((LANES - 1).checked_sub(kept)?..)?;
        for (source, at) in lanes.iter_mut().zip(digits) {
            *source = u8::try_from(at - start).ok().filter(|&it| usize::from(it) < LANES)?;
        }
        self.shape.starts[slot] = start as u8;
        Some(())
    }

    /// Has a slot give what [`crate::row::decimal::parse`] does.
    fn scale(&mut self, slot: usize, number: &Number, places: i32) -> Option<()> {
        let Number { is_negative, start, whole, fraction } = *number;
        let digits = (start..start + whole).chain((start + whole + 1..).take(fraction));
        (self.shape.signs[slot], self.shape.bases[slot]) = (-i64::from(is_negative), 0);
        self.fill(slot, start, digits, whole.checked_add_signed(places as isize)?)
    }

    fn value(
        &mut self,
        slot: usize,
        value: Value,
        is_quoted: bool,
        has_commas: bool,
    ) -> Option<()> {
        let is_bare_json = self.syntax.is_json() && !is_quoted;
        let ends = |byte: &u8| {
            *byte < b' '
                || *byte == b'"'
                || *byte == self.syntax.special(is_quoted)
                || (is_bare_json && b" ,]}".contains(byte))
        };
        let token = &self.rest()[..self.rest().iter().position(ends)?];
        let is_nothing = token == if is_bare_json { &b"null"[..] } else { b"" };
        let is_word = |words: &[&str]| is_nothing || words.iter().any(|it| it.as_bytes() == token);
        let places = match value {
            Value::Time { in_utc, .. } | Value::Received { in_utc }
                if token.contains(&b':') && !is_bare_json =>
            {
                return self.clock_time(slot, token, &zoned(self.options, in_utc));
            }
            Value::Time { .. } | Value::Received { .. } => {
                let number = self.number(is_bare_json, has_commas)?;
                let places = self.unix_places(&number)?;
                return self.scale(slot, &number, places);
            }
            Value::Validity if is_word(&["1", "true"]) => None,
            Value::Validity if !is_bare_json && is_word(&["A", "True", "TRUE"]) => None,
            Value::Alarm if is_word(&["0", "false"]) => None,
            Value::Unread if is_word(&["true", "false"]) => None,
            Value::Unread => return self.number(is_bare_json, false).map(drop),
            Value::Validity | Value::Alarm | Value::Vehicle => return None,
            Value::Lat | Value::Lon => Some(7),
            _ if is_nothing => None,
            Value::Speed(SpeedUnit::Mps) | Value::Heading | Value::Accuracy => Some(2),
            Value::Speed(_) => Some(6),
            Value::Satellites => Some(0),
        };
        let Some(places) = places else {
            self.keep(token.len());
            return Some(());
        };
        let number = self.number(is_bare_json, has_commas)?;
        self.scale(slot, &number, places)
    }

    /// By how many places a Unix time's digits give milliseconds, if no time of that shape is in doubt.
    fn unix_places(&mut self, number: &Number) -> Option<i32> {
        if number.whole > 1 {
            self.allow(number.start, b'1'..=b'9')?;
        }
        match (&self.options.time_format, number.whole) {
            _ if number.is_negative => None,
            (Some(TimeFormat::Unix { exponent }), _) => Some(*exponent),
            // It may be a spreadsheet's count of days.
            (None, 5) if number.fraction > 3 => None,
            (None, ..=10) => Some(3),
            (None, 13) => Some(0),
            _ => None,
        }
    }

    /// A time such as `2026-06-01T08:00:05.123Z`. Only its minutes and seconds may differ between the
    /// rows of a shape, so the general reader can say what all the rest means.
    fn clock_time(&mut self, slot: usize, token: &[u8], options: &ReadOptions) -> Option<()> {
        let (token_at, minutes) = (self.at, 1 + memchr::memchr(b':', token)?);
        let [_, _, b':', _, _, ..] = token[minutes..] else { return None };
        self.keep(minutes + "mm:ss".len());
        let start = token_at + minutes;
        for tens in [start, start + 3] {
            self.allow(tens, b'0'..=b'5')?;
            self.allow(tens + 1, ANY_DIGIT)?;
        }
        let fraction = (start + 6..).take(self.fraction(false));
        self.keep((token_at + token.len()).checked_sub(self.at)?);

        let read_with = |clock: &[u8; 5]| {
            let mut text = token.to_vec();
            text[minutes..][..5].copy_from_slice(clock);
            fraction.clone().for_each(|at| text[at - token_at] = b'0');
            time::parse_usual(&text, options).ok()
        };
        let hour_ms = read_with(b"00:00").filter(|it| *it >= SURE_FROM_MS)?;
        // Clocks may be changed within an hour.
        if self.options.time_format.is_some() || read_with(b"59:59")? != hour_ms + 3_599_000 {
            return None;
        }
        (self.shape.weights[slot], self.shape.bases[slot]) = (60_000, hour_ms);
        let seconds = [start + 3, start + 4].into_iter().chain(fraction);
        self.fill(slot, start, seconds, "ssfff".len())?;
        // The minutes end the first eight digits.
        self.shape.sources[slot][6..8].copy_from_slice(&[0, 1]);
        Some(())
    }
}
