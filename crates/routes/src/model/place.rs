//! A place where trips start and end, and the routes that leave it.
//!
//! A route is one real trip's path, and stands for every later trip that kept near it. Routes that
//! start alike pool their trips for as long as they stay together, so they form a tree, and each is
//! *normal* only as far as enough trips went its way. One detour is thus normal up to its fork.

use std::sync::Arc;

use convoy_core::prefetch::prefetch_slice;
use convoy_core::{Millis, Point};
use serde::{Deserialize, Serialize};

use super::times::Times;
use super::{DELIVERY_M, PLACE_M, PlaceId, YARD_M};
use crate::format::append;
use crate::line::{self, Line, Spot, Window};
use crate::trail::Journey;

const ROUTES_MAX: usize = 128;
/// A trip took a route if each stays this near the other.
pub(crate) const SAME_ROUTE_M: f32 = 200.0;
/// A trip times every route that it keeps to for this share of the route's length.
const TIMED_SHARE: f32 = 0.6;
/// Two routes are together while they stay this near.
const TOGETHER_M: f32 = 330.0;
/// Three trips, less what ageing takes, make a way normal.
pub(super) const NORMAL_TRIPS: f32 = 2.2;
/// A normal way also carries this share of the trips between its two places.
const NORMAL_SHARE: f32 = 0.04;
/// While a pair has few trips, a way with this share of them has the benefit of the doubt.
const YOUNG_SHARE: f32 = 0.1;
/// Where a smaller share of trips keeps to normal ways, a new way is no surprise.
const REGULAR_SHARE: f32 = 0.8;
const REGULAR_TRIPS: f32 = 12.0;
pub(super) const REGULAR_PAIR_TRIPS: f32 = 6.0;
/// Past this many trips every count is halved, so that a busy place forgets sooner.
const TRIPS_MAX: f32 = 1_024.0;
/// What a day leaves of a count: half after four weeks.
const DAILY_DECAY: f32 = 0.975;
const FORGOTTEN_TRIPS: f32 = 0.25;
/// About what the allocator, and the model's tables, add.
const ROUTE_SLACK_BYTES: usize = 40;
const PLACE_SLACK_BYTES: usize = 96;
pub(super) const DAY_MS: Millis = 86_400_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Route {
    /// Never 0, and unique in its place until it wraps.
    pub id: u16,
    pub trips: f32,
    /// How far along it is normal.
    pub normal_m: f32,
    pub line: Line,
    pub times: Times,
    /// The mean of its trips' ends.
    pub end: Spot,
    /// The trips, by any route, that end where this one does.
    pub pair_trips: f32,
    /// Whether a vehicle has been seen to stand at its end.
    pub has_stays: bool,
    /// For each route of the place, how far along this one the two stay together.
    pub together_m: Vec<f32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The first stop seen here, and the zero of its routes' frame.
    pub zero: Point,
    /// The mean of the stops.
    pub centre: Spot,
    pub routes: Vec<Route>,
    /// Whether its trips are many and regular enough for a new way to be news.
    pub regular: bool,
    pub departures: f32,
    pub arrivals: f32,
    /// Whether an arriving vehicle has been seen to stand here.
    pub has_stays: bool,
    /// The day to which the counts have aged.
    pub day: i64,
    pub(super) last_id: u16,
    /// The same place as it would be if every trip that passed it had started here.
    pub wayside: Option<Arc<Place>>,
    /// The departures that went the way of passing trips.
    pub(super) accompanied: f32,
    /// The places that trips have come from, oldest first. Some may since have been forgotten.
    pub(super) sources: Vec<PlaceId>,
}

impl Route {
    /// Whether it is normal all the way.
    pub fn is_normal(&self) -> bool {
        self.normal_m >= self.line.end().along_m
    }

    /// Whether it is normal by its own trips.
    pub fn is_established(&self) -> bool {
        self.is_normal() && self.trips >= NORMAL_TRIPS
    }

