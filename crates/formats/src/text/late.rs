//! Keys for the vehicle that first appear after a file's first block, or only in one odd row of it.
//!
//! Rows have been given out by then, so no count over the file can decide. Values do: if one has
//! stood beside a better key, a row that has only that value would give its vehicle a second ID.
//! A source that merely shares the key has other values, and is read.

use std::collections::{BTreeMap, BTreeSet, HashMap};

/// For each key. Further values are not watched.
const VALUES_MAX: usize = 500_000;

#[derive(Clone, Default)]
pub(crate) struct LateKeys {
    /// Those that named vehicles before they stood beside a better key. They go on doing so.
    in_use: BTreeSet<String>,
    /// For the others: each value that has stood beside one, and whether more than once.
    watched: BTreeMap<String, HashMap<Box<str>, bool>>,
}

impl LateKeys {
    /// Notes a plain key in a new set of keys, and says whether its values matter.
    pub fn meet(&mut self, key: &str, is_taken: bool) -> bool {
        if !self.in_use.contains(key) && !self.watched.contains_key(key) {
            match is_taken {
                true => _ = self.in_use.insert(key.into()),
                false => _ = self.watched.insert(key.into(), HashMap::new()),
            }
        }
        self.watched.contains_key(key)
    }

    /// Learns that a good row had this value beside a better key.
    pub fn pass_over(&mut self, key: &str, value: &str) {
        let Some(values) = self.watched.get_mut(key) else { return };
        if let Some(is_repeated) = values.get_mut(value) {
            *is_repeated = true;
        } else if values.len() < VALUES_MAX {
            values.insert(value.into(), false);
        }
    }

    /// One odd row is not enough.
    pub fn is_stand_in(&self, key: &str, value: &str) -> bool {
        self.watched.get(key).and_then(|values| values.get(value)) == Some(&true)
    }

    /// Whether a row's fate may depend on the rows before it.
    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    /// Takes in what was learned from a block that was read by itself, and watched nothing.
    pub fn extend(&mut self, other: Self) {
        self.in_use.extend(other.in_use);
    }
}
