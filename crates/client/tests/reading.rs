//! Following the alert feed, against stand-in nodes on loopback.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use convoy_client::{AlertQuery, ConnectArgs, Method};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::net::TcpListener;

const PAGE: &str =
    r#"{"events":[{"slice_end":""}],"next":"5","published":5,"published_slice_end":""}"#;

async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// Answers its first request with `body`, and no other.
fn answering_once(body: fn() -> Body) -> Router {
    let requests = Arc::new(Mutex::new(0..));
    Router::new().fallback(
        async move || {
            if requests.lock().next() == Some(0) { body() } else { pending().await }
        },
    )
}

#[tokio::test]
async fn a_node_that_stops_in_mid_page_loses_a_second_race() {
    let half_a_page = || {
        let start = stream::once(async { Ok::<_, Infallible>(&PAGE[..20]) });
        Body::from_stream(start.chain(stream::pending()))
    };
    let stalling = serve(answering_once(half_a_page)).await;
    let sound = serve(Router::new().fallback(async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        PAGE
    }));
    let client = ConnectArgs::of_urls(vec![stalling, sound.await]).connect().unwrap();
    let mut query = AlertQuery::default();
    // Without the second race, the reader would sit out the whole of this wait.
    let page = client.alerts(&mut query, Duration::from_secs(60));
    let page = tokio::time::timeout(Duration::from_secs(50), page).await.unwrap().unwrap();
    assert_eq!(page.events().len(), 1);
}

#[tokio::test]
async fn an_answer_that_a_proxy_passes_on_without_its_end_may_be_retried() {
    let packed = zstd::encode_all(PAGE.as_bytes(), 1).unwrap();
    for (header, body) in [("x-plain", PAGE.as_bytes().to_vec()), ("content-encoding", packed)] {
        let (whole, length) = (body.len(), Arc::new(Mutex::new(0)));
        let cut = length.clone();
        let answer = async move || ([(header, "zstd")], body[..*cut.lock()].to_vec());
        let url = serve(Router::new().fallback(answer)).await;
        let client = ConnectArgs::of_urls([url]).connect().unwrap().with_patience(Duration::ZERO);
        for bytes in 0..=whole {
            *length.lock() = bytes;
            let expected = (bytes < whole).then_some(true);
            let page = client.alerts(&mut AlertQuery::default(), Duration::ZERO).await;
            assert_eq!(page.err().map(|it| it.is_retryable()), expected, "{header}: {bytes}");
            if header == "x-plain" {
                let json = client.request_json::<serde_json::Value>(Method::GET, "/", |it| it);
                assert_eq!(json.await.err().map(|it| it.is_retryable()), expected, "{bytes}");
            }
        }
    }
}

#[tokio::test]
async fn a_body_that_breaks_off_is_asked_of_the_next_node() {
    let cutting = serve(Router::new().fallback(async || {
        let cut = stream::once(async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            Err("cut")
        });
        Body::from_stream(stream::iter([Ok("wh")]).chain(cut))
    }));
    let sound = serve(Router::new().fallback(async || "whole"));
    let client = ConnectArgs::of_urls([cutting.await, sound.await]).connect().unwrap();
    assert_eq!(client.route_checkpoint(0).await.unwrap(), b"whole");
}
