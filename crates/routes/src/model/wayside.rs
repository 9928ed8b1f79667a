//! Borrowed history: what passing trips say of those that start at a place.
//!
//! Where vehicles stop anywhere along shared roads, as buses do, each stop has few trips of its own
//! and many that pass it. So a place may have a *wayside*: a second [`Place`] that also learns the
//! rest of every passing trip. It is kept apart, since a depot beside a main road would otherwise
//! take other people's ways for its own. Only a small model lends, which bounds the work.

use std::sync::Arc;

use convoy_core::{Millis, Point};

use super::place::{DAY_MS, NORMAL_TRIPS, REGULAR_PAIR_TRIPS};
use super::{Model, PLACE_M, Place, PlaceId, TRIP_M_MIN};
use crate::line::{self, Line, Window};
use crate::trail::Journey;

/// A model with more places than this has no room or time for waysides.
const LENDING_PLACES_MAX: usize = 1_024;
/// A trip is lent to at most so many of the places that it passes.
const LOANS_MAX: usize = 12;
/// A place is on the way once so many of its trips, and such a share, went the way of passing ones.
const ACCOMPANIED_TRIPS: f32 = 1.5;
const ACCOMPANIED_SHARE: f32 = 0.25;
/// With so many trips of its own to a destination, no place needs to borrow for it.
const AMPLE_TRIPS: f32 = 20.0;

impl Place {
    pub fn is_on_the_way(&self) -> bool {
        self.accompanied >= ACCOMPANIED_TRIPS.max(ACCOMPANIED_SHARE * self.departures)
    }

    /// Whether passing trips can still tell anything of its own.
    fn borrows(&self) -> bool {
        !self.regular || self.is_on_the_way()
    }

    /// This place, whose ID is given, or its wayside: whichever says more of a trip from here.
    pub fn guide_for(&self, id: PlaceId, destination: Option<Point>) -> (PlaceId, &Self) {
        let Some(wayside) = self.wayside.as_deref().filter(|_| self.borrows()) else {
            return (id, self);
        };
        let is_better = match destination {
            Some(to) if wayside.is_regular_to(to) => {
                let enough = if self.is_on_the_way() { AMPLE_TRIPS } else { REGULAR_PAIR_TRIPS };
                self.regular_trips_to(to) < enough
            }
            _ => self.is_on_the_way() && !self.regular,
        };
        if is_better { (id | 1, wayside) } else { (id, self) }
    }

    /// Learns a trip that started here.
    pub(super) fn learn_departure(&mut self, trip: &Line, journey: &Journey) {
        if let Some(wayside) = &self.wayside {
            let passing = wayside.company(trip) - self.company(trip);
            self.accompanied += f32::from(passing >= NORMAL_TRIPS);
            self.teach_wayside(trip, journey, self.day);
        }
        self.learn(trip, journey);
        if !self.borrows() && self.departures >= 2.0 * AMPLE_TRIPS {
            self.wayside = None;
        }
    }

    fn teach_wayside(&mut self, trip: &Line, journey: &Journey, day: i64) {
        let mut wayside = self.wayside.take().unwrap_or_else(|| Arc::new(self.clone()));
        let place = Arc::make_mut(&mut wayside);
        place.age(day);
        place.learn(trip, journey);
        self.wayside = Some(wayside);
    }
}

impl Model {
    /// The wayside of the place that a vehicle is passing.
    pub(crate) fn wayside_at(&self, point: Point, now_ms: Millis) -> Option<(PlaceId, &Place)> {
        let (id, place) = self.is_lending().then(|| self.place_at(point, now_ms))??;
        Some((id | 1, place.wayside.as_deref().filter(|_| place.borrows())?))
    }

    pub(super) fn is_lending(&self) -> bool {
        self.places.len() <= LENDING_PLACES_MAX
    }

    /// Teaches the rest of a trip to each place that it passes.
    pub(super) fn lend(&mut self, trip: &Line, journey: &Journey, now_ms: Millis) {
        let (trail, mut passed) = (&journey.trail, Vec::new());
        passed.extend(self.place_at(trail.first.point, now_ms).map(|(id, _)| id));
        let steps = ((trip.end().along_m - TRIP_M_MIN) / (PLACE_M / 2.0)) as u32;
        for along_m in (1..=steps).map(|step| step as f32 * PLACE_M / 2.0) {
            let point = line::point(trail.first.point, trip.at(along_m).spot);
            let Some((id, place)) = self.place_at(point, now_ms) else { continue };
            if passed.contains(&id) || !place.borrows() {
                continue;
            }
            passed.push(id);
            let window =
                Window { from_m: along_m - PLACE_M, expected_m: along_m, to_m: along_m + PLACE_M };
            let rest = trail
                .line(place.zero)
                .and_then(|trip| trip.after(trip.nearest(place.centre, window).along_m));
            if let Some(rest) = rest.filter(|rest| rest.end().along_m >= TRIP_M_MIN) {
                self.change(id, |place| {
                    place.teach_wayside(&rest, journey, now_ms.div_euclid(DAY_MS))
                });
            }
            if passed.len() > LOANS_MAX {
                break;
            }
        }
    }
}
