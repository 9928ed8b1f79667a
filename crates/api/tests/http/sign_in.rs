//! Tokens of an identity provider, which a stand-in plays.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use parking_lot::Mutex;
use rcgen::{KeyPair, PKCS_ED25519, SigningKey};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::access::with_tokens;
use crate::fake::Node;
use crate::stream::Stream;
use crate::{json, status};

struct Provider {
    issuer: String,
    keys: Mutex<Vec<KeyPair>>,
    status: Mutex<StatusCode>,
    /// What it gives for any code.
    id_token: Mutex<String>,
}

type Asked = State<Arc<Provider>>;

fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

async fn metadata(State(provider): Asked) -> (StatusCode, Json<Value>) {
    let issuer = &provider.issuer;
    let page = json!({
        "issuer": issuer, "authorization_endpoint": format!("{issuer}/auth"),
        "token_endpoint": format!("{issuer}/token"), "jwks_uri": format!("{issuer}/keys"),
        "response_types_supported": ["code"], "subject_types_supported": ["public"],
        "id_token_signing_alg_values_supported": ["EdDSA", "HS256", "none"],
    });
    (*provider.status.lock(), Json(page))
}

async fn keys(State(provider): Asked) -> Json<Value> {
    let mut keys = Vec::new();
    for (id, key) in provider.keys.lock().iter().enumerate() {
        let public = base64(key.public_key_raw());
        keys.push(json!({"kty": "OKP", "crv": "Ed25519", "kid": id.to_string(), "x": public}));
    }
    Json(json!({ "keys": keys }))
}

async fn token(State(provider): Asked) -> Json<Value> {
    let id_token = provider.id_token.lock().clone();
    Json(json!({"access_token": "a", "token_type": "bearer", "id_token": id_token}))
}

impl Provider {
    /// With a node that accepts it.
    async fn start() -> (Arc<Self>, Node) {
        let (provider, node, _) = Self::start_with_admin().await;
        (provider, node)
    }

    /// Also gives an admin's token.
    async fn start_with_admin() -> (Arc<Self>, Node, String) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let provider = Arc::new(Self {
            issuer: format!("http://{}", listener.local_addr().unwrap()),
            keys: Mutex::default(),
            status: Mutex::new(StatusCode::OK),
            id_token: Mutex::default(),
        });
        provider.add_key();
        let routes = Router::new()
            .route("/.well-known/openid-configuration", get(metadata))
            .route("/keys", get(keys))
            .route("/token", post(token))
            .with_state(provider.clone());
        tokio::spawn(async { axum::serve(listener, routes).await });
        let (node, [.., admin]) = with_tokens().await;
        assert_eq!(
            status(provider.put(&node, json!({"desk": "dispatch"})).bearer_auth(&admin)).await,
            204
        );
        (provider, node, admin)
    }

    fn put(&self, node: &Node, roles: Value) -> reqwest::RequestBuilder {
        let settings = json!({"issuer": self.issuer, "client_id": "convoy", "roles": roles});
        node.request(Method::PUT, "/v1/sign-in").json(&settings)
    }

    fn add_key(&self) {
        self.keys.lock().push(KeyPair::generate_for(&PKCS_ED25519).unwrap());
    }

    fn payload(&self, further_claims: &Value) -> String {
        let now = jiff::Timestamp::now().as_second();
        let mut claims = json!({
            "iss": self.issuer, "aud": "convoy", "sub": "7", "iat": now, "exp": now + 600, "groups": ["desk"],
        });
        claims.as_object_mut().unwrap().extend(further_claims.as_object().unwrap().clone());
        base64(claims.to_string())
    }

    /// By its newest key.
    fn sign(&self, further_claims: &Value) -> String {
        let keys = self.keys.lock();
        let header = json!({"alg": "EdDSA", "typ": "JWT", "kid": (keys.len() - 1).to_string()});
        let signed = format!("{}.{}", base64(header.to_string()), self.payload(further_claims));
        format!("{signed}.{}", base64(keys.last().unwrap().sign(signed.as_bytes()).unwrap()))
    }
}

async fn whoami(node: &Node, token: &str) -> u16 {
    status(node.get("/v1/whoami").bearer_auth(token)).await
}

fn oddly_typed_claims() -> Value {
    json!({
        "updated_at": "2026-06-01T08:00:00.000Z", "email_verified": "true", "auth_time": "noon",
        "locale": {"country": "US", "language": "en"}, "address": "1 High Street", "amr": "pwd",
    })
}

