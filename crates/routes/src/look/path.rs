//! Is the vehicle on a normal way to anywhere that it may be going?
//!
//! It follows one route, its *guide*, so the usual look is one short search. When the guide stops
//! fitting, the busiest of the `candidates` that fits the new position takes over. If none does,
//! `stray` deals with it.

use xxhash_rust::xxh3::xxh3_64;

use super::candidates::best_fit;
use super::closure::Exit;
use super::streets::Street;
use super::{Look, Move};
use crate::line::{self, Spot, Window};
use crate::model::{Place, Route};
use crate::trips::state::flag;

/// A vehicle this near a route is on it.
pub(super) const CORRIDOR_M: f32 = 130.0;
/// A vehicle this far from every route that fits is astray.
pub(super) const ASTRAY_M: f32 = 330.0;
/// How far noise and reckoning can set a vehicle back on its guide.
const BEHIND_M: f32 = 100.0;

/// A move along a route.
pub(super) struct Progress<'a> {
    pub route: &'a Route,
    pub from_m: f32,
    pub to_m: f32,
    pub span_s: u16,
}

impl<'a> Look<'a> {
    /// Takes the vehicle along its routes. Returns its progress, where that is known.
    pub(super) fn follow(&mut self, origin: &'a Place, step: &Move) -> Option<Progress<'a>> {
        let spot = line::spot(origin.zero, step.to);
        let span_s = std::mem::take(&mut self.state.unplaced_s).saturating_add(step.span_s);
        let bound_for =
            self.destination.map_or(0, |to| xxh3_64(bytemuck::bytes_of(&to)) as u16 | 1);
        if self.state.has(flag::ASTRAY) {
            self.mark_way();
            self.seek_return(origin, spot, step);
            return None;
        }
        let from_m = self.state.along_m();
        if let Some((_, route)) = self.guide(origin)
            && self.state.streak == 0
            && self.state.bound_for == bound_for
        {
            let to_m = route.normal_m.min(from_m + 2.0 * step.length_m + 300.0);
            let window =
                Window { from_m: from_m - BEHIND_M, expected_m: from_m + step.length_m, to_m };
            if let Some(pass) = route.line.locate(spot, window, CORRIDOR_M) {
                let to_m = pass.along_m.max(from_m);
                self.state.set_along_m(to_m);
                return Some(Progress { route, from_m, to_m, span_s });
            }
        }
        if self.state.bound_for != bound_for {
            self.state.set(
                flag::REGULAR_PAIR,
                self.destination.is_some_and(|to| origin.is_regular_to(to)),
            );
        }
        self.state.unplaced_s = span_s;
        let candidates = self.candidates(origin);
        let ends = [line::spot(origin.zero, step.from), spot];
        let street = self.street(origin);
        // A suspect that only crosses a route is not back on it.
        if street != Street::Unknown
            && let Some((candidate, pass)) = best_fit(&candidates, ends, step.length_m)
            && (self.state.streak == 0 || !self.is_off_by_now(origin, &candidates))
        {
            let streak = std::mem::take(&mut self.state.streak);
            let was_placed = streak == 0 && self.state.guide != 0;
            if streak >= 2 && self.state.has(flag::HELD_UP) {
                // It was excused, and has come round.
                self.state.set(flag::REJOINED, true);
                self.warn_oncoming(&Exit { origin, route: candidate.route, along_m: pass.along_m });
            }
            let (route, from_m) = (candidate.route, candidate.base_m);
            let to_m = pass.along_m.max(from_m);
            self.set_guide(candidate.index, route, to_m);
            (self.state.bound_for, self.state.unplaced_s) = (bound_for, 0);
            // A vehicle that is behind where it has been has turned round, which is no matter of pace.
            let is_onward = pass.along_m + BEHIND_M >= from_m;
            return (was_placed && is_onward).then_some(Progress { route, from_m, to_m, span_s });
        }
        self.suspect(origin, &candidates, spot, street);
        None
    }

    pub(super) fn guide(&self, origin: &'a Place) -> Option<(usize, &'a Route)> {
        let (id, hint) = (self.state.guide, usize::from(self.state.guide_index));
        match origin.routes.get(hint) {
            Some(route) if route.id == id => Some((hint, route)),
            _ => origin.routes.iter().enumerate().find(|(_, route)| route.id == id),
        }
    }

    /// Where the vehicle last was on its guide.
    pub(super) fn last_placed(&self, origin: &'a Place) -> Option<Spot> {
        self.guide(origin).map(|(_, guide)| guide.line.at(self.state.along_m()).spot)
    }

    pub(super) fn set_guide(&mut self, index: usize, route: &Route, along_m: f32) {
        (self.state.guide, self.state.guide_index) = (route.id, index as u16);
        self.state.set_along_m(along_m);
    }

    /// Scores a declared trip with no history of its own as if it had started at the place that it
    /// is passing, if enough trips have gone from there to its destination.
    pub(super) fn join_passing_trips(&mut self) {
        let (anchor, scene) = (self.state.anchor(), self.scene);
        if let Some(to) = self.destination
            && let Some((id, wayside)) = scene.model.wayside_at(anchor, scene.now_ms)
            && wayside.is_regular_to(to)
        {
            (self.state.origin, self.state.departed_s) = (id, (scene.now_ms / 1_000) as u32);
            (self.state.guide, self.state.streak, self.state.bound_for) = (0, 0, 0);
            self.state.set_along_m(0.0);
            self.state.set(flag::REGULAR_PAIR | flag::REJOINED, false);
        }
    }
}
