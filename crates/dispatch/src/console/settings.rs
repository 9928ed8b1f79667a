//! What an admin sets for every console: the base map.

use axum::Json;
use axum::http::StatusCode;
use convoy_api::{Allowed, ApiError, Change, JsonBody, scope};
use serde::{Deserialize, Serialize};

use crate::input::{NOTE_BYTES_MAX, check_length};
use crate::{Shared, rules, store};

const KEY: &str = "console";

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Raster tiles, with `{z}`, `{x}` and `{y}`. Empty for none.
    tile_url: String,
    attribution: String,
}

pub async fn get(
    _: Allowed<scope::OrTenant<scope::Read>>,
    dispatch: Shared,
) -> Result<Json<Settings>, ApiError> {
    Ok(Json(store::get_or_default(&*dispatch.service, KEY).await?.1))
}

pub async fn put(
    caller: Allowed<scope::Admin>,
    dispatch: Shared,
    JsonBody(settings): JsonBody<Settings>,
) -> Result<StatusCode, ApiError> {
    let url = &settings.tile_url;
    check_length("tile_url", url, NOTE_BYTES_MAX)?;
    check_length("attribution", &settings.attribution, NOTE_BYTES_MAX)?;
    let is_template = ["http://", "https://"].iter().any(|scheme| url.starts_with(scheme))
        && ["{z}", "{x}", "{y}"].iter().all(|field| url.contains(field));
    if !url.is_empty() && !is_template {
        return Err(ApiError::bad_request("a tile URL is HTTP or HTTPS, with {z}, {x} and {y}"));
    }
    let logged = Change::new(caller.name, dispatch.service.stamp_ms().await?, "base_map.saved", "");
    rules::change(&dispatch, logged, |_| String::new(), |_| Ok(vec![store::put(KEY, &settings)]))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}
