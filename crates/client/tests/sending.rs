//! Sending by POST, to stand-in nodes on loopback that offer no stream. `links` has the sender's logic.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use bytes::Bytes;
use convoy_client::{Client, ClientError, ConnectArgs, Method, Rows, SendOptions, Sender};
use convoy_core::{Fix, Millis, Point};
use convoy_formats::ReadOptions;
use convoy_formats::body::{self, BodyFormat};
use convoy_service::stream::PATH;
use convoy_service::{Code, IngestAnswer, Refusal};
use parking_lot::Mutex;
use tokio::net::TcpListener;

#[derive(Clone, Copy)]
enum Temper {
    Sound,
    /// Answers `retry` for odd times and `late` for time 0.
    Picky,
    /// Answers 503 to everything, at once.
    Starting,
    Overloaded,
    Locked,
    Forbidding,
    Puzzled,
    /// Says that it saved one fix too few.
    Sloppy,
}

/// The times of the fixes that any node has saved.
type Saved = Arc<Mutex<Vec<Millis>>>;

async fn answer(
    State((temper, saved)): State<(Temper, Saved)>,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    match temper {
        Temper::Locked => return (StatusCode::UNAUTHORIZED, r#"{"error":"who?"}"#).into_response(),
        Temper::Forbidding => return StatusCode::FORBIDDEN.into_response(),
        Temper::Puzzled => return (StatusCode::BAD_REQUEST, "what?").into_response(),
        _ if uri.path() == PATH => return StatusCode::NOT_FOUND.into_response(),
        Temper::Overloaded => {
            return (StatusCode::TOO_MANY_REQUESTS, [(header::RETRY_AFTER, "1")]).into_response();
        }
        Temper::Starting => {
            return (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, "1")]).into_response();
        }
        _ if body.is_empty() => return ().into_response(),
        _ => {}
    }
    let format = BodyFormat::from_content_type(headers[header::CONTENT_TYPE].to_str().unwrap());
    let parsed = body::parse(format.unwrap(), &body, &ReadOptions::default()).unwrap();
    let mut answer = IngestAnswer::default();
    for (index, (_, fix)) in parsed.fixes.iter().enumerate() {
        let code = match (temper, fix.time_ms - FIRST_MS) {
            (Temper::Picky, 0) => Code::TooOld,
            (Temper::Picky, time) if time % 2 == 1 => Code::PutOff,
            (_, time) => {
                saved.lock().push(time);
                answer.saved += 1;
                continue;
            }
        };
        answer.refused.push(Refusal::new(index, code, format!("it is {index} s over")));
    }
    answer.saved -= usize::from(matches!(temper, Temper::Sloppy));
    Json(answer).into_response()
}

async fn cluster(tempers: &[Temper]) -> (Client, Saved) {
    let (saved, mut urls) = (Saved::default(), Vec::new());
    for &temper in tempers {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let router = Router::new().fallback(answer).with_state((temper, saved.clone()));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    (ConnectArgs::of_urls(urls).connect().unwrap(), saved)
}

const FIRST_MS: Millis = 1_780_300_800_000;

fn rows(count: Millis) -> Rows {
    let mut rows = Rows::default();
    for time in 0..count {
        rows.push(b"a", &Fix::new(FIRST_MS + time, Point::from_degrees(50.0, 10.0)), 0);
    }
    rows
}

async fn send(client: Client, options: SendOptions) -> (Sender, Result<(), ClientError>) {
    let sender = Sender::new(client, options);
    let result = sender.send(rows(6)).await.and(sender.finish().await);
    (sender, result)
}

#[tokio::test]
async fn only_what_may_be_retried_is_sent_again_in_every_format() {
    for body in BodyFormat::ALL {
        let (client, saved) = cluster(&[Temper::Picky]).await;
        let (sender, result) =
            send(client, SendOptions { body, give_up_s: 2, ..SendOptions::default() }).await;
        assert!(matches!(result, Err(ClientError::GaveUp { .. })));
        let tally = sender.tally();
        assert_eq!(
            (&saved.lock()[..], tally.saved, tally.late, tally.waiting),
            (&[2, 4][..], 2, 1, 3)
        );
        assert!(format!("{tally:#}").contains("1 late and not stored, such as: it is 0 s over"));
    }
}

#[tokio::test]
async fn a_batch_passes_nodes_that_refuse_it_whole() {
    let (client, saved) = cluster(&[Temper::Starting, Temper::Overloaded, Temper::Sound]).await;
    send(client, SendOptions::default()).await.1.unwrap();
    assert_eq!(*saved.lock(), [0, 1, 2, 3, 4, 5]);
}

#[tokio::test]
async fn a_final_error_or_an_answer_that_does_not_add_up_stops_the_sender() {
    for (temper, cause) in [(Temper::Locked, "who?"), (Temper::Sloppy, "each of the 6 fixes")] {
        let (client, _) = cluster(&[temper]).await;
        let (sender, result) = send(client, SendOptions::default()).await;
        assert!(result.unwrap_err().to_string().contains(cause));
        assert_eq!((sender.tally().saved, sender.tally().waiting), (0, 6));
        assert!(sender.offer(rows(1)).is_err());
    }
}

#[tokio::test]
async fn a_request_fails_over_but_not_from_a_final_refusal() {
    let (client, _) = cluster(&[Temper::Overloaded, Temper::Sound]).await;
    let response = client.request(Method::GET, "/", |request| request).await.unwrap();
    assert!(response.url().as_str().starts_with(client.url(1)));

    let (client, _) = cluster(&[Temper::Puzzled, Temper::Sound]).await;
    let error = client.request(Method::GET, "/", |request| request).await.unwrap_err();
    assert!(matches!(error, ClientError::Refused { message, .. } if message == "what?"));
}

#[tokio::test]
async fn a_request_fails_for_its_token_only_if_every_node_refuses_that() {
    for method in [Method::GET, Method::PUT] {
        let (client, _) = cluster(&[Temper::Locked, Temper::Forbidding, Temper::Sound]).await;
        client.request(method.clone(), "/", |request| request).await.unwrap();
        let (client, _) = cluster(&[Temper::Locked; 3]).await;
        let error = client.request(method, "/", |request| request).await.unwrap_err();
        assert!(matches!(error, ClientError::Refused { message, .. } if message == "who?"));
    }
}

#[tokio::test]
async fn a_sender_ends_for_its_token_only_if_every_node_refuses_that() {
    for temper in [Temper::Locked, Temper::Forbidding] {
        // Rows stay unsettled, so the sender lasts until it has heard each node.
        let (client, saved) = cluster(&[temper, Temper::Picky, temper]).await;
        let (_, result) =
            send(client, SendOptions { give_up_s: 2, ..SendOptions::default() }).await;
        assert!(matches!(result, Err(ClientError::GaveUp { .. })), "{result:?}");
        assert_eq!(*saved.lock(), [2, 4]);
        let (_, result) = send(cluster(&[temper; 3]).await.0, SendOptions::default()).await;
        assert!(matches!(result, Err(ClientError::Refused { .. })), "{result:?}");
    }
}

#[test]
fn flags_that_cannot_work_are_refused_before_anything_is_sent() {
    let error = |args: ConnectArgs| args.connect().err().unwrap().to_string();
    assert!(error(ConnectArgs::default()).contains("--url"));
    assert!(error(ConnectArgs::of_urls(["localhost:7700"])).contains("expected http://"));
    let token = Some("secret".into());
    let plain = ConnectArgs { token, ..ConnectArgs::of_urls(["http://node.example"]) };
    assert!(error(plain).contains("needs https"));
}
