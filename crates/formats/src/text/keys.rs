//! Which keys may give JSON rows their vehicle and their time.
//!
//! Many writers leave out a key whose value is empty. The next best key, such as `trip_id`, must
//! not stand in for it. But sources may be mixed, and an odd row may have a key too many. So a key
//! is barred only if at least half of the good rows that have it have a better one beside it.
//!
//! A key that a single odd row has, beside a better one, says too little for that. It is
//! treated like one that first appears [later](super::late) in the file.
//!
//! One source may number its rows with `id`, and another name its vehicles with it. A writer keeps
//! to one type, so an `id` that is a number counts as another key than one that is text.
//! One that is null speaks for both, but only if neither has been seen.

use std::collections::BTreeMap;

use super::late::LateKeys;
use crate::ReadOptions;
use crate::refusal::{Cause, Fault};
use crate::row::{Chosen, Field, Mapping, VAGUE, simplify};

const FIELDS: [Field; 2] = [Field::Vehicle, Field::Time];
/// A row is odd if it is alone among so many.
const ODD_ONE_IN: usize = 100;

/// What an `id` holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum IdType {
    Number,
    Null,
    Text,
}

impl IdType {
    /// `None` unless the key is an `id`.
    pub fn of_member(key: &str, value: &[u8]) -> Option<Self> {
        (simplify(key) == "id").then(|| Self::of(value))
    }

    /// Of the value with which this JSON begins.
    #[inline]
    pub fn of(json: &[u8]) -> Self {
        match json.first() {
            Some(b'0'..=b'9') => Self::Number,
            Some(b'n') => Self::Null,
            _ => Self::Text,
        }
    }
}

/// A key's plain name, and its type if it is an `id`.
type Name = (String, Option<IdType>);

fn name(key: &str, id_type: Option<IdType>) -> Name {
    (simplify(key), id_type)
}

/// How many good rows were read from a key, and how many had a better one beside it.
#[derive(Clone, Copy, Default)]
struct Uses {
    taken: usize,
    passed_over: usize,
}

impl Uses {
    fn is_barred(self) -> bool {
        self.passed_over >= self.taken
    }

    /// Whether just an odd one among so many rows had this key. A second may show a small source.
    fn is_odd(self, rows: usize) -> bool {
        self.taken == 0 && self.passed_over == 1 && rows >= ODD_ONE_IN
    }
}

#[derive(Clone, Default)]
pub(crate) struct Keys {
    /// For the vehicle and for the time.
    uses: [BTreeMap<Name, Uses>; 2],
    /// The good rows that those were learned from.
    rows: usize,
    /// The keys of the most good rows, or else of the first row.
    pub chosen: Option<Chosen>,
    chosen_rows: usize,
    is_settled: bool,
    pub late: LateKeys,
}

impl Keys {
    /// Why a row with these keys must be refused. Until the keys are settled, none is.
    pub fn judge(
        &mut self,
        keys: &[impl AsRef<str>],
        id_types: &[Option<IdType>],
        mapping: &Mapping,
    ) -> Option<Fault> {
        self.chosen.get_or_insert_with(|| mapping.chosen(keys));
        FIELDS.into_iter().zip(&self.uses).filter(|_| self.is_settled).find_map(|(field, uses)| {
            let at = mapping.column(field)?;
            let key = keys[at].as_ref();
            uses.get(&name(key, id_types[at]))?
                .is_barred()
                .then(|| Cause::OtherKey(field).at(key.as_bytes()))
        })
    }

    /// The places and plain names of the late keys whose values matter in rows with these keys.
    pub fn watch(
        &mut self,
        keys: &[impl AsRef<str>],
        id_types: &[Option<IdType>],
        mapping: &Mapping,
        options: &ReadOptions,
    ) -> Vec<(usize, String)> {
        let mut watched = Vec::new();
        if !self.is_settled || options.vehicle.is_some() {
            return watched;
        }
        for (at, key) in keys.iter().map(AsRef::as_ref).enumerate() {
            let (name, is_taken) =
                (name(key, id_types[at]), mapping.column(Field::Vehicle) == Some(at));
            let is_late =
                Field::Vehicle.fit(key, options).is_some() && !self.uses[0].contains_key(&name);
            // A row's number may equal another source's ID by chance.
            if let (plain, None | Some(IdType::Text)) = name
                && is_late
                && self.late.meet(&plain, is_taken)
            {
                watched.push((at, plain));
            }
        }
        watched
    }

    /// Learns that so many rows with these keys were good.
    pub fn count(
        &mut self,
        rows: usize,
        keys: &[impl AsRef<str>],
        id_types: &[Option<IdType>],
        mapping: &Mapping,
        options: &ReadOptions,
    ) {
        if rows > self.chosen_rows {
            (self.chosen, self.chosen_rows) = (Some(mapping.chosen(keys)), rows);
        }
        if rows == 0 || self.is_settled {
            return;
        }
        self.rows += rows;
        for (field, uses) in FIELDS.into_iter().zip(&mut self.uses) {
            // Every clear name for a time means the same time. Two IDs never do.
            let is_in_doubt = |rank| match field {
                Field::Vehicle => options.vehicle.is_none(),
                _ => rank >= VAGUE,
            };
            for (at, key) in keys.iter().map(AsRef::as_ref).enumerate() {
                if field.fit(key, options).is_some_and(is_in_doubt) {
                    let Uses { taken, passed_over } =
                        uses.entry(name(key, id_types[at])).or_default();
                    *(if mapping.column(field) == Some(at) { taken } else { passed_over }) += rows;
                }
            }
        }
    }

    /// Ends the learning, if there was a good row to learn from. It says whether the rows that
    /// were read meanwhile can stand.
    pub fn settle(&mut self) -> bool {
        if self.is_settled {
            return true;
        }
        self.is_settled = std::mem::take(&mut self.chosen_rows) > 0;
        for uses in &mut self.uses {
            let has_only_nulls = uses.keys().all(|(_, id)| matches!(id, None | Some(IdType::Null)));
            uses.retain(|_, uses| !uses.is_odd(self.rows));
            let of_type = |id_type| name("id", Some(id_type));
            if let Some(&nulls) = uses.get(&of_type(IdType::Null)).filter(|_| has_only_nulls) {
                uses.extend([IdType::Number, IdType::Text].map(|it| (of_type(it), nulls)));
            }
        }
        !self.uses.iter().flat_map(BTreeMap::values).any(|uses| uses.taken > 0 && uses.is_barred())
    }
}
