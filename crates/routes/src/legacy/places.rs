//! The model of releases 0.2.0 and 0.3.0, which kept whole routes for each place. Field order is the
//! format. Each route is taught to today's model as so many trips along it.

use std::sync::Arc;

use convoy_core::{Point, Settings};
use serde::Deserialize;

use super::Rules;
use crate::conditions::Conditions;
use crate::knowledge::Knowledge;
use crate::lesson::Census;
use crate::model::Model;
use crate::plane::{self, Spot};
use crate::trail::{Ends, Mark};

/// Release 0.3.0's head, and its number of parts.
pub(crate) type Head = ((Settings, u32, Conditions, Vec<Census>), usize);
pub(crate) type Part = Vec<(u32, Place<Knots, Vec<u32>>)>;

/// The knowledge in a checkpoint of release 0.2.0.
#[derive(Deserialize)]
pub struct Format2Knowledge {
    settings: Settings,
    places: Vec<(u32, Place<Waypoints, ()>)>,
    _rest: (Vec<(i32, i64, u32)>, u32, usize),
    conditions: Conditions,
    censuses: Vec<Census>,
}

#[derive(Deserialize)]
pub(crate) struct Place<Line, Sources> {
    zero: Point,
    centre: Spot,
    routes: Vec<Route<Line>>,
    _counts: (bool, f32, f32, bool, i64, u16),
    /// The trips that passed it, which their own origins also have.
    _wayside: Option<Box<Self>>,
    _rest: (f32, Sources),
}

#[derive(Deserialize)]
struct Route<Line> {
    _id: u16,
    trips: f32,
    _normal_m: f32,
    line: Line,
    _pair: (Spot, f32),
    has_stays: bool,
    _together_m: Vec<f32>,
}

/// What was known of a route's whole duration.
type Times<Recent, Hourly> = (Vec<Recent>, Vec<Hourly>, u8, Option<[f32; 2]>, f32, [u16; 24]);

/// Release 0.2.0's line: each waypoint's spot, distance along and time.
#[derive(Deserialize)]
pub(crate) struct Waypoints(Vec<(Spot, f32, f32)>, #[expect(dead_code)] Times<f32, (u8, f32)>);

/// Release 0.3.0's: the same in units of metres and seconds, which follow.
#[derive(Deserialize)]
pub(crate) struct Knots(Vec<([i16; 2], u16, u16)>, f32, f32, #[expect(dead_code)] Times<u16, u16>);

impl From<Waypoints> for Vec<(Spot, f32)> {
    fn from(Waypoints(waypoints, _): Waypoints) -> Self {
        waypoints.into_iter().map(|(spot, _, time_s)| (spot, time_s)).collect()
    }
}

impl From<Knots> for Vec<(Spot, f32)> {
    fn from(Knots(knots, unit_m, unit_s, _): Knots) -> Self {
        let metres = |spot: [i16; 2]| spot.map(|units| f32::from(units) * unit_m);
        knots.into_iter().map(|(spot, _, time)| (metres(spot), f32::from(time) * unit_s)).collect()
    }
}

/// Teaches some places' routes, in an order that does not depend on the node that saved them.
pub(crate) fn teach<Line: Into<Vec<(Spot, f32)>>, Sources>(
    model: &mut Model,
    mut places: Vec<(u32, Place<Line, Sources>)>,
    bytes_max: usize,
) {
    places.sort_by_key(|(id, _)| *id);
    for (id, Place { zero, centre, routes, .. }) in places {
        Arc::make_mut(&mut model.former_places).insert(id, plane::point(zero, centre));
        for route in routes {
            let mark = |(spot, time_s): (Spot, f32)| Mark {
                time_ms: (time_s * 1e3) as i64,
                point: plane::point(zero, spot),
            };
            let marks = Vec::from_iter(route.line.into().into_iter().map(mark));
            model.learn_path(
                &marks,
                Ends::new(false, route.has_stays),
                true,
                Rules::First,
                ((route.trips + 0.5) as u8).max(1),
            );
            model.thin_out(bytes_max);
        }
    }
}

impl From<Format2Knowledge> for Knowledge {
    fn from(
        Format2Knowledge { settings, places, conditions, censuses, .. }: Format2Knowledge,
    ) -> Self {
        let mut knowledge = Self::untaught(settings, conditions, censuses);
        let bytes_max = knowledge.model_bytes_max();
        teach(Arc::make_mut(&mut knowledge.model), places, bytes_max);
        knowledge
    }
}
