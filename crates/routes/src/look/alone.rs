//! The look at a vehicle on a trip where the model knows no road, as most trips of a large fleet are.
//!
//! It is a short cut: a [`Look`](super::Look) comes to the same, by asking a company that nobody is in.

use super::route::has_passed;
use super::{MOVE_M, PAUSE_S, SILENCE_S, STOP_S, Scene, Sighting};
use crate::conditions::{Stretch, Trouble};
use crate::model::{heading, headings};
use crate::plane;
use crate::trips::state::{State, flag, note};

impl Scene<'_> {
    /// Whether a vehicle is on a trip with no company and nothing to tell, and its tracker needs no test.
    #[inline]
    pub fn is_alone(&self, hash: u64, state: &State, sighting: Sighting) -> bool {
        const NEEDED: u16 = flag::TRAVELLING | flag::SCORED;
        const BARRED: u16 = flag::VOTED | flag::STRAYED | flag::ROUTE_ALERT | flag::PACE_ALERT;
        let State { streak, missed_s, retreat_m, uncharted_m, bound_for, .. } = *state;
        let counts = streak | missed_s | retreat_m | uncharted_m | bound_for;
        state.flags & (NEEDED | BARRED) == NEEDED
            && u32::from(counts) | state.guide | state.outdated == 0
            && state.return_looks | state.excused == 0
            && !state.is(note::LOST | note::UNOBSERVED | note::RESUMED | note::SCORABLE)
            && state.headings() != 0
            && !sighting.is_frozen
            && (state.still_s == 0 || !sighting.is_vague)
            && self.look_s < SILENCE_S
            && !(state.has(flag::PIECEWISE) && self.is_turn_for_a_piece(hash))
            && self.batch.destination(hash).is_none()
    }

    /// The new state of a vehicle that [is alone](Self::is_alone), unless it needs a whole look after all.
    /// If it has moved, it must also [stay alone](Self::stay_alone).
    #[inline]
    pub fn drive_on(&self, mut state: State, sighting: Sighting) -> Option<State> {
        let (from, to) = (state.anchor(), sighting.point);
        let offset = plane::spot(from, to);
        let condition = self.conditions.get(Stretch::new(from, state.heading()), self.now_ms);
        let length_m = plane::length_m(offset);
        if length_m < MOVE_M {
            state.still_s = state.still_s.saturating_add(self.look_s);
            let may_queue = state.still_s >= PAUSE_S && condition.is_some();
            return (state.still_s < STOP_S && !may_queue).then(|| state.without_idle_fork());
        }
        let would_vote = condition.is_some_and(|it| it.is_suspected(Trouble::Avoided));
        if would_vote || length_m > self.reach_m(&state) {
            return None;
        }
        state.still_s = 0;
        state.set_anchor(to);
        state.set_headings(heading(offset), headings(offset));
        if has_passed(&state, to) {
            state.pass(to);
        }
        Some(state.without_idle_fork())
    }

    /// Whether it is plain, with no tile read, that such a vehicle finds no company.
    #[inline]
    pub fn is_far_from_company(&self, old: &State, new: &State, sighting: Sighting) -> bool {
        new.still_s > 0 || !self.model.may_know(old.anchor()) & !self.model.may_know(sighting.point)
    }

    /// For each of some that have moved, whether no trip has driven its way at either end of that move.
    pub fn stay_alone<'a>(
        &self,
        moves: impl Iterator<Item = (&'a State, &'a State, Sighting)>,
    ) -> Vec<bool> {
        let mut ends = Vec::with_capacity(2 * moves.size_hint().0);
        for (old, new, sighting) in moves {
            ends.extend([(old.anchor(), old.headings()), (sighting.point, new.headings())]);
        }
        self.model.are_driven(&ends).chunks(2).map(|ends| ends == [false; 2]).collect()
    }
}
