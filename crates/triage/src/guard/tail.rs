//! Finds the one or two vehicles that stay behind a guarded one, turn after turn.
//!
//! The shards are asked who is behind only when it turns, so a shared motorway counts for nothing.
//! `journal/guarding-a-load.md` has the scores.

use std::collections::BTreeMap;

use convoy_core::evidence::{CRAWLING_KMH_MAX, Course, Lead, place_at};
use convoy_core::{Fix, Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};

use super::rule::Finding;

const TURNS_MIN: u8 = 5;
/// More than this many are a column, as on a lorry route.
const TAILS_MAX: usize = 2;
/// The cosine of the least change of heading that is a turn: 32 degrees.
const TURN_COSINE: f64 = 0.85;
/// The headings are those of legs of this length, before and after a slice's end.
const LEG_M: f64 = 130.0;
/// One turn shows in several slices.
const TURNS_APART_M: f64 = 250.0;
/// Once a tail is raised, it is looked for this often on a straight road too.
const CHECKS_APART_M: f64 = 1_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Suspect {
    since_ms: Millis,
    turns: u8,
    /// Whether it was missing at the last look, as after a red light.
    was_missed: bool,
}

/// It is empty while nobody is behind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    suspects: BTreeMap<Vehicle, Suspect>,
    looked_at: Option<Point>,
}

/// A look behind, and whether it is at a turn.
pub type Glance = (Lead, bool);

impl Tail {
    fn with_turns(&self, least: u8) -> impl Iterator<Item = (&Vehicle, &Suspect)> {
        self.suspects.iter().filter(move |it| it.1.turns >= least)
    }

    /// Whether to look behind a vehicle at an instant.
    pub fn glance(&self, track: &[Fix], now_ms: Millis) -> Option<Glance> {
        let place = place_at(track, now_ms)?;
        let leg_end = |step_ms: Millis| {
            let mut places = (1..=10).filter_map(|it| place_at(track, now_ms + it * step_ms));
            places.find(|it| it.distance_m(place) >= LEG_M)
        };
        let (from, to) = (leg_end(-5_000)?, leg_end(5_000)?);
        let ([a, b], [c, d]) = (from.offset_m(place), place.offset_m(to));
        let (before_m, after_m) = (from.distance_m(place), place.distance_m(to));
        let is_turn = a * c + b * d < TURN_COSINE * before_m * after_m;
        let is_past = |apart_m| self.looked_at.is_none_or(|it| it.distance_m(place) >= apart_m);
        let is_check = || {
            self.with_turns(TURNS_MIN).next().is_some()
                && is_past(CHECKS_APART_M)
                && Course::of(track, now_ms).is_some_and(|it| it.speed_kmh() >= CRAWLING_KMH_MAX)
        };
        ((is_turn && is_past(TURNS_APART_M)) || is_check())
            .then_some((Lead { from, place }, is_turn))
    }

    /// Takes those that are behind, in order.
    pub fn take(
        &mut self,
        (lead, is_turn): Glance,
        behind: &[Vehicle],
        now_ms: Millis,
    ) -> Option<Finding> {
        self.suspects.retain(|vehicle, it| {
            let is_missed = behind.binary_search(vehicle).is_err();
            !(std::mem::replace(&mut it.was_missed, is_missed) && is_missed)
        });
        for vehicle in behind.iter().filter(|_| is_turn) {
            let new = Suspect { since_ms: now_ms, turns: 0, was_missed: false };
            let suspect = self.suspects.entry(vehicle.clone()).or_insert(new);
            suspect.turns = suspect.turns.saturating_add(1);
        }
        self.looked_at = (!self.suspects.is_empty()).then_some(lead.place);
        let Some(first) = self.with_turns(TURNS_MIN).map(|it| it.1).min_by_key(|it| it.since_ms)
        else {
            return Some(Finding::Kept);
        };
        let names =
            Vec::from_iter(self.with_turns(TURNS_MIN).map(|it| it.0.as_str())).join(" and ");
        let words = format!("it has been followed through {} turns by {names}", first.turns);
        let is_few = self.with_turns(TURNS_MIN / 2).count() <= TAILS_MAX;
        is_few.then(|| Finding::Broken(Fix::new(first.since_ms, lead.place), words))
    }
}
