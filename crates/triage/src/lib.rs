//! Raises, ranks and closes alerts, among them those that detection cannot see: gatherings,
//! creeping groups, moving crowds, watched vehicles that go silent, and guarded ones that break a rule.
//!
//! A [`Machine`] takes every slice once and in order. Besides the slice's events it is given the
//! [`Rules`] with their past up to its close, and asks a few questions about the sealed fixes. It reads no
//! clock and does no I/O, and its limits are counts. So a fault can delay what it finds, but not
//! change it. `docs/triage.md` is the manual, and `journal/triage-as-a-function.md` has the reasons.
//!
//! A new kind of alert needs a [`Subject`], a table for what it remembers, and a module like
//! `silence`, which adds vehicles to a question and cases to the round.

pub mod alarm;
mod assessment;
mod case;
mod first_day;
mod guard;
mod incident;
mod last_leg;
pub mod ledger;
pub mod legs;
mod life;
mod lines;
mod local;
mod look;
mod machine;
mod motion;
mod outage;
mod places;
mod priority;
mod rules;
mod silence;
mod standing;
mod state;
mod visits;

use convoy_core::{Millis, Settings, Slice};

pub use assessment::{Assessment, Bygone, Concern, Entry, Ruling, Silence, SilenceEnd};
pub use case::RENEW_SLICES;
pub use guard::LOOK_BACK_MS;
pub use guard::plan::{Corridor, IN_DOUBT_MS, Plan};
pub use guard::rule::Rule;
pub use guard::tail::followers_named;
pub use incident::{IncidentId, IncidentKind, Subject, change_members, is_end};
pub use life::Life;
pub use lines::{Line, lines};
pub use local::{Conditions, Local};
pub use look::{AWAY_M, medoid, middle_of_most};
pub use machine::{Earlier, Input, Machine, Step, Turn};
pub use motion::{Motion, motion};
pub use places::{Square, Usage};
pub use priority::{Reason, Such, Weights};
pub use rules::{At, Cover, Orders, Rules, Tags, overlap};
pub use silence::Intake;
pub use state::{Changes, Seed};
pub use visits::Visit;

/// How many slices it takes for a span of time to pass.
fn slices(settings: &Settings, span_ms: Millis) -> Slice {
    (span_ms + settings.slice_ms - 1) / settings.slice_ms
}
