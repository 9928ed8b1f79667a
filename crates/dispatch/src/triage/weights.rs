//! `/v1/priorities`: the weights by which alerts are ranked.

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, scope};

use crate::rules::{self, Rules, zones};
use crate::{Shared, store};
use convoy_triage::Weights;

pub const KEY: &str = "priorities";

fn in_words(weights: &Weights) -> String {
    let (mut shown, zones) = (serde_json::json!(weights), &weights.risk_zones);
    shown["risk_zones"] = Change::list(zones.iter().cloned()).into();
    shown.to_string()
}

/// Show the weights of the reasons for priority
#[utoipa::path(get, path = "/v1/priorities", operation_id = "priorities", tag = "incidents",
    responses((status = 200, description = "Those in force", body = Weights)))]
pub async fn get(_: Allowed<scope::Read>, dispatch: Shared) -> Result<Json<Weights>, ApiError> {
    Ok(Json(dispatch.rules.current(&*dispatch.service).await?.weights.clone()))
}

/// Set the weights of the reasons for priority
///
/// Open alerts are ranked by them from the next slice on.
#[utoipa::path(put, path = "/v1/priorities", operation_id = "put_priorities", tag = "incidents",
    request_body = Weights,
    responses(
        (status = 204, description = "They are stored"),
        (status = 404, description = "There is no such zone", body = ErrorBody),
    ))]
pub async fn put(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    JsonBody(weights): JsonBody<Weights>,
) -> Result<StatusCode, ApiError> {
    weights.check().map_err(ApiError::bad_request)?;
    let plan = |rules: &Rules| {
        for zone in &weights.risk_zones {
            rules.zone(zone).ok_or_else(|| zones::unknown(zone))?;
        }
        Ok(vec![store::put(KEY, &weights)])
    };
    let logged =
        Change::new(caller.name, dispatch.service.stamp_ms().await?, "priorities.saved", "");
    let was = |rules: &Rules| in_words(&rules.weights);
    rules::change(&dispatch, logged.with(in_words(&weights)), was, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}
