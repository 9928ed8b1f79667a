//! Tells one raising of an incident from the next. Its slice does not: alarms come between closes.

use convoy_core::Slice;
use serde::{Deserialize, Serialize};

use super::incident::Incident;

/// A later one is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Raising {
    slice: Slice,
    /// One if it is an alert, and one for each of a tracker's alarms.
    calls: u32,
}

impl Incident {
    pub fn raising(&self) -> Raising {
        Raising { slice: self.raised.0, calls: u32::from(self.is_alert()) + self.alarms() }
    }
}

impl From<Raising> for String {
    fn from(Raising { slice, calls }: Raising) -> Self {
        format!("{slice}x{calls}")
    }
}

impl TryFrom<String> for Raising {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let read = |(slice, calls): (&str, &str)| {
            Some(Self { slice: slice.parse().ok()?, calls: calls.parse().ok()? })
        };
        text.split_once('x').and_then(read).ok_or("give the `raising` of an incident's summary")
    }
}
