//! `convoy alerts`, against a stand-in node.

use std::process::{Command, Output};

use axum::Router;
use axum::http::Uri;

/// Its copy of the feed ends at slice 5 when it is first asked, while the cluster has published 6.
async fn lagging(uri: Uri) -> String {
    let query = uri.query().unwrap_or_default();
    let (events, slice) = match query.split('&').find_map(|pair| pair.strip_prefix("after=")) {
        None => (r#"{"slice_end":"first"}"#, 5),
        Some("5") => (r#"{"slice_end":"second"}"#, 6),
        Some(_) => ("", 6),
    };
    format!(
        r#"{{"events":[{events}],"next":"{slice}","published":{slice},"published_slice_end":""}}"#
    )
}

fn alerts(flags: &[&str]) -> Output {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, Router::new().fallback(lagging)).into_future());
    let mut alerts = Command::new(env!("CARGO_BIN_EXE_convoy"));
    alerts.args(["alerts", "--url", &url]).args(flags).output().unwrap()
}

#[test]
fn unix_seconds_are_not_taken_for_a_slice() {
    assert!(alerts(&["--after", "7"]).status.success());
    for flags in [&["--after", "1780000000"][..], &["--after", "1780000000", "--follow"]] {
        let ended = alerts(flags);
        assert!(!ended.status.success());
        assert!(String::from_utf8(ended.stderr).unwrap().contains("not a time"));
    }
}

#[test]
fn a_node_that_lags_does_not_end_the_feed_early() {
    let ended = alerts(&[]);
    assert!(ended.status.success());
    assert_eq!(String::from_utf8(ended.stdout).unwrap().lines().count(), 2);
}
