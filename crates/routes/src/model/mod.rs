//! The route model: places, the routes that leave each, and their usual times.
//!
//! It is a function of the journeys that it has learned and their order. Places are shared between
//! versions and copied on write, so a version costs little more than what has changed since.

mod atlas;
pub(crate) mod format2;
mod place;
mod returns;
mod times;
mod wayside;

use std::sync::Arc;

use convoy_core::prefetch::prefetch_slice;
use convoy_core::{Millis, Point};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::atlas::Atlas;
use self::place::DAY_MS;
pub(crate) use self::place::{Place, Route, SAME_ROUTE_M};
pub(crate) use self::times::Usual;
use crate::format::append;
use crate::line::{self, Line};
use crate::trail::Journey;

/// Past this size it learns from thinned trips, which saves a fifth and blurs their pace a little.
const THIN_BYTES: usize = 64 << 20;
/// A stop this near a place's centre is at that place.
pub(crate) const PLACE_M: f32 = 300.0;
/// A stop this near a declared destination is at it.
pub(crate) const DELIVERY_M: f32 = 400.0;
/// So much of a route at each end is the yard, where neither path nor pace is judged.
pub(crate) const YARD_M: f32 = 300.0;
const TRIP_M_MIN: f32 = 3.0 * YARD_M;
const PLAIN_TRIP_M: f64 = 1.1 * TRIP_M_MIN as f64;
/// So many places' routes are loaded together.
const PREFETCH_PLACES: usize = 16;
/// A place that nobody has visited for so long is unknown.
const STALE_DAYS: i64 = 90;

/// Even, and never 0. The next odd number stands for the place's [`Place::wayside`].
pub(crate) type PlaceId = u32;

/// Serialising it leaves out its places, which are saved in [parts](Model::part).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Model {
    #[serde(skip)]
    places: FxHashMap<PlaceId, Arc<Place>>,
    #[serde(skip)]
    atlas: Arc<Atlas>,
    last_id: PlaceId,
    #[serde(skip)]
    bytes: usize,
}

impl Model {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn places(&self) -> usize {
        self.places.len()
    }

    /// One of `count` shares of its places.
    pub(crate) fn part(&self, number: usize, count: usize) -> Vec<(PlaceId, &Place)> {
        let places = self.places.iter().filter(|(id, _)| **id as usize / 2 % count == number);
        places.map(|(id, place)| (*id, place.as_ref())).collect()
    }

    /// Appends what serialising a part gives.
    pub(crate) fn write_part(&self, number: usize, count: usize, out: &mut Vec<u8>) {
        let places = self.part(number, count);
        append(&places.len(), out);
        for places in places.chunks(PREFETCH_PLACES) {
            places.iter().for_each(|(_, place)| prefetch_slice(std::slice::from_ref(*place)));
            places.iter().for_each(|(_, place)| prefetch_slice(&place.routes));
            for (id, place) in places {
                append(id, out);
                place.write(out);
            }
        }
    }

    pub(crate) fn insert(&mut self, id: PlaceId, place: Place) {
        self.bytes += place.bytes();
        Arc::make_mut(&mut self.atlas).insert(place.zero, id);
        self.places.insert(id, Arc::new(place));
    }

    pub(crate) fn place(&self, id: PlaceId) -> Option<&Place> {
        let place = self.places.get(&(id & !1))?;
        if id & 1 == 0 { Some(place) } else { place.wayside.as_deref() }
    }

    /// Starts to load some routes, each given by its place and index. A large model is far from the
    /// processor, and a route is four dependent loads away. Taken in steps, those overlap.
    pub(crate) fn prefetch(&self, routes: impl Iterator<Item = (PlaceId, usize)>) {
        let places = routes.filter_map(|(id, index)| Some((&**self.places.get(&id)?, index)));
        let places: Vec<_> = places.collect();
        places.iter().for_each(|(place, _)| prefetch_slice(std::slice::from_ref(*place)));
        let routes = || places.iter().filter_map(|(place, index)| place.routes.get(*index));
        routes().for_each(|route| prefetch_slice(std::slice::from_ref(route)));
        routes().for_each(|route| route.line.prefetch());
    }

