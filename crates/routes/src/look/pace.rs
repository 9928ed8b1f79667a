//! Is the vehicle keeping the usual pace, and if not, is anyone else?
//!
//! Two cumulative sums (Page, 1954) add up the time lost against the slowest usual pace and gained
//! against the quickest, and never fall below zero. So a slow ten minutes shows as clearly late in
//! a long trip as early in a short one, and a red light is soon paid back. Where a whole area is
//! slow, the usual range stretches with its tide.

use super::alert::{Ending, Pacing};
use super::path::Progress;
use super::{Look, MOVE_M, Move};
use crate::conditions::tide::{self, LATE_FACTOR};
use crate::conditions::{Stretch, Trouble, Votes};
use crate::model::{Usual, YARD_M};
use crate::trips::state::flag;

/// Only so much of one stop counts as time lost. A longer one is judged as a halt.
pub(super) const STILL_S_MAX: u16 = 60;
/// Time lost counts against the slow end of the usual range, widened by this factor.
const MARGIN: f32 = 1.08;
/// Much of a route's spread is waiting, and nobody waits for less than no time. So time gained counts
/// against this share of the spread, but against no pace nearer to the typical one than this factor.
const QUICK_SHARE: f32 = 0.75;
const QUICK_FACTOR_MIN: f32 = 1.22;
/// A move is credited with at most this multiple of its time, as where others often wait.
const CREDIT_MAX: f32 = 2.5;
/// A vehicle is running late once it has lost this much beyond [`LATE_FACTOR`].
const LATE_S: f32 = 20.0;

/// What differs between being slow and being fast.
struct Side {
    trouble: Trouble,
    alert: u16,
    /// From this sum on, the vehicle is a witness.
    witness_s: u16,
    alert_s: u16,
}

const SLOW: Side =
    Side { trouble: Trouble::Slow, alert: flag::SLOW_ALERT, witness_s: 30, alert_s: 120 };
const FAST: Side =
    Side { trouble: Trouble::Fast, alert: flag::FAST_ALERT, witness_s: 20, alert_s: 45 };

fn add(sum_s: u16, more_s: f32) -> u16 {
    (f32::from(sum_s) + more_s + 0.5) as u16
}

impl<'a> Look<'a> {
    pub(super) fn keep_pace(&mut self, step: &Move, progress: Option<Progress<'a>>) {
        let [left, entered] = step.stretches;
        let had_voted = self.state.has(flag::VOTED);
        self.state.set(flag::VOTED, had_voted && left == entered);
        let start_ms = self.scene.now_ms - i64::from(self.elapsed_s()) * 1_000;
        let usual = progress.as_ref().and_then(|progress| progress.route.times.usual(start_ms));
        let mut is_usual = [false; 3];
        is_usual[Trouble::Avoided as usize] = progress.is_some();
        if let (Some(progress), Some(usual)) = (&progress, usual) {
            [is_usual[0], is_usual[1]] = self.time(step, progress, usual);
        } else if let Some(condition) = self.scene.conditions.get(left, self.scene.now_ms) {
            // With no times of its own, it can still tell a crawl from free flow.
            let share =
                step.length_m / f32::from(step.span_s) / f32::from(condition.usual_mps.max(1));
            is_usual[Trouble::Slow as usize] = condition.usual_mps > 0 && share > 0.7;
            if share < 0.35 && left == entered {
                self.testify(left, Trouble::Slow, 0.0);
            }
        }
        if left != entered && !had_voted {
            self.clear(left, is_usual);
            if progress.is_some() {
                self.clear(left.from(self.state.origin), is_usual);
            }
        }
    }

    /// Votes against whatever is suspected of a stretch and did not happen to this vehicle.
    fn clear(&mut self, stretch: Stretch, is_usual: [bool; 3]) {
        let Some(condition) = self.scene.conditions.get(stretch, self.scene.now_ms) else { return };
        let against =
            |trouble| -i32::from(is_usual[trouble as usize] && condition.is_suspected(trouble));
        let lead = [Trouble::Slow, Trouble::Fast, Trouble::Avoided].map(against);
        if lead != [0; 3] {
            self.vote(stretch, Votes { lead, ..Votes::default() });
        }
    }

    /// Votes for a trouble, once a stretch.
    fn testify(&mut self, stretch: Stretch, trouble: Trouble, usual_mps: f32) {
        if !self.state.has(flag::VOTED) {
            self.state.set(flag::VOTED, true);
            self.vote(stretch, Votes { usual_mps: usual_mps as u8, ..Votes::of(trouble, 1) });
        }
    }

