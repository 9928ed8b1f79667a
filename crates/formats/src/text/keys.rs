//! Which keys may give JSON rows their vehicle and their time.
//!
//! Many writers leave out a key whose value is empty, and the next best key must not stand in for
//! it. So a trip is a vehicle only where no good row names a vehicle. But sources may be mixed, and
//! an odd row may have a key too many. So any other key is barred only if at least half of the good
//! rows that have it have a better one beside it. If fewer do, those are the ones to be refused,
//! since one vehicle would otherwise get two IDs.

use std::collections::BTreeMap;

use crate::ReadOptions;
use crate::refusal::{Cause, Fault};
use crate::row::{Chosen, Field, Mapping, VAGUE, is_trip, simplify};

const FIELDS: [Field; 2] = [Field::Vehicle, Field::Time];

/// How many good rows were read from a key, and how many had a better one beside it.
#[derive(Clone, Copy, Default)]
struct Uses {
    taken: usize,
    passed_over: usize,
    /// Decided once, by the first lot of rows that has the key.
    is_barred: Option<bool>,
}

#[derive(Clone, Default)]
pub(crate) struct Keys {
    /// By plain name, for the vehicle and for the time.
    uses: [BTreeMap<String, Uses>; 2],
    /// Whether a good row has had a better key for its vehicle than a trip.
    pub has_vehicles: bool,
    /// The keys of the most good rows, or else of the first row.
    pub chosen: Option<Chosen>,
    chosen_rows: usize,
}

impl Keys {
    /// Why a row with these keys must be refused, as far as they are settled.
    pub fn judge(&mut self, keys: &[impl AsRef<str>], mapping: &Mapping) -> Option<Fault> {
        self.chosen.get_or_insert_with(|| mapping.chosen(keys));
        let key_of = |field| Some(keys[mapping.column(field)?].as_ref());
        let stand_in = FIELDS.into_iter().zip(&self.uses).find_map(|(field, uses)| {
            let key = key_of(field)?;
            uses.get(&simplify(key))?.is_barred?.then(|| Cause::OtherKey(field).at(key.as_bytes()))
        });
        stand_in.or_else(|| {
            let ([uses, _], own) = (&self.uses, key_of(Field::Vehicle)?);
            let is_in_use = |key: &&str| {
                let key = simplify(key);
                uses.get(&key).is_some_and(|it| it.is_barred == Some(false)) && key != simplify(own)
            };
            let usual = keys.iter().map(AsRef::as_ref).find(is_in_use)?;
            Some(Cause::KeyTooMany.at(format!("{own} and {usual}").as_bytes()))
        })
    }

    /// Learns that so many rows with these keys were good.
    pub fn count(
        &mut self,
        rows: usize,
        keys: &[impl AsRef<str>],
        mapping: &Mapping,
        options: &ReadOptions,
    ) {
        if rows > self.chosen_rows {
            (self.chosen, self.chosen_rows) = (Some(mapping.chosen(keys)), rows);
        }
        if rows == 0 {
            return;
        }
        for (field, uses) in FIELDS.into_iter().zip(&mut self.uses) {
            // Every clear name for a time means the same time. Two IDs never do.
            let is_in_doubt = |rank| match field {
                Field::Vehicle => options.vehicle.is_none() && options.vehicle_column.is_none(),
                _ => rank >= VAGUE,
            };
            for (at, key) in keys.iter().map(AsRef::as_ref).enumerate() {
                if field.fit(key, options).is_some_and(is_in_doubt) {
                    let (key, is_taken) = (simplify(key), mapping.column(field) == Some(at));
                    self.has_vehicles |= field == Field::Vehicle && is_taken && !is_trip(&key);
                    let Uses { taken, passed_over, .. } = uses.entry(key).or_default();
                    *(if is_taken { taken } else { passed_over }) += rows;
                }
            }
        }
    }

    /// Decides on the keys that are new. It says whether the rows that were read meanwhile can stand.
    pub fn settle(&mut self) -> bool {
        self.chosen_rows = 0;
        let mut can_stand = true;
        for (field, uses) in FIELDS.into_iter().zip(&mut self.uses) {
            for (key, uses) in uses.iter_mut().filter(|(_, uses)| uses.is_barred.is_none()) {
                let is_barred =
                    uses.passed_over >= uses.taken || (self.has_vehicles && is_trip(key));
                uses.is_barred = Some(is_barred);
                can_stand &= match is_barred {
                    true => uses.taken == 0,
                    false => uses.passed_over == 0 || field != Field::Vehicle,
                };
            }
        }
        can_stand
    }
}
