//! `GET /v1/positions/stream`: positions over a WebSocket. `docs/feeds.md` has the protocol.
//!
//! A frame is saved just as a request's body is. The next one is read only once this one has been
//! admitted, so in overload the rest stay with their sender, which sends the most pressing first.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use axum::Json;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use convoy_formats::body::{self, BodyFormat, Parsed};
use convoy_service::stream::{Answer, BEAT, NodeState, Notice, STATE_EVERY};
use convoy_service::{IngestAnswer, RefusalStatus};
use futures::{FutureExt, SinkExt, Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::{Message, Role, WebSocketConfig};

use super::positions::choice;
use super::upload::{Origin, Received, Upload};
use super::{PushBack, save_as};
use crate::access::Revocation;
use crate::budget::{Client, FRAGMENT_BYTES, Fragments};
use crate::serve::{Socket, Takeover};
use crate::{Api, ApiError, ApiState, Params, Stopping, Tenant};

const FRAME_BYTES_MAX: usize = 4 << 20;
/// With so many answers to come, a stream is not read.
const FRAMES_MAX: usize = 4_096;
/// The header of a client's ping or pong.
const CONTROL_HEADER_BYTES: usize = 6;
const RETRY_AFTER_MS: u32 = 1_000;

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// The format of the frames; `binary` by default.
    #[param(pattern = "^(csv|json-lines|json-array|binary)$")]
    body: Option<String>,
}

/// Send positions over a WebSocket
///
/// Each message is one body of positions. Without an upgrade, this gives the node's state.
#[utoipa::path(get, path = "/v1/positions/stream", operation_id = "stream", tag = "positions",
    params(StreamQuery),
    responses((status = 101, description = "The stream is open"),
        (status = 200, description = "The node's state", body = NodeState)))]
pub async fn get(
    api: ApiState,
    (headers, stopping, revocation): (HeaderMap, Stopping, Revocation),
    Params(query): Params<StreamQuery>,
    upload: Upload,
) -> Result<Response, ApiError> {
    let format = choice("body", query.body).map_err(ApiError::bad_request)?;
    let is_upgrade = headers
        .get(header::UPGRADE)
        .is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"websocket"));
    let source = upload.into_source();
    let Some(key) = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| is_upgrade) else {
        return Ok(Json(state_for(&api, &source)).into_response());
    };
    let fields = [
        (header::CONNECTION, "upgrade".into()),
        (header::UPGRADE, "websocket".into()),
        (header::SEC_WEBSOCKET_ACCEPT, derive_accept_key(key.as_bytes())),
    ];
    let (api, format) = (api.0, format.unwrap_or(BodyFormat::Binary));
    let takeover = Takeover::new(move |socket| {
        let served = async move {
            let ended = async {
                tokio::select! {
                    () = stopping.wait() => {}
                    _ = revocation.wait() => {}
                }
            };
            serve(&api, source, format, socket, ended).await;
        };
        served.boxed()
    });
    Ok((StatusCode::SWITCHING_PROTOCOLS, fields, axum::Extension(takeover)).into_response())
}

fn state_for(api: &Api, sender: &Origin) -> NodeState {
    let mut state = NodeState::of(&*api.service);
    state.leads.prefix = sender.tenant.as_ref().map(Tenant::prefix).unwrap_or_default();
    state
}

