//! What triage records about an alert.

use std::ops::RangeInclusive;

use convoy_core::{GroupEvent, Millis, Point, Slice, Vehicle};
use convoy_service::{Hour, Ledger, LedgerQuery, Result, Service};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::facts::Motion;
use super::priority::Reason;
use super::ruling::Ruling;
use crate::board::incident::IncidentId;
use crate::ledger::{self, Found};

/// Why a standing group or a crowd is an alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    /// It has gathered where vehicles do not usually stand.
    Gathering,
    /// It moves too slowly for a convoy, and is in no jam.
    Creeping,
    MovingCrowd,
}

/// A watched vehicle that has gone silent while it moved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    pub last_fix_ms: Millis,
    pub ended: Option<(Slice, SilenceEnd)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SilenceEnd {
    Reported,
    Unwatched,
    TimedOut,
}

impl SilenceEnd {
    pub fn words(self) -> &'static str {
        match self {
            Self::Reported => "it has reported again",
            Self::Unwatched => "it is no longer watched",
            Self::TimedOut => "it is still silent after six hours",
        }
    }
}

/// A gathering that had ended when it was judged. Its assessment is dated at its end, and says all
/// that is needed by a board or a webhook that has long passed that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bygone {
    /// The latest slice published when it was judged.
    pub found: Slice,
    pub members: Vec<Vehicle>,
    /// Its end as the feed has it, with its place in its slice, and the members then.
    pub end: GroupEvent,
    pub index: u32,
    pub last_members: Vec<Vehicle>,
}

/// Each replaces the one before on its incident.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assessment {
    pub incident: IncidentId,
    /// The latest slice published then, or the one in which the alert closed.
    pub slice: Slice,
    /// When the alert was raised, and where, if the coordinator saw that.
    pub raised: Slice,
    pub raised_at: Option<Point>,
    /// The last slice in which it called for a dispatcher.
    pub called: Slice,
    pub place: Point,
    pub concern: Option<Concern>,
    pub silence: Option<Silence>,
    pub motion: Option<Motion>,
    /// Other vehicles around it, if they have been counted.
    pub others_near: Option<u32>,
    /// With the points of each, the most first.
    pub reasons: Vec<(Reason, u32)>,
    /// The latest earlier alerts on most of these vehicles, each with when it was raised.
    pub earlier: Vec<(IncidentId, Slice)>,
    /// Release 0.4.0 recorded none.
    pub ruling: Option<Ruling>,
    pub bygone: Option<Bygone>,
}

impl Assessment {
    /// The first slice after which webhooks may take it.
    pub fn due(&self) -> Slice {
        self.bygone.as_ref().map_or(self.slice, |it| it.found)
    }

    pub fn priority(&self) -> u32 {
        self.reasons.iter().map(|(_, points)| points).sum()
    }
}

/// The assessments after a number that lie in some hours, of some incidents or of all.
pub async fn read(
    service: &dyn Service,
    after: u64,
    hours: RangeInclusive<Hour>,
    keys: Vec<String>,
) -> Result<Found<Assessment>> {
    let query = LedgerQuery { hours, keys, ..LedgerQuery::after(Ledger::Assessments, after) };
    ledger::read(service, query).await
}
