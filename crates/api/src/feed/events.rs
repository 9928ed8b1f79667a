//! The feed as server-sent events.
//!
//! A browser's `EventSource` reconnects after a stream that ends, but gives up for good at any
//! status but 200. So a trouble that will pass is told inside a stream.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use convoy_service::wire::{Cursor, Progress};
use headers_accept::Accept;
use headers_core::Header;
use mediatype::{MediaType, media_type};

use super::body::{self, Run};
use super::reader::Reader;
use super::{EVENT_STREAM, Framed, to_json};
use crate::pieces::Pieces;
use crate::{ApiError, ErrorBody};

/// An event stream repeats its `published` event this often, so silence means a dead connection.
const HEARTBEAT: Duration = Duration::from_secs(15);

pub fn are_asked_for(request: &Request) -> bool {
    request.uri().path() == "/v1/alerts" && are_preferred(request.headers())
}

/// Whether `Accept` names the stream, and ranks it above a page. A client that only allows it, as by
/// `text/*`, does not expect an answer without end.
pub fn are_preferred(headers: &HeaderMap) -> bool {
    let page = media_type!(APPLICATION / JSON);
    const STREAM: MediaType = media_type!(TEXT / EVENT_STREAM);
    let Ok(accept) = Accept::decode(&mut headers.get_all(header::ACCEPT).iter()) else {
        return false;
    };
    // Each is offered as it was asked for, since a parameter such as `charset` must match too.
    let named = accept.media_types().filter(|it| it.essence() == STREAM || it.essence() == page);
    let offered = Vec::from_iter([page.clone()].into_iter().chain(named.map(|it| it.to_ref())));
    accept.negotiate(&offered).is_some_and(|best| best.essence() == STREAM)
}

pub fn answer(
    request: &HeaderMap,
    first_step: Result<(Progress, Reader), ApiError>,
) -> Result<Response, ApiError> {
    let passing = [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE];
    // On a new connection, a block without an `id` would make a client forget its last one.
    let last = request.get("last-event-id").and_then(|id| id.to_str().ok()?.parse::<Cursor>().ok());
    let id = last.map(|cursor| format!("id: {cursor}\n")).unwrap_or_default();
    let body = match first_step {
        Ok((progress, reader)) => {
            let (opening, closing) =
                (Some(Run::of(format!("retry: 500\n{id}\n"))), Some(published(&progress)));
            let step = Framed { opening, reader, closing };
            Body::from_stream(body::plain(Events { step, has_ended: false }))
        }
        Err(error) if passing.contains(&error.status) => {
            format!("retry: 1000\n{id}\n{}", problem(error)).into()
        }
        Err(error) => return Err(error),
    };
    // The second header keeps nginx from holding events back.
    Ok(([("content-type", EVENT_STREAM), ("x-accel-buffering", "no")], body).into_response())
}

struct Events {
    step: Framed,
    has_ended: bool,
}

impl Pieces for Events {
    type Piece = Run;

    async fn next(&mut self) -> Result<Option<Run>, ApiError> {
        while !self.has_ended {
            if let Some(run) = self.step.next().await? {
                return Ok(Some(run));
            }
            match self.step.reader.step(HEARTBEAT).await {
                Ok(progress) => self.step.closing = Some(published(&progress)),
                Err(error) => {
                    self.has_ended = true;
                    return Ok(Some(Run::of(problem(error.into()))));
                }
            }
        }
        Ok(None)
    }

    fn let_go(&mut self) {
        self.step.let_go();
    }
}

fn published(progress: &Progress) -> Run {
    Run::of(format!("event: published\nid: {}\ndata: {}\n\n", progress.next, to_json(progress)))
}

fn problem(error: ApiError) -> String {
    format!("event: problem\ndata: {}\n\n", to_json(&ErrorBody::from(error)))
}