    /// Adds a move to the sums. Returns whether it was not slow, and whether it was not fast.
    fn time(&mut self, step: &Move, progress: &Progress, usual: Usual) -> [bool; 2] {
        let line = &progress.route.line;
        if progress.from_m < YARD_M || progress.to_m > line.end().along_m - YARD_M {
            return [false; 2];
        }
        let took_s = f32::from(progress.span_s);
        let to_s = line.at(progress.to_m).time_s;
        let shape_s = (to_s - line.at(progress.from_m).time_s).min(CREDIT_MAX * took_s);
        let plain = progress.route.times.at_any_hour().unwrap_or(usual);
        let typical = (plain.least * plain.most).sqrt();
        let mut lost_s = took_s - shape_s * usual.most * MARGIN;
        let is_behind = lost_s > 0.0 || self.state.lost_s > 0;
        let tide =
            is_behind.then(|| self.scene.conditions.tide(step.to, self.scene.now_ms)).flatten();
        if let Some(tide) = tide {
            lost_s = lost_s.min(took_s - shape_s * plain.most * tide);
        }
        let spread = typical / plain.least;
        let quick = (1.0 + QUICK_SHARE * (spread - 1.0)).max(QUICK_FACTOR_MIN);
        let gained_s = shape_s * usual.least * spread / quick - took_s;
        let state = &mut self.state;
        (state.lost_s, state.gained_s) = (add(state.lost_s, lost_s), add(state.gained_s, gained_s));
        (state.odd_s, state.odd_usual_s) =
            (add(state.odd_s, took_s), add(state.odd_usual_s, shape_s));
        let (odd_s, typical_s) = (f32::from(state.odd_s), f32::from(state.odd_usual_s) * typical);
        let late_s = odd_s - typical_s * LATE_FACTOR;
        let is_late = late_s >= LATE_S && took_s > shape_s * typical * MARGIN;
        state.set(flag::HELD_UP, state.has(flag::HELD_UP) || is_late && tide.is_some());
        self.be_counted(step, is_late.then(|| odd_s / typical_s.max(1.0)));
        if self.state.lost_s == 0 && self.state.gained_s == 0 {
            if late_s <= 0.0 {
                (self.state.odd_s, self.state.odd_usual_s) = (0, 0);
            }
            if self.state.has(flag::PACE_ALERT) {
                self.end_pace_alert(Ending::Usual);
            }
            return [true; 2];
        }
        let pacing = Pacing { usual, to_here_s: to_s };
        let usual_mps = (progress.to_m - progress.from_m) / (shape_s * usual.most).max(1.0);
        self.state.lost_s = self.judge(&SLOW, self.state.lost_s, lost_s, step, &pacing, usual_mps);
        self.state.gained_s = self.judge(&FAST, self.state.gained_s, gained_s, step, &pacing, 0.0);
        [
            self.state.lost_s < SLOW.witness_s && lost_s <= 0.0,
            self.state.gained_s < FAST.witness_s && gained_s <= 0.0,
        ]
    }

    /// Has the vehicle counted for the tide of its area: always if it is late, and else now and then.
    fn be_counted(&mut self, step: &Move, late_by: Option<f32>) {
        let turn = (self.hash >> 32).wrapping_add(self.scene.round as u64);
        let is_sampled = turn.is_multiple_of(self.scene.sample_looks.into());
        let (stretch, votes) = match late_by {
            // One jam is no tide.
            Some(_) if self.is_shared(step.stretches[1], Trouble::Slow) => return,
            Some(factor) => tide::count(step.to, factor, 1),
            None if is_sampled => tide::count(step.to, 1.0, self.scene.sample_looks),
            None => return,
        };
        self.vote(stretch, votes);
    }

    /// Acts on one sum, which has just grown by `more_s`. Returns what is left of it.
    fn judge(
        &mut self,
        side: &Side,
        sum_s: u16,
        more_s: f32,
        step: &Move,
        pacing: &Pacing,
        usual_mps: f32,
    ) -> u16 {
        let is_open = self.state.has(side.alert);
        if sum_s == 0 && is_open {
            self.end_pace_alert(Ending::Usual);
        }
        if sum_s < side.witness_s || more_s <= 0.0 {
            return sum_s;
        }
        self.testify(step.stretches[1], side.trouble, usual_mps);
        if is_open {
            return sum_s.min(side.alert_s);
        }
        if step.stretches.iter().any(|&stretch| self.is_shared(stretch, side.trouble)) {
            self.state
                .set(flag::HELD_UP, self.state.has(flag::HELD_UP) || side.trouble == Trouble::Slow);
            return side.witness_s;
        }
        if sum_s < side.alert_s || !self.origin().is_some_and(|origin| self.is_scorable(origin)) {
            return sum_s.min(side.alert_s);
        }
        if self.fixes().is_empty() || self.jitters_at_a_stop() {
            return 0;
        }
        self.raise_pace(side.alert, pacing);
        side.alert_s
    }

    /// Whether it stands at a usual stop, where reckoning from a noisy tracker looks like crawling.
    fn jitters_at_a_stop(&self) -> bool {
        let [first, .., last] = self.fixes() else { return false };
        first.point.distance_m(last.point) < f64::from(MOVE_M)
            && self.origin().is_some_and(|origin| self.is_at_usual_stop(origin))
    }

    fn is_shared(&self, stretch: Stretch, trouble: Trouble) -> bool {
        let scene = self.scene;
        scene.conditions.is_shared(stretch, trouble, scene.now_ms)
            || trouble == Trouble::Slow
                && scene.conditions.has_queue(stretch, scene.now_ms, scene.round)
    }

    /// Counts the vehicle as standing on its stretch. Returns whether that is a jam. Only a vehicle
    /// with a known origin can start a count: nobody else's stop needs an excuse.
    pub(super) fn queue(&mut self, may_start: bool) -> bool {
        let stretch = self.stretch();
        if may_start || self.scene.conditions.get(stretch, self.scene.now_ms).is_some() {
            self.vote(stretch, Votes { heads: 1, ..Votes::default() });
        }
        if may_start {
            self.testify(stretch, Trouble::Slow, 0.0);
        }
        let is_jam = self.is_shared(stretch, Trouble::Slow);
        self.state.set(flag::HELD_UP, self.state.has(flag::HELD_UP) || is_jam);
        is_jam
    }
}
