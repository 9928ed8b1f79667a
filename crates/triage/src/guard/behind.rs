//! The steps of a slice that raise and end tails.

use std::sync::Arc;

use convoy_core::evidence::{Ask, Evidence, Tracks};
use convoy_core::{Fix, Millis, Point, Vehicle};

use super::inquiry::{INQUIRIES_MAX, Inquiry};
use super::rule::Rule;
use super::scene::Scene;
use super::tail_limits::SUSPECTS_MAX;
use super::{Guard, LOOK_BACK_MS, tail};
use crate::machine::{Round, VIEW_MS, WATCHED_BEFORE_MS};
use crate::state::State;
use crate::{IncidentId, SilenceEnd, Subject};

/// A slice reads about this much of all vehicles' ways together, and compares no more of all pairs'.
/// The service's trucks go first, and then the likeliest tails.
const WAYS_MS_MAX: Millis = 128 * 3_600_000;
const TAIL: Subject = Subject::Guard(Rule::Tail);

/// Those on one plan with it by name are its escorts. A tenant names none for a vehicle that the service guards.
fn without_escorts(round: &Round, vehicle: &Vehicle, mut others: Vec<Vehicle>) -> Vec<Vehicle> {
    let orders = round.orders(vehicle);
    let scene = Scene::new(round, &orders, &[]);
    for team in scene.plans().filter(|it| it.is_team && !(it.is_tenants && scene.is_services())) {
        others.retain(|other| !scene.rules().plans(other).iter().any(|it| Arc::ptr_eq(it, team)));
    }
    others
}

impl State {
    fn named_by(&self, id: &IncidentId) -> Vec<Vehicle> {
        self.alerts[id].breach.as_deref().map(tail::followers_named).unwrap_or_default()
    }

    /// Those that open alerts call tails.
    pub fn followers(&self) -> impl Iterator<Item = Vehicle> {
        self.alerts.keys().filter(|it| it.subject == TAIL).flat_map(|it| self.named_by(it))
    }

    pub(super) fn followers_of(&self, round: &Round, vehicle: &Vehicle) -> Vec<Vehicle> {
        round.patrol.open(vehicle, TAIL).flat_map(|it| self.named_by(it)).collect()
    }

    /// Asks who is behind a vehicle that has turned, or sees whether its tail has left it standing.
    pub(super) fn look_behind(
        &self,
        round: &mut Round,
        (seen, evidence): (&[Fix], &Evidence),
        vehicle: &Vehicle,
        guard: &mut Guard,
    ) {
        let (end_ms, named) = (round.end_ms(), self.followers_of(round, vehicle));
        let mut track = Vec::from_iter(guard.before_turn.take());
        track.retain(|kept| seen.first().is_some_and(|it| kept.time_ms < it.time_ms));
        track.extend(seen);
        if let Some(now_ms) = tail::instant(&track, end_ms) {
            let glance = (now_ms >= end_ms - VIEW_MS)
                .then(|| guard.tail.glance(&track, now_ms, !named.is_empty()));
            round.patrol.glances.extend(glance.flatten().map(|it| (vehicle.clone(), it)));
            let needed_ms = now_ms..end_ms - WATCHED_BEFORE_MS;
            guard.before_turn = track.iter().rfind(|it| needed_ms.contains(&it.time_ms)).copied();
        }
        let parked =
            guard.contact.last.last().filter(|_| seen.is_empty() && !guard.contact.was_driving);
        if let Some(stand) = guard.trace.stand.or(parked.copied()) {
            guard.tail.release(&named, stand.point, &evidence.tracks_of(&named), end_ms);
            self.end_tails(round, vehicle, guard);
        }
        round.patrol.suspicious.extend(guard.tail.due(end_ms).map(|it| (it, vehicle.clone())));
    }

    /// Ends the alerts whose followers have all gone.
    fn end_tails(&self, round: &mut Round, vehicle: &Vehicle, guard: &Guard) {
        let Some(open) = round.patrol.open.get_mut(vehicle) else { return };
        let is_over = |id: &mut IncidentId| {
            id.subject == TAIL && !self.named_by(id).iter().any(|it| guard.tail.suspects(it))
        };
        for id in Vec::from_iter(open.extract_if(.., is_over)) {
            self.end_breach(round, &id, SilenceEnd::Kept(Rule::Tail), None);
        }
    }

