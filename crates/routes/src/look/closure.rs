//! Has the vehicle left its route because the road is closed?
//!
//! Three vehicles that avoid a stretch close it, whichever way they go round. A quiet road has no
//! three to spare, so if nobody has got through since, one is enough for a vehicle that goes round
//! by the very way for which that one was reported, in either direction. Only reported vehicles
//! mark their way, so such an excuse always leads back to an alert. An excused vehicle stays a
//! suspect: it is reported after all if it halts, leaves the marked way or stays away too long, or
//! if others get through.

use super::Look;
use crate::conditions::{STRAY_VOTES, Stretch, Trouble, Votes, heading};
use crate::line;
use crate::model::{Place, Route};
use crate::trips::state::flag;

/// The points past a suspect's exit that it has avoided.
const AVOIDED_M: [f32; 3] = [600.0, 950.0, 1_300.0];
/// A heading is taken over about one look's drive, as a passing vehicle's is.
const HEADING_M: f32 = 350.0;
/// A way is marked this often, and a vehicle this near a marked square is on it. Marks cut corners.
const MARK_M: f32 = 100.0;
/// No closure keeps a vehicle from its routes for more looks than this: half an hour.
const EXCUSED_LOOKS_MAX: u16 = 60;

/// Where a vehicle left a route, or came back to it.
pub(super) struct Exit<'a> {
    pub origin: &'a Place,
    pub route: &'a Route,
    pub along_m: f32,
}

impl Exit<'_> {
    /// The stretches that come next, driving forwards for a `sense` of 1 and backwards for -1.
    fn stretches(&self, sense: f32) -> Vec<Stretch> {
        let stretch = |ahead_m: f32| {
            let spot = |ahead_m| self.route.line.at(self.along_m + sense * ahead_m).spot;
            let [from, to] = [ahead_m - HEADING_M, ahead_m].map(spot);
            Stretch::new(
                line::point(self.origin.zero, to),
                heading([to[0] - from[0], to[1] - from[1]]),
            )
        };
        let mut stretches = AVOIDED_M.map(stretch).to_vec();
        stretches.sort_unstable();
        stretches.dedup();
        stretches
    }
}

impl Look<'_> {
    /// Testifies that it has not driven the road ahead.
    pub(super) fn leave_by(&mut self, exit: &Exit) {
        for stretch in exit.stretches(1.0) {
            self.vote(stretch, Votes::of(Trouble::Avoided, 1));
            self.vote(stretch.from(self.state.origin), Votes::of(Trouble::Avoided, STRAY_VOTES));
        }
    }

    /// Back on a route, testifies to those who come the other way that it missed the road behind.
    pub(super) fn warn_oncoming(&mut self, exit: &Exit) {
        for stretch in exit.stretches(-1.0) {
            self.vote(stretch, Votes::of(Trouble::Avoided, 1));
        }
    }

    /// Marks the way of a reported vehicle. An excused one only keeps the marks that it finds fresh.
    pub(super) fn mark_way(&mut self) {
        let squares = self.fixes().windows(2).flat_map(|leg| {
            let leg = [leg[0].point, leg[1].point];
            let to = line::spot(leg[0], leg[1]);
            let steps = (line::distance_m(to, [0.0; 2]) / MARK_M) as u32 + 1;
            let spot = move |step| line::between([0.0; 2], to, step as f32 / steps as f32);
            (0..=steps).map(move |step| Stretch::bypass(line::point(leg[0], spot(step))))
        });
        let mut squares: Vec<_> = squares.collect();
        squares.dedup();
        squares.retain(|&square| self.state.has(flag::ROUTE_ALERT) || self.is_marked(square));
        squares.into_iter().for_each(|square| self.vote(square, Votes::of(Trouble::Avoided, 1)));
    }

    fn is_marked(&self, square: Stretch) -> bool {
        self.scene.conditions.get(square, self.scene.now_ms).is_some()
    }

    fn is_on_marked_way(&self) -> bool {
        let Some(latest) = self.fixes().last() else { return false };
        [[-MARK_M, -MARK_M], [-MARK_M, MARK_M], [MARK_M, -MARK_M], [MARK_M, MARK_M]]
            .iter()
            .any(|&spot| self.is_marked(Stretch::bypass(line::point(latest.point, spot))))
    }

    /// Whether a suspect is only going round a closure, so far.
    pub(super) fn is_excused(&mut self, exit: &Exit) -> bool {
        let (conditions, now_ms, avoided) =
            (self.scene.conditions, self.scene.now_ms, exit.stretches(1.0));
        // Traffic may clip a stretch without being seen on it, so one alone does not close a road.
        let closed = avoided
            .iter()
            .filter(|&&stretch| conditions.is_shared(stretch, Trouble::Avoided, now_ms));
        let is_closed = closed.count() >= avoided.len().min(2);
        // A way round may touch a route before it is over.
        let has_witness = self.state.has(flag::HELD_UP) && self.state.has(flag::REJOINED)
            || avoided.iter().any(|&stretch| {
                conditions.was_avoided(stretch, now_ms)
                    || conditions.is_shared(
                        stretch.from(self.state.origin),
                        Trouble::Avoided,
                        now_ms,
                    )
            });
        let is_excused = self.state.streak <= EXCUSED_LOOKS_MAX
            && (is_closed || has_witness && self.is_on_marked_way());
        self.state.set(flag::HELD_UP, self.state.has(flag::HELD_UP) || is_excused);
        is_excused
    }
}
