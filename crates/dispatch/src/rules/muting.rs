//! When each zone, vehicle and tag is or was muted.

use std::collections::HashMap;
use std::ops::Range;

use convoy_core::{Alarms, Millis, Vehicle};
use convoy_triage::{Tags, overlap};

use super::mutes::Mute;
use crate::tags::Pick;

/// A time in which a mute held, and the alarms that it named.
type Spell = (Range<Millis>, Alarms);

#[derive(Default)]
pub struct Muting {
    zones: HashMap<String, Vec<Spell>>,
    vehicles: HashMap<Vehicle, Vec<Spell>>,
    tags: HashMap<Pick, Vec<Spell>>,
}

impl Muting {
    /// Takes each version of each mute, with the time from its save to the next.
    pub fn new<'a>(versions: impl Iterator<Item = (&'a Range<Millis>, &'a Mute)>) -> Self {
        let mut muting = Self::default();
        for (saved_ms, mute) in versions {
            let span_ms = mute.from.as_millisecond()..mute.until.as_millisecond();
            let alarms = Alarms::parse(mute.alarms.join(",").as_bytes());
            let spell = (overlap(saved_ms, &span_ms), alarms);
            if let Some(tag) = &mute.tag {
                muting.tags.entry(tag.pick().clone()).or_default().push(spell.clone());
            }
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
        tags: impl FnOnce() -> Tags<'a>,
    ) -> impl Iterator<Item = Alarms> {
        let picks = (!self.tags.is_empty()).then(|| Pick::all_of(tags()));
        let by_tag = picks.into_iter().flatten().filter_map(|pick| self.tags.get(&pick));
        let spells = self.vehicles.get(vehicle).into_iter().chain(by_tag).flatten();
        spells.filter(move |it| it.0.contains(&time_ms)).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::testing::mute;

    #[test]
    fn a_vehicles_tags_are_looked_up_once_however_many_tags_are_muted() {
        let tags = (0..1_000).map(|it| format!("owner:Firm{it}"));
        let tags = tags.chain(["cargo:copper".into(), "watched".into()]);
        let mutes = tags.map(|tag| Mute { tag: tag.try_into().ok(), ..mute(0..9, Vec::new()) });
        let (mutes, always) = (Vec::from_iter(mutes), Millis::MIN..Millis::MAX);
        let (muting, looks) = (Muting::new(mutes.iter().map(|it| (&always, it))), Cell::new(0));
        let count = |time_ms, owner, cargo, watched| {
            let tags = || {
                looks.set(looks.get() + 1);
                Tags { owner, cargo, watched }
            };
            muting.of_vehicle("truck", time_ms, tags).count()
        };
        let (from_ms, until_ms) = (mutes[0].from.as_millisecond(), mutes[0].until.as_millisecond());
        assert_eq!(count(from_ms, "FIRM7", "Copper", true), 3);
        assert_eq!(count(from_ms, "copper", "firm7", false), 0);
        assert_eq!(count(until_ms, "firm7", "", false), 0);
        assert_eq!(looks.get(), 3);
    }
}
