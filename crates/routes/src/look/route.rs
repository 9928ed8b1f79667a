//! Is the vehicle on a road that its company takes?
//!
//! It follows one flow, its *guide*, so the usual look is one search of one tile. When the guide does
//! not go its way, the `company` is asked, and gives a new guide unless it is surprised. Then the
//! vehicle is a *suspect*, and is reported once real fixes bear that out with enough evidence.

use std::cmp::Ordering;

use convoy_core::{Fix, Millis, Point};
use xxhash_rust::xxh3::xxh3_64;

use super::alert::Ending;
use super::company::{Company, Verdict, Way};
use super::pace::DRIVER_FACTOR;
use super::tracker::JITTER_M;
use super::{Look, Move, PAUSE_S};
use crate::conditions::{Stretch, Votes};
use crate::model::{
    CELL_M, FLOWS_MAX, Flow, HABIT_TRIPS, Posting, STRETCH_M, Usual, YARD_M, headings, kind,
    opposite,
};
use crate::novelty::Novelty;
use crate::plane;
use crate::trips::state::{State, flag, note, onto_the_map};

/// The evidence that raises an alert, in a fleet of middling novelty: a chance of about 1 in 90.
const NEWS_BITS: f32 = 6.5;
/// What a declared destination adds, since the vehicle cannot be bound for some new one.
const DECLARED_BITS: f32 = 3.0;
/// What coming so far back towards the fork, or against the way that it came, adds.
const RETREAT_BITS: f32 = 2.0;
const RETREAT_M: f32 = 600.0;
/// What streets that nobody has driven add, at most, and no more than two for each trip of the company.
const UNCHARTED_BITS: f32 = 5.0;
/// So far on such streets makes a suspect, bears that out, and adds all those bits.
const UNCHARTED_M: [u16; 3] = [150, 400, 750];
/// No evidence can add up to an alert against a smaller company.
const SCORABLE_TRIPS: u32 = 2;
/// Leaving a company with less surprise than this counts towards the fleet's novelty.
const NOVEL_BITS_MAX: f32 = 4.5;
/// Real fixes must be off the company's roads over this distance.
const OFF_M: f64 = 200.0;
/// A vehicle may go back along its own road for so far, as after a missed turn.
const BACKING_M: f64 = 900.0;
/// A suspect that gets this far from its fork unreported has gone its own way.
const SUSPECT_M_MAX: f64 = 3_000.0;
/// But it has so many looks first, since a gap in its fixes may have taken it that far in one.
const SUSPECT_LOOKS_MIN: u16 = 4;
/// Real fixes are judged about this far apart.
const LEG_M: f64 = 120.0;
/// A leg round a corner commonly misses the road by this share of its length.
const CUT_SHARE: f32 = 0.125;
/// The point that a vehicle has passed lies once or twice this far behind it.
const PASSED_M: f64 = 1_000.0;
/// So many moves in a row with its company end an episode.
const REJOIN_LOOKS: u8 = 4;
/// What trips do where they stop.
const STOPS: u8 = 1 << kind::STAY | 1 << kind::START;

/// The points of some fixes from the last one before an instant, at least so far apart.
fn track_since(fixes: &[Fix], since_ms: Millis, leg_m: f64) -> Vec<Point> {
    let first = fixes.partition_point(|fix| fix.time_ms < since_ms).saturating_sub(1);
    let mut track = Vec::from_iter(fixes[first..].iter().map(|fix| fix.point));
    track.dedup_by(|next, kept| next.distance_m(*kept) < leg_m);
    track
}

/// A heading is also taken over two legs, so that one wild fix spoils only its own.
fn headings_at(track: &[Point], at: usize) -> u8 {
    let since = |back: usize| headings(plane::spot(track[at.saturating_sub(back)], track[at]));
    since(1) | since(2)
}

/// Whether a vehicle that has come to a point has left the last one that it passed far enough behind.
#[inline]
pub(super) fn has_passed(state: &State, point: Point) -> bool {
    onto_the_map(state.passed()[0]).distance_m2(point) > PASSED_M * PASSED_M
}

