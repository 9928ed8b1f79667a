//! Route and pace events.

use serde::{Deserialize, Serialize};

use crate::{Point, Vehicle};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TripEventType {
    RouteStarted,
    RouteEnded,
    PaceStarted,
    PaceEnded,
}

/// The start or end of an episode in which one vehicle's route or pace is unusual.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TripEvent {
    pub vehicle: Vehicle,
    pub event_type: TripEventType,
    /// The slice in which the episode started. With the vehicle, it names the episode.
    pub since: crate::Slice,
    /// One word for programs, such as `detour`, `slow`, `fast`, `halt` or `rejoined`.
    pub reason: String,
    /// One sentence for people.
    pub explanation: String,
    pub place: Point,
    /// The place that the trip started from, by which its normal paths can be looked up.
    pub origin: Option<Point>,
}

impl TripEvent {
    /// How a halt's explanation begins. The minutes follow.
    pub const STOPPED_FOR: &str = "stopped for ";

    /// How long the vehicle had stood, if this is the start of a halt.
    pub fn stopped_ms(&self) -> Option<crate::Millis> {
        let (minutes, _) = self.explanation.strip_prefix(Self::STOPPED_FOR)?.split_once(" min")?;
        Some((minutes.parse::<f64>().ok()? * 60_000.0).round() as crate::Millis)
    }
}

impl TripEvent {
    pub fn type_name(&self) -> &'static str {
        match self.event_type {
            TripEventType::RouteStarted => "route.started",
            TripEventType::RouteEnded => "route.ended",
            TripEventType::PaceStarted => "pace.started",
            TripEventType::PaceEnded => "pace.ended",
        }
    }

    /// The episode's ID, which its start and end share.
    pub fn id(&self) -> String {
        let subject = match self.event_type {
            TripEventType::RouteStarted | TripEventType::RouteEnded => "route",
            TripEventType::PaceStarted | TripEventType::PaceEnded => "pace",
        };
        format!("{subject}-{}-{}", self.since, self.vehicle)
    }
}
