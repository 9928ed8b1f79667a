//! A request's body, read within the node's limits.
//!
//! Bytes are charged to the node's budget as they arrive, not as they are announced, so a few
//! senders that promise much and send nothing cannot shut the others out.

use std::io::Read;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use futures::TryStreamExt;

use crate::extract::slow_body;
use crate::{Allowed, Api, ApiError, Share, scope};

const UNPACK_STEP_BYTES: u64 = 256 << 10;

/// A request's share of the node's budgets. Dropping it gives the share back.
pub struct Charge {
    bytes: Share,
    unparsed: Option<Share>,
}

impl Charge {
    /// Counts bytes as unparsed too, until the body has been parsed.
    pub fn add(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.unparsed.as_mut().map_or(Ok(()), |share| share.grow(bytes))?;
        self.bytes.grow(bytes)
    }

    pub fn note_parsed(&mut self) {
        self.unparsed = None;
    }

    /// Ties the share to an answer, until the client has taken all of it.
    pub fn attach(self, answer: Vec<u8>) -> Bytes {
        self.bytes.attach(answer.into())
    }
}

/// A request that the node has admitted, and whose body it has not yet read.
pub struct Upload {
    /// In lower case and without parameters; empty if the request names none.
    pub media_type: String,
    gzipped: bool,
    sender: String,
    body: Body,
    charge: Charge,
}

/// A body that has been read and unpacked.
pub struct Received {
    /// The name of its token; empty on a node that has none.
    pub sender: String,
    pub body: Vec<u8>,
    pub charge: Charge,
}

impl FromRequest<Arc<Api>> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let caller = Allowed::<scope::Ingest>::from_request_parts(&mut parts, api).await?;
        let sender = caller.name.unwrap_or_default();
        let gzipped = match first_word(&parts.headers, header::CONTENT_ENCODING).as_str() {
            "" | "identity" => false,
            "gzip" | "x-gzip" => true,
            _ => return Err(unsupported("Content-Encoding must be gzip, or left out")),
        };
        api.service.admit(&sender)?;
        api.gateway.parsers.check(&sender)?;
        let charge = Charge {
            bytes: api.gateway.bytes.take(0)?,
            unparsed: Some(api.gateway.unparsed.take(0)?),
        };
        Ok(Self {
            media_type: first_word(&parts.headers, header::CONTENT_TYPE),
            gzipped,
            sender,
            body,
            charge,
        })
    }
}

impl Upload {
    /// Reads and unpacks the body, which may have up to `bytes_max` both before and after.
    pub async fn read(self, api: &Arc<Api>, bytes_max: usize) -> Result<Received, ApiError> {
        let Self { gzipped, sender, body, mut charge, .. } = self;
        check_size(body.size_hint().lower().try_into().unwrap_or(usize::MAX), bytes_max)?;
        let mut bytes = Vec::new();
        let receive = async {
            let mut chunks = body.into_data_stream();
            let broken = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "the body broke off");
            while let Some(chunk) = chunks.try_next().await.map_err(broken)? {
                check_size(bytes.len() + chunk.len(), bytes_max)?;
                charge.add(chunk.len())?;
                bytes.extend_from_slice(&chunk);
            }
            Ok::<_, ApiError>(())
        };
        let allowed = api.gateway.limits.body_time_max;
        tokio::time::timeout(allowed, receive).await.map_err(|_| slow_body(allowed))??;
        if gzipped {
            let packed_bytes = bytes.len();
            let job = move || unpack(&bytes, bytes_max, charge);
            (bytes, charge) = api.gateway.parsers.run(&sender, packed_bytes, job).await?;
        }
        Ok(Received { sender, body: bytes, charge })
    }
}

fn unpack(
    packed: &[u8],
    bytes_max: usize,
    mut charge: Charge,
) -> Result<(Vec<u8>, Charge), ApiError> {
    let (mut decoder, mut bytes) = (MultiGzDecoder::new(packed), Vec::new());
    loop {
        let step = decoder.by_ref().take(UNPACK_STEP_BYTES).read_to_end(&mut bytes);
        match step.map_err(|why| ApiError::bad_request(format!("the body is not gzip: {why}")))? {
            0 => return Ok((bytes, charge)),
            added => check_size(bytes.len(), bytes_max).and(charge.add(added))?,
        }
    }
}

fn check_size(bytes: usize, bytes_max: usize) -> Result<(), ApiError> {
    if bytes > bytes_max {
        let message =
            format!("a body may have {bytes_max} bytes, once unpacked; send smaller ones");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    Ok(())
}

pub fn unsupported(message: &str) -> ApiError {
    ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message)
}

fn first_word(headers: &HeaderMap, name: header::HeaderName) -> String {
    let value = headers.get(name).map_or("", |value| value.to_str().unwrap_or("?"));
    value.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}
