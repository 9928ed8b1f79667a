//! Is the vehicle keeping the usual pace, and if not, is anyone else?
//!
//! A *run* of moves starts when the vehicle is slower or quicker than drivers commonly are, and lasts
//! while its sum stays so (a cumulative sum: Page, 1954). So a slow ten minutes shows as clearly late in
//! a long trip as early in a short one. The run's usual range widens with the spread that the fleet has
//! had on those very stretches, so that traffic lights need no rule. Beyond it, the run is an alert.

use convoy_core::Fix;

use super::alert::Ending;
use super::tracker::SPARSE_MS;
use super::{Look, MOVE_M, Move};
use crate::conditions::tide::{self, LATE_FACTOR};
use crate::conditions::{Stretch, Trouble, Votes};
use crate::model::{STRETCH_M, Usual, YARD_M, headings, kind};
use crate::plane;
use crate::trips::state::{Run, flag};

/// Only so much of one stop counts as time lost. A longer one is judged as a halt.
pub(super) const STILL_S_MAX: u16 = 60;
/// Drivers commonly take up to this many times the usual time, or as small a part of it.
pub(super) const DRIVER_FACTOR: f32 = 1.3;
/// The range reaches so many standard deviations further, on the quick side and on the slow one. Much of
/// the spread is waiting, and nobody waits for less than no time.
const DEVIATIONS: [f32; 2] = [1.2, 2.5];
/// An alert needs so much more, and ends once at most so much is made up.
const MARGIN_S: [f32; 2] = [25.0, 80.0];
const RECOVERY_S: [f32; 2] = [60.0, 100.0];
/// A vehicle whose run is so far beyond [`LATE_FACTOR`] is a witness of trouble.
const WITNESS_S: f32 = 20.0;
const WITNESS_DEVIATIONS: f32 = 1.5;
/// In a slow area, drivers commonly take up to this many times the tide.
const TIDE_MARGIN: f32 = 1.15;
/// A move is credited with at most this multiple of its time, as where others often wait.
const CREDIT_MAX: f32 = 2.5;
/// The usual time along a sparse leg is looked up at the ends of so many parts of it.
const LEG_PARTS: u8 = 5;
/// A tracker's interval may vary by so much.
const OVERDUE_MS: i64 = 2_000;
/// Less of a gain over a view's fixes may be noise.
const CREEP_M_MIN: f64 = 25.0;

impl Run {
    /// How far it is slower than drivers commonly are or, if negative, quicker.
    fn excess_s(&self) -> f32 {
        let (took_s, usual_s) = (f32::from(self.took_s), f32::from(self.usual_s));
        took_s - took_s.clamp(usual_s / DRIVER_FACTOR, usual_s * LATE_FACTOR)
    }

    /// The least and the most time that is no news.
    fn range_s(&self) -> [f32; 2] {
        let [least_s, most_s] = self.common_s();
        [least_s - MARGIN_S[0], most_s + MARGIN_S[1]]
    }

    /// The least and the most time that drivers commonly take.
    pub(super) fn common_s(&self) -> [f32; 2] {
        let (usual_s, deviation_s) = (f32::from(self.usual_s), f32::from(self.variance_s2).sqrt());
        let most_s = usual_s * DRIVER_FACTOR + DEVIATIONS[1] * deviation_s;
        [usual_s / DRIVER_FACTOR - DEVIATIONS[0] * deviation_s, most_s + f32::from(self.excused_s)]
    }

    fn scaled(self, share: f32) -> Self {
        bytemuck::cast(
            bytemuck::cast::<_, [u16; 4]>(self).map(|sum| add(0, f32::from(sum) * share)),
        )
    }
}

/// The speed along some fixes, or 0 if they are fewer than two.
fn mean_mps(fixes: &[Fix]) -> f64 {
    let [first, .., last] = fixes else { return 0.0 };
    let length_m: f64 = fixes.windows(2).map(|two| two[0].point.distance_m(two[1].point)).sum();
    1e3 * length_m / (last.time_ms - first.time_ms) as f64
}

fn add(sum: u16, more: f32) -> u16 {
    (f32::from(sum) + more + 0.5) as u16
}

