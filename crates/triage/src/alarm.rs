//! When an incident is an alert.
//!
//! An alert is *raised* when something first calls for a dispatcher: a convoy, an episode, or a
//! concern about a standing group or a crowd. A convoy that waits at a junction stays one alert. It
//! *lapses* once nothing has called for an hour. One that sets off after that, or from a muted zone,
//! is raised anew, and so is a concern that becomes a convoy, and a convoy or a concern that others
//! have taken over, and a convoy that is left of a crowd and at most half of what was raised.

use convoy_core::{Millis, Settings, Slice, Vehicle};
use serde::{Deserialize, Serialize};

const LAPSE_MS: Millis = 3_600_000;

pub fn lapse_slices(settings: &Settings) -> Slice {
    LAPSE_MS / settings.slice_ms
}

/// Whether a convoy is no longer the one that was raised: most of its members are new, or enough of
/// them for a convoy of their own. `as_raised` is sorted.
pub fn is_taken_over(settings: &Settings, as_raised: &[Vehicle], members: &[Vehicle]) -> bool {
    let new = members.iter().filter(|it| as_raised.binary_search(it).is_err()).count();
    new >= settings.group_size as usize || 2 * new > members.len()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Alarm {
    #[default]
    Quiet,
    /// It is of a kind that is an alert.
    Calling,
    /// It was until this slice.
    Resting(Slice),
    /// It has not been, but was a concern in this slice.
    Concerned(Slice),
}

impl Alarm {
    /// Takes an event that starts or changes the incident, and returns whether it raises an alert.
    /// `calls` says whether the incident is now of a kind that is an alert, and `rested_muted`
    /// whether its place before was in a muted zone.
    pub fn turn(
        &mut self,
        settings: &Settings,
        slice: Slice,
        calls: bool,
        rested_muted: impl FnOnce() -> bool,
    ) -> bool {
        let before = *self;
        match before {
            _ if calls => *self = Self::Calling,
            Self::Calling => *self = Self::Resting(slice - 1),
            _ => {}
        }
        match before {
            _ if !calls => false,
            Self::Calling => false,
            Self::Resting(_) => before.has_lapsed(settings, slice) || rested_muted(),
            Self::Quiet | Self::Concerned(_) => true,
        }
    }

    /// Takes triage's word that the incident called in a slice, as a concern or by its kind.
    pub fn hear(&mut self, slice: Slice, is_concern: bool) {
        *self = match *self {
            Self::Quiet if is_concern => Self::Concerned(slice),
            Self::Quiet => Self::Resting(slice),
            Self::Calling => Self::Calling,
            Self::Resting(until) => Self::Resting(until.max(slice)),
            Self::Concerned(until) => Self::Concerned(until.max(slice)),
        };
    }

    /// The last slice in which it called, if it has stopped.
    pub fn rests_since(self) -> Option<Slice> {
        match self {
            Self::Quiet | Self::Calling => None,
            Self::Resting(until) | Self::Concerned(until) => Some(until),
        }
    }

    pub fn lapses(self, settings: &Settings) -> Option<Slice> {
        Some(self.rests_since()? + lapse_slices(settings))
    }

    pub fn has_lapsed(self, settings: &Settings, now: Slice) -> bool {
        self.lapses(settings).is_some_and(|lapses| lapses <= now)
    }
}
