//! Which keys give JSON rows their vehicle and their time.
//!
//! Many writers leave out a key whose value is empty. The next best key, such as `trip_id`, must
//! not stand in for it, so the choice is made for all rows together, as a header makes it.

use crate::ReadOptions;
use crate::refusal::{Cause, Fault};
use crate::row::{Chosen, Field, Mapping, VAGUE, simplify};

#[derive(Clone, Default)]
pub(crate) struct Keys {
    /// The best key seen for the vehicle and for the time: its rank and its plain name.
    best: [Option<(usize, String)>; 2],
    /// The keys of the first row with the best key for the vehicle.
    pub chosen: Option<Chosen>,
    is_settled: bool,
    /// Rows have been read under different keys.
    is_mixed: bool,
}

impl Keys {
    /// Learns from a row's keys, or, once settled, says why such a row must be refused.
    pub fn judge(
        &mut self,
        keys: &[impl AsRef<str>],
        mapping: &Mapping,
        options: &ReadOptions,
    ) -> Option<Fault> {
        self.chosen.get_or_insert_with(|| mapping.chosen(keys));
        let mut needed = Field::REQUIRED.into_iter().skip(usize::from(options.vehicle.is_some()));
        if needed.any(|field| mapping.column(field).is_none()) {
            return None;
        }
        for (field, best) in [Field::Vehicle, Field::Time].into_iter().zip(&mut self.best) {
            if field == Field::Vehicle && options.vehicle.is_some() {
                continue;
            }
            let key = keys[mapping.column(field)?].as_ref();
            let (rank, plain) = (field.fit(key, options).unwrap_or(usize::MAX), simplify(key));
            let differs = best.as_ref().is_some_and(|(_, name)| *name != plain);
            // Every clear name for a time means the same time. Two IDs never do.
            if self.is_settled && differs && (field == Field::Vehicle || rank >= VAGUE) {
                return Some(Cause::OtherKey(field).at(key.as_bytes()));
            }
            if !self.is_settled {
                self.is_mixed |= differs;
                if best.as_ref().is_none_or(|(best, _)| rank < *best) {
                    *best = Some((rank, plain));
                    if field == Field::Vehicle {
                        self.chosen = Some(mapping.chosen(keys));
                    }
                }
            }
        }
        None
    }

    /// Ends the learning, if there was a row to learn from. It says whether the rows that were
    /// read meanwhile can stand.
    pub fn settle(&mut self) -> bool {
        self.is_settled = self.best.iter().any(Option::is_some);
        !std::mem::take(&mut self.is_mixed)
    }
}
