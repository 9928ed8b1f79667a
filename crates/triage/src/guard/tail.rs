//! Finds the one or two vehicles that stay behind a guarded one, turn after turn.
//!
//! The shards are asked who is behind only when it turns, so a shared motorway counts for nothing.
//! That only makes suspects. The archive then tells which turns each has [taken too](super::same_way).
//! One that was parked in the same yard before the vehicle set off is a companion for that trip, and
//! is given more turns: trucks that leave one depot together often have one customer.
//! `journal/tails-by-their-way.md` has the scores.

use std::collections::BTreeMap;
use std::ops::Range;

use convoy_core::evidence::{CRAWLING_KMH_MAX, Course, Lead, Tracks, place_at, stands_at};
use convoy_core::{Fix, Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};

use super::LOOK_BACK_MS;
use super::calls::CALL_MS;
use super::same_way::add_shared_turns;

/// Waiting while the vehicle calls somewhere counts as a turn.
const TURNS_MIN: usize = 5;
/// Those must all be of one trip.
const COMPANION_TURNS_MIN: usize = 2 * TURNS_MIN;
/// More than this many with so many turns are a column, as on a lorry route.
const TAILS_MAX: usize = 2;
const COLUMN_TURNS_MIN: usize = TURNS_MIN - 2;
/// The cosine of the least change of heading that is a turn: 30 degrees.
const TURN_COSINE: f64 = 0.866;
/// The headings are those of legs of this length, before and after a slice's end.
const LEG_M: f64 = 130.0;
/// One turn shows in several slices.
const TURNS_APART_M: f64 = 250.0;
/// Once a tail is raised, it is looked for this often on a straight road too.
const CHECKS_APART_M: f64 = 1_000.0;
/// A companion was parked this near, at some time within so long before the vehicle set off.
const YARD_M: f64 = 170.0;
const BEFORE_MS: Millis = 600_000;
/// A tail waits no further off than this.
const WAITS_M: f64 = 1_000.0;
/// A turn shows once the fixes of this long after it have arrived.
const SHOWS_MS: Millis = 20_000;
/// A look behind misses some turns, so ways are compared once a suspect may have taken so many.
const SUSPECTED_TURNS_MIN: usize = 3;
/// Those with so many are compared too, since they may make a column with it.
const COMPARED_TURNS_MIN: usize = 2;
/// They are compared this often, until the suspect has had so long to take the last turn and report it.
const COMPARISONS_APART_MS: Millis = 40_000;
const TAKEN_MS: Millis = 120_000;
/// A comparison begins this long before the suspect was seen. Once it spans so long, it begins anew.
const LEAD_IN_MS: Millis = 180_000;
const SPAN_MS: Millis = 1_200_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Suspect {
    /// The times of the latest turns that it is known to have taken.
    turns_ms: Vec<Millis>,
    /// Those before this are final.
    from_ms: Millis,
    /// At how many turns it has been seen since the ways were compared, and when at the last.
    sightings: u8,
    seen_ms: Millis,
    /// At how many looks in a row it has been missing. It may be at one, as after a red light.
    misses: u8,
    /// The departure of the last trip on which it has followed.
    trip: Option<Fix>,
    /// That of the trip on which it began to, if it has followed the vehicle into a yard since.
    origin: Option<Fix>,
    /// Whether it was parked there, once that is known.
    is_companion: Option<bool>,
}

impl Suspect {
    fn trip_turns(&self) -> usize {
        self.turns_ms.iter().filter(|ms| self.trip.is_none_or(|it| it.time_ms <= **ms)).count()
    }

    fn turns(&self) -> usize {
        let has_waited = (1..self.turns_ms.len()).contains(&self.trip_turns());
        self.turns_ms.len() + usize::from(has_waited)
    }

    fn may_be_in_column(&self) -> bool {
        let may_wait = self.trip_turns() < self.turns_ms.len();
        self.turns_ms.len() + usize::from(may_wait) >= COLUMN_TURNS_MIN
    }

