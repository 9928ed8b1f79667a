//! Is the vehicle on a normal way to anywhere that it may be going?
//!
//! It follows one route, its *guide*, so the usual look is one short search. When the guide stops
//! fitting, the routes that fit the path so far are those that stayed with the guide up to there,
//! which the model already knows; the busiest that fits the new position takes over. If none does,
//! the vehicle is a suspect, and at the next look it is astray: with an alert, unless too few trips
//! say otherwise, or `returns` or `closure` excuses it.

use convoy_core::Point;
use xxhash_rust::xxh3::xxh3_64;

use super::alert::{Ending, Straying};
use super::closure::Exit;
use super::streets::Street;
use super::{Look, Move};
use crate::line::{self, Pass, Spot, Window};
use crate::model::{DELIVERY_M, Place, Route};
use crate::trips::state::flag;

/// A vehicle this near a route is on it.
pub(super) const CORRIDOR_M: f32 = 130.0;
/// Routes whose distances from a move differ by less are equally near.
const TIE_M: f32 = 60.0;
/// A vehicle this far from every route that fits is astray.
pub(super) const ASTRAY_M: f32 = 330.0;
/// After so many looks on none of its origin's routes, this far is enough.
const LINGER_LOOKS: u16 = 3;
const LINGER_M: f32 = 250.0;
/// At most so many of a suspect's fixes are measured at one look.
const WITNESS_FIXES: usize = 8;
/// How far noise and reckoning can set a vehicle back on its guide.
const BEHIND_M: f32 = 100.0;
/// How far a reckoned position can have run ahead of the truth.
const OVERSHOOT_M: f32 = 900.0;
/// A vehicle that is further along a winding route than this speed allows has cut across.
const BRISK_MPS: f32 = 30.0;
/// A route that left the guide no further back than this still fits.
const FORK_SLACK_M: f32 = 600.0;
/// The fewest trips that must have gone on from here for a straying or a halt to be news.
pub(super) const EVIDENCE_TRIPS: f32 = 2.2;
/// The same, for crossing to another of the origin's routes.
const SWITCH_TRIPS: f32 = 7.0;
/// A way ends where so many trips did, and such a share of all that came.
const ENDING_TRIPS: f32 = 10.0;
const ENDING_SHARE: f32 = 0.95;
/// How far a route must go on to count as going on.
const ONWARD_M: f32 = 500.0;
/// So many moves in a row along a route end an episode.
const REJOIN_LOOKS: u16 = 5;

/// A move along a route.
pub(super) struct Progress<'a> {
    pub route: &'a Route,
    pub from_m: f32,
    pub to_m: f32,
    pub span_s: u16,
}

/// A route that the vehicle may be on, and the part of it that lies ahead.
struct Candidate<'a> {
    index: usize,
    route: &'a Route,
    /// Where on it the vehicle last was.
    base_m: f32,
    /// How far along it the vehicle can be by now.
    limit_m: f32,
}

impl Candidate<'_> {
    fn ahead(&self, moved_m: f32) -> Window {
        let (from_m, to_m) = (self.base_m - OVERSHOOT_M, self.limit_m);
        Window { from_m, expected_m: self.base_m + moved_m, to_m }
    }
}

fn whole(route: &Route) -> Window {
    Window { from_m: 0.0, expected_m: 0.0, to_m: route.normal_m }
}

fn distance_m(candidates: &[Candidate], spot: Spot) -> f32 {
    let off_m = |c: &Candidate| c.route.line.nearest(spot, c.ahead(0.0)).off_m;
    candidates.iter().map(off_m).fold(f32::INFINITY, f32::min)
}

/// The candidate that lies nearest to a move. Of those that are about as near, it is the busiest.
fn best_fit<'a, 'c>(
    candidates: &'c [Candidate<'a>],
    [from, to]: [Spot; 2],
    moved_m: f32,
) -> Option<(&'c Candidate<'a>, Pass)> {
    let mut best = (f32::INFINITY, None);
    for candidate in candidates {
        let line = &candidate.route.line;
        let Some(pass) = line.locate(to, candidate.ahead(moved_m), CORRIDOR_M) else {
            continue;
        };
        let before = line.locate(from, candidate.ahead(0.0), CORRIDOR_M);
        let off_m = pass.off_m + before.map_or(CORRIDOR_M, |pass| pass.off_m);
        if off_m + TIE_M < best.0 {
            best = (off_m, Some((candidate, pass)));
        }
    }
    best.1
}

