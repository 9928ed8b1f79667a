//! Which keys a JSON file's rows were read from. It is only reported, and decides nothing.

use std::collections::BTreeMap;

use super::{Chosen, Field};

/// Further sets of keys are not counted.
const SETS_MAX: usize = 64;

/// Each set of keys, with its count of rows.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyUse(Vec<(Chosen, u64)>);

impl KeyUse {
    pub fn add(&mut self, chosen: Chosen, rows: u64) {
        if let Some((_, count)) = self.0.iter_mut().find(|(known, _)| *known == chosen) {
            *count += rows;
        } else if self.0.len() < SETS_MAX {
            self.0.push((chosen, rows));
        }
    }

    pub fn extend(&mut self, other: Self) {
        other.0.into_iter().for_each(|(chosen, rows)| self.add(chosen, rows));
    }

    #[cfg(test)]
    pub fn sort(&mut self) {
        self.0.sort_by_key(|(chosen, _)| chosen.to_string());
    }

    /// Those of the most rows.
    pub fn usual(&self) -> Option<&Chosen> {
        self.0.iter().max_by_key(|(_, rows)| rows).map(|(chosen, _)| chosen)
    }

    /// Each key that gave a field, with its count of rows.
    pub fn of(&self, field: Field) -> BTreeMap<&str, u64> {
        let mut counts = BTreeMap::new();
        for (name, rows) in self.0.iter().filter_map(|(it, rows)| Some((it.name(field)?, rows))) {
            *counts.entry(name).or_default() += rows;
        }
        counts
    }
}