    fn has_followed(&self) -> bool {
        match self.is_companion {
            Some(true) => self.trip_turns() >= COMPANION_TURNS_MIN,
            _ => self.turns() >= TURNS_MIN,
        }
    }

    /// Whether comparing the ways again may show that it has followed, or is soon no longer possible.
    fn is_due(&self, compared_ms: Millis, now_ms: Millis) -> bool {
        let has_news = self.sightings > 0 || compared_ms < self.seen_ms + TAKEN_MS;
        has_news && self.is_in_doubt(SUSPECTED_TURNS_MIN, now_ms)
    }

    fn turns_max(&self) -> usize {
        self.turns() + usize::from(self.sightings)
    }

    fn is_in_doubt(&self, turns_min: usize, now_ms: Millis) -> bool {
        !self.has_followed()
            && (self.turns_max() >= turns_min || self.from_ms < now_ms - 2 * SPAN_MS)
    }
}

/// It is empty while nobody is behind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    suspects: BTreeMap<Vehicle, Suspect>,
    looked_at: Option<Point>,
    compared_ms: Millis,
}

/// A look behind, and whether it is at a turn.
pub type Glance = (Lead, bool);

/// The time in which a companion was parked.
pub fn before(departure: &Fix) -> Range<Millis> {
    departure.time_ms - BEFORE_MS..departure.time_ms
}

/// Where a track has stood for a while near a place.
pub fn parked_near(track: &[Fix], place: Point) -> Option<Point> {
    let stays = |(at, first): &(usize, &Fix)| {
        let end = track.partition_point(|it| it.time_ms < first.time_ms + CALL_MS);
        first.point.distance_m(place) <= YARD_M
            && track.get(*at..=end).is_some_and(|it| stands_at(it, first.point))
    };
    track.iter().enumerate().find(stays).map(|it| it.1.point)
}

/// The latest instant, up to a slice's end, at which the fixes that have arrived can show a turn.
pub fn instant(track: &[Fix], end_ms: Millis) -> Option<Millis> {
    let latest_ms = track.last()?.time_ms - SHOWS_MS;
    Some(track.iter().rfind(|it| it.time_ms <= latest_ms)?.time_ms.min(end_ms))
}

/// Where a vehicle is at an instant, and whether it turns there.
fn bend(track: &[Fix], now_ms: Millis) -> Option<(Point, bool)> {
    let place = place_at(track, now_ms)?;
    let leg_end = |step_ms: Millis| {
        let mut places = (1..=10).filter_map(|it| place_at(track, now_ms + it * step_ms));
        places.find(|it| it.distance_m(place) >= LEG_M)
    };
    let (from, to) = (leg_end(-5_000)?, leg_end(5_000)?);
    let ([a, b], [c, d]) = (from.offset_m(place), place.offset_m(to));
    let (before_m, after_m) = (from.distance_m(place), place.distance_m(to));
    let is_turn = a * c + b * d < TURN_COSINE * before_m * after_m;
    Some((place, is_turn))
}

impl Tail {
    /// Notes a vehicle that has been seen behind at some turns since an instant.
    pub fn suspect(
        &mut self,
        vehicle: Vehicle,
        from_ms: Millis,
        sightings: u8,
        trip: (Option<Fix>, Option<bool>),
    ) {
        let (trip, is_companion) = trip;
        let suspect =
            Suspect { from_ms, sightings, trip, origin: trip, is_companion, ..Suspect::default() };
        self.suspects.insert(vehicle, suspect);
    }

    pub fn suspects(&self, vehicle: &Vehicle) -> bool {
        self.suspects.contains_key(vehicle)
    }

    pub fn count(&self) -> usize {
        self.suspects.len()
    }