fn by_bits(a: &Verdict, b: &Verdict) -> Ordering {
    a.bits.total_cmp(&b.bits)
}

impl<'a> Look<'a> {
    /// Takes a vehicle along its roads. Returns the usual time where it is, if it keeps to them.
    pub(super) fn follow(&mut self, step: &Move, was_hidden: bool) -> Option<Usual> {
        let bound_for =
            self.destination.map_or(0, |to| xxh3_64(bytemuck::bytes_of(&to)) as u16 | 1);
        let is_bound_anew = std::mem::replace(&mut self.state.bound_for, bound_for) != bound_for;
        self.chart(step);
        let is_on_street = self.state.uncharted_m < UNCHARTED_M[0];
        if self.state.streak == 0 {
            let guide = self.state.guide().filter(|_| is_on_street && !is_bound_anew);
            let find =
                |(flow, trips)| self.scene.model.find(flow, trips, step.to, step.headings[1]);
            if guide.is_some_and(find) {
                self.pass(step.to);
                return self.usual(step);
            }
            self.state.set_fork(step.from, step.headings[0]);
        }
        if is_on_street
            && !self.state.has(flag::ROUTE_ALERT)
            && let guide @ Some(_) = self.own_flow(step.to, step.headings[1])
        {
            self.take_guide(
                step,
                Verdict { trips: HABIT_TRIPS.into(), guide, ..Verdict::default() },
            );
            self.state.note(note::ASTRAY, false);
            return self.usual(step);
        }
        self.ask_company(step, was_hidden).then(|| self.usual(step))?
    }

    /// Deals with a vehicle that its guide has left. Returns whether it is above suspicion.
    fn ask_company(&mut self, step: &Move, was_hidden: bool) -> bool {
        let mut company = self.company();
        if company.is_empty() && self.destination.is_none() && !self.state.has(flag::ROUTE_ALERT) {
            // All that follows comes to this. In a large fleet, most trips are where the model knows nothing.
            self.state.uncharted_m = 0;
            self.take_guide(step, Verdict::default());
            return true;
        }
        let mut verdict = company.judge(step.to, step.headings[1]);
        if verdict.is_odd() {
            company.excuse_ends(step.to);
            if !self.state.has(flag::ROUTE_ALERT) {
                company.excuse_fades(self.path_from_fork(step));
            }
            verdict = company.judge(step.to, step.headings[1]);
        }
        if self.state.has(flag::ROUTE_ALERT) {
            self.seek_return(step, verdict);
            return false;
        }
        if self.destination.is_some() && !verdict.is_bound {
            // It may have come upon trips that do reach its destination.
            let way = Way { fork: (step.to, step.headings[1]), ..self.way() };
            let here = Company::of(self.scene.model, way).judge(step.to, step.headings[1]);
            verdict = if here.is_bound { here } else { verdict };
        }
        let (fork, fork_headings) = self.fork();
        let has_gone_its_way = self.state.excused == 0
            && fork.distance_m(step.to) > SUSPECT_M_MAX
            && self.state.streak >= SUSPECT_LOOKS_MIN
            && self.sparse_leg().is_none_or(|[from, to]| {
                let legs = (self.scene.now_ms - self.left_by_ms()) / (to.time_ms - from.time_ms);
                legs >= SUSPECT_LOOKS_MIN.into()
            });
        let is_clear = !verdict.is_odd() && self.state.uncharted_m < UNCHARTED_M[0];
        // Its company may all have ended, as the pieces of trips that are still under way do.
        let is_alone = verdict.trips == 0;
        if is_alone {
            self.state.uncharted_m = 0;
        }
        if has_gone_its_way && !is_clear && self.state.has(flag::STRAYED) && verdict.habit_trips > 0
        {
            self.state.note(note::ASTRAY, true);
        }
        if is_clear
            || is_alone
            || has_gone_its_way
            || was_hidden && self.state.streak == 0 && self.may_have_arrived(step, &mut company)
            || self.is_near_declared()
        {
            self.take_guide(step, verdict);
            return true;
        }
        let behind = opposite(fork_headings);
        let nearer_m = match step.headings[1] & !behind {
            0 => f64::from(step.length_m),
            _ => fork.distance_m(step.from) - fork.distance_m(step.to),
        };
        self.state.retreat_m = self.state.retreat_m.saturating_add(nearer_m as u16);
        self.state.streak = self.state.streak.saturating_add(1);
        self.suspect(&mut company);
        false
    }

