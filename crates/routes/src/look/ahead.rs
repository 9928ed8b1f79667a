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
    guided: Vec<Guided>,
}

/// A vehicle that needs its company only if it has left its guide.
struct Guided {
    guide: (Flow, u8),
    at: Point,
    way: [Point; 3],
}

impl Needs {
    /// Adds a vehicle with the index of its segment, unless it is [still parked](super::still_parked).
    #[inline]
    pub fn add(&mut self, scene: &Scene, state: &State, at: u32, sighting: Sighting) {
        let is_travelling = state.has(flag::TRAVELLING);
        if !sighting.is_short || !is_travelling {
            self.views.push(at);
        }
        if !is_travelling {
            return self.points.push(state.anchor());
        }
        self.points.push(sighting.point);
        let way = [state.origin, state.passed()[1], state.anchor()];
        match state.guide().filter(|_| state.streak == 0) {
            _ if sighting.is_short && state.still_s.saturating_add(scene.look_s) >= PAUSE_S => {
                self.points.extend(&way[..2]);
            }
            _ if sighting.is_short => {}
            Some(guide) => self.guided.push(Guided { guide, at: sighting.point, way }),
            None => self.points.extend(way),
        }
    }

    pub fn load(&mut self, scene: &Scene) {
        scene.model.prefetch(&self.points);
        scene.fleet.expect_views(&self.views);
        self.points.clear();
        self.views.clear();
        for Guided { guide: (flow, trips), at, way } in self.guided.drain(..) {
            if !scene.model.find(flow, trips, at, kind::DRIVING) {
                self.points.extend(way);
            }
        }
        scene.model.prefetch(&self.points);
        self.points.clear();
    }
}
