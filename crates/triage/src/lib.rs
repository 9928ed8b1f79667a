//! Raises, ranks and closes alerts, among them those that detection cannot see: gatherings,
//! creeping groups, moving crowds, watched vehicles that go silent, and guarded ones that break a rule.
//!
//! A [`Machine`] takes every slice once and in order. Besides the slice's events it is given the
//! [`Rules`] in force at its close, and asks a few questions about the sealed fixes. It reads no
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

use convoy_core::{Millis, Point, Settings, Slice, Vehicle};

pub use assessment::{Assessment, Bygone, Concern, Entry, Ruling, Silence, SilenceEnd};
pub use case::RENEW_SLICES;
pub use guard::LOOK_BACK_MS;
pub use guard::plan::{Corridor, IN_DOUBT_MS, Plan, Plans, TagPlans};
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
pub use rules::{At, Tags};
pub use silence::Intake;
pub use state::{Changes, Seed};
pub use visits::Visit;

/// What people have told the cluster: tags, zones, mutes and weights.
pub trait Rules: Send + Sync {
    fn weights(&self) -> &Weights;

    fn watched(&self) -> Vec<Vehicle>;

    fn is_watched(&self, vehicle: &str) -> bool;

    /// As opposed to its tenant.
    fn is_watched_by_service(&self, vehicle: &str) -> bool {
        self.is_watched(vehicle)
    }

    fn plans(&self) -> std::sync::Arc<Plans> {
        Default::default()
    }

    fn tag_plans(&self) -> std::sync::Arc<TagPlans> {
        Default::default()
    }

    /// A vehicle's owner and cargo. One that is not known is empty.
    fn words(&self, vehicle: &str) -> [&str; 2];

    /// How many owners some vehicles have. Names that match the same tags are one.
    fn count_owners(&self, _vehicles: &[Vehicle]) -> usize {
        0
    }

    /// The names of the zones that held a place, in order.
    fn zones_of(&self, place: Point, time_ms: Millis) -> Vec<String>;

    fn zone_holds(&self, name: &str, place: Point, time_ms: Millis) -> bool {
        self.zones_of(place, time_ms).iter().any(|it| it == name)
    }

    /// When a zone got the outline that it had at some time, if it is known to have had another before.
    fn zone_redrawn_ms(&self, _name: &str, _time_ms: Millis) -> Option<Millis> {
        None
    }

    /// The names of all zones that hold or held any place between a south-west and a north-east corner,
    /// and perhaps of more, in order.
    fn zones_between(&self, corners: [Point; 2]) -> Vec<String>;

    /// Whether one muted zone holds both places.
    fn mutes_places(&self, raised: Point, now: Point, time_ms: Millis) -> bool;

    fn mutes_vehicle(&self, vehicle: &Vehicle, time_ms: Millis) -> bool;

    /// Those that the vehicle's mutes name.
    fn muted_alarms(&self, _vehicle: &Vehicle, _time_ms: Millis) -> convoy_core::Alarms {
        convoy_core::Alarms::NONE
    }
}

impl dyn Rules + '_ {
    fn mutes_place(&self, place: Point, time_ms: Millis) -> bool {
        self.mutes_places(place, place, time_ms)
    }

    /// Whether every vehicle is muted. One muted escort must not hide the trucks that follow it.
    pub fn mutes_all<'a>(&self, all: impl IntoIterator<Item = &'a Vehicle>, at_ms: Millis) -> bool {
        let mut all = all.into_iter().peekable();
        all.peek().is_some() && all.all(|it| self.mutes_vehicle(it, at_ms))
    }
}

/// How many slices it takes for a span of time to pass.
fn slices(settings: &Settings, span_ms: Millis) -> Slice {
    (span_ms + settings.slice_ms - 1) / settings.slice_ms
}
