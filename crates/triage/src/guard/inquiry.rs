//! The guard's questions about the past. They take the archive, so a slice asks only a few.

use std::cmp::Reverse;

use convoy_core::evidence::{Ask, Evidence};
use convoy_core::{Fix, Millis, Point, Vehicle};

use super::LOOK_BACK_MS;
use super::lonely::Doubt;
use super::rule::Finding::Broken;
use super::rule::Rule;
use crate::last_leg;
use crate::machine::Round;
use crate::state::State;

/// The rest wait for a later slice.
pub const INQUIRIES_MAX: usize = 16;
/// So many vehicles that are dark when their guard begins are looked for in a slice, the latest
/// first. The rest wait for as long as they can be found.
const LOOK_BACKS_MAX: usize = 16;
/// So many trackers that repeat a position are examined in a slice, from so long before.
const REPEATERS_MAX: usize = 256;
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
    /// Where some vehicles were last, hours ago.
    Sleepers,
}

impl Round {
    pub(super) fn inquire_into_repeats(&mut self) {
        let mut all = std::mem::take(&mut self.patrol.repeaters);
        all.sort();
        let latest = all.split_off(all.len().saturating_sub(REPEATERS_MAX));
        let Some((first_ms, _)) = latest.first() else { return };
        let times_ms =
            (first_ms - BEFORE_REPEATS_MS).max(self.end_ms() - LOOK_BACK_MS)..self.end_ms();
        let vehicles = latest.into_iter().map(|it| it.1).collect();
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
        let tracks = &evidence.tracks;
        let track_of = |vehicle| tracks.get(vehicle).map_or(&[][..], |it| it);
        match inquiry {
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
            Inquiry::Sleepers => self.take_sleepers(round, ask, evidence),
            Inquiry::Repeats => {
                ask.vehicles.iter().for_each(|it| self.take_repeats(round, it, track_of(it)))
            }
        }
    }

    fn take_repeats(&mut self, round: &mut Round, vehicle: &Vehicle, track: &[Fix]) {
        let Some(guard) = self.guards.edit(vehicle) else { return };
        let is_frozen = last_leg::is_frozen(track);
        guard.trace.repeats.iter_mut().for_each(|it| it.1 = Some(is_frozen));
        if let Some(Broken(fix, words)) = track.last().and_then(|it| guard.trace.frozen(it)) {
            round.raise_once((vehicle.clone(), Rule::Frozen, fix, words));
        }
    }

    /// Asks for the past of some vehicles that have not been heard since their guard began.
    pub fn ask_for_last_fixes(&self, round: &Round) -> Ask {
        let mut unheard =
            Vec::from_iter(round.patrol.unheard.iter().map(|(since, id)| (Reverse(since), id)));
        unheard.sort();
        let vehicles = unheard.iter().take(LOOK_BACKS_MAX).map(|it| it.1.clone()).collect();
        let times_ms = round.end_ms() - LOOK_BACK_MS..round.end_ms();
        Ask { slice: round.slice, times_ms, vehicles, ..Ask::default() }
    }

    /// If the hour's read was given up, those with too few fixes in its later part stay due.
    pub fn take_last_fixes(&mut self, ask: &Ask, evidence: &Evidence) {
        let is_known = |it: &&Vehicle| evidence.tracks.get(*it).is_some_and(|it| it.len() > 1);
        for vehicle in ask.vehicles.iter().filter(|it| !evidence.is_given_up || is_known(it)) {
            let Some(guard) = self.guards.edit(vehicle) else { continue };
            guard.unheard_since = None;
            guard.contact.lost_ms = evidence.lost_ms.get(vehicle).copied();
            if let Some(track) = evidence.tracks.get(vehicle) {
                guard.has_past |= track.len() > 1;
                guard.contact.last.clear();
                guard.contact.remember(track, None);
            }
            if !guard.has_past {
                guard.unsought_ms = Some(super::asleep::next_hour_ms(ask.times_ms.start));
            }
        }
    }
}
