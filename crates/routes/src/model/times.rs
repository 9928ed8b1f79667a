//! How long a route usually takes.
//!
//! The waypoints hold the shape: a running mean of when ordinary trips passed each. Its scale and
//! spread are the median and the median deviation of recent trips, so that an odd trip moves
//! neither. Each hour of the day keeps its own last few trips, which then widen the usual range.

use convoy_core::Millis;
use serde::{Deserialize, Serialize};

use super::YARD_M;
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
    recent_s: Vec<f32>,
    /// The latest trips' hours (UTC) and durations, a few for each hour, oldest first.
    hourly_s: Vec<(u8, f32)>,
    /// How many trips the shape holds.
    shaped: u8,
    /// Bounds on the usual pace, as factors of the shape's times, once there are enough trips.
    usual: Option<Usual>,
    median_s: f32,
    /// For each hour, its median, or 0 for too few trips.
    hours_s: [u16; 24],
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

fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values: Vec<f32> = values.collect();
    values.sort_by(f32::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) * 0.5
}

/// The time from yard to yard. Shunting at either end is no part of the pace.
fn duration_s(line: &Line) -> f32 {
    (line.at(line.end().along_m - YARD_M).time_s - line.at(YARD_M).time_s).max(1.0)
}

/// The shape with a trip's times, as if it had kept its pace beyond the last that is known.
fn completed(shape: &Line, times_s: &[f32]) -> Line {
    let (last, mut driven) = (times_s.len() - 1, shape.clone());
    let last_s = shape.waypoints[last].time_s;
    let pace = times_s[last].max(1.0) / last_s.max(1.0);
    for (at, waypoint) in driven.waypoints.iter_mut().enumerate() {
        let beyond_s = times_s[last] + (waypoint.time_s - last_s) * pace;
        waypoint.time_s = times_s.get(at).copied().unwrap_or(beyond_s);
    }
    driven
}

impl Times {
    pub fn bytes(&self) -> usize {
        4 * self.recent_s.len() + 8 * self.hourly_s.len()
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
        if !held_up {
            if self.recent_s.len() == RECENT_TRIPS {
                self.recent_s.remove(0);
            }
            self.recent_s.push(took_s);
        }
        if self.recent_s.is_empty() {
            return;
        }
        let median_s = median(self.recent_s.iter().copied());
        let is_ordinary =
            |span_s: f32| span_s <= median_s * ORDINARY && span_s * ORDINARY >= median_s;
        if !held_up && is_ordinary(took_s) {
            // If the shape came from what turned out to be odd trips, it starts again.
            let kept = if is_ordinary(duration_s(shape)) { self.shaped } else { 0 };
            self.shaped = (kept + 1).min(SHAPE_TRIPS);
            for (usual, seen) in shape.waypoints.iter_mut().zip(&driven.waypoints) {
                usual.time_s += (seen.time_s - usual.time_s) / f32::from(self.shaped);
            }
        }
        self.median_s = median_s;
        self.learn_hour(hour_of(start_ms), took_s);
        if self.recent_s.len() >= TIMED_TRIPS_MIN {
            let deviation_s = median(self.recent_s.iter().map(|span_s| (span_s - median_s).abs()));
            // A spread measured on few trips is often too small.
            let doubt = 1.0 + 4.0 / self.recent_s.len() as f32;
            let spread = 1.0 + doubt * (DEVIATIONS * deviation_s / median_s).max(SPREAD_MIN);
            let scale = median_s / duration_s(shape);
            self.usual = Some(Usual { least: scale / spread, most: scale * spread });
        }
    }

    fn learn_hour(&mut self, hour: usize, took_s: f32) {
        self.hourly_s.push((hour as u8, took_s));
        let is_then = |entry: &(u8, f32)| usize::from(entry.0) == hour;
        let count = self.hourly_s.iter().filter(|entry| is_then(entry)).count();
        if count > HOURLY_TRIPS
            && let Some(oldest) = self.hourly_s.iter().position(is_then)
        {
            self.hourly_s.remove(oldest);
        }
        if count >= HOURLY_TRIPS {
            let then_s = median(self.hourly_s.iter().filter(|e| is_then(e)).map(|entry| entry.1));
            self.hours_s[hour] = (then_s + 0.5) as u16;
        }
    }
}
