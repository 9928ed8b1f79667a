//! The feed's answers as the OpenAPI document describes them. The bytes come from `convoy_core`.

use convoy_service::wire::Progress;
use convoy_triage::{Concern, IncidentKind, Motion};
use utoipa::ToSchema;

#[derive(ToSchema)]
#[expect(dead_code, reason = "it is only described")]
pub struct AlertsPage {
    events: Vec<Alert>,
    #[serde(flatten)]
    progress: Progress,
}

/// Those from `alert.raised` on come only with `triage=true`.
#[derive(ToSchema, serde::Serialize)]
#[expect(dead_code, reason = "it is only described")]
enum AlertType {
    #[serde(rename = "group.started")]
    GroupStarted,
    #[serde(rename = "group.changed")]
    GroupChanged,
    #[serde(rename = "group.ended")]
    GroupEnded,
    #[serde(rename = "group.forming")]
    GroupForming,
    #[serde(rename = "route.started")]
    RouteStarted,
    #[serde(rename = "route.ended")]
    RouteEnded,
    #[serde(rename = "pace.started")]
    PaceStarted,
    #[serde(rename = "pace.ended")]
    PaceEnded,
    #[serde(rename = "alert.raised")]
    AlertRaised,
    #[serde(rename = "alert.ranked")]
    AlertRanked,
    #[serde(rename = "alert.closed")]
    AlertClosed,
    #[serde(rename = "silence.started")]
    SilenceStarted,
    #[serde(rename = "silence.ended")]
    SilenceEnded,
    #[serde(rename = "guard.started")]
    GuardStarted,
    #[serde(rename = "guard.ended")]
    GuardEnded,
    #[serde(rename = "alerts.reset")]
    AlertsReset,
}

/// A part of a priority.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it is only described")]
struct AlertReason {
    points: u32,
    text: String,
}

/// One event. Fields that do not apply to its type are left out.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it is only described")]
pub struct Alert {
    slice_end: String,
    r#type: AlertType,
    /// The ID of the group, the route or pace episode, the silence or the breach.
    id: String,
    kind: Option<IncidentKind>,
    /// `group.started`, `group.forming` and `alert.raised`: the members, sorted.
    vehicles: Option<Vec<String>>,
    /// In an event of a single vehicle: that vehicle.
    vehicle: Option<String>,
    /// Every event but `alerts.reset` has a place.
    lat: Option<f64>,
    lon: Option<f64>,
    /// Group events: the member count.
    size: Option<u32>,
    /// `group.started`: the groups that the members were in before.
    from: Option<Vec<String>>,
    /// `group.started`: true if most members came there by an impossible step, as spoofed trackers do.
    suspect: Option<bool>,
    /// `group.changed`: the new members.
    joined: Option<Vec<String>>,
    /// `group.changed`: the former members.
    left: Option<Vec<String>>,
    /// `group.changed`: the kind in the slice before.
    was: Option<convoy_core::Kind>,
    /// One word, such as `dispersed`, `silent`, `merged`, `detour`, `halt`, `exit` or `alarm`.
    reason: Option<String>,
    /// `group.ended`: the group that it merged into.
    into: Option<String>,
    /// One sentence for people.
    explanation: Option<String>,
    /// Route and pace events: the latitude and longitude of the trip's origin.
    origin: Option<Vec<f64>>,
    /// Triage's events: why a standing group or a crowd is an alert.
    concern: Option<Concern>,
    /// `silence.started` and `silence.ended`: the time of the last fix before the silence.
    last_fix: Option<String>,
    /// `guard.started` and `guard.ended`: when the breach began.
    since: Option<String>,
    /// Triage's events: the zones that the alert is in.
    zones: Option<Vec<String>>,
    /// Triage's events: the higher, the more urgent.
    priority: Option<u32>,
    reasons: Option<Vec<AlertReason>>,
    motion: Option<Motion>,
    /// Triage's events: whether a mute covers the alert.
    muted: Option<bool>,
    /// `alerts.reset`: the first slice whose events the cluster may have lost, if it has lost any.
    lost_from: Option<i64>,
    /// On a start that follows `alerts.reset`: the alert was open before, and still is.
    restated: Option<bool>,
    /// For a tenant: how many members are not its own.
    strangers: Option<u32>,
    /// `SLICE.INDEX` names the event for good, and is the cursor that resumes after it.
    slice: i64,
    index: u32,
}
