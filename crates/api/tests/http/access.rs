use std::sync::Arc;

use convoy_api::tokens::{List, Scope, generate};
use convoy_api::{Access, ApiConfig};
use convoy_core::Kind;
use convoy_service::ServiceError;
use reqwest::Method;

use crate::fake::{FIRST, Node, started};
use crate::{json, status, until};

const OSMAND: &str = "/v1/osmand?id=a0&lat=52.5&lon=13.4";

pub async fn with_tokens() -> (Node, [String; 4]) {
    let made = [Scope::Ingest, Scope::Read, Scope::Dispatch, Scope::Admin]
        .map(|scope| generate(&scope.to_string(), &[scope]));
    let entries = List::new(made.iter().map(|(_, entry)| entry.clone()).collect());
    let node = Node::start(ApiConfig::new("node-0".into(), Access::Tokens(entries)), None).await;
    (node, made.map(|(token, _)| token))
}

#[tokio::test]
async fn every_documented_route_asks_for_its_scope() {
    let (node, tokens) = with_tokens().await;
    let document = json(node.get("/v1/openapi.json"), 200).await;
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.len() >= 26);
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            // For no token, then ingest, read, dispatch and admin.
            let allowed = match (path.split('/').take(3).last().unwrap(), method.as_str()) {
                ("healthz" | "readyz", _) => [true; 5],
                ("whoami", _) => [false, true, true, true, true],
                ("positions" | "osmand" | "traccar", _) => [false, true, false, false, true],
                (
                    "admin" | "history" | "webhooks" | "tenant-webhooks" | "tokens" | "sign-in",
                    _,
                ) => [false, false, false, false, true],
                ("priorities", "put") => [false, false, false, false, true],
                (_, "get") | ("nearby", "post") => [false, false, true, true, true],
                _ => [false, false, false, true, true],
            };
            let method: Method = method.to_uppercase().parse().unwrap();
            let callers = ["convoy_unknown"].into_iter().chain(tokens.iter().map(String::as_str));
            for (token, allowed) in callers.zip(allowed) {
                let status = status(node.request(method.clone(), path).bearer_auth(token)).await;
                assert_eq!(!matches!(status, 401 | 403), allowed, "{method} {path}: {status}");
                // No incident, zone or mute is named `{id}`.
                assert!(status != 405 && (status != 404 || path.contains('{')), "{method} {path}");
            }
        }
    }
    assert_eq!(status(node.get("/v1/status")).await, 401);
    assert_eq!(status(node.get("/")).await, 200);
}

#[tokio::test]
async fn only_trackers_may_put_the_token_in_the_url() {
    let (node, [ingest, read, ..]) = with_tokens().await;
    assert_eq!(status(node.get(&format!("{OSMAND}&token={ingest}"))).await, 200);
    assert_eq!(status(node.get(OSMAND).basic_auth("any", Some(&ingest))).await, 200);
    assert_eq!(status(node.get(OSMAND).basic_auth("any", Some("wrong"))).await, 401);
    assert_eq!(status(node.get(&format!("/v1/status?token={read}"))).await, 401);
}

#[tokio::test]
async fn a_token_in_the_path_works_and_is_never_shown() {
    let (node, [ingest, read, ..]) = with_tokens().await;
    let send =
        |token| node.request(Method::POST, &format!("/v1/osmand/{token}?id=a0&lat=52.5&lon=13.4"));
    assert_eq!(json(send(ingest.clone()), 200).await["saved"], 1);
    assert_eq!(status(send(read.clone())).await, 403);
    assert!(!json(send(format!("{ingest}x")), 401).await.to_string().contains(&ingest));
    assert_eq!(status(send(format!("{ingest}/more"))).await, 404);
    let metrics = node.get("/metrics").bearer_auth(&read).send().await.unwrap();
    let metrics = metrics.text().await.unwrap();
    assert!(metrics.contains("/v1/osmand/{token}") && !metrics.contains(&ingest), "{metrics}");
}

#[tokio::test]
async fn readiness_names_its_causes_only_to_readers() {
    let (node, [_, read, ..]) = with_tokens().await;
    node.fake.script.lock().failure = Some(ServiceError::Overloaded("disk".into()));
    assert!(!json(node.get("/readyz"), 503).await.to_string().contains("disk"));
    assert!(json(node.get("/readyz").bearer_auth(read), 503).await.to_string().contains("disk"));
}

