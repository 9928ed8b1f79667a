//! Did a vehicle that fell silent on its way end its trip there, or was it taken elsewhere?
//!
//! Silence ends its episodes and its trail. But if its origin has habits, the trip is only *lost*: its
//! origin and its fork are kept. Where it is next seen, it starts a new trip as any newcomer does, unless
//! no usual call explains its being there. Then it is a suspect, and is judged as after a short gap. A newcomer that
//! was not lost at a usual stop may still be on its old way, so any trip that passes its origin can excuse it.
//!
//! A lost trip is in no census and does not change, and one that has lapsed is as good as none. So
//! slices may be skipped while some are kept.

use convoy_core::{Millis, Point};

use super::pace::DRIVER_FACTOR;
use super::{Look, MOVE_M, PAUSE_S, SILENCE_S};
use crate::conditions::{Stretch, Votes};
use crate::model::{Flow, HABIT_TRIPS, STRETCH_M, kind};
use crate::trips::state::{State, flag, note};

/// A lost trip is kept for so long.
const LOST_S_MAX: i64 = 3_600;
/// A tracker that is switched off and on in one place may seem to have moved so far: its position is
/// reckoned on at first, and it is slow to find it again.
const NEAR_M: f64 = 1_000.0;
/// A look follows a vehicle's usual routes through at most so many cells.
const WALKED_CELLS_MAX: usize = 4_096;
/// The way from a call to a known street is not searched, and may be this quick.
const MOTORWAY_MPS: f64 = 30.0;

