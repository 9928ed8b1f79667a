//! What some looks will probably read, so that it is loaded together and no look waits for memory.
//!
//! These are only guesses, and no result depends on them.

use convoy_core::Point;

use super::{PAUSE_S, Scene, Sighting};
use crate::model::{Flow, kind};
use crate::trips::state::{State, flag};

#[derive(Default)]
pub(crate) struct Needs {
    /// The tiles round these.
    points: Vec<Point>,
    /// The views of the vehicles with these segments.
    views: Vec<u32>,
    movers: Vec<Mover>,
}

/// A vehicle that needs its company only if it has left its guide or, without one, is on a known road.
struct Mover {
    guide: Option<(Flow, u8)>,
    at: Point,
    way: [Point; 3],
}

impl Needs {
    /// Adds a vehicle with the index of its segment, unless it is [still parked](super::still_parked).
    #[inline]
    pub fn add(&mut self, scene: &Scene, state: &State, at: u32, sighting: Sighting) {
        if !state.has(flag::TRAVELLING) {
            self.views.push(at);
            self.points.push(state.anchor());
            return;
        }
        let way = [state.origin(), state.passed()[1], state.anchor()];
        if sighting.is_short {
            if state.still_s.saturating_add(scene.look_s) >= PAUSE_S {
                self.points.extend(way);
            }
            return;
        }
        self.points.push(sighting.point);
        if state.guide().is_some() || state.streak > 0 {
            self.views.push(at);
        }
        if state.streak > 0 {
            self.points.extend(way);
        } else {
            self.movers.push(Mover { guide: state.guide(), at: sighting.point, way });
        }
    }

    pub fn load(&mut self, scene: &Scene) {
        scene.model.prefetch(&self.points);
        scene.fleet.expect_views(&self.views);
        self.points.clear();
        self.views.clear();
        for Mover { guide, at, way } in self.movers.drain(..) {
            let needs_company = match guide {
                Some((flow, trips)) => !scene.model.find(flow, trips, at, kind::DRIVING),
                None => scene.model.has_tile(at),
            };
            if needs_company {
                self.points.extend(way);
            }
        }
        scene.model.prefetch(&self.points);
        self.points.clear();
    }
}
