//! The console's files, and the requests that only the console makes.
//!
//! A console holds one long poll, the pulse, and fetches a page of the list or the map only when the
//! pulse says that it has changed. So its traffic does not grow with the number of events, and it
//! comes just after a slice is published, when the node has the most time.

mod files;
pub mod last_saved;
pub mod map;
pub mod origins;
pub mod replays;
mod settings;
mod summaries;
pub mod writes;

use std::sync::Arc;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use convoy_api::{Allowed, ApiError, Params, Stopping, scope};
use convoy_core::Millis;
use convoy_service::{Charter, ClusterStatus, Result, Service, ServiceError};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, timeout};

use crate::board::{Beat, Board};
use crate::{Dispatch, Shared, incidents, vehicles};

/// A console that hears nothing for much longer than this tries another node.
const PULSE_WAIT: Duration = Duration::from_secs(2);
const STATUS_AGE_MAX: Duration = Duration::from_secs(1);
const STATUS_TIME_MAX: Duration = Duration::from_secs(2);
/// For this long, a status that cannot be renewed still stands: an election is over sooner.
const STATUS_GRACE: Duration = Duration::from_secs(4);

pub fn routes() -> Router<Arc<Dispatch>> {
    files::routes()
        .route("/console/pulse", get(pulse))
        .route("/console/status", get(status))
        .route("/console/replay/{id}", get(incidents::replay::show))
        .route("/console/summaries", post(summaries::post))
        .route("/console/alias/{id}", get(incidents::resolve_alias))
        // Without something in front, a browser takes the IDs `.` and `..` for steps in the path.
        .route("/console/vehicle/id-{id}", get(vehicles::get))
        .route("/console/track/id-{id}", get(vehicles::track))
        .route("/console/rules-version", get(writes::version))
        .route("/console/nodes", get(nodes))
        .route("/console/map", get(map::get))
        .route("/console/settings", get(settings::get).put(settings::put))
}

/// The cluster's status, fetched at most once a second however many ask.
#[derive(Default)]
pub struct StatusCache {
    last_try: tokio::sync::Mutex<Option<(Instant, Result<Arc<ClusterStatus>>)>>,
    last_good: parking_lot::Mutex<Option<(Instant, Arc<ClusterStatus>)>>,
}

impl StatusCache {
    async fn renew(&self, service: &dyn Service) -> Result<Arc<ClusterStatus>> {
        let mut last_try = self.last_try.lock().await;
        if let Some((_, result)) = last_try.as_ref().filter(|it| it.0.elapsed() < STATUS_AGE_MAX) {
            return result.clone();
        }
        let silent = ServiceError::Unavailable("this node cannot reach a coordinator".into());
        let result = timeout(STATUS_TIME_MAX, service.status()).await.unwrap_or(Err(silent));
        let result = result.map(Arc::new);
        if let Ok(status) = &result {
            *self.last_good.lock() = Some((Instant::now(), status.clone()));
        }
        last_try.insert((Instant::now(), result)).1.clone()
    }

    fn younger_than(&self, age: Duration) -> Option<Arc<ClusterStatus>> {
        self.last_good.lock().clone().filter(|it| it.0.elapsed() < age).map(|it| it.1)
    }
}

async fn status(
    _: Allowed<scope::Read>,
    dispatch: Shared,
) -> std::result::Result<Json<Arc<ClusterStatus>>, ApiError> {
    Ok(Json(dispatch.status.renew(&*dispatch.service).await?))
}

#[derive(Serialize)]
struct Member {
    address: String,
    url: String,
}

/// The nodes that this one knows of, for when there is no coordinator to ask.
async fn nodes(_: Allowed<scope::Read>, dispatch: Shared) -> Json<Vec<Member>> {
    let members = dispatch.service.members().into_iter();
    Json(members.map(|(address, url)| Member { address, url }).collect())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PulseQuery {
    /// The revision that the console shows.
    seen: Option<u32>,
}

#[derive(Serialize)]
struct Pulse {
    #[serde(flatten)]
    beat: Beat,
    now_ms: Millis,
    charter: Charter,
    saved_per_s: f64,
    /// About when a position was last saved.
    saved_at_ms: Millis,
    /// How many have come after their slice had closed, since the nodes started.
    late: u64,
    problems: Vec<String>,
    /// The URLs of the nodes, those that are up first.
    nodes: Vec<String>,
}

/// Answers when the board changes, or after [`PULSE_WAIT`]. A node that is cut off fails it.
async fn pulse(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    stopping: Stopping,
    Params(query): Params<PulseQuery>,
) -> std::result::Result<Response, ApiError> {
    let _place = dispatch.pulses.take(1)?;
    // The status comes first, so that asking for it never delays an alert by much.
    let renewed = dispatch.status.renew(&*dispatch.service).await;
    let status =
        renewed.or_else(|error| dispatch.status.younger_than(STATUS_GRACE).ok_or(error))?;
    let beat = tokio::select! {
        beat = dispatch.board.beat(PULSE_WAIT, |beat| Some(beat.revision) != query.seen) => beat?,
        () = stopping.wait() => Err(ServiceError::Unavailable("this node is stopping".into()))?,
    };
    let mut nodes: Vec<_> = status.nodes.iter().collect();
    nodes.sort_by_key(|node| !node.up);
    let counts = nodes.iter().flat_map(|node| &node.health.fixes);
    let late = counts.filter(|(status, _)| matches!(status.as_str(), "late" | "kept"));
    let pulse = Pulse {
        late: late.map(|(_, count)| count).sum(),
        beat,
        saved_at_ms: dispatch.last_saved.get(&*dispatch.service, &status).await,
        now_ms: dispatch.service.now_ms(),
        charter: status.charter.clone(),
        saved_per_s: nodes.iter().map(|node| node.health.saved_per_s).sum(),
        problems: status.problems.clone(),
        nodes: nodes.iter().map(|node| node.url.clone()).collect(),
    };
    let Some(viewer) = dispatch.viewer(caller.tenant).await? else {
        return Ok(Json(pulse).into_response());
    };
    let count = move |board: &Board| board.seen_by(Some(&viewer), Board::attention);
    let waiting = dispatch.board.read(count).await?;
    let beat = pulse.beat;
    let told = json!({
        "revision": beat.revision, "published": beat.published, "located": beat.located,
        "rules": 0, "attention": waiting.count, "surfaced": waiting.surfaced,
        "marks": waiting.marks, "now_ms": pulse.now_ms,
        "charter": {"settings": pulse.charter.settings, "clock_speed": pulse.charter.clock_speed},
        "saved_per_s": 0, "late": 0, "saved_at_ms": pulse.saved_at_ms, "problems": [], "nodes": pulse.nodes,
    });
    Ok(Json(told).into_response())
}
