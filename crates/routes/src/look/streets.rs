//! Has any trip from the vehicle's origin driven the street that it is on?
//!
//! Where vehicles stop anywhere along shared roads, a place's routes are arbitrary pieces of a few
//! loops. They cover their district so densely that a stray is seldom far from one, and which piece
//! came before which says little. But between them they draw its streets exactly. So there a vehicle
//! that has lost its guide is judged by the streets themselves, with their direction.

use super::Look;
use super::candidates::EVIDENCE_TRIPS;
use super::path::CORRIDOR_M;
use crate::line::{self, Spot, Window};
use crate::model::{DELIVERY_M, Place, Route, SAME_ROUTE_M};

/// So many routes make a map of a place's streets.
const MAP_ROUTES: usize = 12;
/// A view is measured in legs of at least this length.
const LEG_M: f32 = 80.0;
/// A leg this near a route is on its street.
const STREET_M: f32 = 65.0;
/// So much of a view on no known street makes a stray.
const UNKNOWN_M: f32 = 400.0;
/// A street is known if less than this share of the view is on one that few trips have driven.
const RARE_SHARE: f32 = 0.6;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Street {
    /// Three trips have driven it, and on to the declared destination if there is one.
    Known,
    Unknown,
    /// The routes must decide.
    Unclear,
}

fn drives(route: &Route, from: Spot, to: Spot, within_m: f32) -> bool {
    let length_m = line::distance_m(from, to);
    route.line.locate(from, Window::WHOLE, within_m).is_some_and(|start| {
        let [from_m, expected_m, to_m] =
            [0.6, 1.0, 2.0].map(|share| start.along_m + share * length_m);
        route.line.locate(to, Window { from_m, expected_m, to_m }, within_m).is_some()
    })
}

/// How much of a track fewer than so many trips have driven by these routes, to within a distance.
fn undriven_m(routes: &[&Route], trips: f32, within_m: f32, track: &[Spot]) -> f32 {
    let is_driven = |leg: &[Spot]| {
        let mut lacking = trips;
        routes.iter().filter(|route| drives(route, leg[0], leg[1], within_m)).any(|route| {
            lacking -= route.trips;
            lacking <= 0.0
        })
    };
    track.windows(2).filter(|leg| !is_driven(leg)).map(|leg| line::distance_m(leg[0], leg[1])).sum()
}

impl Look<'_> {
    pub(super) fn street(&self, origin: &Place) -> Street {
        if !self.shares_roads(origin) || origin.routes.len() < MAP_ROUTES {
            return Street::Unclear;
        }
        // A trip that has joined those that pass a place came to it by other streets.
        let since_ms = self.scene.now_ms - i64::from(self.elapsed_s()) * 1_000;
        let fixes = &self.fixes()[self.fixes().partition_point(|fix| fix.time_ms < since_ms)..];
        // The leap from a stuck position is no street.
        let stuck = fixes.windows(2).rposition(|two| two[0].point == two[1].point);
        let live = &fixes[stuck.map_or(0, |at| at + 2)..];
        let mut track: Vec<_> = live.iter().map(|fix| line::spot(origin.zero, fix.point)).collect();
        track.dedup_by(|next, kept| line::distance_m(*next, *kept) < LEG_M);
        if track.len() < 3 {
            return Street::Unclear;
        }
        let mut routes: Vec<_> = origin.routes.iter().collect();
        if undriven_m(&routes, 0.0, STREET_M, &track) >= UNKNOWN_M {
            // A route drawn from sparse fixes cuts the bends of a winding road.
            let holds = |route: &&Route| {
                track
                    .iter()
                    .all(|&spot| route.line.locate(spot, Window::WHOLE, SAME_ROUTE_M).is_some())
            };
            return if routes.iter().any(holds) { Street::Unclear } else { Street::Unknown };
        }
        if let Some(goal) = self.destination.map(|to| line::spot(origin.zero, to)) {
            routes.retain(|route| route.line.locate(goal, Window::WHOLE, DELIVERY_M).is_some());
        }
        let length_m = track.windows(2).map(|leg| line::distance_m(leg[0], leg[1])).sum::<f32>();
        if undriven_m(&routes, EVIDENCE_TRIPS, CORRIDOR_M, &track) < RARE_SHARE * length_m {
            Street::Known
        } else {
            Street::Unclear
        }
    }
}