    /// How many turns its likeliest suspect may have taken, and when one was last seen.
    pub fn strength(&self) -> (usize, Millis) {
        let all = self.suspects.values().map(|it| (it.turns_max(), it.seen_ms));
        all.fold((0, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)))
    }

    /// Forgets all suspects but some.
    pub fn keep_only(&mut self, named: &[Vehicle]) {
        self.suspects.retain(|id, _| named.contains(id));
    }

    /// Whether to look behind a vehicle at an instant.
    pub fn glance(&self, track: &[Fix], now_ms: Millis, is_raised: bool) -> Option<Glance> {
        if stands_at(track, track.first()?.point) {
            return None;
        }
        let (place, is_turn) = bend(track, now_ms)?;
        let is_turn = is_turn || bend(track, now_ms - 5_000).is_some_and(|it| it.1);
        let is_past = |apart_m| self.looked_at.is_none_or(|it| it.distance_m(place) >= apart_m);
        let is_check = || {
            (is_raised || self.suspects.values().any(Suspect::has_followed))
                && is_past(CHECKS_APART_M)
                && Course::of(track, now_ms).is_some_and(|it| it.speed_kmh() >= CRAWLING_KMH_MAX)
        };
        ((is_turn && is_past(TURNS_APART_M)) || is_check()).then_some(())?;
        Some((Lead::new(track, now_ms)?, is_turn))
    }

    /// Forgets those of some followers that have gone far from where it stands.
    pub fn release(
        &mut self,
        followers: &[Vehicle],
        place: Point,
        tracks: &Tracks,
        now_ms: Millis,
    ) {
        let has_gone = |track: &Vec<Fix>| {
            let past = &track[..track.partition_point(|it| it.time_ms < now_ms)];
            let is_far = |it: &Fix| it.point.distance_m(place) > WAITS_M;
            past.last_chunk::<2>().is_some_and(|both| both.iter().all(is_far))
        };
        self.suspects
            .retain(|id, _| !(followers.contains(id) && tracks.get(id).is_some_and(has_gone)));
    }

    /// Takes those that are behind, on a trip that began with this departure.
    pub fn take(&mut self, (lead, is_turn): Glance, behind: &[Vehicle], departure: Option<Fix>) {
        let now_ms = lead.time_ms;
        self.suspects.retain(|vehicle, it| {
            it.misses = if behind.contains(vehicle) { 0 } else { it.misses + 1 };
            it.misses < 2
        });
        for vehicle in behind.iter().filter(|_| is_turn) {
            let new = Suspect { from_ms: now_ms - LEAD_IN_MS, ..Suspect::default() };
            let suspect = self.suspects.entry(vehicle.clone()).or_insert(new);
            if suspect.from_ms < now_ms - SPAN_MS
                && (suspect.sightings == 0 || suspect.has_followed())
            {
                let last_ms = suspect.turns_ms.last();
                suspect.from_ms = last_ms.map_or(now_ms - LEAD_IN_MS, |it| it + SHOWS_MS);
            }
            (suspect.sightings, suspect.seen_ms) = (suspect.sightings.saturating_add(1), now_ms);
            if std::mem::replace(&mut suspect.trip, departure) != departure {
                // A tail does not become a companion by parking in a yard.
                let was_companion = suspect.is_companion.take_if(|it| *it).is_some();
                if was_companion || suspect.turns_ms.len() < SUSPECTED_TURNS_MIN {
                    suspect.origin = departure;
                }
            }
        }
        self.forget_departure(now_ms);
        self.looked_at = Some(lead.place);
        if self.suspects.is_empty() {
            *self = Self::default();
        }
    }

    /// Nobody is a companion by a departure that is too long ago to be looked up.
    fn forget_departure(&mut self, now_ms: Millis) {
        let is_lost =
            |it: Option<Fix>| it.is_some_and(|it| before(&it).start < now_ms - LOOK_BACK_MS);
        for suspect in self.suspects.values_mut() {
            if is_lost(suspect.trip) {
                suspect.is_companion.get_or_insert(false);
            } else if is_lost(suspect.origin) {
                suspect.origin = suspect.trip;
            }
        }
    }

    /// If the ways are to be compared now, how many turns a suspect may have taken.
    pub fn due(&self, now_ms: Millis) -> Option<usize> {
        (now_ms - self.compared_ms >= COMPARISONS_APART_MS).then_some(())?;
        let due = self.suspects.values().filter(|it| it.is_due(self.compared_ms, now_ms));
        due.map(Suspect::turns_max).max()
    }

    /// Those whose ways are compared with the vehicle's, each from an instant on.
    pub fn in_doubt(&self, now_ms: Millis) -> impl Iterator<Item = (&Vehicle, Millis)> {
        self.suspects
            .iter()
            .filter(move |it| it.1.is_in_doubt(COMPARED_TURNS_MIN, now_ms))
            .map(|(id, it)| (id, it.from_ms))
    }

    /// Takes their fixes and the vehicle's, up to an instant.
    pub fn compare(&mut self, own: &[Fix], tracks: &Tracks, now_ms: Millis) {
        self.compared_ms = now_ms;
        self.forget_departure(now_ms);
        for (id, it) in
            self.suspects.iter_mut().filter(|it| it.1.is_in_doubt(COMPARED_TURNS_MIN, now_ms))
        {
            let [own, other] = [own, tracks.get(id).map_or(&[][..], |it| it)]
                .map(|track| &track[track.partition_point(|fix| fix.time_ms < it.from_ms)..]);
            it.turns_ms.retain(|ms| *ms < it.from_ms);
            add_shared_turns(&mut it.turns_ms, own, other);
            it.turns_ms.retain(|ms| *ms < it.seen_ms + TAKEN_MS);
            it.turns_ms.drain(..it.turns_ms.len().saturating_sub(2 * COMPANION_TURNS_MIN));
            it.sightings = 0;
            if it.turns_ms.is_empty() {
                it.from_ms = now_ms - LEAD_IN_MS;
            }
        }
    }

    /// The followers that have yet to be looked for where their trip began.
    pub fn unexamined(&self) -> impl Iterator<Item = (&Vehicle, Fix)> {
        let followers = self.suspects.iter().filter(|it| it.1.has_followed());
        followers
            .filter(|it| it.1.is_companion.is_none())
            .filter_map(|(id, it)| Some((id, it.origin?)))
    }

    /// Takes whether a follower was parked in the yard [`before`] the vehicle set off.
    /// A companion was, both where it began to follow and where this trip began.
    pub fn examine(&mut self, follower: &Vehicle, departure: Fix, was_parked: bool) {
        let Some(it) = self.suspects.get_mut(follower) else { return };
        if was_parked && it.trip != Some(departure) {
            it.origin = it.trip;
        } else {
            it.is_companion.get_or_insert(was_parked);
        }
    }

    /// Since when it has been followed by tails that no alert has `named`, and the words for that.
    pub fn finding(&self, named: &[Vehicle]) -> Option<(Millis, String)> {
        let column = self.suspects.values().filter(|it| it.may_be_in_column());
        (self.unexamined().next().is_none() && column.count() <= TAILS_MAX).then_some(())?;
        let tails = self.suspects.iter().filter(|it| it.1.has_followed() && !named.contains(it.0));
        let (since_ms, turns) = tails.clone().map(|it| (it.1.turns_ms[0], it.1.turns())).min()?;
        let names = Vec::from_iter(tails.map(|it| it.0.as_str())).join(AND);
        Some((since_ms, format!("it has been followed through {turns}{TURNS_BY}{names}")))
    }
}

const TURNS_BY: &str = " turns by ";
const AND: &str = " and ";

/// The one or two followers in an alert's words. An ID may hold an "and", so it gives every reading.
pub fn followers_named(words: &str) -> Vec<Vehicle> {
    let Some((_, names)) = words.split_once(TURNS_BY) else { return Vec::new() };
    let pairs =
        names.match_indices(AND).flat_map(|(at, _)| [&names[..at], &names[at + AND.len()..]]);
    pairs.chain([names]).map(Vehicle::from).collect()
}