/// The trips that went on from where the vehicle last was.
fn onward_trips(candidates: &[Candidate]) -> f32 {
    let onward = candidates.iter().filter(|c| c.route.normal_m >= c.base_m + ONWARD_M);
    onward.map(|c| c.route.trips).sum()
}

/// The trips that speak against leaving here: those that went on along a normal way, or else those
/// that ended here, if nearly all of many did.
fn contrary_trips(candidates: &[Candidate]) -> f32 {
    let onward = onward_trips(candidates);
    if onward >= EVIDENCE_TRIPS { onward } else { ending_trips(candidates) }
}

/// The trips that ended about where the vehicle last was, if they are many and nearly all.
fn ending_trips(candidates: &[Candidate]) -> f32 {
    let ends_here = |c: &&Candidate| c.route.line.end().along_m < c.base_m + ONWARD_M;
    let ending: f32 = candidates.iter().filter(ends_here).map(|c| c.route.trips).sum();
    let all: f32 = candidates.iter().map(|c| c.route.trips).sum();
    if ending >= ENDING_TRIPS.max(ENDING_SHARE * all) { ending } else { 0.0 }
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

    fn guide(&self, origin: &'a Place) -> Option<(usize, &'a Route)> {
        let (id, hint) = (self.state.guide, usize::from(self.state.guide_index));
        match origin.routes.get(hint) {
            Some(route) if route.id == id => Some((hint, route)),
            _ => origin.routes.iter().enumerate().find(|(_, route)| route.id == id),
        }
    }

    /// Where the vehicle last was on its guide.
    fn last_placed(&self, origin: &'a Place) -> Option<Spot> {
        self.guide(origin).map(|(_, guide)| guide.line.at(self.state.along_m()).spot)
    }

    fn set_guide(&mut self, index: usize, route: &Route, along_m: f32) {
        (self.state.guide, self.state.guide_index) = (route.id, index as u16);
        self.state.set_along_m(along_m);
    }

    /// Takes a route that does not fit the path so far.
    fn cross_to(&mut self, index: usize, route: &Route, pass: Pass) {
        self.state.set(flag::REJOINED, true);
        (self.state.streak, self.state.unplaced_s) = (0, 0);
        self.set_guide(index, route, pass.along_m);
    }

    /// The routes with a normal part, and a normal way to the declared destination if there is one.
    fn routes(&self, origin: &'a Place) -> impl Iterator<Item = (usize, &'a Route)> + use<'a> {
        let goal = self.destination.map(|to| line::spot(origin.zero, to));
        origin.routes.iter().enumerate().filter(move |(_, route)| {
            let reaches = |goal| route.line.locate(goal, whole(route), DELIVERY_M).is_some();
            route.normal_m > 0.0 && goal.is_none_or(reaches)
        })
    }

    /// The routes that fit the path so far, busiest first.
    fn candidates(&self, origin: &'a Place) -> Vec<Candidate<'a>> {
        self.routes_from_here(origin, self.state.has(flag::REJOINED))
    }

    /// The routes that pass where the vehicle last was: by any way, or by the way that it came.
    fn routes_from_here(&self, origin: &'a Place, by_any_way: bool) -> Vec<Candidate<'a>> {
        let (guide, along_m) = (self.guide(origin), self.state.along_m());
        origin.routes.iter().filter(|route| route.normal_m > 0.0).for_each(|r| r.line.prefetch());
        let exit = self.last_placed(origin);
        let candidate = |(index, route): (usize, &'a Route)| {
            let (Some((guide_index, guide)), Some(exit)) = (guide, exit) else {
                return Some(Candidate { index, route, base_m: 0.0, limit_m: route.normal_m });
            };
            let base_m = if index == guide_index {
                along_m
            } else if by_any_way {
                route.line.locate(exit, whole(route), FORK_SLACK_M + ASTRAY_M)?.along_m
            } else if guide.together_m[index] + FORK_SLACK_M >= along_m {
                let slack_m = 0.1 * along_m + OVERSHOOT_M;
                let (from_m, to_m) = (along_m - slack_m, along_m + slack_m);
                let window = Window { from_m, expected_m: along_m, to_m };
                let pass = route.line.locate(exit, window, CORRIDOR_M);
                pass.unwrap_or_else(|| route.line.nearest(exit, window)).along_m
            } else {
                return None;
            };
            let moved_m = line::distance_m(exit, line::spot(origin.zero, self.state.anchor()));
            let reach_m =
                OVERSHOOT_M + (2.0 * moved_m).max(BRISK_MPS * f32::from(self.state.unplaced_s));
            let limit_m = route.normal_m.min(base_m + reach_m);
            (base_m - OVERSHOOT_M <= limit_m).then_some(Candidate { index, route, base_m, limit_m })
        };
        let mut candidates: Vec<_> = self.routes(origin).filter_map(candidate).collect();
        candidates.sort_by(|a, b| b.route.trips.total_cmp(&a.route.trips));
        candidates
    }

    /// A suspect that has stopped is still a suspect, and its fixes may since have borne that out.
    pub(super) fn suspect_again(&mut self, at: Point) {
        if self.state.streak > 0
            && !self.state.has(flag::ASTRAY)
            && !self.is_at_declared()
            && let Some(origin) = self.origin()
        {
            let spot = line::spot(origin.zero, at);
            self.suspect(origin, &self.candidates(origin), spot, self.street(origin));
        }
    }

    /// How far off its routes two real fixes in a row have been, at most, since the last look.
    fn borne_out_m(&self, origin: &Place, candidates: &[Candidate]) -> Option<f32> {
        // By the latest fix, a short detour may be over.
        let fixes = self.fixes_since_last_look();
        let sample = fixes.iter().rev().step_by(fixes.len().div_ceil(WITNESS_FIXES).max(1));
        let offs_m: Vec<_> =
            sample.map(|fix| distance_m(candidates, line::spot(origin.zero, fix.point))).collect();
        let both_off = offs_m.windows(2).filter(|two| two[0].min(two[1]) > CORRIDOR_M);
        both_off.map(|two| two[0].max(two[1])).reduce(f32::max)
    }

    /// Whether its latest fix, which may be past the slice's end, is on none of its routes.
    fn is_off_by_now(&self, origin: &Place, candidates: &[Candidate]) -> bool {
        let spot = self.fixes().last().map(|fix| line::spot(origin.zero, fix.point));
        spot.is_some_and(|spot| distance_m(candidates, spot) > CORRIDOR_M)
    }

    /// Deals with a vehicle whose position is on none of its routes.
    fn suspect(&mut self, origin: &'a Place, candidates: &[Candidate], spot: Spot, street: Street) {
        if self.fixes().len() < 2 {
            return;
        }
        let is_uncharted = street == Street::Unknown;
        let borne_out_m = self.borne_out_m(origin, candidates).or(is_uncharted.then_some(0.0));
        if self.state.streak == 0
            && borne_out_m.is_none()
            && !self.is_off_by_now(origin, candidates)
        {
            return;
        }
        let Some(busiest) = candidates.first() else { return self.give_up() };
        let exit = Exit { origin, route: busiest.route, along_m: busiest.base_m };
        self.state.streak = self.state.streak.saturating_add(1);
        if self.state.streak == 1 {
            return self.leave_by(&exit);
        }
        let Some(off_m) = borne_out_m.map(|off_m| off_m.max(distance_m(candidates, spot))) else {
            return;
        };
        let on_other = self.busiest_at(origin, spot).filter(|_| !is_uncharted);
        let has_lingered = self.state.streak >= LINGER_LOOKS && on_other.is_none();
        if !is_uncharted && off_m < if has_lingered { LINGER_M } else { ASTRAY_M } {
            return;
        }
        let mut trips = contrary_trips(candidates);
        if trips < EVIDENCE_TRIPS
            && (is_uncharted || on_other.is_none() && self.state.has(flag::REGULAR_PAIR))
        {
            // However it came here, no trip to its destination did.
            trips = self.routes(origin).map(|(_, route)| route.trips).sum();
        }
        if trips < SWITCH_TRIPS
            && self.destination.is_none()
            && let Some((index, route, pass)) = on_other
        {
            // Too few trips have come this way to say that none goes on by that route.
            return self.cross_to(index, route, pass);
        }
        if !self.is_scorable(origin) || trips < EVIDENCE_TRIPS {
            return self.give_up();
        }
        if self.is_on_return_route(origin, self.last_placed(origin).unwrap_or(origin.centre)) {
            return;
        }
        if street == Street::Known || self.is_excused(&exit) {
            self.mark_way();
            if let Some((index, route, pass)) = on_other {
                self.cross_to(index, route, pass);
            }
            return;
        }
        self.raise_route(&Straying {
            off_m,
            routes: candidates.iter().filter(|c| c.route.is_established()).count().max(1),
            trips,
            on_another_route: on_other.is_some(),
            by_street: off_m < LINGER_M,
        });
        self.mark_way();
        self.state.set(flag::ASTRAY, true);
        (self.state.guide, self.state.streak) = (0, 0);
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

    /// Leaves the rest of the trip unscored: history has nothing to say of it.
    fn give_up(&mut self) {
        self.state.origin = 0;
        self.end_pace_alert(Ending::Unknown);
    }

    /// Watches for a vehicle that is astray to drive along any of its origin's routes again.
    fn seek_return(&mut self, origin: &'a Place, spot: Spot, step: &Move) {
        let from_m = self.state.along_m();
        let onward = self.guide(origin).and_then(|(_, guide)| {
            let window =
                Window { from_m, expected_m: from_m + step.length_m, to_m: guide.normal_m };
            guide.line.locate(spot, window, CORRIDOR_M)
        });
        if let Some(pass) = onward.filter(|pass| pass.along_m - from_m >= 0.5 * step.length_m) {
            self.state.set_along_m(pass.along_m);
            self.state.streak += 1;
            if self.state.streak == 2
                && let Some((_, guide)) = self.guide(origin)
            {
                self.warn_oncoming(&Exit { origin, route: guide, along_m: from_m });
            }
            if self.state.streak >= REJOIN_LOOKS {
                self.state.streak = 0;
                self.state.flags = self.state.flags & !flag::ASTRAY | flag::REJOINED;
                self.end_route_alert(Ending::Rejoined);
            }
            return;
        }
        (self.state.guide, self.state.streak) = (0, 1);
        if let Some((index, route, pass)) = self.busiest_at(origin, spot) {
            self.set_guide(index, route, pass.along_m);
        }
    }

    /// The busiest route that passes a spot, whether or not it fits the path so far.
    fn busiest_at(&self, origin: &'a Place, spot: Spot) -> Option<(usize, &'a Route, Pass)> {
        let passes = self.routes(origin).filter_map(|(index, route)| {
            Some((index, route, route.line.locate(spot, whole(route), CORRIDOR_M)?))
        });
        passes.max_by(|a, b| a.1.trips.total_cmp(&b.1.trips))
    }

    /// Whether the vehicle is at the end of its way: hardly any trip went on from here.
    pub(super) fn has_run_out(&self, origin: &'a Place) -> bool {
        !self.state.has(flag::ASTRAY) && ending_trips(&self.candidates(origin)) > 0.0
    }

    /// Whether trips from its origin often end where it is. Where trackers only fall silent, that
    /// may be a gap in the signal, unless it happens to many of the trips that come.
    pub(super) fn is_at_usual_end(&self, origin: &'a Place, spot: Spot) -> bool {
        origin.ends_at(spot).any(|route| {
            route.has_stays
                || self.state.has(flag::ASTRAY)
                || route.pair_trips >= onward_trips(&self.routes_from_here(origin, true))
        })
    }

    /// How many trips say that a vehicle should not stop here, if they are enough.
    pub(super) fn trips_passing(&self, origin: &'a Place) -> Option<f32> {
        let trips = if self.state.has(flag::ROUTE_ALERT) {
            origin.departures
        } else if self.state.has(flag::ASTRAY) || !self.is_scorable(origin) {
            0.0
        } else {
            onward_trips(&self.routes_from_here(origin, true))
        };
        (trips >= EVIDENCE_TRIPS).then_some(trips)
    }
}