    /// Starts to load all that it points to.
    pub(super) fn prefetch(&self) {
        self.line.prefetch();
        self.times.prefetch();
        prefetch_slice(&self.together_m);
    }

    /// Appends what serialising it gives.
    fn write(&self, out: &mut Vec<u8>) {
        let Self { id, trips, normal_m, line, times, end, pair_trips, has_stays, together_m } =
            self;
        append(&(id, trips, normal_m), out);
        line.write(out);
        times.write(out);
        append(&(end, pair_trips, has_stays, together_m.len()), out);
        out.extend_from_slice(bytemuck::cast_slice(together_m));
    }

    fn is_stray(&self) -> bool {
        self.trips <= 1.0 && !self.is_normal()
    }

    pub fn ends_near(&self, spot: Spot) -> bool {
        line::is_within(self.end, spot, PLACE_M + 100.0)
    }

    /// Learns a trip's times if it kept to most of this route. Returns whether it kept to all of it.
    fn time_by(&mut self, trip: &Line, journey: &Journey) -> bool {
        let length_m = self.line.end().along_m;
        // Most routes of a place go elsewhere, which one waypoint shows.
        let far = self.line.waypoints().find(|w| w.along_m >= TIMED_SHARE * length_m);
        if far.is_some_and(|far| {
            length_m - far.along_m > YARD_M
                && trip.locate(far.spot, Window::WHOLE, SAME_ROUTE_M).is_none()
        }) {
            return false;
        }
        let mut times_s = Vec::with_capacity(self.line.waypoints().len());
        let reached_m = self.line.shadow(trip, SAME_ROUTE_M, YARD_M, |along_m| {
            times_s.push((along_m, trip.at(along_m).time_s));
        });
        if reached_m < length_m {
            // Near where the two part, the trip's times are no longer this route's.
            let parted_m = times_s.last().map_or(0.0, |last| last.0) - SAME_ROUTE_M;
            times_s.retain(|(along_m, _)| *along_m <= parted_m);
        }
        if times_s.len() >= 2
            && self.line.waypoint(times_s.len() - 1).along_m >= TIMED_SHARE * length_m
        {
            let times_s: Vec<_> = times_s.into_iter().map(|(_, time_s)| time_s).collect();
            self.times.learn(
                &mut self.line,
                &times_s,
                journey.trail.first.time_ms,
                journey.held_up,
            );
        }
        reached_m >= length_m
    }

    fn holds(&self, trip: &Line) -> bool {
        self.ends_near(trip.end().spot)
            && trip.shadow(&self.line, SAME_ROUTE_M, YARD_M, |_| {}) >= trip.end().along_m
    }
}

impl Place {
    pub(super) fn new(zero: Point, day: i64) -> Self {
        Self {
            zero,
            centre: [0.0; 2],
            routes: Vec::new(),
            regular: false,
            departures: 0.0,
            arrivals: 0.0,
            has_stays: false,
            day,
            last_id: 0,
            wayside: None,
            accompanied: 0.0,
            sources: Vec::new(),
        }
    }

    /// Where its centre is.
    pub fn point(&self) -> Point {
        line::point(self.zero, self.centre)
    }

    /// The memory that it takes, with its share of the model's tables.
    pub(super) fn bytes(&self) -> usize {
        let route_bytes = |route: &Route| {
            let lists = route.line.bytes() + size_of_val(&*route.together_m) + route.times.bytes();
            size_of::<Route>() + lists + ROUTE_SLACK_BYTES
        };
        let wayside = self.wayside.as_ref().map_or(0, |wayside| wayside.bytes());
        size_of::<Self>()
            + PLACE_SLACK_BYTES
            + wayside
            + size_of_val(&*self.sources)
            + self.routes.iter().map(route_bytes).sum::<usize>()
    }

