//! When each zone, vehicle and tag is or was muted.

use std::collections::HashMap;
use std::ops::Range;

use convoy_core::{Alarms, Millis, Vehicle};
use convoy_triage::{Tags, overlap};

use super::mutes::Mute;
use crate::tags::Tag;

/// A time in which a mute held, and the alarms that it named.
type Spell = (Range<Millis>, Alarms);

#[derive(Default)]
pub struct Muting {
    zones: HashMap<String, Vec<Spell>>,
    vehicles: HashMap<Vehicle, Vec<Spell>>,
    tags: Vec<(Tag, Spell)>,
}

impl Muting {
    /// Takes each version of each mute, with the time from its save to the next.
    pub fn new<'a>(versions: impl Iterator<Item = (&'a Range<Millis>, &'a Mute)>) -> Self {
        let mut muting = Self::default();
        for (saved_ms, mute) in versions {
            let span_ms = mute.from.as_millisecond()..mute.until.as_millisecond();
            let alarms = Alarms::parse(mute.alarms.join(",").as_bytes());
            let spell = (overlap(saved_ms, &span_ms), alarms);
            muting.tags.extend(mute.tag.clone().map(|tag| (tag, spell.clone())));
            if let Some(zone) = &mute.zone {
                muting.zones.entry(zone.clone()).or_default().push(spell.clone());
            }
            for vehicle in &mute.vehicles {
                muting.vehicles.entry(vehicle.clone()).or_default().push(spell.clone());
            }
        }
        muting
    }

    /// Those that have ever been muted.
    pub fn zones(&self) -> impl Iterator<Item = &str> {
        self.zones.keys().map(String::as_str)
    }

    pub fn covers_zone(&self, zone: &str, time_ms: Millis) -> bool {
        self.zones.get(zone).into_iter().flatten().any(|it| it.0.contains(&time_ms))
    }

    /// The alarms that each of a vehicle's mutes named at an instant. `tags` gives those that it had.
    pub fn of_vehicle<'a>(
        &self,
        vehicle: &str,
        time_ms: Millis,
        tags: impl Fn() -> Tags<'a>,
    ) -> impl Iterator<Item = Alarms> {
        let holds = move |spell: &Spell| spell.0.contains(&time_ms);
        let own = self.vehicles.get(vehicle).into_iter().flatten().filter(move |it| holds(it));
        let by_tag = self.tags.iter().filter(move |(tag, spell)| holds(spell) && tag.picks(tags()));
        own.chain(by_tag.map(|it| &it.1)).map(|it| it.1)
    }
}
