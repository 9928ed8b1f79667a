//! The present state of the rows that a search has shown.

use axum::Json;
use convoy_api::{Allowed, ApiError, JsonBody, scope};

use crate::Shared;
use crate::board::Board;
use crate::board::query::Summary;

const INCIDENTS_MAX: usize = 1_000;

/// Gives those that are on the board. The rest have not changed for an hour, since an action puts an
/// alert of any age there.
pub async fn post(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
    JsonBody(ids): JsonBody<Vec<String>>,
) -> Result<Json<Vec<Summary>>, ApiError> {
    if ids.len() > INCIDENTS_MAX {
        return Err(ApiError::bad_request(format!("name up to {INCIDENTS_MAX} incidents")));
    }
    let viewer = dispatch.viewer(caller.tenant).await?;
    let describe = move |view: &Board| {
        let ids = ids.iter().filter_map(|id| id.parse().ok());
        ids.filter_map(|id| Some(view.summary(&id, view.get(&id)?, view.actions_on(&id)))).collect()
    };
    Ok(Json(dispatch.board.read(move |board| board.seen_by(viewer.as_ref(), describe)).await?))
}