    /// Appends what serialising it gives.
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        let Self { zero, centre, routes, regular, departures, arrivals, has_stays, day, .. } = self;
        routes.iter().for_each(Route::prefetch);
        append(&(zero, centre, routes.len()), out);
        routes.iter().for_each(|route| route.write(out));
        append(&(regular, departures, arrivals, has_stays, day), out);
        append(&(self.last_id, &self.wayside, self.accompanied, &self.sources), out);
    }

    /// What ageing leaves of a count by a day.
    fn decay(&self, day: i64) -> f32 {
        (0..(day - self.day).min(365)).fold(1.0, |left, _| left * DAILY_DECAY)
    }

    pub(super) fn visits(&self, day: i64) -> f32 {
        (self.departures + self.arrivals) * self.decay(day)
    }

    /// Whether the trips that came near a destination are many and regular enough by themselves.
    pub fn is_regular_to(&self, destination: Point) -> bool {
        self.regular_trips_to(destination) >= REGULAR_PAIR_TRIPS
    }

    /// The trips that came near a destination by normal ways, or none if too many did not.
    pub(super) fn regular_trips_to(&self, destination: Point) -> f32 {
        let (goal, mut trips) = (line::spot(self.zero, destination), [0.0; 2]);
        for route in &self.routes {
            if let Some(pass) = route.line.locate(goal, Window::WHOLE, DELIVERY_M) {
                trips[usize::from(pass.along_m <= route.normal_m + DELIVERY_M)] += route.trips;
            }
        }
        let [odd, normal] = trips;
        if normal >= REGULAR_SHARE * (odd + normal) { normal } else { 0.0 }
    }

    /// The routes to a spot, if trips from here often end there.
    pub fn ends_at(&self, spot: Spot) -> impl Iterator<Item = &Route> {
        let enough = NORMAL_TRIPS.max(0.01 * self.departures);
        self.routes.iter().filter(move |route| {
            line::distance_m(route.end, spot) <= PLACE_M && route.pair_trips >= enough
        })
    }

    /// Ages the counts, and moves the centre towards a stop.
    pub(super) fn visit(&mut self, stop: Point, day: i64) {
        self.age(day);
        let (stop, visits) = (line::spot(self.zero, stop), self.departures + self.arrivals + 1.0);
        let centre = line::between(self.centre, stop, 1.0 / visits);
        if line::distance_m(centre, [0.0; 2]) <= PLACE_M {
            self.centre = centre;
        }
    }

    pub(super) fn age(&mut self, day: i64) {
        let crowded = self.departures.max(self.arrivals) > TRIPS_MAX;
        let left = self.decay(day) * if crowded { 0.5 } else { 1.0 };
        self.day = self.day.max(day);
        if left < 1.0 {
            self.departures *= left;
            self.arrivals *= left;
            self.accompanied *= left;
            self.routes.iter_mut().for_each(|route| route.trips *= left);
            while let Some(at) = self.routes.iter().position(|r| r.trips < FORGOTTEN_TRIPS) {
                self.remove(at);
            }
            self.review();
        }
    }

    /// Whether any of its routes is a lone trip's, beside ways that are well known.
    pub(super) fn has_strays(&self) -> bool {
        self.regular && self.routes.iter().any(Route::is_stray)
    }

    pub(super) fn forget_strays(&mut self) {
        while let Some(at) = self.routes.iter().position(Route::is_stray) {
            self.remove(at);
        }
        self.routes.shrink_to_fit();
        self.routes.iter_mut().for_each(|route| route.together_m.shrink_to_fit());
        self.review();
    }

    /// The trips that kept to at least half of one.
    pub(super) fn company(&self, trip: &Line) -> f32 {
        let keeps = |route: &&Route| {
            2.0 * trip.shadow(&route.line, TOGETHER_M, YARD_M, |_| {}) >= trip.end().along_m
        };
        self.routes.iter().filter(keeps).map(|route| route.trips).sum()
    }

    pub(super) fn learn(&mut self, trip: &Line, journey: &Journey) {
        self.departures += 1.0;
        let mut taken = None;
        for (at, route) in self.routes.iter_mut().enumerate() {
            if route.time_by(trip, journey) && taken.is_none() && route.holds(trip) {
                taken = Some(at);
            }
        }
        let at = taken.unwrap_or_else(|| {
            let at = self.add(trip.clone());
            self.routes[at].time_by(trip, journey);
            at
        });
        let route = &mut self.routes[at];
        route.trips += 1.0;
        route.has_stays |= journey.stayed;
        route.end = line::between(route.end, trip.end().spot, 1.0 / route.trips);
        self.review();
    }

    fn add(&mut self, trip: Line) -> usize {
        if self.routes.len() == ROUTES_MAX {
            let trips = |at: &usize| self.routes[*at].trips;
            self.remove((0..ROUTES_MAX).min_by(|a, b| trips(a).total_cmp(&trips(b))).unwrap_or(0));
        }
        let mut together_m = Vec::with_capacity(self.routes.len() + 1);
        for route in &mut self.routes {
            route.together_m.reserve_exact(1);
            route.together_m.push(route.line.shadow(&trip, TOGETHER_M, YARD_M, |_| {}));
            together_m.push(trip.shadow(&route.line, TOGETHER_M, YARD_M, |_| {}));
        }
        together_m.push(trip.end().along_m);
        self.last_id = self.last_id.checked_add(1).unwrap_or(1);
        self.routes.reserve_exact(1);
        self.routes.push(Route {
            id: self.last_id,
            trips: 0.0,
            normal_m: 0.0,
            times: Times::default(),
            end: trip.end().spot,
            line: trip,
            pair_trips: 0.0,
            has_stays: false,
            together_m,
        });
        self.routes.len() - 1
    }

    fn remove(&mut self, at: usize) {
        self.routes.remove(at);
        for route in &mut self.routes {
            route.together_m.remove(at);
        }
    }

    /// How far along a route at least so many trips kept it company, its own included.
    fn reach_m(&self, route: &Route, mut lacking: f32) -> f32 {
        let length_m = route.line.end().along_m;
        if route.trips >= lacking {
            return length_m;
        }
        // A few routes nearly always suffice, so they are picked one by one, the longest together first.
        let mut reach_m = f32::INFINITY;
        while lacking > 0.0 && reach_m > 0.0 {
            let shorter = route.together_m.iter().copied().filter(|&m| m < reach_m);
            reach_m = shorter.fold(0.0, f32::max);
            let company = route.together_m.iter().zip(&self.routes).filter(|(m, _)| **m == reach_m);
            company.for_each(|(_, other)| lacking -= other.trips);
        }
        match reach_m {
            // Routes count as together until they are well apart, which is past their fork.
            reach_m if reach_m < length_m => (reach_m - TOGETHER_M).max(0.0),
            _ => length_m,
        }
    }

    /// For each route, the trips by any route that end where it does. The sums grow side by side.
    fn pair_trips(&self) -> Vec<f32> {
        let ends: Vec<_> = self.routes.iter().map(|route| route.end).collect();
        let mut sums = vec![0.0; ends.len()];
        for other in &self.routes {
            for (sum, &end) in sums.iter_mut().zip(&ends) {
                *sum += if other.ends_near(end) { other.trips } else { 0.0 };
            }
        }
        sums
    }

    /// Works out again what follows from the counts.
    fn review(&mut self) {
        let mut settled = 0.0;
        for (at, pair_trips) in self.pair_trips().into_iter().enumerate() {
            let route = &self.routes[at];
            let mut normal_m = self.reach_m(route, NORMAL_TRIPS.max(NORMAL_SHARE * pair_trips));
            if normal_m >= route.line.end().along_m {
                settled += route.trips;
            } else if pair_trips > 1.0 && route.trips >= YOUNG_SHARE * pair_trips {
                normal_m = route.line.end().along_m;
            }
            (self.routes[at].pair_trips, self.routes[at].normal_m) = (pair_trips, normal_m);
        }
        self.regular = settled >= REGULAR_TRIPS.max(REGULAR_SHARE * self.departures);
    }
}