    /// The most visited place that a stop is at.
    pub(crate) fn place_at(&self, stop: Point, now_ms: Millis) -> Option<(PlaceId, &Place)> {
        let (day, mut best) = (now_ms.div_euclid(DAY_MS), None::<(PlaceId, &Place)>);
        self.atlas.around(stop, |id| {
            let place = self.places[&id].as_ref();
            if day - place.day <= STALE_DAYS
                && line::distance_m(place.centre, line::spot(place.zero, stop)) <= PLACE_M
                && best.is_none_or(|(_, best)| place.visits(day) >= best.visits(day))
            {
                best = Some((id, place));
            }
        });
        best
    }

    /// Whether trips from a point are many and regular enough to raise alerts.
    pub fn can_score(&self, origin: Point, now_ms: Millis) -> bool {
        self.place_at(origin, now_ms).is_some_and(|(id, place)| place.guide_for(id, None).1.regular)
    }

    /// The normal ways out of the place at a point, busiest first.
    pub fn normal_paths(&self, origin: Point, now_ms: Millis) -> Vec<Vec<Point>> {
        let Some((id, place)) = self.place_at(origin, now_ms) else { return Vec::new() };
        let (_, place) = place.guide_for(id, None);
        let mut routes: Vec<_> = place.routes.iter().filter(|route| route.is_normal()).collect();
        routes.sort_by(|a, b| b.trips.total_cmp(&a.trips));
        let path = |route: &Route| {
            route.line.waypoints().map(|w| line::point(place.zero, w.spot)).collect()
        };
        routes.into_iter().map(path).collect()
    }

    /// Learns journeys in their order.
    pub(crate) fn learn_all(&mut self, journeys: &[Journey], now_ms: Millis) {
        for journeys in journeys.chunks(PREFETCH_PLACES) {
            self.prefetch_for(journeys, now_ms);
            journeys.iter().for_each(|journey| self.learn(journey, now_ms));
        }
    }

    /// Starts to load the places round some journeys' ends, and the routes from their origins.
    fn prefetch_for(&self, journeys: &[Journey], now_ms: Millis) {
        let mut ids = Vec::with_capacity(8 * journeys.len());
        for Journey { trail, .. } in journeys {
            trail.prefetch();
            self.atlas.around(trail.first.point, |id| ids.push(id));
            self.atlas.around(trail.last.point, |id| ids.push(id));
        }
        ids.iter().for_each(|id| prefetch_slice(std::slice::from_ref(&*self.places[id])));
        let origin = |journey: &Journey| self.place_at(journey.trail.first.point, now_ms);
        let origins = journeys.iter().filter_map(origin).map(|(_, place)| &place.routes);
        let origins: Vec<_> = origins.inspect(|routes| prefetch_slice(routes)).collect();
        origins.into_iter().flatten().for_each(Route::prefetch);
    }

    pub(crate) fn learn(&mut self, journey: &Journey, now_ms: Millis) {
        let trail = &journey.trail;
        // Most trips are plainly long enough.
        if self.is_lending() || trail.first.point.distance_m(trail.last.point) < PLAIN_TRIP_M {
            let is_long = |trip: &Line| trip.end().along_m >= TRIP_M_MIN;
            let Some(trip) = trail.line(trail.first.point).filter(is_long) else { return };
            if self.is_lending() {
                self.lend(&trip, journey, now_ms);
            }
        }
        let thins = self.bytes > THIN_BYTES;
        let source = self.visit(trail.first.point, now_ms, |origin| {
            if let Some(trip) = trail.line(origin.zero) {
                origin.learn_departure(&if thins { trip.thinned() } else { trip }, journey);
            }
        });
        self.visit(trail.last.point, now_ms, |destination| {
            destination.arrivals += 1.0;
            destination.has_stays |= journey.stayed;
            destination.add_source(source);
        });
    }

    /// Changes the place that a stop is at, making it if need be. Returns its ID.
    fn visit(&mut self, stop: Point, now_ms: Millis, change: impl FnOnce(&mut Place)) -> PlaceId {
        let day = now_ms.div_euclid(DAY_MS);
        let id = match self.place_at(stop, now_ms) {
            Some((id, _)) => id,
            None => self.add(Place::new(stop, day)),
        };
        let is_lending = self.is_lending();
        self.change(id, |place| {
            place.visit(stop, day);
            change(place);
            if !is_lending {
                place.wayside = None;
            }
        });
        id
    }