#[tokio::test]
async fn claims_that_are_not_used_refuse_no_token_and_no_sign_in() {
    let (provider, node) = Provider::start().await;
    let mut claims = oddly_typed_claims();
    assert_eq!(whoami(&node, &provider.sign(&claims)).await, 200);

    let begin = node.request(Method::POST, "/console/sign-in");
    let attempt = json(begin.json(&json!({"redirect": node.url})), 200).await["attempt"].take();
    let answer = json!({"attempt": attempt, "code": "c", "state": attempt["state"]});
    let finish = || node.request(Method::POST, "/console/session").json(&answer);
    *provider.id_token.lock() = provider.sign(&claims);
    assert_eq!(status(finish()).await, 401, "it lacks the nonce");
    claims["nonce"] = attempt["nonce"].clone();
    *provider.id_token.lock() = provider.sign(&claims);
    let session = json(finish(), 200).await;
    assert_eq!(whoami(&node, session["token"].as_str().unwrap()).await, 200);
}

#[tokio::test]
async fn a_token_that_is_changed_unsigned_expired_or_for_another_is_refused() {
    let (provider, node) = Provider::start().await;
    let good = provider.sign(&json!({"groups": ["guests"]}));
    assert_eq!(whoami(&node, &good).await, 403);
    let [header, _, signature] = Vec::from_iter(good.split('.'))[..] else { unreachable!() };
    let payload = provider.payload(&json!({}));
    let under = |algorithm| base64(json!({"alg": algorithm, "kid": "0"}).to_string());
    for token in [
        format!("{header}.{payload}.{signature}"),
        format!("{header}.{payload}."),
        format!("{}.{payload}.", under("none")),
        format!("{}.{payload}.{signature}", under("HS256")),
        provider.sign(&json!({"exp": 1_000_000_000})),
        provider.sign(&json!({"nbf": 9_000_000_000_u64})),
        provider.sign(&json!({"aud": "another"})),
        provider.sign(&json!({"iss": "https://another.example"})),
    ] {
        assert_eq!(whoami(&node, &token).await, 401, "{token}");
    }
}

#[tokio::test]
async fn a_token_of_a_new_key_is_never_called_bad_while_that_key_cannot_be_fetched() {
    let (provider, node) = Provider::start().await;
    let of_old_key = provider.sign(&json!({}));
    assert_eq!(whoami(&node, &of_old_key).await, 200);
    provider.add_key();
    let of_new_key = provider.sign(&json!({}));
    *provider.status.lock() = StatusCode::SERVICE_UNAVAILABLE;
    // The node waits this long between two fetches.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(whoami(&node, &of_new_key).await, 503);
    assert_eq!(whoami(&node, &of_old_key).await, 200);
    *provider.status.lock() = StatusCode::OK;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(whoami(&node, &of_new_key).await, 200);
}

/// Whether a token's stream of alerts, and its stream of positions, outlast a change of the roles.
/// Without roles, the provider is removed.
async fn streams_outlast(roles: Option<Value>) -> [bool; 2] {
    let (provider, node, admin) = Provider::start_with_admin().await;
    let both = provider.put(&node, json!({"desk": "dispatch", "gateway": "ingest"}));
    assert_eq!(status(both.bearer_auth(&admin)).await, 204);
    let token = provider.sign(&json!({"groups": ["desk", "gateway"]}));
    let mut positions = Stream::open(&node, &token).await;
    let alerts = node.get("/v1/alerts").header("accept", "text/event-stream").bearer_auth(&token);
    let alerts = alerts.send().await.unwrap();

    let change = match roles {
        Some(roles) => provider.put(&node, roles),
        None => node.request(Method::DELETE, "/v1/sign-in"),
    };
    assert_eq!(status(change.bearer_auth(&admin)).await, 204);
    // The manual gives about 4 s.
    let patience = Duration::from_secs(8);
    let ended =
        tokio::join!(timeout(patience, alerts.text()), timeout(patience, positions.next("none")));
    [ended.0.is_err(), ended.1.is_err()]
}

#[tokio::test]
async fn a_tokens_streams_end_when_it_loses_a_right_and_only_then() {
    let changes = [
        (None, false),
        (Some(json!({"night": "dispatch"})), false),
        (Some(json!({"desk": "read"})), false),
        (Some(json!({"desk": "admin", "gateway": "ingest", "night": "read"})), true),
    ];
    let check = async |(roles, outlast): (Option<Value>, bool)| {
        assert_eq!(streams_outlast(roles.clone()).await, [outlast; 2], "{roles:?}");
    };
    futures::future::join_all(changes.map(check)).await;
}
