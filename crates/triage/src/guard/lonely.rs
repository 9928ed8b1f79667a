//! Whether the place is lonely at which a vehicle without a limit stands or has gone dark.
//!
//! What counts is the place as the vehicle found it. Those that come with it or after it may be the
//! thieves, so they are no company, and what they teach of the place does not count for this stay.
//! But some truck is the first at every customer, so a place that turns out busy allows twice the stop.

use std::collections::BTreeSet;
use std::ops::Range;

use convoy_core::evidence::{AROUND_M, Ask, CRAWLING_KMH_MAX, Course, Tracks, place_at, stands_at};
use convoy_core::{Fix, Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};

use super::calls::{CALL_MS, digest};
use super::inquiry::{INQUIRIES_MAX, Inquiry};
use super::rule::Rule;
use super::track::{RESTS_KMH_MAX, STOP_MS_DEFAULT};
use super::{Breach, Guard, LOOK_BACK_MS};
use crate::machine::Round;
use crate::standing::COMPANY_MIN;
use crate::state::State;

/// So long after an arrival, no call has been confirmed that began later.
const FOUND_MS: Millis = CALL_MS - 60_000;
/// The others' fixes of this long before an arrival are looked at: two of any tracker.
const BEFORE_MS: Millis = 70_000;
/// More vehicles than this that crawl along together are a jam.
const GANG_MAX: usize = 15;
/// The most doubts whose places are looked at in a slice.
const DOUBTS_MAX: usize = 1_000;
/// An inquiry takes further doubts while it stays within so many vehicles and so long a time.
const ASKED_MAX: usize = 128;
const ASKED_MS_MAX: Millis = 2 * BEFORE_MS;

/// What is raised unless those around it were there first.
pub struct Doubt {
    breach: Breach,
    /// The vehicle and those around it.
    vehicles: BTreeSet<Vehicle>,
    /// Just before it came.
    times_ms: Range<Millis>,
}

impl Doubt {
    /// Its part of an inquiry's answer.
    fn tracks(&self, all: &Tracks) -> Tracks {
        let part = |vehicle: &Vehicle| {
            let fixes = all.get(vehicle)?.iter().filter(|it| self.times_ms.contains(&it.time_ms));
            Some((vehicle.clone(), fixes.copied().collect()))
        };
        self.vehicles.iter().filter_map(part).collect()
    }
}

impl Round {
    /// If there are too many, they take turns, so that those which last cannot shut out the rest.
    pub(super) fn choose_doubts(&mut self) {
        let doubts = &mut self.patrol.doubts;
        if doubts.len() > DOUBTS_MAX {
            let first = (self.slice * DOUBTS_MAX as i64).rem_euclid(doubts.len() as i64);
            doubts.rotate_left(first as usize);
            doubts.truncate(DOUBTS_MAX);
        }
        // The first get the room for inquiries, which no tenant's trucks may take from the service's.
        let mut doubts = std::mem::take(doubts);
        doubts.sort_by_cached_key(|it| !self.is_services(&it.0));
        self.patrol.doubts = doubts;
    }

    /// A doubt for which this slice has no room comes up again in the next.
    fn inquire_into_company(&mut self, doubt: Doubt) {
        let Range { start, end } = doubt.times_ms;
        for (inquiry, ask) in &mut self.patrol.inquiries {
            let times_ms = start.min(ask.times_ms.start)..end.max(ask.times_ms.end);
            if let Inquiry::Company(doubts) = inquiry
                && times_ms.end - times_ms.start <= ASKED_MS_MAX
                && ask.vehicles.len() + doubt.vehicles.difference(&ask.vehicles).count()
                    <= ASKED_MAX
            {
                ask.times_ms = times_ms;
                ask.vehicles.extend(doubt.vehicles.iter().cloned());
                return doubts.push(doubt);
            }
        }
        let others = self.patrol.inquiries.iter().filter(|it| matches!(it.0, Inquiry::Company(_)));
        if others.count() < INQUIRIES_MAX {
            let (times_ms, vehicles) = (start..end, doubt.vehicles.clone());
            let ask = Ask { slice: self.slice, times_ms, vehicles, ..Ask::default() };
            self.patrol.inquiries.push((Inquiry::Company(vec![doubt]), ask));
        }
    }
}

