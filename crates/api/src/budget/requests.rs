//! Charges every request but those with positions, which pay for themselves, whatever its handler.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::Method;
use axum::response::Response;
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use tokio::time::timeout;

use super::{Client, Places, Share};
use crate::feed::events;
use crate::{ApiError, Limits};

/// The connection's own share covers an answer of this size.
const SMALL_ANSWER_BYTES: usize = 8 << 10;
/// axum's limit on a body.
const BODY_BYTES_MAX: u64 = 2 << 20;

pub struct Requests {
    alerts: Kind,
    others: Kind,
}

struct Kind {
    /// Fewer than the connections, so that requests that last cannot keep senders out.
    requests: Places,
    bytes: Places,
    /// Long enough for those who are stuck already to be dropped.
    wait_max: Duration,
}

impl Requests {
    pub fn new(limits: &Limits) -> Self {
        let kind = |(requests, what), (bytes, whose)| Kind {
            requests: Places::with_patience(requests, what, limits.patience),
            bytes: Places::with_patience(bytes, whose, limits.patience),
            wait_max: 2 * limits.patience,
        };
        Self {
            alerts: kind(
                (limits.connections_max / 2, "requests for alerts"),
                (limits.alert_bytes_max, "bytes of unread alerts"),
            ),
            others: kind(
                (limits.connections_max / 4, "requests other than for positions and alerts"),
                (limits.other_bytes_max, "bytes of other requests and their answers"),
            ),
        }
    }

    pub fn bytes_taken(&self) -> usize {
        self.alerts.bytes.taken() + self.others.bytes.taken()
    }

    /// Answers a request with `handler`, within the budget of its route.
    pub async fn answer(
        &self,
        route: &str,
        request: Request,
        handler: impl AsyncFnOnce(Request) -> Response,
    ) -> Result<Response, ApiError> {
        let kind = match route.trim_start_matches("/v1").split('/').nth(1) {
            _ if crate::ingest::is_upload(route) => return Ok(handler(request).await),
            Some("healthz" | "readyz") => return Ok(handler(request).await),
            Some("alerts") => &self.alerts,
            _ => &self.others,
        };
        let (place, body) = match kind.admit(request.body().size_hint()).await {
            Err(refusal) if events::are_asked_for(&request) => {
                return events::answer(request.headers(), Err(refusal));
            }
            admitted => admitted?,
        };
        let only_reads = request.method() == Method::GET;
        let response = handler(request).await;
        drop(body);
        kind.charge(response, only_reads, place)
    }
}

impl Kind {
    /// The request's place, and the share for its body.
    async fn admit(&self, announced: SizeHint) -> Result<(Share, Share), ApiError> {
        let place = self.requests.take(1)?;
        // A body is held as text and as what is parsed from it.
        let bytes = 2 * announced.upper().unwrap_or(u64::MAX).min(BODY_BYTES_MAX) as usize;
        timeout(self.wait_max, self.bytes.room_for(bytes)).await.ok();
        Ok((place, self.bytes.take(bytes)?))
    }

    /// An answer that is whole and finds no room is refused, unless the request changed something.
    /// A stream has begun, so it goes on, and pays for each piece until the client has taken it.
    fn charge(
        &self,
        response: Response,
        only_reads: bool,
        place: Share,
    ) -> Result<Response, ApiError> {
        let (places, client) = (self.bytes.clone(), Client::current());
        let mut paid = None;
        if let Some(length) = response.body().size_hint().exact() {
            let length = length as usize;
            if length <= SMALL_ANSWER_BYTES {
                return Ok(response);
            }
            // Even an answer that is larger than the budget must be possible.
            let needed = if only_reads { length.min(places.count() / 2) } else { 0 };
            let mut share = places.open(client.clone());
            if only_reads {
                share.grow(needed)?;
            }
            share.overdraw(length - needed);
            paid = Some(share);
        }
        let (parts, body) = response.into_parts();
        Ok(Response::from_parts(
            parts,
            Body::new(Charged { body, paid, places, client, _place: place }),
        ))
    }
}

struct Charged {
    body: Body,
    /// For a whole answer, which is one piece.
    paid: Option<Share>,
    places: Places,
    client: Option<Arc<Client>>,
    _place: Share,
}

impl HttpBody for Charged {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let charge = |piece: Bytes| {
            let share = self.paid.take().unwrap_or_else(|| {
                let mut share = self.places.open(self.client.clone());
                share.overdraw(piece.len());
                share
            });
            share.attach(piece)
        };
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(charge))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
