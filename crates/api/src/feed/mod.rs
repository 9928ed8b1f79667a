//! `GET /v1/alerts`: the feed, as long polls and as server-sent events.
//!
//! Both are a [`Reader`] stepping through slices that the [`Source`] has rendered once for all.
//! Nothing is queued for a reader: a slow one falls behind and later reads history, so it costs the
//! others nothing and misses nothing. `journal/alert-feed.md` has the reasons and the figures.

mod body;
pub mod events;
mod reader;
mod rendered;
mod reset;
pub mod restart;
pub mod schema;
mod selection;
mod shares;
mod source;
mod tenants;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use convoy_core::{EventType, Kind};
use convoy_service::Service;
use convoy_service::wire::{Cursor, Progress};
use futures::StreamExt;
use serde::Deserialize;

use crate::extract::{List, page_limit, vehicle_id};
use crate::limits::{Lane, Places};
use crate::pieces::Pieces;
use crate::{Allowed, ApiError, ApiState, ErrorBody, Limits, Params, Stopping, scope};
use body::Run;
use reader::{Filter, Reader};
use rendered::{Framing, Name};
use schema::AlertsPage;
use selection::Selection;
use source::Source;
pub use source::{Notes, TriageFeed, Triaged};
use tenants::Dealing;
pub use tenants::{TenantEvent, TenantFeed, TenantPage};

pub const EVENT_STREAM: &str = "text/event-stream";
const ZSTD: &str = "zstd";
const COMPRESSED_BYTES_MIN: usize = 64 << 10;
const WAIT_S_MAX: f64 = 60.0;

pub struct Feed {
    /// By whether they have the events of triage, and so wait for it, and whether they are for tenants.
    sources: HashMap<(bool, bool), Arc<Source>>,
    compression: Arc<Lane>,
    pub followers: Places,
}

impl Feed {
    pub fn new(
        service: Arc<dyn Service>,
        triage: Option<Arc<dyn TriageFeed>>,
        limits: &Limits,
    ) -> Self {
        let followers = Places::new(limits.followers_max, "readers of the feed");
        let compression = Arc::new(Lane::new(body::COMPRESSORS));
        let mut sources = HashMap::new();
        for (tells_triage, deals) in
            [false, triage.is_some()].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let dealing = deals.then(|| Dealing::new(!tells_triage));
            let bytes_max = limits.alert_bytes_max;
            let source =
                Source::new(service.clone(), (triage.clone(), tells_triage), dealing, bytes_max);
            sources.insert((tells_triage, deals), source);
        }
        Self { sources, compression, followers }
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AlertsQuery {
    /// A cursor, or `now`. By default, the feed starts at the oldest slice retained.
    #[param(pattern = r"^(now|[0-9]{1,11}(\.[0-9]{1,9})?)$")]
    after: Option<String>,
    /// How many seconds to wait for the next slice, if there is none after the cursor yet.
    #[param(minimum = 0, maximum = 60, default = 0)]
    wait: Option<f64>,
    /// The most events on a page.
    #[param(minimum = 1, maximum = 100_000, default = 10_000)]
    limit: Option<usize>,
    /// Only events of these types.
    #[param(value_type = Option<Vec<EventType>>, explode = false, min_items = 1)]
    r#type: Option<List<EventType>>,
    /// Of the group events, only those of these kinds.
    #[param(value_type = Option<Vec<Kind>>, explode = false, min_items = 1)]
    kind: Option<List<Kind>>,
    /// Also the early warnings, `group.forming`. Naming that type does the same.
    #[param(default = false)]
    warnings: Option<bool>,
    /// Also the events of triage: `alert.raised`, `alert.ranked`, `alert.closed`, `silence.started`
    /// and `silence.ended`. They come last in their slice, and pass `type` and `kind`.
    #[param(default = false)]
    triage: Option<bool>,
    /// Only events that list this vehicle: in `vehicle`, `vehicles`, `joined` or `left`.
    #[param(min_length = 1)]
    vehicle: Option<String>,
    /// `I/N`: only the events whose `index`, divided by N, leaves I. N readers so share the feed.
    #[param(pattern = r"^[0-9]{1,3}/[0-9]{1,4}$")]
    part: Option<String>,
}

/// Read the alert feed
///
/// If `Accept` ranks `text/event-stream` first, the answer is a stream of server-sent events without end.
#[utoipa::path(get, path = "/v1/alerts", operation_id = "alerts", tag = "alerts",
    params(
        AlertsQuery,
        ("Last-Event-ID" = Option<String>, Header, nullable = false,
            description = "A cursor, which overrides `after`"),
    ),
    responses(
        (status = 200, description = "Events, in order",
            content((AlertsPage = "application/json"), (String = "text/event-stream"))),
        (status = 404, description = "Events after the cursor have been deleted", body = ErrorBody),
    ))]