/// Where a vehicle has stood or been dark for some minutes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    arrival: Fix,
    /// Whether vehicles had been known to stand there.
    was_usual: bool,
    /// If not, the few that had called there.
    callers: BTreeSet<u16>,
    is_busy: bool,
    /// Whether enough stood there, once that has been looked up.
    had_company: Option<bool>,
    /// When company last excused its stop, and the last fix before a darkness that company has excused.
    excused_ms: Option<Millis>,
    parked_ms: Option<Millis>,
}

impl Site {
    /// That of a vehicle which has gone dark among parked ones.
    pub fn parked(arrival: Fix, last: Fix) -> Self {
        let (had_company, parked_ms) = (Some(true), Some(last.time_ms));
        Self { arrival, had_company, parked_ms, ..Self::default() }
    }

    fn defers(&self, (_, rule, since, _): &Breach, now_ms: Millis) -> bool {
        self.is_busy && *rule == Rule::Stop && now_ms - since.time_ms <= 2 * STOP_MS_DEFAULT
    }

    /// Takes those that have called by now, and those that are there. It is busy if they would make a
    /// gathering with the vehicle, which has its own alert, or if one of three was there before and has gone.
    fn note_traffic(&mut self, round: &Round, callers: BTreeSet<u16>, present: &[Vehicle]) {
        let present = BTreeSet::from_iter(present.iter().map(digest));
        let count = callers.union(&present).count() as u32;
        self.is_busy = count >= COMPANY_MIN
            && (count + 1 >= round.settings.group_size || !self.callers.is_subset(&present));
    }

    fn excuses(&self, (_, rule, fix, _): &Breach, now_ms: Millis) -> bool {
        match rule {
            Rule::Stop => self.excused_ms.is_some_and(|it| now_ms - it < STOP_MS_DEFAULT),
            _ => self.parked_ms == Some(fix.time_ms),
        }
    }
}

impl Guard {
    /// Where it stays, and when it was last not yet there. If nobody saw it come, the others get time to report.
    pub(super) fn arrival(&self) -> Option<Fix> {
        let stand = self.trace.stand.map(|it| (it, self.trace.unseen_ms));
        let (first, unseen_ms) = stand.or(self.contact.last.last().map(|it| (*it, 0)))?;
        let sooner_ms = if self.trace.has_driven { unseen_ms } else { -BEFORE_MS };
        Some(Fix::new(first.time_ms - sooner_ms, first.point))
    }
}

impl State {
    /// If zones hold a place, whether all are without risk.
    fn is_zoned(&self, round: &Round, place: Point) -> Option<bool> {
        let rules = round.rules.at(round.end_ms());
        let zones = rules.zones_of(place);
        let is_of_risk = |zone| rules.weights().risk_zones.contains(zone);
        (!zones.is_empty()).then(|| !zones.iter().any(is_of_risk))
    }

    fn is_usual(&self, round: &Round, place: Point, vehicle: &Vehicle) -> bool {
        self.places.is_usual(place, round.end_ms())
            || (self.calls.others(place, vehicle, round.end_ms()).len() >= COMPANY_MIN as usize
                && self.is_zoned(round, place) != Some(false))
    }

    pub(super) fn is_known_place(&self, round: &Round, place: Point, vehicle: &Vehicle) -> bool {
        self.is_usual(round, place, vehicle) || self.is_zoned(round, place) == Some(true)
    }

    /// Notes what is known of a vehicle's place, before its stay there can change that.
    pub(super) fn survey(&self, round: &Round, vehicle: &Vehicle, guard: &mut Guard) {
        let arrival = guard.arrival();
        guard.site.take_if(|it| Some(it.arrival) != arrival);
        let due_ms = round.end_ms() - FOUND_MS + if guard.trace.has_driven { 0 } else { BEFORE_MS };
        if let Some(arrival) = arrival.filter(|it| it.time_ms <= due_ms && guard.site.is_none()) {
            let was_usual = self.is_usual(round, arrival.point, vehicle);
            let mut callers = self.calls.others(arrival.point, vehicle, round.end_ms());
            callers.retain(|_| !was_usual);
            guard.site = Some(Site { arrival, was_usual, callers, ..Site::default() });
        }
    }