impl Look<'_> {
    /// Has the trip counted if silence is to end it at the next look.
    pub(super) fn foretell_silence(&mut self) {
        if self.state.missed_s + self.scene.look_s >= SILENCE_S && !self.scene.rules.are_first() {
            self.vote(Stretch::silences(), Votes { heads: 1, ..Votes::default() });
        }
    }

    /// What is kept of a trip that silence is about to end. After an outage the whole fleet comes back at
    /// once, which would be too many to search for.
    pub(super) fn lost_trip(&self) -> Option<State> {
        let (mut state, scene) = (self.state, self.scene);
        let may_be_kept = !scene.rules.are_first() && state.has(flag::SCORED) && self.has_company();
        let has_habits =
            || state.is(note::HABITUAL) || scene.model.has_usual_ends(state.origin, scene.rules);
        if !may_be_kept || scene.has_outage || self.is_near_declared() || !has_habits() {
            return None;
        }
        if state.streak == 0 {
            state.set_fork(state.anchor(), state.headings());
        }
        state.set(flag::ROUTE_ALERT | flag::PACE_ALERT | flag::RECORDING | flag::PIECEWISE, false);
        state.note(note::REPORTED, false);
        (state.streak, state.return_looks, state.still_s) = (1, 0, 0);
        state.lose(self.scene.now_ms);
        Some(state)
    }

    /// The look at a vehicle whose trip is lost. It raises nothing.
    pub(super) fn seek(&mut self, seen_ms: Millis) -> Option<State> {
        let gap_s = (self.scene.now_ms - seen_ms) / 1_000;
        let Some((at, to)) = self.seen else { return (gap_s <= LOST_S_MAX).then_some(self.state) };
        if gap_s <= LOST_S_MAX && self.fixes().is_empty() {
            // A tracker that wakes may first repeat where it was.
            return Some(self.state);
        }
        let mut newcomer = self.scene.first_state(at, to);
        if gap_s > LOST_S_MAX {
            return Some(newcomer);
        } else if !self.is_taken_to(newcomer.anchor(), gap_s as f64) {
            newcomer.note(note::UNDER_WAY, !self.was_lost_at_a_stop());
            return Some(newcomer);
        }
        self.state.find_at(to);
        self.start_trail(newcomer.anchor(), false);
        Some(self.state)
    }

    /// Whether the lost trip itself must have brought it to a point.
    fn is_taken_to(&self, to: Point, gap_s: f64) -> bool {
        let (scene, from) = (self.scene, self.state.anchor());
        let mps_max = scene.settings.speed_mps_max;
        let [first, .., last] = self.fixes() else { return false };
        if !scene.quota.scores || !(NEAR_M..mps_max * gap_s).contains(&from.distance_m(to)) {
            return false;
        }
        // On its own road it may as well be on its next trip, and finds its company there.
        let is_on_road = |(flow, trips)| scene.model.find(flow, trips, to, kind::DRIVING).is_some();
        let is_moving = first.point.distance_m(last.point) >= f64::from(MOVE_M / 2.0);
        if is_moving && self.state.guide().is_some_and(is_on_road) {
            return false;
        }
        !self.may_have_called(to, gap_s - f64::from(PAUSE_S))
    }

    /// Whether trips from its origin have the habit of ending where it was lost.
    fn was_lost_at_a_stop(&self) -> bool {
        let (model, ends) = (self.scene.model, 1 << kind::STAY | 1 << kind::FADE);
        let ends_there = |flow| model.find(flow, HABIT_TRIPS, self.state.anchor(), ends).is_some();
        self.usual_flows().into_iter().any(ends_there)
    }

    /// The habits of its origin.
    fn usual_flows(&self) -> Vec<Flow> {
        let mut flows = Vec::new();
        self.scene.model.whole_trips(self.state.origin, self.scene.rules, |flow, trips| {
            flows.extend((trips >= HABIT_TRIPS).then_some(flow));
        });
        flows.sort_unstable();
        flows.dedup();
        flows
    }

    /// How fast a quick driver goes by a point, if that is known.
    fn quick_mps(&self, at: Point) -> Option<f64> {
        let usual = self.scene.model.usual(at, kind::DRIVING)?;
        Some((DRIVER_FACTOR * STRETCH_M / usual.mean_s.max(1.0)).into())
    }

    /// Whether so long a drive lets it end its trip where trips from its origin do, and be at a point on the next.
    fn may_have_called(&self, to: Point, driven_s: f64) -> bool {
        let (model, rules) = (self.scene.model, self.scene.rules);
        let (from, fork) = (self.state.anchor(), self.state.fork().0);
        // A road is learned from a little past where trips start on it.
        let is_on_street = model.is_street(to, kind::DRIVING) || model.starts(to, rules).1 > 0;
        let seen_mps = [fork, to].into_iter().filter_map(|at| self.quick_mps(at)).reduce(f64::max);
        let seen_mps = seen_mps.unwrap_or(self.scene.settings.speed_mps_max);
        let least_mps = if is_on_street { seen_mps.max(MOTORWAY_MPS) } else { seen_mps };
        let by_way_of = |point: Point| from.distance_m(point) + point.distance_m(to);
        // The walks start behind it, since it may have been reckoned on past its stop.
        let (behind, mut cells) = (self.state.passed()[1], 0);
        self.usual_flows().into_iter().any(|flow| {
            let (mut stop, mut mps) = (None, least_mps);
            for point in model.walk(flow, behind, 1.0) {
                (cells, mps) = (cells + 1, mps.max(self.quick_mps(point).unwrap_or(0.0)));
                let is_ahead = from.distance_m(point) > from.distance_m(behind) + NEAR_M;
                if cells > WALKED_CELLS_MAX {
                    return true;
                } else if is_ahead && by_way_of(point) > mps * driven_s + NEAR_M {
                    return false;
                }
                stop = Some(point);
            }
            // A street that nobody drives needs a better excuse: a sure call, at a place without habits.
            stop.filter(|&stop| is_on_street || !self.only_fades(flow, stop)).is_some_and(|stop| {
                let was_passed = behind.distance_m(stop) + NEAR_M < behind.distance_m(fork);
                from.distance_m(stop) < NEAR_M
                    || !was_passed
                        && by_way_of(stop) <= mps * driven_s
                        && (is_on_street || !model.has_habits(stop, rules))
            })
        })
    }

    /// Whether a flow ends at a point with no sign of a call, as pieces of trips and jammed trucks do.
    fn only_fades(&self, flow: Flow, end: Point) -> bool {
        let model = self.scene.model;
        let ends = |kind: u8| model.find(flow, 1, end, 1 << kind).is_some();
        ends(kind::FADE) && !ends(kind::STAY) && model.starts(end, self.scene.rules).1 == 0
    }
}
