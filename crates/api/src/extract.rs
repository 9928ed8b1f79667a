//! Extractors whose refusals are [`ApiError`]s.

use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use convoy_core::Millis;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IntoDeserializer};

use crate::ApiError;
use crate::named_fields::NamedFields;

const JSON_TIME_MAX: Duration = Duration::from_secs(30);

/// The query string.
pub struct Params<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Params<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|refusal| ApiError::bad_request(refusal.body_text()))?.0))
    }
}

/// A JSON body, within axum's `DefaultBodyLimit` (2 MiB unless a route sets another).
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let refusal =
            match tokio::time::timeout(JSON_TIME_MAX, Json::from_request(request, state)).await {
                Ok(Ok(Json(NamedFields(value)))) => return Ok(Self(value)),
                Ok(Err(refusal)) => refusal,
                Err(_) => return Err(slow_body(JSON_TIME_MAX)),
            };
        let status = match refusal.status() {
            StatusCode::UNPROCESSABLE_ENTITY => StatusCode::BAD_REQUEST,
            status => status,
        };
        Err(ApiError::new(status, refusal.body_text()))
    }
}

pub(crate) fn slow_body(allowed: Duration) -> ApiError {
    ApiError::new(StatusCode::REQUEST_TIMEOUT, format!("the body did not arrive in {allowed:?}"))
}

/// An instant in a query: RFC 3339, Unix seconds or Unix milliseconds.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Time(pub Millis);

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        convoy_formats::ReadOptions::default().parse_time(&text).map(Self)
    }
}

/// A query value that lists several choices, separated by commas.
#[derive(Deserialize)]
#[serde(try_from = "String", bound = "T: DeserializeOwned")]
pub struct List<T>(pub Vec<T>);

impl<T: DeserializeOwned> TryFrom<String> for List<T> {
    type Error = serde::de::value::Error;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let items = text.split(',').map(|item| T::deserialize(item.into_deserializer()));
        items.collect::<Result<_, _>>().map(Self)
    }
}

/// Checks a page's `limit`.
pub fn page_limit(asked: Option<usize>, default: usize, most: usize) -> Result<usize, ApiError> {
    match asked.unwrap_or(default) {
        limit if (1..=most).contains(&limit) => Ok(limit),
        limit => Err(ApiError::bad_request(format!("limit is {limit}; allowed: 1 to {most}"))),
    }
}

/// A vehicle that a request names.
pub(crate) fn vehicle_id(text: &str) -> Result<convoy_core::Vehicle, ApiError> {
    convoy_core::check_vehicle(text.as_bytes())
        .map_err(|why| ApiError::bad_request(why.to_string()))?;
    Ok(text.into())
}
