//! How long a route usually takes.
//!
//! The waypoints hold the shape: a running mean of when ordinary trips passed each. Its scale and
//! spread are the median and the median deviation of recent trips, so that an odd trip moves
//! neither. Each hour of the day keeps its own last few trips, which then widen the usual range.

use convoy_core::Millis;
use convoy_core::prefetch::prefetch;
use serde::{Deserialize, Serialize};

use super::{YARD_M, format2};
use crate::format::{append, write_list, write_shorts};
use crate::line::Line;

const RECENT_TRIPS: usize = 31;
const HOURLY_TRIPS: usize = 5;
/// The fewest trips whose times are trusted.
const TIMED_TRIPS_MIN: usize = 4;
/// The shape follows about this many trips.
const SHAPE_TRIPS: u8 = 24;
/// A trip is ordinary within this factor of the median.
const ORDINARY: f32 = 1.25;
/// The usual range is this many median deviations either way. Only time lost beyond it adds up.
const DEVIATIONS: f32 = 2.0;
const SPREAD_MIN: f32 = 0.1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Times {
    /// The durations of the latest trips that met no shared delay, oldest first.
    recent: Box<[Span]>,
    /// Those of a few of the latest trips for each hour, oldest first.
    hourly: Box<[Span]>,
    /// How many trips the shape holds.
    shaped: u8,
    /// Bounds on the usual pace, as factors of the shape's times, once there are enough trips.
    usual: Option<Usual>,
    median_s: f32,
    /// For each hour, its median, or 0 for too few trips.
    hours_s: [u16; 24],
}

/// A trip's duration, as a float with 4 bits of exponent and 7 of fraction, and its hour (UTC).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Span(u16);

impl Span {
    const ONE: u32 = 1f32.to_bits();

    fn new(took_s: f32, hour: usize) -> Self {
        let took = (took_s.clamp(1.0, 65_000.0).to_bits() - Self::ONE + (1 << 15)) >> 16;
        Self((took as u16) << 5 | hour as u16)
    }

    fn took_s(self) -> f32 {
        f32::from_bits(Self::ONE + (u32::from(self.0 >> 5) << 16))
    }

    fn hour(self) -> usize {
        usize::from(self.0 & 31)
    }
}

/// Appends a span. If there were `most` of its kind already, the oldest of those goes.
fn keep(spans: &mut Box<[Span]>, span: Span, most: usize, is_kin: impl Fn(&Span) -> bool) {
    let is_full = spans.iter().filter(|span| is_kin(span)).count() >= most;
    match spans.iter().position(is_kin).filter(|_| is_full) {
        Some(oldest) => {
            spans[oldest] = span;
            spans[oldest..].rotate_left(1);
        }
        None => *spans = [&spans[..], &[span]].concat().into(),
    }
}

/// The range of a route's usual times, as factors of its waypoints' times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usual {
    pub least: f32,
    pub most: f32,
}

fn hour_of(time_ms: Millis) -> usize {
    time_ms.div_euclid(3_600_000).rem_euclid(24) as usize
}

/// Of at most [`RECENT_TRIPS`] values.
fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut room = [0.0; RECENT_TRIPS];
    let count = room.iter_mut().zip(values).map(|(slot, value)| *slot = value).count();
    room[..count].sort_unstable_by(f32::total_cmp);
    (room[(count - 1) / 2] + room[count / 2]) * 0.5
}

/// The time from yard to yard. Shunting at either end is no part of the pace.
fn duration_s(line: &Line) -> f32 {
    (line.at(line.end().along_m - YARD_M).time_s - line.at(YARD_M).time_s).max(1.0)
}

/// The shape with a trip's times, as if it had kept its pace beyond the last that is known.
fn completed(shape: &Line, times_s: &[f32]) -> Line {
    let (last, mut driven) = (times_s.len() - 1, shape.clone());
    let last_s = shape.waypoint(last).time_s;
    let pace = times_s[last].max(1.0) / last_s.max(1.0);
    let beyond = shape.waypoints().skip(last + 1);
    let beyond_s = beyond.map(|waypoint| times_s[last] + (waypoint.time_s - last_s) * pace);
    driven.retime(times_s.iter().copied().chain(beyond_s));
    driven
}

impl Times {
    pub fn bytes(&self) -> usize {
        size_of::<Span>() * (self.recent.len() + self.hourly.len())
    }

    /// Starts to load its lists.
    pub fn prefetch(&self) {
        prefetch(self.recent.as_ptr());
        prefetch(self.hourly.as_ptr());
    }

