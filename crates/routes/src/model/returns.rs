//! What the trips that come to a place say of those that leave it.
//!
//! A dozen trips to a customer often miss one of its usual roads, which then looks like a detour.
//! But most roads are driven both ways, so the trips that came back are a second sample of them.
//! They speak only while a pair is young: after that, a road that only ever leads back is news.
//! Trips from a stop on the way, as a bus's is, are no one's way back, and say nothing.

use convoy_core::prefetch::{prefetch, prefetch_slice};
use convoy_core::{Millis, Point};

use super::place::NORMAL_TRIPS;
use super::{DELIVERY_M, Model, Place, PlaceId, Route};
use crate::line;

/// A place remembers so many others that trips have come from.
const SOURCES_MAX: usize = 64;
/// A pair of places is young until it has so many trips, in both directions together.
const YOUNG_TRIPS: f32 = 100.0;
/// Until it has so many, a way that one trip came back by is as good as a normal one.
const NEW_TRIPS: f32 = 20.0;

impl Place {
    /// Notes where a trip came from. A source that is pushed out comes back with its next trip.
    pub(super) fn add_source(&mut self, id: PlaceId) {
        if self.sources.contains(&id) {
            return;
        }
        if self.sources.len() == SOURCES_MAX {
            self.sources.remove(0);
        }
        self.sources.reserve_exact(1);
        self.sources.push(id);
    }

    fn routes_to<'a>(&'a self, other: &Self) -> impl Iterator<Item = &'a Route> + use<'a> {
        let end = line::spot(self.zero, other.point());
        self.routes.iter().filter(move |route| route.ends_near(end))
    }

    fn trips_to(&self, other: &Self) -> f32 {
        self.routes_to(other).map(|route| route.trips).sum()
    }

    /// Its routes to an origin that speak for the trips from there.
    fn routes_back<'a>(&'a self, origin: &Self) -> impl Iterator<Item = &'a Route> + use<'a> {
        let trips = self.trips_to(origin) + origin.trips_to(self);
        let speaks = trips < YOUNG_TRIPS && !self.is_on_the_way();
        self.routes_to(origin)
            .filter(move |route| speaks && (trips < NEW_TRIPS || route.is_normal()))
    }
}

impl Model {
    /// The routes back to an origin, from anywhere or from a declared destination. Each comes with
    /// the place that it leaves.
    pub(crate) fn return_routes<'a>(
        &'a self,
        origin: &'a Place,
        destination: Option<Point>,
    ) -> impl Iterator<Item = (&'a Place, &'a Route)> {
        let is_bound_for = move |place: &&Place| {
            destination.is_none_or(|to| to.distance_m(place.point()) <= f64::from(DELIVERY_M))
        };
        // In steps, so that the loads of each overlap.
        let mut sources: Vec<_> = origin.sources.iter().filter_map(|&id| self.place(id)).collect();
        sources.iter().for_each(|place| prefetch_slice(std::slice::from_ref(*place)));
        sources.retain(is_bound_for);
        sources.iter().flat_map(|place| &place.routes).for_each(|route| prefetch(&route.end));
        let back = |place: &'a Place| place.routes_back(origin).map(move |route| (place, route));
        let routes = sources.into_iter().flat_map(back).inspect(|(_, route)| route.line.prefetch());
        Vec::from_iter(routes).into_iter()
    }

    /// Whether trips often come back to an origin from a stop, and stay. Where trackers only fall
    /// silent, such trips may be any pieces of a loop.
    pub(crate) fn sends_back(&self, origin: &Place, stop: Point, now_ms: Millis) -> bool {
        self.place_at(stop, now_ms).is_some_and(|(_, place)| {
            let routes = place.routes_back(origin).filter(|route| route.has_stays);
            routes.map(|route| route.trips).sum::<f32>() >= NORMAL_TRIPS
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_remembers_each_source_once_and_only_the_latest() {
        let mut place = Place::new(Point { lat_e7: 0, lon_e7: 0 }, 0);
        (1..=100).flat_map(|id| [id, id]).for_each(|id| place.add_source(id));
        assert_eq!(place.sources, Vec::from_iter(37..=100));
    }
}
