//! `/v1/priorities`: the weights by which alerts are ranked.

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, Change, ErrorBody, JsonBody, scope};
use convoy_service::RecordChange;

use crate::rules::{self, Rules};
use crate::{Shared, store};
use convoy_triage::Weights;

pub const KEY: &str = "priorities";

/// Today's, with the zones' names.
fn shown(rules: &Rules) -> Weights {
    let risk_zones = rules.weights.risk_zones.iter().map(|it| rules.name_of(it)).collect();
    Weights { risk_zones, ..rules.weights.clone() }
}

/// `weights` has the zones' names.
pub fn saving(rules: &Rules, weights: &Weights) -> convoy_service::Result<Vec<RecordChange>> {
    let risk_zones = weights.risk_zones.iter().map(|it| rules.zone_id(it));
    let risk_zones = risk_zones.collect::<Result<_, _>>()?;
    Ok(vec![store::put(KEY, &Weights { risk_zones, ..weights.clone() })])
}

fn in_words(weights: &Weights) -> String {
    let (mut shown, zones) = (serde_json::json!(weights), &weights.risk_zones);
    shown["risk_zones"] = Change::list(zones.iter().cloned()).into();
    shown.to_string()
}

/// Show the weights of the reasons for priority
#[utoipa::path(get, path = "/v1/priorities", operation_id = "priorities", tag = "incidents",
    responses((status = 200, description = "Those in force", body = Weights)))]
pub async fn get(_: Allowed<scope::Read>, dispatch: Shared) -> Result<Json<Weights>, ApiError> {
    Ok(Json(shown(&*dispatch.rules.current(&*dispatch.service).await?)))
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
    let plan = |rules: &Rules| saving(rules, &weights);
    let logged = Change::new(caller.name, 0, "priorities.saved", "");
    let was = |rules: &Rules| in_words(&shown(rules));
    rules::change(&dispatch, logged.with(in_words(&weights)), was, plan).await?;
    Ok(StatusCode::NO_CONTENT)
}
