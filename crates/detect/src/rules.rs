//! Which release's rules a slice is judged and learned by.
//!
//! Nodes of two releases must agree on every slice, so changed rules hold only from the slice at which
//! the cluster version rises. Each stage that they bear on is told its rules.

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

/// Named after the cluster version that brought them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// Those of release 0.4.0, and of whatever is stored without saying.
    #[default]
    First,
    Second,
}

impl Rules {
    pub const NEWEST: Self = Self::Second;

    pub fn of(cluster_version: u8) -> Self {
        if cluster_version < 2 { Self::First } else { Self::Second }
    }

    pub fn are_first(self) -> bool {
        self == Self::First
    }
}

/// The rules of every slice.
#[derive(Clone, Debug)]
pub struct Rulebook(Vec<(Slice, Rules)>);

impl Rulebook {
    /// From a cluster's versions, oldest first, each after its first slice.
    pub fn of(versions: impl IntoIterator<Item = (Slice, u8)>) -> Self {
        Self(versions.into_iter().map(|(from, version)| (from, Rules::of(version))).collect())
    }

    pub fn at(&self, slice: Slice) -> Rules {
        self.0.iter().rfind(|(from, _)| *from <= slice).map_or(Rules::First, |(_, rules)| *rules)
    }
}

/// The newest rules throughout.
impl Default for Rulebook {
    fn default() -> Self {
        Self(vec![(Slice::MIN, Rules::NEWEST)])
    }
}
