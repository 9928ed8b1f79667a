//! An assessment as the list and the webhooks' messages give it.

use convoy_core::{Settings, Slice};
use jiff::Timestamp;
use serde::Serialize;
use utoipa::ToSchema;

use super::assessment::{Assessment, Concern};
use super::facts::Motion;
use crate::board::incident::{IncidentId, Subject};
use crate::input::stamp;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PriorityReason {
    points: u32,
    text: String,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct EarlierIncident {
    id: String,
    #[schema(value_type = String)]
    raised: Timestamp,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Ranking {
    /// The sum of the reasons' points, and half that once it has ended.
    pub priority: u32,
    /// The weightiest first.
    pub reasons: Vec<PriorityReason>,
    /// Why a standing group or a crowd is an alert, unless it is a convoy that has stopped.
    pub concern: Option<Concern>,
    /// When the members met, the episode began, or the silent vehicle last reported.
    #[schema(value_type = String)]
    pub since: Timestamp,
    pub motion: Option<Motion>,
    /// Up to three earlier alerts on most of these vehicles, the latest first.
    pub earlier: Vec<EarlierIncident>,
}

impl Ranking {
    pub fn new(
        settings: &Settings,
        id: &IncidentId,
        assessment: Option<&Assessment>,
        raised: Slice,
    ) -> Self {
        let lead_ms = if id.subject == Subject::Group { settings.duration_ms } else { 0 };
        let silence = assessment.and_then(|it| it.silence);
        let reasons = assessment.iter().flat_map(|it| &it.reasons);
        let earlier = assessment.iter().flat_map(|it| &it.earlier).map(|(id, raised)| {
            EarlierIncident { id: id.to_string(), raised: stamp(settings.end_of(*raised)) }
        });
        Self {
            priority: assessment.map_or(0, Assessment::priority),
            reasons: reasons
                .map(|(why, points)| PriorityReason { points: *points, text: why.to_string() })
                .collect(),
            concern: assessment.filter(|it| it.slice >= raised).and_then(|it| it.concern),
            since: stamp(silence.map_or(settings.end_of(id.born) - lead_ms, |it| it.last_fix_ms)),
            motion: assessment.and_then(|it| it.motion),
            earlier: earlier.collect(),
        }
    }
}
