//! Where the fleet calls: its customers, car parks and lay-bys, which need not ever hold a group.
//!
//! Each minute the shards name the standing vehicles in a sample of the fleet. One that is still there
//! five minutes later has called. Only those in places that are not yet known are remembered meanwhile.

use std::collections::BTreeSet;

use convoy_core::evidence::{Census, Sample, Tracks, stands_at};
use convoy_core::{Millis, Point, Slice, Vehicle, vehicle_hash};
use serde::{Deserialize, Serialize};

use crate::machine::Round;
use crate::places::{KEPT_DAYS, SQUARES_MAX, Square, around, day_of, square};
use crate::slices;
use crate::standing::COMPANY_MIN;
use crate::state::{State, Table};

const CENSUS_MS: Millis = 60_000;
/// Longer than a light or most jams hold a vehicle on one spot.
pub const CALL_MS: Millis = 300_000;
/// The most vehicles in one sample. So a large fleet costs no more, and is learned more slowly.
const SAMPLE_MAX: u32 = 20_000;
/// One more than make a place known, since a guarded vehicle's own calls do not count for it.
const CALLERS_KEPT: usize = COMPANY_MIN as usize + 1;

/// Digests of the last vehicles that have called in a square, and the day of the last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calls {
    callers: Vec<u16>,
    day: u32,
}

/// Vehicles that were seen standing, and where.
pub type Standing = Vec<(Vehicle, Point)>;

pub fn digest(vehicle: &Vehicle) -> u16 {
    (vehicle_hash(vehicle.as_bytes()) >> 24) as u16
}

impl Table<Square, Calls> {
    fn callers(&self, place: Point, now_ms: Millis, days: u32) -> BTreeSet<u16> {
        let near = around(place).filter_map(|it| self.get(&it));
        near.filter(|it| it.day + days >= day_of(now_ms))
            .flat_map(|it| it.callers.clone())
            .collect()
    }

    /// The vehicles that have called at a place, besides one.
    pub fn others(&self, place: Point, besides: &Vehicle, now_ms: Millis) -> BTreeSet<u16> {
        let mut callers = self.callers(place, now_ms, KEPT_DAYS);
        callers.remove(&digest(besides));
        callers
    }

    /// A place is learned anew when half of its time is over.
    fn wants(&self, place: Point, now_ms: Millis) -> bool {
        self.callers(place, now_ms, KEPT_DAYS / 2).len() < CALLERS_KEPT
            && (self.len() < SQUARES_MAX || self.contains_key(&square(place)))
    }

    fn note(&mut self, place: Point, vehicle: &Vehicle, now_ms: Millis) {
        let mut callers = self.get(&square(place)).cloned().unwrap_or_default().callers;
        if !callers.contains(&digest(vehicle)) {
            callers.insert(0, digest(vehicle));
            callers.truncate(CALLERS_KEPT);
        }
        self.put(square(place), Calls { callers, day: day_of(now_ms) });
    }

    pub fn expire(&mut self, now_ms: Millis) {
        self.retain(|_, it| it.day + KEPT_DAYS >= day_of(now_ms));
    }
}

impl State {
    /// The vehicles that are looked up again in a slice.
    pub fn callers_due(&self, slice: Slice) -> impl Iterator<Item = Vehicle> {
        self.standing.range(..=slice).flat_map(|it| it.1).map(|it| it.0.clone())
    }

    pub fn confirm_calls(&mut self, round: &Round, tracks: &Tracks) {
        for due in Vec::from_iter(self.standing.range(..=round.slice).map(|it| *it.0)) {
            for (vehicle, place) in self.standing.remove(&due).into_iter().flatten() {
                if tracks.get(&vehicle).is_some_and(|it| stands_at(&it[..1], place)) {
                    self.calls.note(place, &vehicle, round.end_ms());
                }
            }
        }
    }

    /// This slice's sample, if it has one. Until the fleet has been counted, that holds nobody.
    pub fn sample(&self, round: &Round) -> Option<Sample> {
        let every = slices(&round.settings, CENSUS_MS);
        let sample = match self.head.fleet {
            0 => Some(Sample { one_in: 1, part: 1 }),
            fleet => {
                let one_in = fleet.div_ceil(SAMPLE_MAX);
                let part = round.slice.div_euclid(every).rem_euclid(one_in.into()) as u32;
                (round.slice % every == 0).then_some(Sample { one_in, part })
            }
        };
        sample.filter(|_| round.patrol.has_any)
    }

    pub fn take_census(&mut self, round: &Round, Census { fleet, standing }: Census) {
        let standing = standing.into_iter().filter(|it| self.calls.wants(it.1, round.end_ms()));
        let standing = Standing::from_iter(standing);
        if !standing.is_empty() {
            self.standing.put(round.slice + slices(&round.settings, CALL_MS), standing);
        }
        // A slice without fixes must change nothing, since it may be skipped.
        if fleet > 0 {
            self.head.fleet = fleet;
        }
    }
}
