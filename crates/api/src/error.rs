//! A request that failed as a whole.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use convoy_service::{Code, ServiceError};

/// Answered as [`ErrorBody`], with `Retry-After` where trying again may help.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub status: StatusCode,
    pub code: Code,
    pub message: String,
    pub retry_after_s: u32,
}

#[derive(serde::Serialize, utoipa::ToSchema)]
pub struct ErrorBody {
    /// The cause, in words for people.
    pub error: String,
    pub code: Code,
}

impl From<ApiError> for ErrorBody {
    fn from(error: ApiError) -> Self {
        Self { error: error.message, code: error.code }
    }
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        let code = match status {
            StatusCode::BAD_REQUEST | StatusCode::UNPROCESSABLE_ENTITY => Code::Invalid,
            StatusCode::UNAUTHORIZED => Code::Unauthorized,
            StatusCode::FORBIDDEN => Code::Forbidden,
            StatusCode::NOT_FOUND => Code::NotFound,
            StatusCode::REQUEST_TIMEOUT => Code::Timeout,
            StatusCode::CONFLICT | StatusCode::PRECONDITION_FAILED => Code::Conflict,
            StatusCode::PAYLOAD_TOO_LARGE => Code::TooLarge,
            StatusCode::UNSUPPORTED_MEDIA_TYPE => Code::Unsupported,
            StatusCode::TOO_MANY_REQUESTS => Code::Overloaded,
            StatusCode::SERVICE_UNAVAILABLE => Code::Unavailable,
            _ => Code::Other,
        };
        Self { status, code, message: message.to_string(), retry_after_s: 1 }
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn overloaded(cause: impl ToString) -> Self {
        ServiceError::Overloaded(cause.to_string()).into()
    }
}

impl From<ServiceError> for ApiError {
    fn from(error: ServiceError) -> Self {
        let status = match error {
            ServiceError::Overloaded(_) | ServiceError::Deferred => StatusCode::TOO_MANY_REQUESTS,
            ServiceError::Unavailable(_) | ServiceError::PutOff => StatusCode::SERVICE_UNAVAILABLE,
            ServiceError::NotFound(_) => StatusCode::NOT_FOUND,
            ServiceError::Rejected(_) => StatusCode::CONFLICT,
        };
        Self { status, code: error.code(), message: error.to_string(), retry_after_s: 1 }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Self { status, retry_after_s, .. } = self;
        let mut response = (status, Json(ErrorBody::from(self))).into_response();
        let headers = response.headers_mut();
        match status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                headers.insert(header::RETRY_AFTER, retry_after_s.into());
            }
            // Never `Basic`: a browser would remember the password and send it for any page.
            StatusCode::UNAUTHORIZED => {
                headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            }
            _ => {}
        }
        response
    }
}
