//! Imports of tags.

use convoy_service::{SECOND_VERSION, VersionChange};
use reqwest::Method;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use xxhash_rust::xxh3::xxh3_64;

use crate::fake::{FIRST, Node};
use crate::status;

/// It is saved in several commits.
fn large_file(watched: bool) -> String {
    let row = |number: u32| {
        let name = xxh3_64(&number.to_le_bytes());
        format!("truck-{name:x},haulier-{:x},{watched}\n", name.rotate_left(u32::from(watched)))
    };
    format!("vehicle,owner,watched\n{}", String::from_iter((0..20_000).map(row)))
}

fn import(node: &Node, query: &str, file: String) -> reqwest::RequestBuilder {
    let request = node.request(Method::POST, &format!("/v1/tags{query}"));
    request.header("content-type", "text/csv").body(file)
}

async fn watched(node: &Node) -> usize {
    node.get("/v1/tags").send().await.unwrap().text().await.unwrap().matches(",true").count()
}

#[tokio::test]
async fn a_delayed_first_try_of_an_import_undoes_nothing_that_was_saved_after_the_second() {
    let (node, old) = (Node::open().await, large_file(false));
    let second = VersionChange { from_slice: FIRST, version: SECOND_VERSION };
    node.fake.script.lock().versions = vec![second];
    let address = node.url.trim_start_matches("http://");
    let mut delayed = BufReader::new(TcpStream::connect(address).await.unwrap());
    let head = format!(
        "POST /v1/tags HTTP/1.1\r\nhost: {address}\r\nidempotency-key: once\r\n\
         content-type: text/csv\r\ncontent-length: {}\r\nexpect: 100-continue\r\n\r\n",
        old.len()
    );
    delayed.write_all(head.as_bytes()).await.unwrap();
    let mut answer = String::new();
    while !answer.ends_with("\r\n\r\n") {
        delayed.read_line(&mut answer).await.unwrap();
    }
    assert!(answer.starts_with("HTTP/1.1 100"), "{answer}");

    assert_eq!(status(import(&node, "", old.clone()).header("idempotency-key", "once")).await, 200);
    assert_eq!(status(import(&node, "", large_file(true))).await, 200);
    delayed.write_all(old.as_bytes()).await.unwrap();
    delayed.read_line(&mut answer).await.unwrap();
    assert!(answer.contains("HTTP/1.1 208"), "{answer}");
    assert_eq!(watched(&node).await, 20_000);
}

#[tokio::test]
async fn an_import_with_a_misspelt_guard_is_refused() {
    let (node, file) = (Node::open().await, |it| format!("vehicle,watched\ntruck,{it}\n"));
    assert_eq!(status(import(&node, "", file(true))).await, 200);
    assert_eq!(status(import(&node, "?if_replace=none", file(false))).await, 400);
    assert_eq!(watched(&node).await, 1);
}
