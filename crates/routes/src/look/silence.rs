//! What did a vehicle do while its tracker was silent?
//!
//! Silence ends its episodes and its trail, but its trip is only *lost*. When it is next seen, the gap
//! was a drive along its usual road, a call, or a detour. If it can have been none of the first two, and
//! cannot be shown to be the third, it is reported as *unobserved*.
//!
//! A lost trip does not change, and one that has lapsed is as good as none. So slices may be skipped
//! while some are kept.

use convoy_core::{Millis, Point};

use super::pace::DRIVER_FACTOR;
use super::{HALT_BITS, Look, MOVE_M, PAUSE_S, SILENCE_S, STOP_S};
use crate::conditions::{Stretch, Votes};
use crate::model::{CELL_M, Call, HABIT_TRIPS, STRETCH_M, Stop, headings, kind};
use crate::plane;
use crate::trips::state::{State, flag, note};

/// A silent vehicle's trip is kept for so long.
pub const LOST_MS_MAX: Millis = 6 * 3_600_000;
/// A tracker that is switched off and on in one place may seem to have moved so far: its position is
/// reckoned on at first, and it is slow to find it again.
const NEAR_M: f64 = 1_000.0;
/// A vehicle that has got further in a gap, or got there quicker, may not have stayed where it began.
const WAKING_M_MAX: f64 = 5_000.0;
const CRAWL_MPS: f64 = 4.0;
/// A look follows a usual road through at most so many cells.
const WALKED_CELLS_MAX: usize = 512;

/// From where a vehicle was last seen to where it is seen again.
#[derive(Clone, Copy)]
struct Gap {
    from: Point,
    to: Point,
    span_s: f64,
}

/// What a gap held.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    /// A stay where the vehicle was last seen.
    Stay,
    /// A call elsewhere, or nothing can be told.
    Call,
    /// Its trip, which goes on and is judged where it now is.
    Drive,
    /// Its trip, and more time than that takes.
    Delay,
    /// A way that nothing explains, and perhaps a call at a new place.
    Unknown,
}