/// After `ended` it reads no more, answers what it has, and closes.
async fn serve(
    api: &Arc<Api>,
    source: Arc<Origin>,
    format: BodyFormat,
    socket: Socket,
    ended: impl Future,
) {
    let config = (WebSocketConfig::default().read_buffer_size(FRAGMENT_BYTES).write_buffer_size(0))
        .max_message_size(Some(FRAME_BYTES_MAX));
    let (reader, writer) = tokio::io::split(socket);
    let socket = tokio::io::join(Fragments::new(reader, FRAME_BYTES_MAX), writer);
    let (mut outlet, inlet) =
        WebSocketStream::from_raw_socket(socket, Role::Server, Some(config)).await.split();
    let ((admitted, mut frames), client) =
        (mpsc::channel(1), Client::current().unwrap_or_default());
    let write = async {
        let (mut ended, mut is_ending) = (pin!(ended), false);
        let (mut saving, mut count, mut beats) = (JoinSet::new(), 0, interval(BEAT));
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut told = None::<(NodeState, Instant)>;
        while !(is_ending && saving.is_empty()) {
            let message: Bytes = tokio::select! {
                biased;
                _ = beats.tick() => {
                    let mut state = state_for(api, &source);
                    state.ready &= !is_ending;
                    let is_known = |(known, at): &(NodeState, Instant)| {
                        known.ready == state.ready && known.leads == state.leads && at.elapsed() < STATE_EVERY
                    };
                    if told.as_ref().is_some_and(is_known) {
                        text(&Notice::Received(count)).into()
                    } else {
                        told = Some((state.clone(), Instant::now()));
                        text(&Notice::State(state)).into()
                    }
                }
                _ = &mut ended, if !is_ending => {
                    is_ending = true;
                    beats.reset_immediately();
                    continue;
                }
                Some(answer) = saving.join_next() => answer.expect("saving does not panic"),
                Some(frame) = frames.recv(), if !is_ending && told.is_some() && saving.len() < FRAMES_MAX => {
                    if let Some(frame) = frame {
                        saving.spawn(answer(api.clone(), count, format, frame));
                        count += 1;
                    }
                    text(&Notice::Received(count)).into()
                }
            };
            // With nothing in hand it counts as an idle connection, which may have to give way.
            if saving.is_empty() && frames.is_empty() {
                client.note_answered();
            }
            outlet.send(Message::Text(message.try_into().expect("JSON is text"))).await?;
        }
        outlet.close().await
    };
    tokio::select! {
        biased;
        Err(error) = read(api, source.clone(), inlet, admitted, &client) => tracing::debug!(error, "stream ended"),
        _ = write => {}
    }
}

/// It ends when the sender has gone, and so does the saving of its frames. A ping is passed on as `None`,
/// so that a sender who takes no pongs is not read either.
async fn read<E: ToString>(
    api: &Api,
    source: Arc<Origin>,
    mut inlet: impl Stream<Item = Result<Message, E>> + Unpin,
    admitted: mpsc::Sender<Option<Result<Received, ApiError>>>,
    client: &Client,
) -> Result<Infallible, String> {
    loop {
        let place = admitted.reserve().await.map_err(|error| error.to_string())?;
        let message = inlet.next().await.ok_or("closed")?.map_err(|error| error.to_string())?;
        if message.is_binary() || message.is_text() {
            client.note_request(true);
            place.send(Some(Received::admit(api, source.clone(), message.into_data()).await));
        } else {
            client.note_keepalive(CONTROL_HEADER_BYTES + message.len());
            if message.is_ping() {
                place.send(None);
            }
        }
    }
}

fn text(notice: &Notice) -> Vec<u8> {
    serde_json::to_vec(notice).expect("it has only text and integers")
}

async fn answer(
    api: Arc<Api>,
    frame: u64,
    format: BodyFormat,
    received: Result<Received, ApiError>,
) -> Bytes {
    let parse = move |bytes: &[u8]| {
        body::parse(format, bytes, &Default::default()).map_err(ApiError::bad_request)
    };
    let service = api.service.clone();
    let render = move |answer: IngestAnswer, parsed: &Parsed| {
        let mut vehicles = Vec::new();
        if answer.refused.iter().any(|it| it.status == RefusalStatus::Retry) {
            vehicles.resize(parsed.fixes.len() + parsed.refused.len(), None);
            for ((vehicle, _), &index) in parsed.fixes.iter().zip(&parsed.indexes) {
                vehicles[index as usize] = Some(vehicle);
            }
        }
        let shard_of = |index: usize| vehicles[index].map_or(0, |it| service.shard_of(it));
        text(&Notice::Answer(Answer::new(frame, answer, shard_of)))
    };
    let saved = async { save_as(&api, received?, PushBack::Never, parse, render).await };
    saved.await.unwrap_or_else(|ApiError { status, message: error, .. }| {
        let may_pass =
            matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        let retry_after_ms = may_pass.then_some(RETRY_AFTER_MS);
        text(&Notice::TurnedAway { frame, error, retry_after_ms }).into()
    })
}
