//! Has the vehicle left its route because the road is closed?
//!
//! Three vehicles that avoid a stretch close it, whichever way they go round, once one of them has been
//! reported. Five need no report. A quiet road has no three to spare, so if nobody has got through since, one is enough for a vehicle that goes round
//! by the very way for which that one was reported, in either direction. Only reported vehicles
//! mark their way, so such an excuse always leads back to an alert. An excused vehicle stays a
//! suspect: it is reported after all if it halts, leaves the marked way or stays away too long, or
//! if others get through.

use convoy_core::Point;

use super::Look;
use crate::conditions::{Stretch, Trouble, Votes};
use crate::model::heading;
use crate::plane;
use crate::trips::state::{flag, note};

/// The cells past a suspect's fork that it has avoided.
const AVOIDED_CELLS: std::ops::Range<usize> = 1..6;
/// A way is marked this often, and a vehicle this near a marked square is on it. Marks cut corners.
const MARK_M: f32 = 100.0;
/// No closure keeps a vehicle from its routes for more looks than this: half an hour.
const EXCUSED_LOOKS_MAX: u16 = 60;

impl Look<'_> {
    /// The stretches of its guide that come after a point or, for a `sense` of -1, those that an
    /// oncoming vehicle meets there.
    fn stretches(&self, from: Point, sense: f32) -> Vec<Stretch> {
        let Some((flow, _)) = self.state.guide() else { return Vec::new() };
        let road = Vec::from_iter(self.scene.model.walk(flow, from, sense).take(AVOIDED_CELLS.end));
        let legs = road.windows(2).skip(AVOIDED_CELLS.start);
        let mut stretches =
            Vec::from_iter(legs.map(|it| Stretch::new(it[1], heading(plane::spot(it[0], it[1])))));
        stretches.sort_unstable();
        stretches.dedup();
        stretches
    }

    /// Testifies that it has not driven the road past its fork.
    pub(super) fn testify_avoided(&mut self) {
        for stretch in self.stretches(self.fork().0, 1.0) {
            self.vote(stretch, Votes::of(Trouble::Avoided, 1));
        }
    }

    /// Lets those who avoid the same road know that it has been reported.
    pub(super) fn vote_avoidance_reported(&mut self) {
        for stretch in self.stretches(self.fork().0, 1.0) {
            self.vote_report(stretch, Trouble::Avoided);
        }
    }

    /// Back on a usual road, testifies to those who come the other way that it missed the road behind.
    pub(super) fn warn_oncoming(&mut self, at: Point) {
        for stretch in self.stretches(at, -1.0) {
            self.vote(stretch, Votes::of(Trouble::Avoided, 1));
        }
    }

    /// Marks the way of a reported vehicle. An excused one only keeps the marks that it finds fresh.
    pub(super) fn mark_way(&mut self) {
        let squares = self.fixes().windows(2).flat_map(|leg| {
            let leg = [leg[0].point, leg[1].point];
            let to = plane::spot(leg[0], leg[1]);
            let steps = (plane::distance_m(to, [0.0; 2]) / MARK_M) as u32 + 1;
            let spot = move |step| plane::between([0.0; 2], to, step as f32 / steps as f32);
            (0..=steps).map(move |step| Stretch::bypass(plane::point(leg[0], spot(step))))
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
            .any(|&spot| self.is_marked(Stretch::bypass(plane::point(latest.point, spot))))
    }

    /// Whether a suspect is only going round a closure, so far.
    pub(super) fn is_excused(&mut self, has_voted: bool) -> bool {
        let (conditions, now_ms, avoided) =
            (self.scene.conditions, self.scene.now_ms, self.stretches(self.fork().0, 1.0));
        // Traffic may clip a stretch without being seen on it, so one alone does not close a road.
        let others =
            |stretch| conditions.avoiders(stretch, now_ms).saturating_sub(has_voted.into());
        let closed = avoided.iter().filter(|&&stretch| {
            others(stretch) >= 2 && self.is_old_news(stretch, Trouble::Avoided)
        });
        let is_closed = closed.count() >= avoided.len().clamp(1, 2);
        let has_witness = avoided.iter().any(|&stretch| others(stretch) >= 1);
        // A closure explains a way round, but no silence.
        let is_excused = !self.state.is(note::RESUMED)
            && self.state.streak <= EXCUSED_LOOKS_MAX
            && (is_closed || has_witness && self.is_on_marked_way());
        self.state.excused |= u8::from(is_excused);
        self.state.set(flag::HELD_UP, self.state.has(flag::HELD_UP) || is_excused);
        is_excused
    }
}