impl Look<'_> {
    /// Has the trip counted if silence is to end it at the next look.
    pub(super) fn foretell_silence(&mut self) {
        if self.state.missed_s + self.scene.look_s >= SILENCE_S {
            self.vote(Stretch::silences(), Votes { heads: 1, ..Votes::default() });
        }
    }

    /// What is kept of a trip whose vehicle has fallen silent. After an outage the whole fleet comes back
    /// at once, which would be too many to judge.
    pub(super) fn lose_trip(&mut self) -> Option<State> {
        let (mut state, scene) = (self.state, self.scene);
        if state.streak == 0 {
            state.set_fork(state.anchor(), state.headings());
        }
        if state.has(flag::RECORDING) {
            // Its anchor may have been reckoned on from there.
            state.set_anchor(scene.batch.trails.of(self.hash).tip().last.point);
        }
        let has_room = scene.quota.keeps_lost || self.is_guarded();
        if !state.has(flag::SCORED) || !has_room || self.is_near_declared() {
            return None;
        }
        state.set(flag::ROUTE_ALERT | flag::PACE_ALERT | flag::RECORDING | flag::PIECEWISE, false);
        state.set(flag::SCORED, !scene.has_outage && self.has_company());
        self.report.stops.extend(state.has(flag::SCORED).then_some(Stop::Silence(state.anchor())));
        state.note(note::REPORTED, false);
        (state.streak, state.return_looks) = (1, 0);
        state.lose(scene.now_ms);
        Some(state)
    }

    /// The look at a vehicle whose trip is lost.
    pub(super) fn seek(&mut self, seen_ms: Millis) -> Option<State> {
        let has_lapsed = self.scene.now_ms - seen_ms > LOST_MS_MAX;
        let Some((at, point)) = self.seen else { return (!has_lapsed).then_some(self.state) };
        if has_lapsed {
            return Some(self.scene.first_state(at, point));
        }
        // A tracker that wakes may first repeat where it was.
        let Some(&first) = self.fixes().first() else { return Some(self.state) };
        let span_s = (first.time_ms - seen_ms).max(0) as f64 / 1e3;
        let gap = Gap { from: self.state.anchor(), to: first.point, span_s };
        let held = self.judge_gap(gap);
        // A stop that was seen for long enough has been judged already.
        if matches!(held, Held::Delay | Held::Unknown) && self.state.still_s < STOP_S {
            // As with a halt, it takes a company that never stops or falls silent there.
            let verdict = self.judge_stop();
            if self.is_news(verdict, HALT_BITS) {
                self.raise_unobserved(gap.span_s, gap.from.distance_m(gap.to), verdict);
            }
        }
        self.teach_gap(gap, held);
        if matches!(held, Held::Drive | Held::Delay) {
            self.state.find_at(point);
            self.start_trail(gap.to, false);
            return Some(self.state);
        }
        let mut newcomer = self.scene.first_state(at, point);
        newcomer.set_origin(self.state.origin());
        newcomer.note(note::UNDER_WAY, held != Held::Stay);
        newcomer.note(note::UNOBSERVED, self.state.is(note::UNOBSERVED));
        Some(newcomer)
    }

    /// A gap teaches a call where it began, or takes its silence back if it was spent driving.
    fn teach_gap(&mut self, gap: Gap, held: Held) {
        let (origin, place, length_m) =
            (self.state.origin(), gap.from, gap.from.distance_m(gap.to));
        if (held == Held::Stay || length_m < NEAR_M) && self.state.still_s < PAUSE_S {
            self.report.stops.push(Stop::Call { origin, place, mps: 0.0 });
        } else if self.state.has(flag::SCORED)
            && length_m > WAKING_M_MAX.min(CRAWL_MPS * gap.span_s)
        {
            self.report.stops.push(Stop::DroveOn(place));
        }
    }

    fn judge_gap(&self, gap: Gap) -> Held {
        let (scene, model, origin) = (self.scene, self.scene.model, self.state.origin());
        let length_m = gap.from.distance_m(gap.to);
        let way = [origin, gap.from, plane::towards(gap.from, gap.to, 0.5), gap.to];
        let is_judged = self.state.has(flag::SCORED)
            && length_m < scene.settings.speed_mps_max * gap.span_s
            && !way.into_iter().any(|at| model.has_given_up(at));
        let drive_s = if is_judged { self.usual_drive_s(gap) } else { None };
        let is_long_for =
            |drive_s: f64| gap.span_s > f64::from(DRIVER_FACTOR) * drive_s + f64::from(2 * PAUSE_S);
        if drive_s.is_some_and(|drive_s| !is_long_for(drive_s)) {
            return Held::Drive;
        }
        let roads = [self.fork().0, gap.from, gap.to].into_iter();
        let usual_mps = roads.filter_map(|at| self.usual_mps(at)).fold(0.0, f64::max);
        let may_have_stayed = usual_mps == 0.0 || is_long_for(length_m / usual_mps);
        let calls = || model.calls(origin);
        let was_at_a_call =
            are_a_habit(calls().filter(|it| it.place.distance_m(gap.from) < NEAR_M));
        if may_have_stayed && (was_at_a_call || model.silences_trackers(gap.from, NEAR_M, 0)) {
            return Held::Stay;
        } else if was_at_a_call || !is_judged {
            return Held::Call;
        }
        let in_reach = || {
            calls().filter(|call| {
                let mps = f64::from(DRIVER_FACTOR) * usual_mps.max(call.mps.into());
                let by_way_m = gap.from.distance_m(call.place) + call.place.distance_m(gap.to);
                // On its way out again, it has also been back at its origin, unless the call was on that way.
                let by_origin_m = match drive_s {
                    Some(drive_s) if by_way_m > mps * drive_s + NEAR_M => {
                        call.place.distance_m(origin) + origin.distance_m(gap.to)
                            - call.place.distance_m(gap.to)
                    }
                    _ => 0.0,
                };
                by_way_m + by_origin_m <= mps * (gap.span_s - f64::from(PAUSE_S))
            })
        };
        // A road is learned from a little past where trips start on it.
        let is_on_street = model.is_street(gap.to, kind::DRIVING) || model.starts(gap.to).1 > 0;
        if is_on_street && are_a_habit(in_reach()) {
            Held::Call
        } else if drive_s.is_some() {
            Held::Delay
        } else if length_m < NEAR_M
            || are_a_habit(in_reach().filter(|call| !model.has_habits(call.place)))
            || may_have_stayed && !model.has_usual_calls(origin)
        {
            Held::Unknown
        } else {
            Held::Drive
        }
    }

    /// The usual time for a gap, if the vehicle is driving on along a usual road that leads through it.
    fn usual_drive_s(&self, gap: Gap) -> Option<f64> {
        let model = self.scene.model;
        let is_away = |to: &Point| to.distance_m(gap.to) >= f64::from(MOVE_M / 2.0);
        let onward = self.fixes().iter().map(|fix| fix.point).find(is_away)?;
        let onward = headings(plane::spot(gap.to, onward));
        let is_its_road = |&(flow, trips): &_| model.find(flow, trips, gap.to, onward);
        let guide = self.state.guide().filter(is_its_road);
        let (flow, _) = guide.or_else(|| self.own_flow(gap.to, onward))?;
        let (mut at, mut mps, mut drive_s) = (gap.from, self.usual_mps(gap.to)?, 0.0);
        for next in model.walk(flow, gap.from, 1.0).take(WALKED_CELLS_MAX) {
            if at.distance_m(gap.to) <= f64::from(CELL_M) {
                break;
            }
            mps = self.usual_mps(next).unwrap_or(mps);
            (at, drive_s) = (next, drive_s + at.distance_m(next) / mps);
        }
        let rest_m = at.distance_m(gap.to);
        (rest_m <= f64::from(CELL_M)).then_some(drive_s + rest_m / mps)
    }

    fn usual_mps(&self, at: Point) -> Option<f64> {
        let usual = self.scene.model.usual(at, kind::DRIVING)?;
        Some((STRETCH_M / usual.mean_s.max(1.0)).into())
    }
}

fn are_a_habit<'a>(mut calls: impl Iterator<Item = &'a Call>) -> bool {
    let mut trips = 0;
    calls.any(|call| {
        trips += call.trips();
        trips >= HABIT_TRIPS.into()
    })
}
