//! Carries frames over a WebSocket, or in POSTs where a proxy lets no WebSocket through.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use convoy_formats::body::{self, BodyFormat};
use convoy_service::stream::{Answer, BEAT, NodeState, Notice, PATH, STATE_EVERY};
use convoy_service::{Code, IngestAnswer, Refusal};
use futures::future::BoxFuture;
use futures::{FutureExt, SinkExt, StreamExt};
use reqwest::{Method, RequestBuilder, Response, StatusCode, header};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{interval, sleep};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Message, Role, WebSocketConfig};

use super::{Event, Line, Rows, SendOptions, Transport};
use crate::connect::parse;
use crate::{Client, ClientError};

const POST_TIME_MAX: Duration = Duration::from_secs(10);
const REST_MS: u32 = 200;

type Ended = Result<Infallible, ClientError>;

impl Transport for Client {
    fn urls(&self) -> Vec<String> {
        (0..self.node_count()).map(|node| self.url(node).into()).collect()
    }

    fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    fn dial(
        &self,
        node: usize,
        options: SendOptions,
        line: Line,
    ) -> BoxFuture<'static, ClientError> {
        connect(self.only(node), options, line).map(|Err(error)| error).boxed()
    }
}

/// `client` has one node.
async fn connect(client: Client, options: SendOptions, line: Line) -> Ended {
    let name = options.body.to_possible_value().expect("each format has a name");
    let mut request = client.draft(0, Method::GET, PATH).query(&[("body", name.get_name())]);
    if !options.post {
        request = (request.header(header::CONNECTION, "upgrade"))
            .header(header::UPGRADE, "websocket")
            .header(header::SEC_WEBSOCKET_VERSION, "13")
            .header(header::SEC_WEBSOCKET_KEY, generate_key());
    }
    match request.send().await {
        Ok(response) if response.status() == StatusCode::SWITCHING_PROTOCOLS => {
            stream(client.url(0), response, options.body, line).await
        }
        answer => {
            let told = state_in(client.outcome(0, answer).await).await?;
            let tells = told.is_some();
            let state = told.unwrap_or(NodeState {
                ready: true,
                schedule: None,
                leads: Default::default(),
            });
            (line.report)(Event::Opened { is_stream: false, state });
            post_each(&client, options.body, tells, line).await
        }
    }
}

/// A proxy may refuse the path and still pass positions. A refusal that counts will come again then.
async fn state_in(answer: Result<Response, ClientError>) -> Result<Option<NodeState>, ClientError> {
    match answer {
        Ok(response) => Ok(response.json().await.ok()),
        Err(ClientError::Refused { status, .. }) if status != StatusCode::UNAUTHORIZED => Ok(None),
        Err(error) => Err(error),
    }
}

async fn stream(url: &str, response: Response, format: BodyFormat, line: Line) -> Ended {
    let socket = response.upgrade().await.map_err(|error| ClientError::transport(url, error))?;
    let config = WebSocketConfig::default().read_buffer_size(8 << 10);
    let (mut outlet, mut inlet) =
        WebSocketStream::from_raw_socket(socket, Role::Client, Some(config)).await.split();
    let Line { mut frames, report, .. } = line;
    let write = async {
        while let Some(rows) = frames.recv().await {
            if outlet.send(body::encode(format, rows.fixes()).into()).await.is_err() {
                break;
            }
        }
        // The reader finds the end too, after the answers that came before it.
        std::future::pending().await
    };
    let read = async {
        let mut is_open = false;
        loop {
            let text = match inlet.next().await {
                Some(Ok(Message::Text(text))) => text,
                Some(Ok(Message::Close(_))) | None => {
                    return Err(ClientError::unanswered(url, "the node has closed the connection"));
                }
                Some(Ok(_)) => continue,
                Some(Err(error)) => return Err(ClientError::unanswered(url, error.to_string())),
            };
            report(match parse(url, text.as_bytes())? {
                Notice::State(state) if !is_open => Event::Opened { is_stream: true, state },
                notice => Event::Notice(notice),
            });
            is_open = true;
        }
    };
    tokio::select! {
        ended = read => ended,
        ended = write => ended,
    }
}

/// Nothing tells a silent node from a slow link here, so each request has a time limit, and the beats
/// are made up. A node that tells its state can also be asked to answer `per_row`.
async fn post_each(client: &Client, format: BodyFormat, per_row: bool, mut line: Line) -> Ended {
    let (mut requests, mut sent, mut beats) = (JoinSet::new(), 0, interval(BEAT));
    let mut handles = BTreeMap::<u64, AbortHandle>::new();
    let ask_state = || async {
        sleep(STATE_EVERY).await;
        let build = |request: RequestBuilder| request.timeout(POST_TIME_MAX);
        state_in(client.request_once(0, Method::GET, PATH, build).await).await
    };
    let mut state = Box::pin(ask_state());
    loop {
        let notice = tokio::select! {
                    Some(rows) = line.frames.recv() => {
                        let request = post(client.clone(), (format, per_row), sent, rows);
        handles.retain(|_, it| !it.is_finished());
        handles.insert(sent, requests.spawn(request));
                        sent += 1;
                        continue;
                    }
                    Some(frame) = line.cancelled.recv() => {
                        handles.remove(&frame).inspect(AbortHandle::abort);
                        continue;
                    }
                    Some(notice) = requests.join_next() => match notice {
                        Err(error) if error.is_cancelled() => continue,
                        notice => notice.expect("a request does not panic")?,
                    },
                    _ = beats.tick() => Notice::Received(0),
                    told = &mut state => {
                        state.set(ask_state());
                        let Ok(Some(told)) = told else { continue };
                        Notice::State(told)
                    }
                };
        (line.report)(Event::Notice(notice));
    }
}

async fn post(
    client: Client,
    (format, per_row): (BodyFormat, bool),
    frame: u64,
    rows: Arc<Rows>,
) -> Result<Notice, ClientError> {
    let build = |request: RequestBuilder| {
        let request = request.header(header::CONTENT_TYPE, format.content_type());
        request.body(body::encode(format, rows.fixes())).timeout(POST_TIME_MAX)
    };
    let path = if per_row { "/v1/positions?per_row=true" } else { "/v1/positions" };
    let answer = match client.json_once(0, Method::POST, path, build).await {
        Ok(answer) => answer,
        // It may be about these rows alone, so others go on.
        Err(error) if !per_row && error.status() == Some(StatusCode::SERVICE_UNAVAILABLE) => {
            let refusal = |index| Refusal::new(index, Code::Unavailable, error.to_string());
            IngestAnswer { saved: 0, refused: (0..rows.len()).map(refusal).collect() }
        }
        Err(ClientError::Unavailable { cause, retry_after, .. }) => {
            let retry_after_ms = Some(retry_after.map_or(REST_MS, |rest| rest.as_millis() as u32));
            return Ok(Notice::TurnedAway { frame, error: cause, retry_after_ms });
        }
        Err(error) => return Err(error),
    };
    Ok(Notice::Answer(Answer::new(frame, answer, |_| 0)))
}
