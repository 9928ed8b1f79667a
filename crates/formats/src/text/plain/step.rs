//! Takes one step of a template in each row of a run.

use convoy_core::{Alarms, Fix, Millis};
use fearless_simd::prelude::*;
use fearless_simd::u8x64;

use super::RUN_ROWS;
use super::scan::{LITERAL_BYTES, Literal, Syntax, any_length, usual_length};
use super::shape::{SHAPE_BYTES, SLOTS, Shape};
use super::shapes::{self, Digits, Shapes, WINDOW_BYTES, Window};
use super::template::{Step, Stretch, Value};
use crate::row::{heading_cdeg, is_nothing, is_rounded_id, speed_cms, time};
use crate::{ReadOptions, SpeedUnit};

/// The cursor of a row that takes no part, or has been found not to fit. No text is so long.
pub(super) const OUT: u32 = u32::MAX;

/// Runs its body as a function of its own, which has the vector instructions and all the registers.
macro_rules! apart {
    ($simd:expr, $body:expr) => {
        $crate::text::plain::step::run_apart(
            $simd,
            #[inline(always)]
            || $body,
        )
    };
}
pub(super) use apart;

#[inline(never)]
pub(super) fn run_apart<S: Simd, T>(simd: S, work: impl FnOnce() -> T) -> T {
    simd.vectorize(work)
}

/// What has been read of a row. Its fix has yet to be checked.
#[derive(Clone, Copy, Default)]
pub(super) struct Row {
    pub vehicle_at: u32,
    pub vehicle_bytes: u32,
    pub fix: Fix,
    pub received_ms: Option<Millis>,
}

/// The text of a run, and how it is to be read. A row that is too near its end for a whole vector is not read.
#[derive(Clone, Copy)]
pub(super) struct Input<'a> {
    pub text: &'a [u8],
    pub syntax: Syntax,
    pub options: &'a ReadOptions,
}

/// A run's rows, while one template is tried on them.
pub(super) struct Reading {
    pub rows: [Row; RUN_ROWS],
    /// How far each has been read.
    pub cursors: [u32; RUN_ROWS],
    /// Of the present stretch: the place of each row's shape, its digits, and their values.
    places: [u16; RUN_ROWS],
    digits: [Digits; RUN_ROWS],
    values: [[i64; SLOTS]; RUN_ROWS],
}

/// Whether an ID without quotes is a whole number, as JSON writes one.
fn is_json_integer(id: &[u8]) -> bool {
    matches!(id, [b'0'] | [b'1'..=b'9', ..])
}

/// Whether CSV takes an ID as it stands. It drops spaces, and the apostrophe that guards one from a spreadsheet.
#[inline(always)]
fn stands_in_csv(id: &[u8]) -> bool {
    !matches!(id, [b' ' | b'\'', ..] | [.., b' ']) && !is_nothing(id) && !is_rounded_id(id)
}

impl Reading {
    pub fn new() -> Self {
        let rows = [Row::default(); _];
        Self { rows, cursors: [OUT; _], places: [0; _], digits: [[0; _]; _], values: [[0; _]; _] }
    }

    pub fn take_step<S: Simd>(&mut self, simd: S, input: Input, step: &Step, shapes: &mut Shapes) {
        match *step {
            Step::Literal(literal) => apart!(simd, self.pass_literal(simd, input.text, literal)),
            Step::Text { before, is_quoted: false, .. } if input.syntax.is_json() => {
                apart!(simd, self.read_numbered_vehicle(simd, input.text, before));
            }
            Step::Text { before, is_quoted, is_vehicle } => {
                apart!(simd, self.read_text(simd, input, (before, is_quoted), is_vehicle));
            }
            Step::Numbers(ref stretch) => {
                shapes.prepare();
                apart!(simd, self.gather_digits(simd, input, stretch, shapes));
                apart!(simd, self.join_digits(simd, &shapes.all));
                for (slot, piece) in stretch.pieces.iter().enumerate() {
                    self.store_slot(slot, piece.value, input.options);
                }
            }
        }
    }

    #[inline(always)]
    fn pass_literal<S: Simd>(&mut self, simd: S, text: &[u8], literal: Literal) {
        for cursor in &mut self.cursors {
            let at = *cursor as usize;
            let is_there = match text.get(at..at + LITERAL_BYTES) {
                Some(ahead) => literal.begins(simd, ahead),
                None => false,
            };
            *cursor = if is_there { (at + literal.length()) as u32 } else { OUT };
        }
    }

    #[inline(always)]
    fn read_numbered_vehicle<S: Simd>(&mut self, simd: S, text: &[u8], before: Literal) {
        self.pass_literal(simd, text, before);
        for (cursor, row) in self.cursors.iter_mut().zip(&mut self.rows) {
            let id =
                crate::row::decimal::split_digits(text.get(*cursor as usize..).unwrap_or_default())
                    .0;
            if is_json_integer(id) {
                (row.vehicle_at, row.vehicle_bytes) = (*cursor, id.len() as u32);
                *cursor += id.len() as u32;
            } else {
                *cursor = OUT;
            }
        }
    }

