//! How the cluster and this node are doing.

use axum::Json;
use axum::response::IntoResponse;
use convoy_service::{ClusterStatus, ServiceError, TIMELINE_HEADER};

use crate::{Allowed, ApiError, ApiState, scope};

/// Show nodes, replicas, cells and lag
#[utoipa::path(get, path = "/v1/status", operation_id = "status", tag = "cluster",
    responses((status = 200, description = "The coordinator's view", body = ClusterStatus)))]
pub async fn get(_: Allowed<scope::Read>, api: ApiState) -> Result<impl IntoResponse, ApiError> {
    let status = api.service.status().await?;
    Ok(([(TIMELINE_HEADER, api.service.timeline()?)], Json(status)))
}

/// Check that the process answers
#[utoipa::path(get, path = "/healthz", tag = "cluster", security(()),
    responses((status = 200, description = "It does", body = String)))]
pub async fn healthz() -> &'static str {
    "ok\n"
}

/// Check that the node has joined its cluster and caught up
#[utoipa::path(get, path = "/readyz", tag = "cluster", security(()),
    responses((status = 200, description = "It has", body = String)))]
pub async fn readyz(
    reader: Result<Allowed<scope::Read>, ApiError>,
    api: ApiState,
) -> Result<&'static str, ApiError> {
    let health = api.service.health();
    if health.ready {
        return Ok("ready\n");
    }
    let mut causes = vec!["this node is not ready".to_owned()];
    if reader.is_ok() {
        causes.extend(health.problems);
    }
    Err(ServiceError::Unavailable(causes.join("; ")).into())
}