    /// Its way since the fork, by real fixes once it has been a suspect for a look.
    fn path_from_fork(&self, step: &Move) -> Vec<Point> {
        let mut path = vec![self.fork().0];
        if self.state.streak > 0 {
            path.extend(track_since(self.fixes_so_far(), self.left_by_ms(), LEG_M));
        }
        path.push(step.to);
        path
    }

    /// Whether a move out of sight left it time to call where its company does, and so to end its trip.
    fn may_have_arrived(&self, step: &Move, company: &mut Company) -> bool {
        let model = self.scene.model;
        let Some((flow, _)) = self.state.guide() else { return false };
        let usual_mps = model
            .usual(step.from, step.headings[0])
            .map_or(self.scene.settings.speed_mps_max as f32, |usual| {
                STRETCH_M / usual.mean_s.max(1.0)
            });
        let reach_m = DRIVER_FACTOR * usual_mps * f32::from(step.span_s.saturating_sub(PAUSE_S));
        let road = model.walk(flow, step.from, 1.0).take((reach_m / CELL_M) as usize);
        std::iter::once(step.from).chain(road).any(|stop| {
            step.from.distance_m(stop) + stop.distance_m(step.to) <= f64::from(reach_m)
                && company
                    .judge(stop, 1 << kind::STAY)
                    .guide
                    .is_some_and(|(_, trips)| trips >= HABIT_TRIPS)
        })
    }

    /// Measures how much of a move, by its real fixes, was on no street that the fleet knows.
    fn chart(&mut self, step: &Move) {
        let (scene, mut share) = (self.scene, 0.0);
        if self.has_company() && !scene.model.is_street(step.to, step.headings[1]) {
            let since_ms = scene.now_ms - i64::from(scene.look_s) * 1_000;
            // A slow tracker's only leg in view may end after the slice.
            let has_leg = self.fixes_so_far().len() > 1;
            let fixes = if has_leg { self.fixes_so_far() } else { self.fixes() };
            let track = track_since(fixes, since_ms, LEG_M / 2.0);
            let is_off = |leg: &&[Point]| {
                !scene.model.is_street(leg[1], headings(plane::spot(leg[0], leg[1])))
            };
            share =
                track.windows(2).filter(is_off).count() as f32 / (track.len().max(2) - 1) as f32;
        }
        let sum_m =
            f32::from(self.state.uncharted_m) + step.length_m * (share - (1.0 - share) / 2.0);
        self.state.uncharted_m = (sum_m as u16).min(2 * UNCHARTED_M[2]);
    }

    /// A flow from its origin that has the habit of driving where it is. That is never odd, and far
    /// quicker to find than a company.
    pub(super) fn own_flow(&self, at: Point, headings: u8) -> Option<(Flow, u8)> {
        let (model, mut best) = (self.scene.model, None);
        let (here, there) = (model.around(at), self.destination);
        if here.lacks(headings) {
            return None;
        }
        model.postings(self.state.origin(), 1 << kind::START, FLOWS_MAX, |it| {
            if best.is_none_or(|(_, trips)| trips < it.trips())
                && it.trips() >= HABIT_TRIPS
                && here.find(it.flow(), HABIT_TRIPS, headings)
                && there.is_none_or(|to| model.find(it.flow(), HABIT_TRIPS, to, kind::DRIVING))
            {
                best = Some((it.flow(), it.trips()));
            }
        });
        best
    }

