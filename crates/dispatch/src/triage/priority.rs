//! How urgent an alert is: a sum of points, each with its reason. It does no I/O.
//!
//! Tracks alone cannot tell a theft from a chance platoon, so this only ranks, and what the
//! customer knows weighs most. `journal/triage.md` has the evidence.

use std::collections::BTreeSet;
use std::fmt;

use convoy_core::{Millis, Point, Vehicle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rules::Rules;

/// Time together earns all its points after this long.
const TOGETHER_MINUTES_FULL: u32 = 30;
/// A large fleet has more watched alerts open than a page holds, so each is new for this long.
const NEW_MS: Millis = 120_000;
/// A road with no more other vehicles than this is empty.
const EMPTY_ROAD_OTHERS_MAX: u32 = 1;
pub const WEIGHT_MAX: u32 = 1_000;

/// The points that each reason earns, from 0 to 1,000. A field that is left out has its default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Weights {
    pub watched: u32,
    pub silent_member: u32,
    /// A member has a route or pace alert.
    pub trip_alert: u32,
    /// Reached after 30 minutes together.
    pub time_together: u32,
    pub empty_road: u32,
    pub mixed_owners: u32,
    pub risk_zone: u32,
    /// For the first two minutes of an alert with a watched member.
    pub newly_watched: u32,
    /// The names of the zones of risk.
    pub risk_zones: BTreeSet<String>,
}

impl Default for Weights {
    fn default() -> Self {
        Self {
            watched: 50,
            silent_member: 20,
            trip_alert: 15,
            time_together: 15,
            empty_road: 10,
            mixed_owners: 5,
            risk_zone: 20,
            newly_watched: 30,
            risk_zones: BTreeSet::new(),
        }
    }
}

/// One vehicle, and how many there are like it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Such(Vehicle, u32);

impl Such {
    pub fn of<'a>(mut vehicles: impl Iterator<Item = &'a Vehicle>) -> Option<Self> {
        Some(Self(vehicles.next()?.clone(), 1 + vehicles.count() as u32))
    }

    fn say(&self, f: &mut fmt::Formatter<'_>, [one, many]: [&str; 2], rest: &str) -> fmt::Result {
        match self {
            Self(vehicle, 1) => write!(f, "{vehicle} {one} {rest}"),
            Self(vehicle, count) => write!(f, "{vehicle} and {} more {many} {rest}", count - 1),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reason {
    Watched(Such),
    Silent(Such),
    TripAlert(Such),
    Together { minutes: u32 },
    EmptyRoad,
    MixedOwners { owners: u32 },
    RiskZone(String),
    NewlyWatched,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Watched(such) => such.say(f, ["is", "are"], "watched"),
            Self::Silent(such) => such.say(f, ["has", "have"], "gone silent"),
            Self::TripAlert(such) => such.say(f, ["has", "have"], "a route or pace alert"),
            Self::Together { minutes } => write!(f, "together for {minutes} min"),
            Self::NewlyWatched => f.write_str("just raised"),
            Self::EmptyRoad => f.write_str("on an empty road"),
            Self::MixedOwners { owners } => write!(f, "mixed owners ({owners})"),
            Self::RiskZone(name) => write!(f, "in {name}, a zone of risk"),
        }
    }
}

/// What is known of an alert.
pub struct Signs<'a> {
    pub members: &'a [Vehicle],
    pub place: Point,
    pub silent: Option<Such>,
    pub on_trip_alert: Option<Such>,
    /// Since it was raised, if it is still open.
    pub age_ms: Option<Millis>,
    /// 0 for a single vehicle.
    pub together_ms: Millis,
    pub others_near: Option<u32>,
}

/// The reasons that earn points, the weightiest first.
pub fn reasons(signs: Signs, rules: &Rules) -> Vec<(Reason, u32)> {
    let (weights, tags) = (&rules.weights, &rules.tags);
    let watched = Such::of(signs.members.iter().filter(|member| tags.of(member).watched));
    let owners = signs.members.iter().map(|member| tags.of(member).owner.to_lowercase());
    let owners = BTreeSet::from_iter(owners.filter(|owner| !owner.is_empty())).len() as u32;
    let minutes = (signs.together_ms / 60_000) as u32;
    let for_time =
        weights.time_together * minutes.min(TOGETHER_MINUTES_FULL) / TOGETHER_MINUTES_FULL;
    let is_empty = signs.others_near.is_some_and(|others| others <= EMPTY_ROAD_OTHERS_MAX);
    let zone = rules.zones_at(signs.place).into_iter().find(|it| weights.risk_zones.contains(it));
    let is_new = watched.is_some() && signs.age_ms.is_some_and(|age_ms| age_ms < NEW_MS);
    let all = [
        (watched.map(Reason::Watched), weights.watched),
        (is_new.then_some(Reason::NewlyWatched), weights.newly_watched),
        (signs.silent.map(Reason::Silent), weights.silent_member),
        (zone.map(Reason::RiskZone), weights.risk_zone),
        (signs.on_trip_alert.map(Reason::TripAlert), weights.trip_alert),
        (Some(Reason::Together { minutes }), for_time),
        (is_empty.then_some(Reason::EmptyRoad), weights.empty_road),
        ((owners > 1).then_some(Reason::MixedOwners { owners }), weights.mixed_owners),
    ];
    let earning = all.into_iter().filter(|(_, points)| *points > 0);
    let mut reasons: Vec<_> =
        earning.filter_map(|(reason, points)| Some((reason?, points))).collect();
    reasons.sort_by_key(|(_, points)| std::cmp::Reverse(*points));
    reasons
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::tags::Tags;
    use crate::testing::*;

    #[test]
    fn every_reason_earns_its_weight_and_is_told_in_words() {
        let (mut rules, members) = (rules(Vec::new()), five("a"));
        rules.tags = Arc::new(Tags::from_csv("vehicle,owner,watched\na0,x,1\na1,X,1\na2,y,0"));
        rules.weights.risk_zones.insert("depot".into());
        let signs = || Signs {
            members: &members,
            place: at(DEPOT),
            silent: Such::of(members[4..].iter()),
            on_trip_alert: Such::of(members[3..4].iter()),
            age_ms: Some(0),
            together_ms: 20 * 60_000,
            others_near: Some(0),
        };
        let told = |rules: &Rules| {
            Vec::from_iter(
                reasons(signs(), rules).iter().map(|(why, points)| format!("{points} {why}")),
            )
        };
        let expected = [
            "50 a0 and 1 more are watched",
            "30 just raised",
            "20 a4 has gone silent",
            "20 in depot, a zone of risk",
            "15 a3 has a route or pace alert",
            "10 together for 20 min",
            "10 on an empty road",
            "5 mixed owners (2)",
        ];
        assert_eq!(told(&rules), expected);
        rules.weights.watched = 0;
        assert_eq!(told(&rules), expected[1..]);
    }
}