    #[inline(always)]
    fn read_text<S: Simd>(
        &mut self,
        simd: S,
        input: Input,
        (before, is_quoted): (Literal, bool),
        is_vehicle: bool,
    ) {
        let (text, is_json) = (input.text, input.syntax.is_json());
        let special = input.syntax.special(is_quoted);
        for (cursor, row) in self.cursors.iter_mut().zip(&mut self.rows) {
            let start = std::mem::replace(cursor, OUT) as usize;
            let Some(ahead) = text.get(start..start + LITERAL_BYTES + 64) else { continue };
            if before.length() > 0 && !before.begins(simd, ahead) {
                continue;
            }
            let at = start + before.length();
            let mut length = usual_length(simd, &ahead[before.length()..], special);
            if length.is_none() {
                length = any_length(&text[at..], special, is_json);
            }
            let Some(length) = length else { continue };
            if is_vehicle {
                (row.vehicle_at, row.vehicle_bytes) = (at as u32, length as u32);
                if !is_json && !stands_in_csv(&text[at..at + length]) {
                    continue;
                }
            }
            *cursor = (at + length) as u32;
        }
    }

    #[inline(always)]
    fn gather_digits<S: Simd>(
        &mut self,
        simd: S,
        input: Input,
        stretch: &Stretch,
        shapes: &mut Shapes,
    ) {
        let (text, separator, separators) =
            (input.text, input.syntax.separator(), stretch.separators);
        let window_at = |at: usize| <&Window>::try_from(text.get(at..at + WINDOW_BYTES)?).ok();
        // Two short loops wait less than one long one.
        let mut keys = [0_u16; RUN_ROWS];
        for (key, &cursor) in keys.iter_mut().zip(&self.cursors) {
            if let Some(window) = window_at(cursor as usize) {
                let bytes = u8x64::from_slice(simd, &window[..SHAPE_BYTES]);
                *key = shapes::key_of(bytes, separator, separators) as u16;
            }
        }
        for (number, key) in keys.into_iter().map(usize::from).enumerate() {
            let at = std::mem::replace(&mut self.cursors[number], OUT);
            let Some(window) = window_at(at as usize) else { continue };
            let mut place = shapes.find(key, u8x64::from_slice(simd, &window[..SHAPE_BYTES]));
            if place.is_none() {
                place = add_shape(shapes, key, window, stretch, &input);
            }
            let Some(place) = place else { continue };
            let shape = &shapes.all[place];
            let Some(length) = shape.length else { continue };
            self.digits[number] = shapes::gather(simd, shape, window);
            (self.places[number], self.cursors[number]) = (place as u16, at + u32::from(length));
        }
    }

    #[inline(always)]
    fn join_digits<S: Simd>(&mut self, simd: S, shapes: &[Shape]) {
        for number in 0..RUN_ROWS {
            if let Some(shape) = shapes.get(usize::from(self.places[number])) {
                self.values[number] = shape.values(shapes::join(simd, &self.digits[number]));
            }
        }
    }

    /// Gives `store` each row that still fits, with a slot's value. That may be [`NOTHING`](super::shape::NOTHING),
    /// which is below every range.
    #[inline(always)]
    fn store(&mut self, slot: usize, store: impl Fn(&mut Row, i64) -> Option<()>) {
        for number in 0..RUN_ROWS {
            if self.cursors[number] != OUT
                && store(&mut self.rows[number], self.values[number][slot % SLOTS]).is_none()
            {
                self.cursors[number] = OUT;
            }
        }
    }

    fn store_slot(&mut self, slot: usize, meaning: Value, options: &ReadOptions) {
        match meaning {
            Value::Unread | Value::Vehicle | Value::Validity | Value::Alarm => {}
            Value::Time { has_date, .. } => self.store(slot, |row, value| {
                row.fix.time_ms = value;
                (!has_date || time::is_beyond_a_day(row.fix.time_ms)).then_some(())
            }),
            Value::Received { .. } => self.store(slot, |row, value| {
                row.received_ms = Some(time::in_range(value).ok()?);
                Some(())
            }),
            Value::Lat => self.store(slot, |row, value| {
                row.fix.point.lat_e7 = value.try_into().ok()?;
                Some(())
            }),
            Value::Lon => self.store(slot, |row, value| {
                row.fix.point.lon_e7 = value.try_into().ok()?;
                Some(())
            }),
            Value::Speed(SpeedUnit::Mps) => self.store(slot, |row, value| {
                row.fix.speed_cms = value.try_into().ok();
                Some(())
            }),
            Value::Speed(unit) => self.store(slot, |row, value| {
                row.fix.speed_cms = speed_cms(value, unit);
                Some(())
            }),
            Value::Heading => self.store(slot, |row, value| {
                row.fix.heading_cdeg = heading_cdeg(value);
                Some(())
            }),
            Value::Accuracy => self.store(slot, |row, value| {
                row.fix.alarms = Alarms::NONE;
                row.fix.state_accuracy(value);
                options.is_accurate(value).then_some(())
            }),
            Value::Satellites => {
                self.store(slot, |_, value| options.has_satellites(value).then_some(()))
            }
        }
    }
}

#[cold]
fn add_shape(
    shapes: &mut Shapes,
    key: usize,
    window: &Window,
    stretch: &Stretch,
    input: &Input,
) -> Option<usize> {
    Some(shapes.add(key, Shape::of(window, stretch, input.syntax, input.options)?))
}
