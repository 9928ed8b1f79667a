//! Which of its origin's routes may the vehicle be on, and what did their trips do here?
//!
//! The routes that fit the path so far are those that stayed with the guide up to where the vehicle
//! last was on it, which the model already knows.

use super::Look;
use super::path::{ASTRAY_M, CORRIDOR_M};
use crate::line::{self, Pass, Spot, Window};
use crate::model::{DELIVERY_M, Place, Route};
use crate::trips::state::flag;

/// Routes whose distances from a move differ by less are equally near.
const TIE_M: f32 = 60.0;
/// How far a reckoned position can have run ahead of the truth.
const OVERSHOOT_M: f32 = 900.0;
/// A vehicle that is further along a winding route than this speed allows has cut across.
const BRISK_MPS: f32 = 30.0;
/// A route that left the guide no further back than this still fits.
const FORK_SLACK_M: f32 = 600.0;
/// The fewest trips that must have gone on from here for a straying or a halt to be news.
pub(super) const EVIDENCE_TRIPS: f32 = 2.2;
/// A way ends where so many trips did, and such a share of all that came.
const ENDING_TRIPS: f32 = 10.0;
const ENDING_SHARE: f32 = 0.95;
/// How far a route must go on to count as going on.
const ONWARD_M: f32 = 500.0;
/// A stop this near the origin is just outside its gate.
const NEXT_DOOR_M: f32 = 450.0;

/// A route that the vehicle may be on, and the part of it that lies ahead.
pub(super) struct Candidate<'a> {
    pub index: usize,
    pub route: &'a Route,
    /// Where on it the vehicle last was.
    pub base_m: f32,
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

pub(super) fn distance_m(candidates: &[Candidate], spot: Spot) -> f32 {
    let off_m = |c: &Candidate| c.route.line.nearest(spot, c.ahead(0.0)).off_m;
    candidates.iter().map(off_m).fold(f32::INFINITY, f32::min)
}

/// The candidate that lies nearest to a move. Of those that are about as near, it is the busiest.
pub(super) fn best_fit<'a, 'c>(
    candidates: &'c [Candidate<'a>],
    [from, to]: [Spot; 2],
    moved_m: f32,
) -> Option<(&'c Candidate<'a>, Pass)> {
    let mut best = (f32::INFINITY, None);
    for candidate in candidates {
        if best.0 <= TIE_M {
            break;
        }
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
pub(super) fn contrary_trips(candidates: &[Candidate]) -> f32 {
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
    /// The routes with a normal part, and a normal way to the declared destination if there is one.
    pub(super) fn routes(
        &self,
        origin: &'a Place,
    ) -> impl Iterator<Item = (usize, &'a Route)> + use<'a> {
        let goal = self.destination.map(|to| line::spot(origin.zero, to));
        origin.routes.iter().enumerate().filter(move |(_, route)| {
            let reaches = |goal| route.line.locate(goal, whole(route), DELIVERY_M).is_some();
            route.normal_m > 0.0 && goal.is_none_or(reaches)
        })
    }

    /// The routes that fit the path so far, busiest first.
    pub(super) fn candidates(&self, origin: &'a Place) -> Vec<Candidate<'a>> {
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

    /// The busiest route that passes a spot, whether or not it fits the path so far.
    pub(super) fn busiest_at(
        &self,
        origin: &'a Place,
        spot: Spot,
    ) -> Option<(usize, &'a Route, Pass)> {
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

    /// Whether it stands so near its origin that no trip to here is ever learned, however usual.
    fn is_next_door(&self, origin: &Place) -> bool {
        let spot = line::spot(origin.zero, self.state.anchor());
        origin.has_stays
            && !self.shares_roads(origin)
            && line::is_within(spot, origin.centre, NEXT_DOOR_M)
    }

    /// How many trips say that a vehicle should not stop here, if they are enough.
    pub(super) fn trips_passing(&self, origin: &'a Place) -> Option<f32> {
        let trips = if self.state.has(flag::ROUTE_ALERT) {
            origin.departures
        } else if self.state.has(flag::ASTRAY)
            || !self.is_scorable(origin)
            || self.is_next_door(origin)
        {
            0.0
        } else {
            onward_trips(&self.routes_from_here(origin, true))
        };
        (trips >= EVIDENCE_TRIPS).then_some(trips)
    }
}