pub async fn get(
    caller: Allowed<scope::OrTenant<scope::Read>>,
    api: ApiState,
    Params(query): Params<AlertsQuery>,
    stopping: Stopping,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
    let streams = events::are_preferred(&headers);
    let wait_s = query.wait.unwrap_or(0.0);
    if !(0.0..=WAIT_S_MAX).contains(&wait_s) {
        return Err(ApiError::bad_request(format!("wait is {wait_s}; allowed: 0 to {WAIT_S_MAX}")));
    }
    // Both are checked, or a bad `after` would show only when a client first comes without the header.
    let after = query.after.as_deref().map(Start::parse).transpose()?;
    let resumed =
        text("last-event-id").filter(|id| !id.is_empty()).map(Start::parse).transpose()?;
    let limit = page_limit(query.limit, 10_000, 100_000)?;
    let vehicle = query.vehicle.as_deref().map(vehicle_id).transpose()?.map(|id| Name::of(&id));
    let (mut types, kinds) = (query.r#type.map(|it| it.0), query.kind.map(|it| it.0));
    if query.warnings == Some(true) {
        types.iter_mut().for_each(|it| it.push(EventType::GroupForming));
    }
    let (warnings, triage) =
        (query.warnings == Some(true) || types.is_some(), query.triage == Some(true));
    let part = query.part.as_deref().map(str::parse).transpose().map_err(ApiError::bad_request)?;
    let wanted = Selection::new(types.as_deref(), kinds.as_deref(), part);
    // The tenants' shares are dealt from whole slices.
    let [selection, rest] =
        if caller.tenant.is_some() { [Selection::ALL, wanted] } else { [wanted, Selection::ALL] };
    let ends = [EventType::GroupEnded, EventType::RouteEnded, EventType::PaceEnded];
    let resets = triage || types.as_ref().is_none_or(|it| ends.iter().any(|end| it.contains(end)));
    let filter = Filter { warnings, triage, resets, selection: rest, vehicle };
    let source = api.feed.sources.get(&(triage, caller.tenant.is_some()));
    let source = source.ok_or_else(|| ApiError::bad_request("this node has no triage"))?;
    let first_step = async {
        let (cursor, known_published) = match resumed.or(after) {
            None => (None, None),
            Some(Start::Now) => {
                let published = api.service.published().await?;
                (Some(Cursor::after_slice(published)), Some(published))
            }
            Some(Start::After(cursor)) => (Some(cursor), None),
        };
        let mut reader = Reader {
            source: source.clone(),
            tenant: caller.tenant,
            settings: api.service.charter()?.settings,
            framing: if streams { Framing::Stream } else { Framing::Array },
            selection,
            filter,
            limit,
            cursor,
            known_published,
            unsent: VecDeque::new(),
            stopping,
            _place: api.feed.followers.take(1)?,
        };
        // A stream's first step comes before the headers, so that a bad cursor gets its own status.
        let wait = if streams { Duration::ZERO } else { Duration::from_secs_f64(wait_s) };
        Ok((reader.step(wait).await?, reader))
    };
    if streams {
        return events::answer(&headers, first_step.await);
    }
    let (progress, reader) = first_step.await?;
    // Some clients that list zstd among other codings read only its first frame. A filtered page
    // would have to be compressed for its reader alone.
    let compresses =
        text("accept-encoding") == Some(ZSTD) && reader.filter.is_none() && !wanted.filters();
    Ok(json_page(&progress, reader, compresses.then(|| api.feed.compression.clone())))
}

/// Where a reader asks to begin.
enum Start {
    Now,
    After(Cursor),
}

impl Start {
    fn parse(text: &str) -> Result<Self, ApiError> {
        match text {
            "now" => Ok(Self::Now),
            cursor => cursor.parse().map(Self::After).map_err(ApiError::bad_request),
        }
    }
}

/// One step's events, between two pieces of text.
struct Framed {
    opening: Option<Run>,
    reader: Reader,
    closing: Option<Run>,
}

impl Pieces for Framed {
    type Piece = Run;

    async fn next(&mut self) -> Result<Option<Run>, ApiError> {
        if self.opening.is_some() {
            return Ok(self.opening.take());
        }
        Ok(self.reader.next_run().await?.or_else(|| self.closing.take()))
    }

    fn let_go(&mut self) {
        self.reader.let_go();
    }
}

/// With a lane, a long page is compressed in it.
fn json_page(progress: &Progress, reader: Reader, lane: Option<Arc<Lane>>) -> Response {
    let (opening, closing) = (r#"{"events":["#, format!("],{}\n", &to_json(progress)["{".len()..]));
    let length = opening.len() + reader.length() + closing.len();
    let page = Framed { opening: Some(Run::of(opening)), reader, closing: Some(Run::of(closing)) };
    let (coding, chunks) = match lane.filter(|_| length >= COMPRESSED_BYTES_MIN) {
        Some(lane) => {
            ((header::CONTENT_ENCODING, ZSTD.into()), body::compressed(page, lane).boxed())
        }
        None => ((header::CONTENT_LENGTH, length.to_string()), body::plain(page).boxed()),
    };
    let json = [(header::CONTENT_TYPE, "application/json"), (header::VARY, "accept-encoding")];
    (json, [coding], Body::from_stream(chunks)).into_response()
}

fn to_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("it has only text and integers")
}
