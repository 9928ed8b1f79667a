//! The model as release 0.2.0 stored it: whole, and in floats. Field order is the format.

use std::sync::Arc;

use convoy_core::Point;
use serde::Deserialize;

use super::PlaceId;
use crate::line::{Line, Spot};

#[derive(Deserialize)]
pub(crate) struct Model {
    places: Vec<(PlaceId, Place)>,
    _index: Vec<(i32, i64, PlaceId)>,
    last_id: PlaceId,
    _bytes: usize,
}

#[derive(Deserialize)]
struct Place {
    zero: Point,
    centre: Spot,
    routes: Vec<Route>,
    regular: bool,
    departures: f32,
    arrivals: f32,
    has_stays: bool,
    day: i64,
    last_id: u16,
    wayside: Option<Box<Place>>,
    accompanied: f32,
}

#[derive(Deserialize)]
struct Route {
    id: u16,
    trips: f32,
    normal_m: f32,
    /// Each one's spot, distance along and time.
    waypoints: Vec<(Spot, f32, f32)>,
    times: Times,
    end: Spot,
    pair_trips: f32,
    has_stays: bool,
    together_m: Vec<f32>,
}

#[derive(Deserialize)]
pub(super) struct Times {
    pub recent_s: Vec<f32>,
    pub hourly_s: Vec<(u8, f32)>,
    pub shaped: u8,
    pub usual: Option<[f32; 2]>,
    pub median_s: f32,
    pub hours_s: [u16; 24],
}

impl From<Model> for super::Model {
    fn from(old: Model) -> Self {
        let mut model = Self { last_id: old.last_id, ..Self::default() };
        old.places.into_iter().for_each(|(id, place)| model.insert(id, place.into()));
        model
    }
}

impl From<Place> for super::Place {
    fn from(old: Place) -> Self {
        Self {
            zero: old.zero,
            centre: old.centre,
            routes: old.routes.into_iter().map(Into::into).collect(),
            regular: old.regular,
            departures: old.departures,
            arrivals: old.arrivals,
            has_stays: old.has_stays,
            day: old.day,
            last_id: old.last_id,
            wayside: old.wayside.map(|wayside| Arc::new((*wayside).into())),
            accompanied: old.accompanied,
            sources: Vec::new(),
        }
    }
}

impl From<Route> for super::Route {
    fn from(old: Route) -> Self {
        let timed = old.waypoints.iter().map(|&(spot, _, time_s)| (spot, time_s));
        let line = Line::new(timed).expect("a route has two waypoints");
        // Rounding moves the line's end, and what reached it must still do so.
        let (was_m, is_m) = (old.waypoints[old.waypoints.len() - 1].1, line.end().along_m);
        let moved = |along_m: f32| if along_m >= was_m { is_m } else { along_m };
        Self {
            id: old.id,
            trips: old.trips,
            normal_m: moved(old.normal_m),
            line,
            times: old.times.into(),
            end: old.end,
            pair_trips: old.pair_trips,
            has_stays: old.has_stays,
            together_m: old.together_m.into_iter().map(moved).collect(),
        }
    }
}
