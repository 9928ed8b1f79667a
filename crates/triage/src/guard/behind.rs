//! The steps of a slice that raise and end tails.

use std::sync::Arc;

use convoy_core::evidence::{Ask, Tracks};
use convoy_core::{Fix, Point, Vehicle};

use super::inquiry::{INQUIRIES_MAX, Inquiry};
use super::rule::Finding::{Broken, Kept};
use super::rule::Rule;
use super::{Guard, tail};
use crate::Subject;
use crate::machine::{Round, VIEW_MS, WATCHED_BEFORE_MS};
use crate::state::State;

impl State {
    /// Those that open alerts call tails.
    pub fn followers(&self) -> impl Iterator<Item = Vehicle> {
        let followed = self.alerts.keys().filter(|it| it.subject == Subject::Guard(Rule::Tail));
        followed
            .filter_map(|it| self.guards.get(&it.vehicle))
            .flat_map(|it| it.tail.followers().cloned())
    }

    /// Asks who is behind a vehicle that has turned, or sees whether its tail has left it standing.
    pub(super) fn look_behind(
        &self,
        round: &mut Round,
        (seen, tracks): (&[Fix], &Tracks),
        vehicle: &Vehicle,
        guard: &mut Guard,
    ) {
        let end_ms = round.end_ms();
        let mut track = Vec::from_iter(guard.before_turn.take());
        track.retain(|kept| seen.first().is_some_and(|it| kept.time_ms < it.time_ms));
        track.extend(seen);
        if let Some(now_ms) = tail::instant(&track, end_ms) {
            let glance = (now_ms >= end_ms - VIEW_MS).then(|| guard.tail.glance(&track, now_ms));
            round.patrol.glances.extend(glance.flatten().map(|it| (vehicle.clone(), it)));
            let needed_ms = now_ms..end_ms - WATCHED_BEFORE_MS;
            guard.before_turn = track.iter().rfind(|it| needed_ms.contains(&it.time_ms)).copied();
        }
        let parked =
            guard.contact.last.last().filter(|_| seen.is_empty() && !guard.contact.was_driving);
        if let Some(stand) = guard.trace.stand.or(parked.copied())
            && guard.tail.release(stand.point, tracks, end_ms)
            && let Some(Kept) = guard.tail.finding(stand.point)
        {
            self.clear(round, vehicle, Rule::Tail, None);
        }
    }

    /// Takes the vehicles behind each one that has turned. Those on one plan by name are its escorts.
    pub fn follow_tails(&mut self, round: &mut Round, behind: Vec<Vec<Vehicle>>) {
        let (plans, now_ms) = (round.rules.plans(), round.end_ms());
        let teams = |it: &Vehicle| {
            plans
                .get(it)
                .into_iter()
                .flatten()
                .filter(|it| it.is_team && it.span_ms.contains(&now_ms))
        };
        for ((vehicle, glance), mut behind) in
            std::mem::take(&mut round.patrol.glances).into_iter().zip(behind)
        {
            behind
                .retain(|other| !teams(other).any(|a| teams(&vehicle).any(|b| Arc::ptr_eq(a, b))));
            let mut guard = self.guards[&vehicle].clone();
            guard.tail.take(glance, &behind, guard.trace.departure);
            // The rest wait for their next turn.
            let (place, room) = (glance.0.place, INQUIRIES_MAX - round.patrol.inquiries.len());
            for (follower, departure) in guard.tail.unexamined().take(room) {
                let (times_ms, vehicles) = (tail::before(&departure), [follower.clone()].into());
                let ask = Ask { slice: round.slice, times_ms, vehicles, ..Ask::default() };
                let (vehicle, follower) = (vehicle.clone(), follower.clone());
                round
                    .patrol
                    .inquiries
                    .push((Inquiry::Departure { vehicle, place, departure, follower }, ask));
            }
            self.guards.put(vehicle.clone(), guard);
            self.judge_tail(round, vehicle, place);
        }
    }

    /// Takes a follower's fixes from before a vehicle set off.
    pub(super) fn take_departure(
        &mut self,
        round: &Round,
        vehicle: &Vehicle,
        departure: Fix,
        (follower, track): (&Vehicle, &[Fix]),
    ) {
        let bay = tail::parked_near(track, departure.point);
        let was_parked = bay.is_some_and(|it| self.is_known_place(round, it, follower));
        if let Some(guard) = self.guards.edit(vehicle) {
            guard.tail.examine(follower, track, was_parked);
        }
    }

    pub(super) fn judge_tail(&self, round: &mut Round, vehicle: Vehicle, place: Point) {
        match self.guards[&vehicle].tail.finding(place) {
            Some(Broken(fix, words)) => round.raise_once((vehicle, Rule::Tail, fix, words)),
            Some(Kept) => self.clear(round, &vehicle, Rule::Tail, None),
            _ => {}
        }
    }
}
