//! The rules that a guarded vehicle can break.

use convoy_core::{Fix, Millis};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Rule {
    Corridor,
    Stop,
    Exit,
    Entry,
    Dark,
    Frozen,
    Leap,
    Alarm,
    Tail,
}

impl Rule {
    pub const ALL: [Self; 9] = {
        use Rule::*;
        [Corridor, Stop, Exit, Entry, Dark, Frozen, Leap, Alarm, Tail]
    };

    /// An alert's `reason`, with which its ID begins too.
    pub fn name(self) -> &'static str {
        self.words()[0]
    }

    /// Why its alert has ended, if the rule is kept again.
    pub fn end_words(self) -> &'static str {
        self.words()[1]
    }

    fn words(self) -> [&'static str; 2] {
        match self {
            Self::Corridor => ["corridor", "it is no longer off its plan"],
            Self::Stop => ["stop", "it has driven on, or may now stand there"],
            Self::Exit => ["exit", "it is back in a secure zone, or may now leave it"],
            Self::Entry => ["entry", "it is no longer in a forbidden zone"],
            Self::Dark => ["dark", "it has reported again"],
            Self::Frozen => ["frozen", "its position changes again"],
            Self::Leap => ["leap", "it is where it could have driven by now"],
            Self::Alarm => ["alarm", "no alarm has come for ten minutes"],
            Self::Tail => ["tail", "it is no longer followed"],
        }
    }
}

/// What an instant shows of one rule. Where it shows neither, an alert stays as it is.
pub enum Finding {
    /// With the fix that shows since when and where, and the evidence in words.
    Broken(Fix, String),
    /// The same, but only in a lonely place.
    IfLonely(Fix, String),
    Kept,
}

/// What two limits of one rule show together.
pub fn graver(a: Option<Finding>, b: Option<Finding>) -> Option<Finding> {
    let gravity = |it: &Option<Finding>| match it {
        Some(Finding::Kept) => 0,
        None => 1,
        Some(Finding::IfLonely(..)) => 2,
        Some(Finding::Broken(..)) => 3,
    };
    std::cmp::max_by_key(a, b, gravity)
}

pub fn in_words(span_ms: Millis) -> String {
    match span_ms / 1_000 {
        s if s % 60 == 0 => format!("{} min", s / 60),
        s => format!("{s} s"),
    }
}
