//! Could a road that is on none of the vehicle's routes be a usual one that history has missed?
//!
//! A dozen trips to a customer often miss one of its usual roads, and miss a distant customer
//! altogether. But a vehicle that is going somewhere keeps getting further from where it has been.
//! So while history is thin, a new way is news only once the vehicle turns back, or halts. Where
//! vehicles stop anywhere, a pair of places means nothing, and this does not apply. Nor does it to a
//! declared trip, which dispatch has asked to have held to its routes.

use super::Look;
use super::candidates::Candidate;
use super::path::CORRIDOR_M;
use crate::line::{self, Spot, Window};
use crate::model::{Place, Route};
use crate::trips::state::flag;

/// Twenty trips, less what ageing takes, miss a road with a fifth of the traffic once in 87 times.
const KNOWN_TRIPS: f32 = 19.4;
/// History is thin where this share of the trips that came went on to places with fewer, unless so
/// many came in all.
const THIN_SHARE: f32 = 0.1;
const AMPLE_TRIPS: f32 = 200.0;
/// Nor is it thin where so many trips have left a place, and none for a stop with fewer than so many.
const SETTLED_DEPARTURES: f32 = 29.0;
const SETTLED_TRIPS: f32 = 11.5;
/// Among fewer trips to a place than this, a road that only one took may still be a usual one.
const SURE_TRIPS: f32 = 40.0;
/// A way that is so many times as long as the shortest was a detour itself.
const ROUNDABOUT: f32 = 1.25;
/// A vehicle has turned back once it has come this much nearer to where it has been.
const BACK_M: f32 = 300.0;
/// A suspect left its routes where history was thin. Only a parked vehicle has another use for the bit.
pub(super) const UNTRIED: u16 = flag::RESTED;

fn length_m(route: &Route) -> f32 {
    route.line.end().along_m
}

/// Whether a route leads to a stop that fewer than so many trips have gone to. Where trackers only
/// fell silent, a route may be any piece of a loop.
fn is_rare(route: &Route, trips: f32) -> bool {
    route.has_stays && route.pair_trips < trips
}

fn is_thin(origin: &Place, candidates: &[Candidate]) -> bool {
    if origin.departures >= SETTLED_DEPARTURES
        && !origin.routes.iter().any(|route| is_rare(route, SETTLED_TRIPS))
    {
        return false;
    }
    let routes = || candidates.iter().map(|candidate| candidate.route);
    let all: f32 = routes().map(|route| route.trips).sum();
    let rare = routes().filter(|route| is_rare(route, KNOWN_TRIPS)).map(|route| route.trips);
    all < AMPLE_TRIPS && rare.sum::<f32>() >= THIN_SHARE * all
}

impl Look<'_> {
    /// Whether a suspect has the benefit of the doubt, so far. History that grows while it is away
    /// does not take that from it.
    pub(super) fn may_be_on_usual_road(
        &mut self,
        origin: &Place,
        candidates: &[Candidate],
    ) -> bool {
        if self.destination.is_some() || self.shares_roads(origin) {
            return false;
        }
        let is_untried = self.state.has(UNTRIED) || is_thin(origin, candidates);
        self.state.set(UNTRIED, is_untried);
        if self.has_turned_back(origin) {
            self.has_precedent(origin, KNOWN_TRIPS)
        } else {
            is_untried || self.has_precedent(origin, SURE_TRIPS)
        }
    }

    /// Whether any trip has driven where it is, on a fairly direct way to or from a place that fewer
    /// than so many have gone to.
    fn has_precedent(&self, origin: &Place, trips: f32) -> bool {
        let [first, .., last] = self.fixes_since_last_look() else { return false };
        origin.routes.iter().filter(|out| is_rare(out, trips)).any(|out| {
            let pair = origin.routes.iter().filter(|other| other.ends_near(out.end));
            let longest_m = ROUNDABOUT * pair.map(length_m).fold(f32::INFINITY, f32::min);
            let vouches = |place: &Place, route: &Route| {
                let spots = [last, first].map(|fix| line::spot(place.zero, fix.point));
                let passes = |&spot| route.line.locate(spot, Window::WHOLE, CORRIDOR_M).is_some();
                length_m(route) <= longest_m && spots.iter().all(passes)
            };
            let end = line::point(origin.zero, out.end);
            vouches(origin, out)
                || self.scene.model.place_at(end, self.scene.now_ms).is_some_and(|(_, place)| {
                    let home = line::spot(place.zero, origin.point());
                    place.routes.iter().any(|back| back.ends_near(home) && vouches(place, back))
                })
        })
    }

    /// Whether, as a suspect, it has come nearer to its origin or to where it left its routes.
    fn has_turned_back(&self, origin: &Place) -> bool {
        let away_ms = i64::from(self.state.streak - 1) * i64::from(self.scene.look_s) * 1_000;
        let fixes = self.fixes();
        let since = fixes.partition_point(|fix| fix.time_ms < self.scene.now_ms - away_ms);
        let has_neared = |behind: Spot| {
            let spots = fixes[since..].iter().map(|fix| line::spot(origin.zero, fix.point));
            let mut aways_m = spots.map(|spot| line::distance_m(behind, spot));
            aways_m.next_back().is_some_and(|now_m| aways_m.any(|then_m| then_m >= now_m + BACK_M))
        };
        has_neared(origin.centre) || self.last_placed(origin).is_some_and(has_neared)
    }
}
