//! What several handlers take from a request, and give back.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use convoy_api::{ApiError, Share};
use convoy_core::Millis;
use jiff::Timestamp;

use crate::Dispatch;

/// The interface's own budget covers a body of this size.
const SMALL_BODY_BYTES: u64 = 2 << 20;
const BODY_TIME_MAX: Duration = Duration::from_secs(120);
pub const NAME_BYTES_MAX: usize = 100;
pub const NOTE_BYTES_MAX: usize = 1_000;

/// The one parameter of a path.
pub struct Named(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Named {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|refusal| ApiError::bad_request(refusal.body_text()))?.0))
    }
}

/// A file, within its route's `DefaultBodyLimit`. A node holds one large one at a time.
pub struct Upload {
    pub bytes: Bytes,
    _place: Option<Share>,
}

impl FromRequest<Arc<Dispatch>> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, dispatch: &Arc<Dispatch>) -> Result<Self, ApiError> {
        let is_small = request.body().size_hint().upper().is_some_and(|it| it <= SMALL_BODY_BYTES);
        let place = (!is_small).then(|| dispatch.uploads.take(1)).transpose()?;
        match tokio::time::timeout(BODY_TIME_MAX, Bytes::from_request(request, &())).await {
            Ok(Ok(bytes)) => Ok(Self { bytes, _place: place }),
            Ok(Err(refusal)) => Err(ApiError::new(refusal.status(), refusal.body_text())),
            Err(_) => Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "the file came too slowly")),
        }
    }
}

/// Checks a name that people choose, and that may go in a path.
pub fn check_name(name: &str) -> Result<(), ApiError> {
    let is_fit = (1..=NAME_BYTES_MAX).contains(&name.len())
        && !matches!(name, "." | "..")
        && !name.contains(char::is_control);
    is_fit.then_some(()).ok_or_else(|| {
        ApiError::bad_request(format!("a name is 1 to {NAME_BYTES_MAX} bytes of text on one line"))
    })
}

pub fn check_length(field: &str, text: &str, bytes_max: usize) -> Result<(), ApiError> {
    let too_long = || format!("{field} has {} bytes; allowed: up to {bytes_max}", text.len());
    (text.len() <= bytes_max).then_some(()).ok_or_else(|| ApiError::bad_request(too_long()))
}

/// Who is acting. A token's name cannot be overridden; without tokens, people name themselves.
pub fn author(token: Option<String>, claimed: Option<String>) -> Result<String, ApiError> {
    let name = token.or(claimed).unwrap_or_else(|| "local".into());
    check_name(&name).map(|()| name)
}

pub fn stamp(time_ms: Millis) -> Timestamp {
    Timestamp::from_millisecond(time_ms).unwrap_or(Timestamp::MAX)
}
