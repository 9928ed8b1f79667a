//! Are the only vehicles that have stopped here still here?
//!
//! A trip that ends oddly, by an hour's halt or in silence, is learned like any other: the place may be a
//! new customer's. But its vehicle was never seen to leave, and whoever stops beside it may share its fate.
//! So it is also counted as *stranded* there, and such trips excuse no stop until vehicles set out from
//! the place, or so many are stranded that it is a place to park.

use convoy_core::Point;

use super::{HALT_BITS, Look, PAUSE_S};
use crate::conditions::{Stretch, Trouble, Votes};
use crate::model::{FLOWS_MAX, kind};
use crate::trips::state::flag;

/// So many stranded vehicles excuse the next, as those in a queue do.
const EXCUSING_VEHICLES: u32 = 4;

impl Look<'_> {
    /// Counts the vehicle as stranded, if the trip that is about to end unseen teaches an odd stop.
    pub(super) fn note_stranding(&mut self) {
        let (scene, state) = (self.scene, self.state);
        if !state.has(flag::RECORDING) || !state.has(flag::SCORED) {
            return;
        }
        // Its anchor may have been reckoned on from there.
        let end = scene.batch.trails.of(self.hash).tip().last.point;
        let is_odd = state.has(flag::HALT_ALERT | flag::ROUTE_ALERT)
            || state.excused != 0
            || self.is_among_stranded(end)
            || state.still_s >= PAUSE_S && {
                let verdict = self.judge_stop();
                self.is_news(verdict, HALT_BITS)
            };
        if is_odd {
            self.vote(Stretch::stranding(end), Votes::of(Trouble::Slow, 1));
        }
    }

    /// Whether stranded vehicles are all the precedent for a stop at a point, but for one trip at most.
    pub(super) fn is_among_stranded(&self, at: Point) -> bool {
        let scene = self.scene;
        let stranded = scene.conditions.stranded(at, scene.now_ms);
        if !(1..EXCUSING_VEHICLES).contains(&stranded) {
            return false;
        }
        let (stops, mut trips) = (1 << kind::START | 1 << kind::STAY | 1 << kind::FADE, 0);
        scene.model.postings(at, stops, FLOWS_MAX, |it| trips += u32::from(it.trips()));
        trips <= stranded + 1
    }
}
