//! How urgent an alert is: a sum of points, each with its reason.
//!
//! Tracks alone cannot tell a theft from a chance platoon, so this only ranks, and what the
//! customer knows weighs most. `journal/triage.md` has the evidence.

use std::collections::BTreeSet;
use std::fmt;

use convoy_core::{Millis, Vehicle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::At;
use crate::ledger::Presses;

/// Time together earns all its points after this long.
const TOGETHER_MINUTES_FULL: u32 = 30;
/// A large fleet has more watched alerts open than a page holds, so each is new for this long.
const NEW_MS: Millis = 120_000;
/// A road with no more other vehicles than this is empty.
const EMPTY_ROAD_OTHERS_MAX: u32 = 1;
const WEIGHT_MAX: u64 = 1_000;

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
    /// A guarded vehicle has broken a rule.
    pub breach: u32,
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
            breach: 40,
        }
    }
}

impl Weights {
    pub fn check(&self) -> Result<(), String> {
        let fields = serde_json::json!(self);
        match fields.as_object().into_iter().flatten().find(|it| it.1.as_u64() > Some(WEIGHT_MAX)) {
            Some((name, weight)) => Err(format!("{name} is {weight}; allowed: 0 to {WEIGHT_MAX}")),
            None => Ok(()),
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
    Together {
        minutes: u32,
    },
    EmptyRoad,
    MixedOwners {
        owners: u32,
    },
    RiskZone(String),
    NewlyWatched,
    /// The cluster may be the cause of a silence. It earns no points.
    Refused,
    /// Release 0.6.0's [`Self::Suspect`], whose published words stay.
    Jumped,
    Breach(String),
    /// What releases up to 0.6.1 stored in place of [`Self::Presses`]: the words and the count.
    Alarms(String, u32),
    Suspect,
    Presses(Presses),
    /// Only a silent vehicle's last fix shows it on the move, and that may be wild. It earns no points.
    MayBeParked,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Watched(such) => such.say(f, ["is", "are"], "watched"),
            Self::Silent(such) => such.say(f, ["has", "have"], "gone silent"),
            Self::TripAlert(such) => such.say(f, ["has", "have"], "a route or pace alert"),
            Self::Together { minutes } => write!(f, "together for {minutes} min"),
            Self::NewlyWatched => f.write_str("just raised"),
            Self::Refused => f.write_str("unheard: positions were refused"),
            Self::MayBeParked => {
                f.write_str("it may be parked: only its last position shows it moving")
            }
            Self::Jumped => f.write_str("suspect: positions have jumped, as spoofed ones do"),
            Self::Suspect => {
                f.write_str("suspect: positions have jumped or coincide, as spoofed ones do")
            }
            Self::Breach(words) | Self::Alarms(words, _) => f.write_str(words),
            Self::Presses(presses) => f.write_str(&presses.words),
            Self::EmptyRoad => f.write_str("on an empty road"),
            Self::MixedOwners { owners } => write!(f, "mixed owners ({owners})"),
            Self::RiskZone(name) => write!(f, "in {name}, a zone of risk"),
        }
    }
}

/// What is known of an alert.
pub struct Signs<'a> {
    pub members: &'a [Vehicle],
    /// The IDs of those that hold its place.
    pub zones: &'a [String],
    pub silent: Option<Such>,
    pub on_trip_alert: Option<Such>,
    /// Since it was raised, if it is still open.
    pub age_ms: Option<Millis>,
    /// 0 for a single vehicle.
    pub together_ms: Millis,
    pub others_near: Option<u32>,
    /// What else than a jammer may explain a silence.
    pub excuse: Option<Reason>,
    pub breach: Option<Reason>,
}

/// The reasons that earn points, the weightiest first.
pub fn reasons(signs: Signs, rules: At) -> Vec<(Reason, u32)> {
    let weights = rules.weights();
    let watched = Such::of(signs.members.iter().filter(|member| rules.tags(member).watched));
    let owners = rules.count_owners(signs.members) as u32;
    let minutes = (signs.together_ms / 60_000) as u32;
    let for_time =
        weights.time_together * minutes.min(TOGETHER_MINUTES_FULL) / TOGETHER_MINUTES_FULL;
    let is_empty = signs.others_near.is_some_and(|others| others <= EMPTY_ROAD_OTHERS_MAX);
    let zone = signs.zones.iter().find(|it| weights.risk_zones.contains(*it));
    let zone = zone.map(|it| rules.zone_name(it).to_owned());
    let is_new = watched.is_some()
        && signs.excuse.is_none()
        && signs.age_ms.is_some_and(|age_ms| age_ms < NEW_MS);
    let all = [
        (watched.map(Reason::Watched), weights.watched),
        (is_new.then_some(Reason::NewlyWatched), weights.newly_watched),
        (
            signs.silent.filter(|_| signs.excuse.is_none()).map(Reason::Silent),
            weights.silent_member,
        ),
        (zone.map(Reason::RiskZone), weights.risk_zone),
        (signs.on_trip_alert.map(Reason::TripAlert), weights.trip_alert),
        (Some(Reason::Together { minutes }), for_time),
        (is_empty.then_some(Reason::EmptyRoad), weights.empty_road),
        ((owners > 1).then_some(Reason::MixedOwners { owners }), weights.mixed_owners),
    ];
    let earning = all.into_iter().filter(|(_, points)| *points > 0);
    let mut reasons: Vec<_> =
        earning.filter_map(|(reason, points)| Some((reason?, points))).collect();
    // It is the alert's evidence, so it is listed even if it earns nothing.
    reasons.extend(signs.breach.map(|reason| (reason, weights.breach)));
    reasons.sort_by_key(|(_, points)| std::cmp::Reverse(*points));
    reasons.extend(signs.excuse.map(|reason| (reason, 0)));
    reasons
}