    /// Takes the vehicles behind each one that has turned.
    pub fn follow_tails(&mut self, round: &mut Round, behind: Vec<Vec<(u16, Vehicle)>>) {
        for ((vehicle, glance), behind) in
            std::mem::take(&mut round.patrol.glances).into_iter().zip(behind)
        {
            let others = behind.into_iter().map(|it| it.1);
            let others =
                without_escorts(round, &vehicle, others.filter(|it| *it != vehicle).collect());
            let mut guard = Guard::clone(&self.guards[&vehicle]);
            guard.tail.take(glance, &others, guard.trace.departure);
            self.end_tails(round, &vehicle, &guard);
            self.guards.put(vehicle.clone(), guard.into());
            self.inquire_into_departure(round, &vehicle, glance.0.place);
            self.judge_tail(round, vehicle, glance.0.place);
        }
        self.limit_suspects(round, SUSPECTS_MAX);
        self.inquire_into_ways(round);
    }

    /// One question serves them all, since the archive keeps many vehicles in a block.
    fn inquire_into_ways(&self, round: &mut Round) {
        let (mut due, end_ms) = (std::mem::take(&mut round.patrol.suspicious), round.end_ms());
        due.sort_by_cached_key(|it| (round.is_services(&it.1), it.clone()));
        let mut ask = Ask { slice: round.slice, times_ms: end_ms..end_ms, ..Ask::default() };
        let (mut leaders, mut compared_ms) = (Vec::new(), 0);
        for (_, vehicle) in due.into_iter().rev() {
            let read_ms = (end_ms - ask.times_ms.start) * ask.vehicles.len() as Millis;
            if read_ms.max(compared_ms) >= WAYS_MS_MAX {
                break;
            }
            for (suspect, from_ms) in self.guards[&vehicle].tail.in_doubt(end_ms) {
                ask.times_ms.start = from_ms.clamp(end_ms - LOOK_BACK_MS, ask.times_ms.start);
                compared_ms += (end_ms - from_ms).min(LOOK_BACK_MS);
                ask.vehicles.extend([suspect.clone(), vehicle.clone()]);
            }
            leaders.push(vehicle);
        }
        round.patrol.inquiries.extend((!ask.is_empty()).then_some((Inquiry::Ways(leaders), ask)));
    }

    pub(super) fn take_ways(&mut self, round: &mut Round, vehicle: Vehicle, tracks: &Tracks) {
        let Some(guard) = self.guards.edit_shared(&vehicle) else { return };
        let own = tracks.get(&vehicle).map_or(&[][..], |it| it);
        guard.tail.compare(own, tracks, round.end_ms());
        if let Some(last) = own.last() {
            self.inquire_into_departure(round, &vehicle, last.point);
            self.judge_tail(round, vehicle, last.point);
        }
    }

    /// Those for which this slice has no room wait for the next turn.
    fn inquire_into_departure(&self, round: &mut Round, vehicle: &Vehicle, place: Point) {
        let room = INQUIRIES_MAX.saturating_sub(round.patrol.inquiries.len());
        for (follower, departure) in self.guards[vehicle].tail.unexamined().take(room) {
            let (times_ms, vehicles) = (tail::before(&departure), [follower.clone()].into());
            let ask = Ask { slice: round.slice, times_ms, vehicles, ..Ask::default() };
            let (vehicle, follower) = (vehicle.clone(), follower.clone());
            let inquiry = Inquiry::Departure { vehicle, place, departure, follower };
            round.patrol.inquiries.push((inquiry, ask));
        }
    }

    /// Takes a follower's fixes from before a vehicle set off.
    pub(super) fn take_departure(
        &mut self,
        round: &mut Round,
        (vehicle, place): (&Vehicle, Point),
        departure: Fix,
        (follower, track): (&Vehicle, &[Fix]),
    ) {
        let bay = tail::parked_near(track, departure.point);
        let was_parked = bay.is_some_and(|it| self.is_known_place(round, it, follower));
        if let Some(guard) = self.guards.edit_shared(vehicle) {
            guard.tail.examine(follower, departure, was_parked);
        }
        self.inquire_into_departure(round, vehicle, place);
    }

    pub(super) fn judge_tail(&self, round: &mut Round, vehicle: Vehicle, place: Point) {
        let named = self.followers_of(round, &vehicle);
        if let Some((since_ms, words)) = self.guards[&vehicle].tail.finding(&named) {
            super::raise(round, (vehicle, Rule::Tail, Fix::new(since_ms, place), words));
        }
    }
}
