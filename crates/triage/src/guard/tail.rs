//! Finds the one or two vehicles that stay behind a guarded one, turn after turn.
//!
//! The shards are asked who is behind only when it turns, so a shared motorway counts for nothing.
//! One that was parked in the same yard before the vehicle set off is a companion for that trip, and
//! is given more turns: trucks that leave one depot together often have one customer.
//! `journal/guarding-a-load.md` has the scores.

use std::collections::BTreeMap;
use std::ops::Range;

use convoy_core::evidence::{CRAWLING_KMH_MAX, Course, Lead, Tracks, place_at, stands_at};
use convoy_core::{Fix, Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};

use super::LOOK_BACK_MS;
use super::calls::CALL_MS;
use super::rule::Finding;

/// Waiting while the vehicle calls somewhere counts as a turn.
const TURNS_MIN: u8 = 5;
/// Those must all be of one trip.
const COMPANION_TURNS_MIN: u8 = 2 * TURNS_MIN;
/// More than this many are a column, as on a lorry route.
const TAILS_MAX: usize = 2;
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Suspect {
    since_ms: Millis,
    turns: u8,
    /// Those since the vehicle last set off.
    trip_turns: u8,
    /// Whether it was missing at the last look, as after a red light.
    was_missed: bool,
    /// The departure of the last trip on which it has followed.
    trip: Option<Fix>,
    /// Whether it was parked there, once that is known.
    is_companion: Option<bool>,
}

/// It is empty while nobody is behind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    suspects: BTreeMap<Vehicle, Suspect>,
    looked_at: Option<Point>,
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

/// Where a vehicle has come from and is at an instant, and whether it turns there.
fn bend(track: &[Fix], now_ms: Millis) -> Option<([Point; 2], bool)> {
    let place = place_at(track, now_ms)?;
    let leg_end = |step_ms: Millis| {
        let mut places = (1..=10).filter_map(|it| place_at(track, now_ms + it * step_ms));
        places.find(|it| it.distance_m(place) >= LEG_M)
    };
    let (from, to) = (leg_end(-5_000)?, leg_end(5_000)?);
    let ([a, b], [c, d]) = (from.offset_m(place), place.offset_m(to));
    let (before_m, after_m) = (from.distance_m(place), place.distance_m(to));
    let is_turn = a * c + b * d < TURN_COSINE * before_m * after_m;
    Some(([from, place], is_turn))
}

impl Tail {
    fn with_turns(&self, least: u8) -> impl Iterator<Item = (&Vehicle, &Suspect)> {
        self.suspects.iter().filter(move |it| it.1.turns >= least)
    }

    /// Whether to look behind a vehicle at an instant.
    pub fn glance(&self, track: &[Fix], now_ms: Millis) -> Option<Glance> {
        if stands_at(track, track.first()?.point) {
            return None;
        }
        let ([from, place], is_turn) = bend(track, now_ms)?;
        let is_turn = is_turn || bend(track, now_ms - 5_000).is_some_and(|it| it.1);
        let is_past = |apart_m| self.looked_at.is_none_or(|it| it.distance_m(place) >= apart_m);
        let is_check = || {
            self.with_turns(TURNS_MIN).next().is_some()
                && is_past(CHECKS_APART_M)
                && Course::of(track, now_ms).is_some_and(|it| it.speed_kmh() >= CRAWLING_KMH_MAX)
        };
        ((is_turn && is_past(TURNS_APART_M)) || is_check()).then_some(())?;
        Some((Lead::new(track, now_ms, from)?, is_turn))
    }

    /// Those that have followed it far enough for an alert.
    pub fn followers(&self) -> impl Iterator<Item = &Vehicle> {
        self.with_turns(TURNS_MIN).map(|it| it.0)
    }

    /// Forgets the followers that have gone far from where it stands. Returns whether there were any.
    pub fn release(&mut self, place: Point, tracks: &Tracks, now_ms: Millis) -> bool {
        let has_gone = |track: &Vec<Fix>| {
            let past = &track[..track.partition_point(|it| it.time_ms < now_ms)];
            let is_far = |it: &Fix| it.point.distance_m(place) > WAITS_M;
            past.last_chunk::<2>().is_some_and(|both| both.iter().all(is_far))
        };
        let before = self.suspects.len();
        self.suspects
            .retain(|id, it| it.turns < TURNS_MIN || !tracks.get(id).is_some_and(has_gone));
        self.suspects.len() < before
    }

    /// Takes those that are behind, in order, on a trip that began with this departure.
    pub fn take(&mut self, (lead, is_turn): Glance, behind: &[Vehicle], departure: Option<Fix>) {
        let now_ms = lead.time_ms;
        self.suspects.retain(|vehicle, it| {
            let is_missed = behind.binary_search(vehicle).is_err();
            !(std::mem::replace(&mut it.was_missed, is_missed) && is_missed)
        });
        for vehicle in behind.iter().filter(|_| is_turn) {
            let new = Suspect { since_ms: now_ms, ..Suspect::default() };
            let suspect = self.suspects.entry(vehicle.clone()).or_insert(new);
            let is_new_trip = std::mem::replace(&mut suspect.trip, departure) != departure;
            let has_waited = is_new_trip && suspect.turns > 0;
            suspect.turns = suspect.turns.saturating_add(1 + u8::from(has_waited));
            if is_new_trip {
                // A tail does not become a companion by parking in a yard.
                suspect.is_companion.take_if(|it| *it);
                suspect.trip_turns = 0;
            }
            suspect.trip_turns = suspect.trip_turns.saturating_add(1);
        }
        if departure.is_some_and(|it| before(&it).start < now_ms - LOOK_BACK_MS) {
            self.suspects.values_mut().for_each(|it| _ = it.is_companion.get_or_insert(false));
        }
        self.looked_at = (!self.suspects.is_empty()).then_some(lead.place);
    }

    /// The followers that have yet to be looked for where their trip began.
    pub fn unexamined(&self) -> impl Iterator<Item = (&Vehicle, Fix)> {
        let followers = self.with_turns(TURNS_MIN).filter(|it| it.1.is_companion.is_none());
        followers.filter_map(|(id, it)| Some((id, it.trip?)))
    }

    /// Takes a follower's fixes from [`before`] this trip. If it was far off, it has not waited.
    pub fn examine(&mut self, follower: &Vehicle, track: &[Fix], was_parked: bool) {
        let Some(it) = self.suspects.get_mut(follower) else { return };
        it.is_companion = Some(was_parked);
        if track.last().zip(it.trip).is_some_and(|(a, b)| a.point.distance_m(b.point) > WAITS_M) {
            it.turns = it.trip_turns;
        }
    }

    pub fn finding(&self, place: Point) -> Option<Finding> {
        if self.unexamined().next().is_some() {
            return None;
        }
        let strangers = |turns| {
            self.with_turns(turns).filter(|it| {
                it.1.is_companion != Some(true) || it.1.trip_turns >= COMPANION_TURNS_MIN
            })
        };
        let Some(first) = strangers(TURNS_MIN).map(|it| it.1).min_by_key(|it| it.since_ms) else {
            return Some(Finding::Kept);
        };
        let names = Vec::from_iter(strangers(TURNS_MIN).map(|it| it.0.as_str())).join(AND);
        let words = format!("it has been followed through {}{TURNS_BY}{names}", first.turns);
        let is_few = self.with_turns(TURNS_MIN - 1).count() <= TAILS_MAX;
        is_few.then(|| Finding::Broken(Fix::new(first.since_ms, place), words))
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