    /// Appends what serialising it gives.
    pub fn write(&self, out: &mut Vec<u8>) {
        let Self { recent, hourly, shaped, usual, median_s, hours_s } = self;
        write_list(recent, out, |span| [span.0]);
        write_list(hourly, out, |span| [span.0]);
        append(&(shaped, usual, median_s), out);
        write_shorts(hours_s, out);
    }

    /// The known medians of an instant's hour and the one before: a rush does not end on the hour.
    fn hours_s(&self, time_ms: Millis) -> impl Iterator<Item = f32> {
        let hours_s = [0, 23].map(|later| self.hours_s[(hour_of(time_ms) + later) % 24]);
        hours_s.into_iter().filter(|&then_s| then_s > 0).map(f32::from)
    }

    fn is_slow_hour(&self, start_ms: Millis) -> bool {
        self.hours_s(start_ms).any(|then_s| then_s > self.median_s * ORDINARY)
    }

    /// The usual range, before any hour widens it.
    pub fn at_any_hour(&self) -> Option<Usual> {
        self.usual
    }

    /// The usual range for a trip that started at an instant.
    pub fn usual(&self, start_ms: Millis) -> Option<Usual> {
        let usual = self.usual?;
        let widen = |range: Usual, then_s: f32| Usual {
            least: range.least.min(usual.least * then_s / self.median_s),
            most: range.most.max(usual.most * then_s / self.median_s),
        };
        Some(self.hours_s(start_ms).fold(usual, widen))
    }

    /// Learns from when a trip passed the first waypoints of `shape`, or all of them.
    pub fn learn(&mut self, shape: &mut Line, times_s: &[f32], start_ms: Millis, held_up: bool) {
        let driven = completed(shape, times_s);
        let took_s = duration_s(&driven);
        // A slow hour that has been learned holds nobody up, but it is no guide to other hours.
        let held_up = held_up || took_s > self.median_s * ORDINARY && self.is_slow_hour(start_ms);
        let span = Span::new(took_s, hour_of(start_ms));
        if !held_up {
            keep(&mut self.recent, span, RECENT_TRIPS, |_| true);
        }
        if self.recent.is_empty() {
            return;
        }
        let median_s = median(self.recent.iter().map(|span| span.took_s()));
        let is_ordinary =
            |span_s: f32| span_s <= median_s * ORDINARY && span_s * ORDINARY >= median_s;
        if !held_up && is_ordinary(took_s) {
            // If the shape came from what turned out to be odd trips, it starts again.
            let kept = if is_ordinary(duration_s(shape)) { self.shaped } else { 0 };
            self.shaped = (kept + 1).min(SHAPE_TRIPS);
            let pairs =
                shape.waypoints().zip(driven.waypoints()).map(|(a, b)| (a.time_s, b.time_s));
            let mean = |(usual_s, seen_s)| usual_s + (seen_s - usual_s) / f32::from(self.shaped);
            shape.retime(pairs.map(mean).collect::<Vec<f32>>().iter().copied());
        }
        self.median_s = median_s;
        self.learn_hour(span);
        if self.recent.len() >= TIMED_TRIPS_MIN {
            let deviation_s =
                median(self.recent.iter().map(|span| (span.took_s() - median_s).abs()));
            // A spread measured on few trips is often too small.
            let doubt = 1.0 + 4.0 / self.recent.len() as f32;
            let spread = 1.0 + doubt * (DEVIATIONS * deviation_s / median_s).max(SPREAD_MIN);
            let scale = median_s / duration_s(shape);
            self.usual = Some(Usual { least: scale / spread, most: scale * spread });
        }
    }

    fn learn_hour(&mut self, span: Span) {
        let is_then = |other: &Span| other.hour() == span.hour();
        keep(&mut self.hourly, span, HOURLY_TRIPS, is_then);
        let then = self.hourly.iter().copied().filter(is_then);
        if then.clone().count() >= HOURLY_TRIPS {
            self.hours_s[span.hour()] = (median(then.map(Span::took_s)) + 0.5) as u16;
        }
    }
}

impl From<format2::Times> for Times {
    fn from(old: format2::Times) -> Self {
        let format2::Times { recent_s, hourly_s, shaped, usual, median_s, hours_s } = old;
        let recent = recent_s.into_iter().map(|took_s| Span::new(took_s, 0)).collect();
        let hourly =
            hourly_s.into_iter().map(|(at, took_s)| Span::new(took_s, at.into())).collect();
        let usual = usual.map(|[least, most]| Usual { least, most });
        Self { recent, hourly, shaped, usual, median_s, hours_s }
    }
}