impl Look<'_> {
    pub(super) fn keep_pace(&mut self, step: &Move, usual: Option<Usual>) {
        let [left, entered] = step.stretches;
        let had_voted = self.state.has(flag::VOTED);
        self.state.set(flag::VOTED, had_voted && left == entered);
        let is_out = self.state.origin().distance_m2(step.from) > f64::from(YARD_M * YARD_M);
        let excess_s = usual.filter(|_| is_out).map(|usual| self.time(step, usual));
        // It votes against whatever is suspected of a stretch and did not happen to it.
        if left != entered
            && !had_voted
            && let Some(condition) = self.scene.conditions.get(left, self.scene.now_ms)
        {
            let against =
                |trouble, is_usual: bool| -i32::from(is_usual && condition.is_suspected(trouble));
            let lead = [
                against(Trouble::Slow, excess_s.is_some_and(|it| it <= 0.0)),
                against(Trouble::Fast, excess_s.is_some_and(|it| it >= 0.0)),
                against(Trouble::Avoided, self.state.streak == 0),
            ];
            if lead != [0; 3] {
                self.vote(left, Votes { lead, ..Votes::default() });
            }
        }
    }

    /// A move as it is timed, given the usual time where it ends.
    ///
    /// A reckoned position overshoots each corner, and the next look brings it back, which looks like speed.
    /// A sparse tracker's positions also cut corners, and so are often on no street that has a time.
    pub(super) fn timed(&self, step: Move, usual: Option<Usual>) -> (Move, Option<Usual>) {
        // Most vehicles are near a fix and on a timed street, and need not be asked for their fixes.
        let is_doubtful = usual.is_none() || self.is_vague && self.scene.times_between_fixes();
        if !is_doubtful || !self.has_company() || self.state.has(flag::ROUTE_ALERT) {
            return (step, usual);
        }
        let by_fixes = if !self.scene.times_between_fixes() {
            self.along_sparse_leg(&step)
        } else if self.is_vague && self.is_reckoned() && !self.is_overdue()
            || self.sparse_leg().is_some()
        {
            self.between_fixes(&step)
        } else {
            return (step, usual);
        };
        match by_fixes {
            Some((step, usual)) => (step, Some(usual)),
            None => (step, None),
        }
    }

    fn is_reckoned(&self) -> bool {
        self.fixes_so_far().len() == self.fixes().len()
    }

    /// Whether its next fix should have come. The look before has then timed the way to its latest.
    fn is_overdue(&self) -> bool {
        let [.., before, last] = self.fixes() else { return false };
        self.scene.now_ms - last.time_ms > last.time_ms - before.time_ms + OVERDUE_MS
    }

    /// A move at the speed between its latest fixes, with the usual time there.
    fn between_fixes(&self, step: &Move) -> Option<(Move, Usual)> {
        let (scene, fixes) = (self.scene, self.fixes());
        let (to, earlier) = fixes[..fixes.len().min(self.fixes_so_far().len() + 1)].split_last()?;
        let since_ms = to.time_ms - 1_000 * i64::from(step.span_s);
        let from = earlier.iter().min_by_key(|fix| (fix.time_ms - since_ms).abs())?;
        let mps = mean_mps(&[*from, *to]) as f32;
        let length_m = Some(mps * f32::from(step.span_s)).filter(|&it| it >= MOVE_M)?;
        let offset = plane::spot(from.point, to.point);
        let is_sparse = to.time_ms - from.time_ms >= SPARSE_MS;
        let usual_at = |part: u8| {
            let point =
                plane::towards(from.point, to.point, f32::from(part) / f32::from(LEG_PARTS));
            let own = scene.model.usual_for(point, offset, scene.now_ms, STRETCH_M / mps);
            // A sparse leg does not show the heading of the street that it ends on.
            if part == LEG_PARTS && is_sparse {
                return own.or_else(|| scene.model.usual(point, headings(offset)));
            }
            own
        };
        // A usual time is that of the stretch up to its point, which covers a leg unless that is sparse.
        let first_part = if is_sparse { 1 } else { LEG_PARTS };
        let known = Vec::from_iter((first_part..=LEG_PARTS).filter_map(usual_at));
        let mean = |of: fn(&Usual) -> f32| known.iter().map(of).sum::<f32>() / known.len() as f32;
        let usual = Usual {
            trips: known.iter().map(|it| it.trips).min()?,
            mean_s: mean(|it| it.mean_s),
            variance_s2: mean(|it| it.variance_s2),
        };
        Some((Move { length_m, ..*step }, usual))
    }

    /// What cluster version 4 did with a sparse tracker's move that ends on no timed street.
    fn along_sparse_leg(&self, step: &Move) -> Option<(Move, Usual)> {
        let leg = self.sparse_leg()?;
        let (scene, offset) = (self.scene, plane::spot(leg[0].point, leg[1].point));
        let mps = mean_mps(&leg) as f32;
        let length_m = Some(mps * f32::from(step.span_s)).filter(|&it| it >= MOVE_M)?;
        let usual_at = |fix: Fix| {
            let own = scene.model.usual_for(fix.point, offset, scene.now_ms, STRETCH_M / mps);
            own.or_else(|| scene.model.usual(fix.point, headings(offset)))
        };
        let (from, to) = (usual_at(leg[0])?, usual_at(leg[1])?);
        Some((Move { length_m, ..*step }, if from.mean_s < to.mean_s { from } else { to }))
    }

    /// Votes for a trouble, once a stretch.
    fn testify(&mut self, stretch: Stretch, trouble: Trouble) {
        if !self.state.has(flag::VOTED) {
            self.state.set(flag::VOTED, true);
            self.vote(stretch, Votes::of(trouble, 1));
        }
    }

    /// Adds a move to the run, and acts on that. Returns the run's excess, or 0 if it is no witness
    /// of trouble.
    fn time(&mut self, step: &Move, usual: Usual) -> f32 {
        let (share, span_s) = (step.length_m / STRETCH_M, f32::from(step.span_s));
        // The usual time has the whole of a wait that everyone makes, so that much of its own counts.
        let took_s = (usual.mean_s * share).clamp(span_s, f32::from(step.whole_s).max(span_s));
        let (usual_s, before) = ((usual.mean_s * share).min(CREDIT_MAX * took_s), self.state.run);
        let mut run = Run {
            took_s: add(before.took_s, took_s),
            usual_s: add(before.usual_s, usual_s),
            variance_s2: add(before.variance_s2, usual.variance_s2 * share),
            ..before
        };
        let (excess_s, is_slow) = (run.excess_s(), run.excess_s() > 0.0);
        if excess_s == 0.0 || excess_s * before.excess_s() < 0.0 {
            self.state.run = Run::default();
            self.end_pace_alert(Ending::Usual);
            self.be_counted(step, None);
            return 0.0;
        }
        let goes_on = if is_slow { took_s > usual_s } else { took_s < usual_s };
        let doubt_s = WITNESS_S + WITNESS_DEVIATIONS * f32::from(run.variance_s2).sqrt();
        let is_late = goes_on && excess_s >= doubt_s;
        self.be_counted(
            step,
            is_late.then(|| f32::from(run.took_s) / f32::from(run.usual_s.max(1))),
        );
        if let Some(tide) =
            self.scene.conditions.tide(step.to, self.scene.now_ms).filter(|_| is_slow)
        {
            run.excused_s =
                add(run.excused_s, usual_s * (tide * TIDE_MARGIN - DRIVER_FACTOR).max(0.0));
            self.state.set(flag::HELD_UP, self.state.has(flag::HELD_UP) || is_late);
        }
        self.state.run = run;
        let [least_s, most_s] = run.common_s();
        if goes_on && !(least_s..=most_s).contains(&f32::from(run.took_s)) {
            self.judge(step, if is_slow { Trouble::Slow } else { Trouble::Fast }, usual);
            return excess_s;
        }
        if !is_late || run.excused_s > 0 {
            return 0.0;
        }
        self.testify(step.stretches[1], Trouble::Slow);
        excess_s
    }

    /// Acts on a run that has just grown more unusual.
    fn judge(&mut self, step: &Move, trouble: Trouble, usual: Usual) {
        let (run, is_slow) = (self.state.run, trouble == Trouble::Slow);
        self.testify(step.stretches[1], trouble);
        if self.state.has(flag::PACE_ALERT) {
            self.vote_report(step.stretches[1], trouble);
            // However long the alert lasts, a few usual minutes end it.
            let most_s = RECOVERY_S[usize::from(is_slow)];
            self.state.run = run.scaled((most_s / run.excess_s().abs()).min(1.0));
        } else if step.stretches.iter().any(|&stretch| self.excuses(stretch, trouble)) {
            self.state.set(flag::HELD_UP, self.state.has(flag::HELD_UP) || is_slow);
            self.state.run = run.scaled((WITNESS_S / run.excess_s().abs()).min(1.0));
        } else if let [least_s, most_s] = run.range_s()
            && !(least_s..=most_s).contains(&f32::from(run.took_s))
        {
            if !self.has_really_moved(step) {
                self.state.run = Run::default();
            } else if is_slow || self.really_hurries(step, usual) {
                self.vote_report(step.stretches[1], trouble);
                self.raise_pace(is_slow, usual.trips);
            }
        }
    }

    /// The way to a wild fix and back looks like speed, and a run keeps that gain for minutes. So this
    /// very move must be quick, in a run that outlasts two legs, or as its fixes show without any one.
    fn really_hurries(&self, step: &Move, usual: Usual) -> bool {
        let (fixes, usual_s) = (self.fixes(), usual.mean_s * step.length_m / STRETCH_M);
        let leg_ms = fixes.windows(2).map(|two| two[1].time_ms - two[0].time_ms).max().unwrap_or(0);
        let spoiled_s = 2 * leg_ms / 1_000 + i64::from(self.scene.look_s);
        let Run { took_s, usual_s: run_usual_s, .. } = self.state.run;
        let factor =
            (usual_s / f32::from(step.span_s)).max(f32::from(run_usual_s) / f32::from(took_s));
        // Its fixes must show half of the gain.
        let least_mps = f64::from(step.length_m / usual_s * (1.0 + factor) / 2.0);
        let holds_without =
            |at: usize| mean_mps(&[&fixes[..at], &fixes[at + 1..]].concat()) >= least_mps;
        // With too few to spare one, it counts that a wild fix seldom lands on a street.
        let is_on_street = |fix: &Fix| self.scene.model.is_street(fix.point, kind::DRIVING);
        let is_shown = match fixes {
            [_, _] => {
                i64::from(took_s) > leg_ms / 1_000
                    && fixes.iter().all(is_on_street)
                    && mean_mps(fixes) >= least_mps
            }
            _ => (0..fixes.len()).all(holds_without),
        };
        // Two moves are not timed between fixes: one that goes on from a tracker's last, and a sparse
        // tracker's that ends near a fix, but has begun at a reckoned position.
        let may_overshoot = match self.scene.times_between_fixes() {
            true => self.is_overdue() || !self.is_vague && self.sparse_leg().is_some(),
            false => self.is_reckoned(),
        };
        let common_mps = f64::from(DRIVER_FACTOR * step.length_m / usual_s);
        f32::from(step.span_s) * DRIVER_FACTOR < usual_s
            && (!may_overshoot || mean_mps(fixes) >= common_mps)
            && (i64::from(took_s) > spoiled_s || is_shown)
    }

    /// Reckoning from a standing tracker's noise looks like crawling. But the fixes of a vehicle that
    /// creeps lead the way of its move, at about its speed.
    fn has_really_moved(&self, step: &Move) -> bool {
        let [first, .., last] = self.fixes() else { return false };
        let gained_m = step.from.distance_m(last.point) - step.from.distance_m(first.point);
        let due_m = f64::from(step.length_m) * (last.time_ms - first.time_ms) as f64
            / (1e3 * f64::from(step.whole_s));
        let creeps = step.from.distance_m(last.point) >= f64::from(MOVE_M)
            && gained_m >= CREEP_M_MIN.max(due_m / 2.0);
        first.point.distance_m(last.point) >= f64::from(MOVE_M) || creeps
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

    fn is_shared(&self, stretch: Stretch, trouble: Trouble) -> bool {
        let scene = self.scene;
        scene.conditions.is_shared(stretch, trouble, scene.now_ms)
            || trouble == Trouble::Slow
                && scene.conditions.has_queue(stretch, scene.now_ms, scene.round)
    }

    /// Whether what others meet on a stretch makes its own trouble there no news.
    fn excuses(&self, stretch: Stretch, trouble: Trouble) -> bool {
        let scene = self.scene;
        scene.conditions.is_shared(stretch, trouble, scene.now_ms)
            && self.is_old_news(stretch, trouble)
            || trouble != Trouble::Fast
                && scene.conditions.has_queue(stretch, scene.now_ms, scene.round)
    }

    /// Counts the vehicle as standing on its stretch. Returns whether a jam excuses it. Only a vehicle
    /// with company can start a count: nobody else's stop needs an excuse.
    pub(super) fn queue(&mut self, may_start: bool) -> bool {
        let stretch = self.stretch();
        if may_start || self.scene.conditions.get(stretch, self.scene.now_ms).is_some() {
            self.vote(stretch, Votes { heads: 1, ..Votes::default() });
        }
        if may_start {
            self.testify(stretch, Trouble::Slow);
        }
        let is_jam = self.is_shared(stretch, Trouble::Slow);
        self.state.set(flag::HELD_UP, self.state.has(flag::HELD_UP) || is_jam);
        // Those who stand with a vehicle that is off its route may have left it together.
        self.excuses(stretch, Trouble::Standing) && !self.state.has(flag::ROUTE_ALERT)
    }
}