#[tokio::test]
async fn proxies_and_pages_on_other_origins_neither_read_nor_write() {
    let node = Node::open().await;
    let foreign: [&[(&str, &str)]; 9] = [
        &[("x-forwarded-for", "192.0.2.1")],
        &[("forwarded", "for=192.0.2.1")],
        &[("origin", "https://other.example")],
        &[("origin", "null")],
        &[("origin", "http://127.0.0.1:1")],
        &[("sec-fetch-site", "cross-site")],
        &[("sec-fetch-site", "same-site")],
        &[("host", "rebound.example"), ("sec-fetch-site", "same-origin")],
        &[("host", "127.0.0.1.rebound.example")],
    ];
    for headers in foreign {
        let order = node.post("/v1/admin", "application/json", r#""trust_disk""#);
        for request in [node.get("/v1/export"), node.get(OSMAND), order] {
            let request =
                headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
            assert_eq!(status(request).await, 403, "{headers:?}");
        }
    }
    let old_browser = node.get(OSMAND).header("user-agent", "Mozilla/5.0 Safari/605.1.15");
    assert_eq!(status(old_browser).await, 403);
    assert!(node.fake.script.lock().saved.fixes.is_empty());
    assert!(node.fake.script.lock().orders.is_empty());

    let own = node.get(OSMAND).header("origin", &node.url).header("sec-fetch-site", "same-origin");
    assert_eq!(status(own).await, 200);
    assert_eq!(status(node.get("/v1/status").header("host", "[::1]:7700")).await, 200);
    assert_eq!(status(node.get("/").header("sec-fetch-site", "cross-site")).await, 200);
}

#[tokio::test]
async fn serves_tls_and_nothing_else_on_that_port() {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    #[allow(deprecated, reason = "it is the provider that nodes use")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], made.signing_key.into())
        .unwrap();
    let node = Node::start(ApiConfig::new("n".into(), Access::Loopback), Some(tls.into())).await;
    let root = reqwest::Certificate::from_der(made.cert.der()).unwrap();
    let client = reqwest::Client::builder().no_proxy().add_root_certificate(root).build().unwrap();
    assert_eq!(status(client.get(format!("{}/v1/status", node.url))).await, 200);
    assert!(client.get(node.url.replace("https", "http")).send().await.is_err());
}

#[tokio::test]
async fn revoking_a_token_ends_what_it_is_reading_and_nothing_else() {
    let [(revoked, first), (kept, second)] = ["a", "b"].map(|name| generate(name, &[Scope::Read]));
    let list = List::new(vec![first, second.clone()]);
    let node = Node::start(ApiConfig::new("n".into(), Access::Tokens(list.clone())), None).await;
    node.fake.script.lock().export_hangs = true;
    let poll = node.get(&format!("/v1/alerts?after={FIRST}&wait=60")).bearer_auth(&revoked);
    let poll = tokio::spawn(status(poll));
    until(|| node.fake.script.lock().feed_calls > 0).await;
    let open = async |path, token| {
        let request = node.get(path).header("accept", "text/event-stream").bearer_auth(token);
        request.send().await.unwrap().error_for_status().unwrap()
    };
    let cut = [open("/v1/alerts", &revoked).await, open("/v1/export", &revoked).await];
    let mut spared = open("/v1/alerts", &kept).await;

    list.replace(vec![second]);
    node.fake.publish(Vec::new());
    node.fake.publish(vec![started(FIRST + 1, "secret", Kind::Convoy)]);
    assert_eq!(poll.await.unwrap(), 401);
    let tells = |chunk: &[u8]| String::from_utf8_lossy(chunk).contains("secret");
    for mut response in cut {
        while let Ok(chunk) = response.chunk().await {
            assert!(!tells(&chunk.expect("what is cut off must not look whole")));
        }
    }
    while !tells(&spared.chunk().await.unwrap().unwrap()) {}
}

#[tokio::test]
async fn positions_count_against_their_tokens_share() {
    let (node, [ingest, .., admin]) = with_tokens().await;
    for token in [ingest, admin] {
        assert_eq!(status(node.get(OSMAND).bearer_auth(token)).await, 200);
    }
    assert_eq!(node.fake.script.lock().senders, ["ingest", "admin"]);
}

#[tokio::test]
async fn a_position_sent_to_the_console_gets_no_200() {
    let node = Node::open().await;
    let refusal = json(node.get("/?id=a0&lat=52.5&lon=13.4"), 404).await;
    assert!(refusal["error"].as_str().unwrap().contains("/v1/osmand"));
    assert_eq!(status(node.get("/?utm_source=mail")).await, 200);
}