    fn change(&mut self, id: PlaceId, change: impl FnOnce(&mut Place)) {
        let place = Arc::make_mut(self.places.get_mut(&id).expect("it was just found or made"));
        self.bytes -= place.bytes();
        change(place);
        self.bytes += place.bytes();
    }

    fn add(&mut self, place: Place) -> PlaceId {
        while self.last_id == 0 || self.places.contains_key(&self.last_id) {
            self.last_id = self.last_id.wrapping_add(2);
        }
        self.insert(self.last_id, place);
        self.last_id
    }

    /// Forgets all stray routes, and then the places with the fewest visits for
    /// their size, oldest first, until an eighth of the room is free.
    pub(crate) fn fit(&mut self, bytes_max: usize) {
        let day = self.places.values().map(|place| place.day).max().unwrap_or(0);
        let untidy = self.places.iter().filter(|(_, place)| place.has_strays());
        for id in Vec::from_iter(untidy.map(|(id, _)| *id)) {
            self.change(id, Place::forget_strays);
        }
        let worth = |place: &Place| place.visits(day) / (place.routes.len() + 1) as f32;
        let mut ranked: Vec<_> =
            self.places.iter().map(|(id, place)| (worth(place), *id)).collect();
        ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        for (_, id) in ranked {
            if self.bytes <= bytes_max / 8 * 7 {
                break;
            }
            let place = self.places.remove(&id).expect("it was just listed");
            Arc::make_mut(&mut self.atlas).remove(place.zero, id);
            self.bytes -= place.bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trail::Trail;

    fn origin(number: i32) -> Point {
        Point { lat_e7: 100_000_000 + number / 1_000 * 400_000, lon_e7: number % 1_000 * 100_000 }
    }

    /// A trip north, and so far east at each step.
    fn journey(from: Point, east_e7: i32) -> Journey {
        let point = |step: i32| Point {
            lat_e7: from.lat_e7 + step * 30_000,
            lon_e7: from.lon_e7 + step * east_e7,
        };
        let points: Vec<_> = (0..8).map(|step| (i64::from(step) * 30_000, point(step))).collect();
        Journey {
            vehicle: 0,
            trail: Trail::through(&points).unwrap(),
            held_up: false,
            stayed: true,
        }
    }

    #[test]
    fn a_full_model_forgets_strays_and_rare_places_and_keeps_busy_ones() {
        let mut model = Model::default();
        (0..15).for_each(|_| model.learn(&journey(origin(0), 0), 0));
        model.learn(&journey(origin(0), -30_000), 0);
        let routes = |model: &Model| model.place_at(origin(0), 0).unwrap().1.routes.len();
        assert_eq!(routes(&model), 2);
        (1..20_000).for_each(|number| model.learn(&journey(origin(number), 0), 0));
        model.fit(1 << 20);
        assert!(model.bytes() <= 1 << 20);
        assert!(model.can_score(origin(0), 0));
        assert_eq!(routes(&model), 1);
        assert!(model.place_at(origin(1), 0).is_none());
        let counted: usize = model.places.values().map(|place| place.bytes()).sum();
        assert_eq!(model.bytes(), counted);
        assert_eq!(model.atlas.len(), model.places());
    }

    #[test]
    fn a_large_model_is_the_sum_of_its_parts_and_scores_from_thinned_trips() {
        let mut model = Model::default();
        let mut numbers = 1..;
        while model.bytes() <= THIN_BYTES {
            model.learn(&journey(origin(numbers.next().unwrap()), 0), 0);
        }
        (0..15).for_each(|_| model.learn(&journey(origin(0), 0), 0));
        assert!(model.can_score(origin(0), 0));
        assert_eq!(model.normal_paths(origin(0), 0)[0].len(), 4);

        let mut copy = Model { last_id: model.last_id, ..Model::default() };
        for (id, place) in (0..9).flat_map(|number| model.part(number, 9)) {
            copy.insert(id, place.clone());
        }
        assert!(copy == model);
    }
}
