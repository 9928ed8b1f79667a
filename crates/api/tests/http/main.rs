//! The HTTP interface and its client, over real sockets, against a scripted service.

mod access;
mod budget;
mod catching_up;
mod changes;
mod described;
mod dispatch;
mod fake;
mod feed;
mod ingest;
mod own_clock;
mod reading;
mod remains;
mod seeds;
mod sign_in;
mod stream;
mod tags;
mod tenant_feeds;
mod tenants;
mod tracker_paths;
mod triage;
mod webhooks;
mod zones;

use convoy_client::{Client, ConnectArgs};
use fake::Node;
use reqwest::{Method, RequestBuilder};
use serde_json::Value;

impl Node {
    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        client.request(method, format!("{}{path}", self.url))
    }

    fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    fn post(&self, path: &str, media_type: &str, body: impl Into<reqwest::Body>) -> RequestBuilder {
        self.request(Method::POST, path).header("content-type", media_type).body(body)
    }

    fn client(&self) -> Client {
        ConnectArgs::of_urls([&self.url]).connect().unwrap()
    }
}

async fn status(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}

/// The JSON of an answer, which must have this status.
async fn json(request: RequestBuilder, status: u16) -> Value {
    let response = request.send().await.unwrap();
    let url = response.url().clone();
    let retryable = matches!(status, 429 | 503);
    let got = (response.status().as_u16(), response.headers().contains_key("retry-after"));
    let text = response.text().await.unwrap();
    assert_eq!(got, (status, retryable), "{text}");
    let answer = serde_json::from_str(&text).unwrap();
    if status == 200 && url.path() == "/v1/alerts" {
        described::check_page(&answer);
    }
    answer
}

async fn until(condition: impl Fn() -> bool) {
    let began = std::time::Instant::now();
    while !condition() {
        assert!(began.elapsed().as_secs() < 120, "what the test waits for has not happened");
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
}
