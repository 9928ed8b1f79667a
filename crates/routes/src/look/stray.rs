//! Is a vehicle that is on none of its routes to be reported, and has it come back?
//!
//! It is a suspect, and at the next look it is astray: with an alert, unless too few trips say
//! otherwise, or `returns`, `young`, `streets` or `closure` excuses it.

use convoy_core::Point;

use super::alert::{Ending, Straying};
use super::candidates::{Candidate, EVIDENCE_TRIPS, contrary_trips, distance_m};
use super::closure::Exit;
use super::path::{ASTRAY_M, CORRIDOR_M};
use super::streets::Street;
use super::young::UNTRIED;
use super::{Look, Move};
use crate::line::{self, Pass, Spot, Window};
use crate::model::{Place, Route};
use crate::trips::state::flag;

/// After so many looks on none of its origin's routes, this far is enough.
const LINGER_LOOKS: u16 = 3;
const LINGER_M: f32 = 250.0;
/// At most so many of a suspect's fixes are measured at one look.
const WITNESS_FIXES: usize = 8;
/// The same, for crossing to another of the origin's routes.
const SWITCH_TRIPS: f32 = 7.0;
/// So many moves in a row along a route end an episode.
const REJOIN_LOOKS: u16 = 5;

impl<'a> Look<'a> {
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
    pub(super) fn is_off_by_now(&self, origin: &Place, candidates: &[Candidate]) -> bool {
        let spot = self.fixes().last().map(|fix| line::spot(origin.zero, fix.point));
        spot.is_some_and(|spot| distance_m(candidates, spot) > CORRIDOR_M)
    }

    /// Deals with a vehicle whose position is on none of its routes.
    pub(super) fn suspect(
        &mut self,
        origin: &'a Place,
        candidates: &[Candidate],
        spot: Spot,
        street: Street,
    ) {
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
            self.state.set(UNTRIED, false);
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
        if !self.may_be_on_usual_road(origin, candidates) {
            if street != Street::Known && !self.is_excused(&exit) {
                return self.report_straying(&Straying {
                    off_m,
                    routes: candidates.iter().filter(|c| c.route.is_established()).count().max(1),
                    trips,
                    on_another_route: on_other.is_some(),
                    by_street: off_m < LINGER_M,
                });
            }
            self.mark_way();
        }
        if let Some((index, route, pass)) = on_other {
            self.cross_to(index, route, pass);
        }
    }

    fn report_straying(&mut self, straying: &Straying) {
        self.raise_route(straying);
        self.mark_way();
        self.state.set(flag::ASTRAY, true);
        (self.state.guide, self.state.streak) = (0, 0);
    }

    /// Takes a route that does not fit the path so far.
    fn cross_to(&mut self, index: usize, route: &Route, pass: Pass) {
        self.state.set(flag::REJOINED, true);
        (self.state.streak, self.state.unplaced_s) = (0, 0);
        self.set_guide(index, route, pass.along_m);
    }

    /// Leaves the rest of the trip unscored: history has nothing to say of it.
    fn give_up(&mut self) {
        self.state.origin = 0;
        self.end_pace_alert(Ending::Unknown);
    }

    /// Watches for a vehicle that is astray to drive along any of its origin's routes again.
    pub(super) fn seek_return(&mut self, origin: &'a Place, spot: Spot, step: &Move) {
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
}