    fn usual(&self, step: &Move) -> Option<Usual> {
        let scene = self.scene;
        let took_s = f32::from(step.span_s) * STRETCH_M / step.length_m;
        scene.model.usual_for(step.to, plane::spot(step.from, step.to), scene.now_ms, took_s)
    }

    /// Notes that it has come to a point by a usual road.
    fn pass(&mut self, point: Point) {
        if has_passed(&self.state, point) {
            self.state.pass(point);
        }
    }

    pub(super) fn fork(&self) -> (Point, u8) {
        let (point, headings) = self.state.fork();
        (onto_the_map(point), headings)
    }

    pub(super) fn passed(&self) -> [Point; 2] {
        self.state.passed().map(onto_the_map)
    }

    fn way(&self) -> Way {
        let (origin, passed) = (self.state.origin(), self.passed()[1]);
        let (fork, was_under_way) = (self.fork(), self.state.is(note::UNDER_WAY));
        Way { origin, was_under_way, passed, fork, destination: self.destination }
    }

    pub(super) fn company(&self) -> Company<'a> {
        Company::of(self.scene.model, self.way())
    }

    fn take_guide(&mut self, step: &Move, verdict: Verdict) {
        self.state.set_guide(verdict.guide);
        self.state.note(note::SCORABLE, verdict.trips >= SCORABLE_TRIPS);
        if self.state.excused != 0 {
            self.warn_oncoming(step.to);
        }
        self.state.set(flag::STRAYED, false);
        self.state.note(note::RESUMED, false);
        (self.state.streak, self.state.retreat_m, self.state.return_looks, self.state.excused) =
            (0, 0, 0, 0);
        self.pass(step.to);
    }

    /// The latest time at which it can have been at its fork.
    fn left_by_ms(&self) -> Millis {
        self.scene.now_ms - i64::from(self.state.streak) * i64::from(self.scene.look_s) * 1_000
    }

    /// Its real fixes since it left its company.
    fn suspect_track(&self) -> Vec<Point> {
        track_since(self.fixes(), self.left_by_ms(), LEG_M)
    }

    /// Those that may count against it, each with headings that no other fix, if wild, can have made odd.
    fn evidence(&self) -> Vec<(Point, u8)> {
        let (track, fork) = (self.suspect_track(), self.fork().0);
        // A slow or late tracker never has more in view, so the fork stands in for a third.
        if let ([first, _], &[from, to]) = (self.fixes(), &track[..])
            && !self.is_in_yard(from)
        {
            let way = [fork, from, to];
            let is_past_fork = first.time_ms >= self.left_by_ms();
            let headings = |at| if is_past_fork { headings_at(&way, at) } else { kind::DRIVING };
            return vec![(from, headings(1)), (to, headings(2))];
        }
        (1..track.len()).map(|at| (track[at], headings_at(&track, at))).collect()
    }

    fn is_in_yard(&self, point: Point) -> bool {
        point.distance_m(self.state.origin()) <= YARD_M.into()
    }

    /// Whether it has gone far on no known street. One fix alone may be wild, and does not show that.
    /// Nor do sparse ones, which may lie at corners that the trails have cut.
    fn has_left_the_streets(&self) -> bool {
        let is_seen_twice = || {
            let track = self.suspect_track();
            let is_off = |&at: &usize| {
                let headings = if at < 2 { kind::DRIVING } else { headings_at(&track, at) };
                !self.scene.model.is_street(track[at], headings)
            };
            (0..track.len()).filter(is_off).count() >= 2
        };
        self.state.uncharted_m >= UNCHARTED_M[1] && self.sparse_leg().is_none() && is_seen_twice()
    }

    /// Sparse trails cut corners, and a sparse leg gives no street's heading. So such a tracker's fix
    /// counts against it only if its company did not come near.
    fn judge_evidence(&self, company: &mut Company, point: Point, headings: u8) -> Verdict {
        let Some([from, to]) = self.sparse_leg() else { return company.judge_fix(point, headings) };
        let cut_m = CUT_SHARE * from.point.distance_m(to.point) as f32;
        let beside = |at: i8| [at % 3 - 1, at / 3 - 1].map(|by| f32::from(by) * cut_m);
        let verdicts = (0..9).map(|at| company.judge(plane::point(point, beside(at)), headings));
        verdicts.min_by(by_bits).expect("there are nine")
    }

    /// The most surprise that real fixes have borne out since it left its company, at every one of
    /// them over some distance. They run on past the slice's end.
    fn borne_out(&self, company: &mut Company) -> Option<Verdict> {
        let judge = |(point, headings)| (point, self.judge_evidence(company, point, headings));
        let (track, verdicts): (Vec<Point>, Vec<_>) =
            self.evidence().into_iter().map(judge).unzip();
        // A vehicle that stands at its fork has gone nowhere, though a yard is on no street.
        let fork = self.fork().0;
        let has_left = |from: Point, to: Point| {
            from.distance_m(fork) >= JITTER_M
                && to.distance_m(fork) >= LEG_M
                && !self.is_in_yard(to)
        };
        let least_from = |from: usize| {
            let is_far = |&to: &usize| track[from].distance_m(track[to]) >= OFF_M;
            let to = (from..verdicts.len()).find(is_far)?;
            let least = verdicts[from..=to].iter().copied().min_by(by_bits)?;
            has_left(track[from], track[to]).then_some(Verdict { at: track[to], ..least })
        };
        (0..verdicts.len()).filter_map(least_from).max_by(by_bits)
    }

    /// What its way since the fork adds to the surprise of leaving a company of so many trips.
    fn more_bits(&self, trips: u32) -> f32 {
        let uncharted = f32::from(self.state.uncharted_m) / f32::from(UNCHARTED_M[2]);
        self.retreat_bits() + uncharted.min(1.0) * UNCHARTED_BITS.min(2.0 * trips as f32)
    }

    /// A new road mostly leads onward, and a detour has to come back. A usual way home may wind as it likes.
    pub(super) fn retreat_bits(&self) -> f32 {
        if self.state.retreat_m > 0 && self.is_on_way_home() {
            return 0.0;
        }
        (f32::from(self.state.retreat_m) / RETREAT_M).min(1.0) * RETREAT_BITS
    }

    /// Whether trips that end at its origin have the habit of driving where it is, in the other direction.
    fn is_on_way_home(&self) -> bool {
        let (model, ends, mut trips) = (self.scene.model, 1 << kind::STAY | 1 << kind::FADE, 0);
        let (at, behind) = (self.state.anchor(), opposite(self.state.headings()));
        model.postings(self.state.origin(), ends, FLOWS_MAX, |it| {
            let some = it.trips().min(HABIT_TRIPS);
            trips += if model.find(it.flow(), some, at, behind) { u32::from(some) } else { 0 };
        });
        trips >= HABIT_TRIPS.into()
    }

    /// Whether it gains on a declared destination that its company does not reach, and so had to leave it.
    fn is_bound_onward(&self, verdict: Verdict) -> bool {
        let (fork, at) = (self.fork().0, verdict.at);
        let gains_on = |to: Point| fork.distance_m(to) > at.distance_m(to);
        !verdict.is_bound && self.destination.is_some_and(gains_on)
    }

    fn suspect(&mut self, company: &mut Company) {
        let (has_strayed, most) =
            (self.state.has(flag::STRAYED), company.judge(self.position(), 0));
        if has_strayed && !self.is_news(most, self.more_bits(most.trips)) {
            return;
        }
        let is_odd = |it: &Verdict| it.is_odd() || self.has_left_the_streets();
        let Some(verdict) = self.borne_out(company).filter(is_odd) else { return };
        if !has_strayed {
            self.state.set(flag::STRAYED, true);
            self.vote(
                Stretch::strays(self.state.is(note::HABITUAL)),
                Votes {
                    heads: (verdict.bits < NOVEL_BITS_MAX
                        && verdict.trips >= SCORABLE_TRIPS
                        && self.destination.is_none())
                    .into(),
                    ..Votes::default()
                },
            );
            self.testify_avoided();
        }
        if !self.is_news(verdict, self.more_bits(verdict.trips)) || self.is_bound_onward(verdict) {
            return;
        }
        let is_switch =
            self.state.uncharted_m == 0 && !company.judge_fix(verdict.at, kind::DRIVING).is_odd();
        if is_switch && self.fork().0.distance_m(verdict.at) < BACKING_M {
            return;
        }
        if !self.is_excused(has_strayed) {
            self.raise_route(verdict, is_switch);
            self.vote_avoidance_reported();
        }
        self.mark_way();
    }

    /// The one decision: whether a verdict and some more surprise are worth an alert, among vehicles as
    /// regular as this one.
    pub(super) fn is_news(&self, verdict: Verdict, more_bits: f32) -> bool {
        let (bits, among) = (verdict.bits + more_bits, usize::from(self.state.is(note::HABITUAL)));
        let novelty_bits =
            self.scene.novelty_bits[among].min(Novelty::bits_max(verdict.habit_trips));
        match verdict.is_bound {
            // Most of a fleet's novelty is new destinations.
            true => bits + DECLARED_BITS >= NEWS_BITS + novelty_bits / 3.0,
            false => bits >= NEWS_BITS + novelty_bits,
        }
    }

    /// Watches for a vehicle that has been reported to drive with its company again.
    fn seek_return(&mut self, step: &Move, verdict: Verdict) {
        self.mark_way();
        let is_back = verdict.guide.is_some() && !verdict.is_odd();
        self.state.return_looks = if is_back { self.state.return_looks + 1 } else { 0 };
        if self.state.return_looks == 1 {
            self.state.set_guide(verdict.guide);
            self.warn_oncoming(step.to);
        }
        if self.state.return_looks >= REJOIN_LOOKS {
            self.end_route_alert(Ending::Rejoined);
            self.state.uncharted_m = 0;
            self.take_guide(step, verdict);
        }
    }

    /// Whether [`Self::judge_stop`] would find it usual, which mostly takes less work to tell.
    pub(super) fn is_at_usual_stop(&mut self) -> bool {
        let mut trips = 0;
        let count = |it: Posting| trips += u32::from(it.trips());
        self.scene.model.postings(self.state.anchor(), STOPS, HABIT_TRIPS.into(), count);
        trips >= HABIT_TRIPS.into() && self.judge_stop_until(Verdict::is_usual).is_usual()
    }

    /// Judges standing where it is. A place that trips start from is as good a stop as one where they stay.
    pub(super) fn judge_stop(&mut self) -> Verdict {
        self.judge_stop_until(|verdict| verdict.is_known && verdict.bits <= 0.0)
    }

    /// The same, unless the verdict of its company is enough. That of its origin can only lower a known one.
    fn judge_stop_until(&mut self, is_enough: impl Fn(&Verdict) -> bool) -> Verdict {
        if self.state.streak == 0 {
            self.state.set_fork(self.state.anchor(), self.state.headings());
        }
        let anchor = self.state.anchor();
        let is_among_stranded = self.is_among_stranded(anchor);
        let stops = if is_among_stranded { 0 } else { STOPS };
        let judge = |way| {
            let mut company = Company::of(self.scene.model, way);
            // Trips that fell silent here may have stopped, with their trackers switched off.
            company.excuse_fades(vec![anchor; 2]);
            company.judge(anchor, stops)
        };
        let verdict = judge(self.way());
        if is_enough(&verdict) {
            return verdict;
        }
        // By whatever way it came, it may stop where trips from its origin do.
        let way = Way {
            fork: (self.state.origin(), 0),
            destination: None,
            was_under_way: false,
            ..self.way()
        };
        let alike = judge(way);
        // Falling in with other trips does not make it less odd to stop where nobody does.
        let is_astray = (self.state.is(note::ASTRAY) || is_among_stranded)
            && !verdict.is_known
            && alike.bits > verdict.bits;
        if is_astray || alike.guide.is_some() && alike.bits < verdict.bits {
            alike
        } else {
            verdict
        }
    }
}
