//! The guard's questions about the past. They take the archive, so a slice asks only a few.

use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{Fix, Millis, Point, Vehicle};

use super::LOOK_BACK_MS;
use super::accuracy::Leaving;
use super::lonely::Doubt;
use super::rule::Finding::Broken;
use super::rule::Rule;
use crate::last_leg;
use crate::machine::Round;
use crate::state::State;

/// So many are asked of departures, and as many of company. The rest wait for a later slice.
pub const INQUIRIES_MAX: usize = 16;
/// The tracks of trackers that repeat a position are read up to this length in all, in a slice. Every ordinary stop
/// of such a tracker needs three minutes of it, once.
const REPEATS_MS_MAX: Millis = 256 * LOOK_BACK_MS;
/// Each is read from so long before its first repeat.
const BEFORE_REPEATS_MS: Millis = 100_000;

pub enum Inquiry {
    /// A followed vehicle, where it is, where it set off, and a follower that may have set off with it.
    Departure { vehicle: Vehicle, place: Point, departure: Fix, follower: Vehicle },
    /// The ways of some vehicles and of those that may follow them.
    Ways(Vec<Vehicle>),
    /// Doubts of vehicles that came to their places at about one time.
    Company(Vec<Doubt>),
    /// How some trackers came to repeat a position.
    Repeats,
    /// How accurate the fixes are of some that seem to have left their secure zones or corridors.
    Exits(Vec<Leaving>),
}

impl Round {
    pub(super) fn inquire_into_repeats(&mut self) {
        let mut all = std::mem::take(&mut self.patrol.repeaters);
        // The latest need the shortest read, and one old one must not lengthen all of theirs.
        all.sort_by(|a, b| b.cmp(a));
        let span_ms =
            |first_ms: Millis| (self.end_ms() - first_ms + BEFORE_REPEATS_MS).min(LOOK_BACK_MS);
        let fitting =
            (1..).zip(&all).take_while(|(count, it)| count * span_ms(it.0) <= REPEATS_MS_MAX);
        all.truncate(fitting.count());
        let Some((first_ms, _)) = all.last() else { return };
        let times_ms = self.end_ms() - span_ms(*first_ms)..self.end_ms();
        let vehicles = all.into_iter().map(|it| it.1).collect();
        let ask =
            Ask { slice: self.slice, times_ms, vehicles, with_speeds: true, ..Ask::default() };
        self.patrol.inquiries.push((Inquiry::Repeats, ask));
    }
}

impl State {
    pub fn take_answer(
        &mut self,
        round: &mut Round,
        inquiry: Inquiry,
        ask: &Ask,
        evidence: &Evidence,
    ) {
        let tracks = &evidence.all_tracks();
        let track_of = |vehicle| tracks.get(vehicle).map_or(&[][..], |it| it);
        match inquiry {
            Inquiry::Exits(all) => round.take_exits(all, tracks),
            // A later slice asks again.
            _ if evidence.is_given_up => {}
            Inquiry::Departure { vehicle, place, departure, ref follower } => {
                self.take_departure(
                    round,
                    (&vehicle, place),
                    departure,
                    (follower, track_of(follower)),
                );
                self.judge_tail(round, vehicle, place);
            }
            Inquiry::Ways(vehicles) => {
                vehicles.into_iter().for_each(|it| self.take_ways(round, it, tracks))
            }
            Inquiry::Company(doubts) => {
                doubts.into_iter().for_each(|it| self.take_company(round, it, tracks))
            }
            Inquiry::Repeats => {
                ask.vehicles.iter().for_each(|it| self.take_repeats(round, it, track_of(it)))
            }
        }
    }

    fn take_repeats(&mut self, round: &mut Round, vehicle: &Vehicle, track: &[Fix]) {
        let Some(guard) = self.guards.edit_shared(vehicle) else { return };
        let is_frozen = last_leg::is_frozen(track);
        guard.trace.repeats.iter_mut().for_each(|it| it.1 = Some(is_frozen));
        if let Some(Broken(fix, words)) = track.last().and_then(|it| guard.trace.frozen(it)) {
            round.raise_once((vehicle.clone(), Rule::Frozen, fix, words));
        }
    }
}
