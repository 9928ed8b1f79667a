//! A request's body, read within the node's limits.
//!
//! Bytes are charged to the node's budget as they arrive, not as they are announced, so a few
//! senders that promise much and send nothing cannot shut the others out.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Read;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, FromRequest, FromRequestParts, Request};
use axum::http::{HeaderMap, StatusCode, header};
use bytes::Bytes;
use convoy_service::{ServiceError, Source, Ticket};
use flate2::read::MultiGzDecoder;
use futures::TryStreamExt;
use tokio::time::timeout;

use super::Gateway;
use crate::budget::Client;
use crate::extract::slow_body;
use crate::{Allowed, Api, ApiError, Share, Tenant, scope};

const UNPACK_STEP_BYTES: u64 = 256 << 10;
/// For a guess at a body's fixes, until it is parsed.
const BYTES_A_FIX: usize = 50;
const BYTES_A_PACKED_FIX: usize = 12;
const UNANNOUNCED_BYTES: usize = 64 << 10;
/// How long the admission window keeps room for a body that has not come, and for how many
/// fixes at most.
const RESERVED_FOR: Duration = Duration::from_millis(500);
const RESERVED_FIXES_MAX: usize = 20_000;

/// A request's share of the node's budgets. Dropping it gives the share back.
pub struct Charge {
    bytes: Share,
    unparsed: Option<Share>,
}

impl Charge {
    fn new(gateway: &Gateway) -> Result<Self, ApiError> {
        Ok(Self { bytes: gateway.bytes.take(0)?, unparsed: Some(gateway.unparsed.take(0)?) })
    }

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

/// A request whose body has not been read yet.
pub struct Upload {
    /// In lower case and without parameters; empty if the request names none.
    pub media_type: String,
    gzipped: bool,
    origin: Origin,
    body: Body,
}

/// Who sends positions.
pub struct Origin {
    /// The token's name, or for a tenant its own, so that its tokens share one turn. It may be empty.
    token: String,
    host: u64,
    pub tenant: Option<Tenant>,
    /// Its `Idempotency-Key`, if it has one, and then its query.
    pub request_key: Option<Vec<u8>>,
}

impl Origin {
    pub fn source(&self) -> Source<'_> {
        Source { token: &self.token, host: self.host }
    }
}

/// A body that has been read and unpacked.
pub struct Received {
    pub ticket: Ticket,
    pub body: Bytes,
    pub charge: Charge,
    pub origin: Arc<Origin>,
}

impl Received {
    /// Waits for the admission of a body that is already in hand.
    pub async fn admit(api: &Api, origin: Arc<Origin>, body: Bytes) -> Result<Self, ApiError> {
        let mut charge = Charge::new(&api.gateway)?;
        charge.add(body.len())?;
        let ticket = api.service.admit(origin.source(), 1 + body.len() / BYTES_A_FIX).await?;
        Ok(Self { ticket, body, charge, origin })
    }
}

impl FromRequest<Arc<Api>> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, api: &Arc<Api>) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let caller =
            Allowed::<scope::OrTenant<scope::Ingest>>::from_request_parts(&mut parts, api).await?;
        let gzipped = match first_word(&parts.headers, header::CONTENT_ENCODING).as_str() {
            "" | "identity" => false,
            "gzip" | "x-gzip" => true,
            _ => return Err(unsupported("Content-Encoding must be gzip, or left out")),
        };
        let key = parts.headers.get("idempotency-key").filter(|it| !it.is_empty());
        let query = parts.uri.query().unwrap_or_default();
        let peer = parts.extensions.get::<ConnectInfo<SocketAddr>>().map(|peer| peer.ip());
        Ok(Self {
            media_type: first_word(&parts.headers, header::CONTENT_TYPE),
            gzipped,
            origin: Origin {
                token: caller
                    .tenant
                    .as_ref()
                    .map(|it| format!("{it}::"))
                    .or(caller.name)
                    .unwrap_or_default(),
                host: BuildHasherDefault::<DefaultHasher>::default().hash_one(peer),
                tenant: caller.tenant,
                request_key: key.map(|it| [it.as_bytes(), b"?", query.as_bytes()].concat()),
            },
            body,
        })
    }
}

impl Upload {
    /// The name of its sender's token.
    pub fn token(&self) -> &str {
        &self.origin.token
    }

    /// For a stream, whose frames are no retries of its request.
    pub fn into_source(self) -> Arc<Origin> {
        Origin { request_key: None, ..self.origin }.into()
    }

    /// Waits for admission, then reads and unpacks the body, which may have up to `bytes_max` both
    /// before and after.
    pub async fn read(self, api: &Arc<Api>, bytes_max: usize) -> Result<Received, ApiError> {
        let (Self { gzipped, origin, body, .. }, gateway) = (self, &api.gateway);
        let announced = body.size_hint().exact().map(|it| it.try_into().unwrap_or(usize::MAX));
        check_size(announced.unwrap_or(0), bytes_max)?;
        let fixes_in = |bytes| 1 + bytes / if gzipped { BYTES_A_PACKED_FIX } else { BYTES_A_FIX };
        let guess = fixes_in(announced.unwrap_or(UNANNOUNCED_BYTES)).min(RESERVED_FIXES_MAX);
        let admitted = api.service.admit(origin.source(), guess);
        let busy = || ServiceError::Overloaded("the cluster is saving all that it can".into());
        let ticket = Client::unless_input_ends(admitted).await.ok_or_else(busy)??;
        let mut charge = Charge::new(gateway)?;
        // A tracker's request has no body, and needs no timers for one.
        let mut bytes = match announced {
            Some(0) => Vec::new(),
            _ => Box::pin(receive_in_time(gateway, body, bytes_max, &ticket, &mut charge)).await?,
        };
        ticket.resize(fixes_in(bytes.len()));
        if gzipped {
            (bytes, charge) =
                gateway.parsers.run(move || unpack(&bytes, bytes_max, charge)).await?;
        }
        Ok(Received { ticket, body: bytes.into(), charge, origin: origin.into() })
    }
}

/// The ticket's room is given up if the body is slow.
async fn receive_in_time(
    gateway: &Gateway,
    body: Body,
    bytes_max: usize,
    ticket: &Ticket,
    charge: &mut Charge,
) -> Result<Vec<u8>, ApiError> {
    let mut receiving = pin!(receive(body, bytes_max, charge));
    let receiving = pin!(async {
        if let Ok(bytes) = timeout(RESERVED_FOR, &mut receiving).await {
            return bytes;
        }
        ticket.resize(0);
        receiving.await
    });
    let allowed = gateway.limits.body_time_max;
    let crowded_out = || ApiError::overloaded("the body stalled while this node was short of room");
    let received = Client::unless_dropped(pin!(timeout(allowed, receiving))).await;
    received.ok_or_else(crowded_out)?.map_err(|_| slow_body(allowed))?
}

async fn receive(body: Body, bytes_max: usize, charge: &mut Charge) -> Result<Vec<u8>, ApiError> {
    let (mut bytes, mut chunks) = (Vec::new(), body.into_data_stream());
    let broken = || ApiError::new(StatusCode::REQUEST_TIMEOUT, "the body broke off");
    loop {
        let next = Client::unless_input_ends(chunks.try_next()).await.and_then(Result::ok);
        let Some(chunk) = next.ok_or_else(broken)? else { return Ok(bytes) };
        check_size(bytes.len() + chunk.len(), bytes_max)?;
        charge.add(chunk.len())?;
        bytes.extend_from_slice(&chunk);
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