    /// Takes a breach that holds only in a lonely place. Company ends only an alert that a limit had raised.
    pub(super) fn doubt(&self, round: &mut Round, breach: Breach, guard: &Guard) {
        let ((vehicle, rule, fix, _), Some(site)) = (&breach, &guard.site) else { return };
        if site.was_usual
            || site.excuses(&breach, round.end_ms())
            || self.is_zoned(round, fix.point) == Some(true)
        {
            self.clear(round, vehicle, *rule, Some(fix));
        } else if !site.defers(&breach, round.end_ms())
            && (guard.limited.contains(rule) || !round.patrol.is_told(vehicle, *rule))
        {
            round.patrol.doubts.push(breach);
        }
    }

    /// Takes the vehicles that stand or crawl around each doubt's place.
    pub fn settle_doubts(&mut self, round: &mut Round, slow: Vec<Vec<Vehicle>>) {
        for (breach, mut others) in std::mem::take(&mut round.patrol.doubts).into_iter().zip(slow) {
            others.retain(|it| *it != breach.0);
            let Some(Guard { site: Some(site), .. }) = self.guards.edit_shared(&breach.0) else {
                continue;
            };
            site.note_traffic(
                round,
                self.calls.others(breach.2.point, &breach.0, round.end_ms()),
                &others,
            );
            if others.len() < COMPANY_MIN as usize {
                self.settle(round, breach, false);
            } else if let Some(had_company) = site.had_company {
                self.settle(round, breach, had_company);
            } else {
                let until_ms = site.arrival.time_ms.max(round.end_ms() - LOOK_BACK_MS + BEFORE_MS);
                others.push(breach.0.clone());
                let (times_ms, vehicles) =
                    (until_ms - BEFORE_MS..until_ms, BTreeSet::from_iter(others));
                round.inquire_into_company(Doubt { breach, vehicles, times_ms });
            }
        }
    }

    /// Takes the fixes of those around a doubt's place, and the vehicle's own, from before it came.
    ///
    /// One that crawled there counts only if it was far slower than the vehicle, and so did not come with it.
    pub(super) fn take_company(&mut self, round: &mut Round, doubt: Doubt, all: &Tracks) {
        let (tracks, breach) = (doubt.tracks(all), doubt.breach);
        let own = tracks.get(&breach.0).map_or(&[][..], |it| it);
        let kept_pace = |track: &[Fix]| {
            let (from, to) = (own.first()?, own.last()?);
            let way_m = place_at(track, from.time_ms)?.distance_m(place_at(track, to.time_ms)?);
            let [kmh, own_kmh] =
                [track, own].map(|it| Course::of(it, Millis::MAX).map(Course::speed_kmh));
            let came_along = kmh? > RESTS_KMH_MAX && 2.0 * way_m >= from.point.distance_m(to.point);
            Some(2.0 * kmh? >= own_kmh? || came_along)
        };
        let crept_from = self.guards.get(&breach.0).and_then(|it| it.trace.crept_from);
        let is_there = |at: Point| {
            crept_from.iter().chain([&breach.2.point]).any(|it| it.distance_m(at) <= AROUND_M)
        };
        let (mut crawling, mut first) = (0, 0);
        for (_, track) in tracks.iter().filter(|it| *it.0 != breach.0) {
            let course = Course::of(track, Millis::MAX);
            if let Some(it) = course.filter(|it| is_there(it.fix.point)) {
                let crawls = it.speed_kmh() < CRAWLING_KMH_MAX;
                crawling += usize::from(crawls);
                first += u32::from(
                    (crawls && kept_pace(track) != Some(true)) || stands_at(track, it.fix.point),
                );
            }
        }
        self.settle(round, breach, first >= COMPANY_MIN || crawling > GANG_MAX);
    }

    fn settle(&mut self, round: &mut Round, breach: Breach, has_company: bool) {
        let (vehicle, rule, fix, _) = &breach;
        let Some(Guard { site: Some(site), limited, .. }) = self.guards.edit_shared(vehicle) else {
            return;
        };
        limited.remove(rule);
        site.had_company = Some(has_company);
        match rule {
            _ if !has_company && site.defers(&breach, round.end_ms()) => return,
            _ if !has_company => return round.raise_once(breach),
            Rule::Stop => site.excused_ms = Some(round.end_ms()),
            _ => site.parked_ms = Some(fix.time_ms),
        }
        self.clear(round, vehicle, *rule, Some(fix));
    }
}
