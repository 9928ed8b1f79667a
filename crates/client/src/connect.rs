//! Reaching a cluster: its URLs, credentials, and requests that fail over between nodes.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use convoy_service::{ClusterStatus, TIMELINE_HEADER};
use parking_lot::Mutex;
use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode, header, redirect};
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use url::{Host, Url};

use crate::choice::Manner;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the longest wait of a long poll.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(90);
const JSON_TIMEOUT: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(15);
/// A read may take some work, which is not worth repeating at the first sign of silence.
pub(crate) const READ_SILENCE: Duration = Duration::from_secs(1);
const RETRY_AFTER_S_MAX: u64 = 30;
const MESSAGE_BYTES_MAX: usize = 4096;

/// The flags that every command which talks to a cluster shares.
#[derive(Clone, Default, clap::Args)]
pub struct ConnectArgs {
    /// A node's URL. Repeat it, or separate with commas, to fail over between nodes
    #[arg(long = "url", value_name = "URL", value_delimiter = ',')]
    pub urls: Vec<String>,
    /// The bearer token, if the cluster asks for one
    #[arg(long, env = "CONVOY_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The cluster's CA certificate (PEM), trusted instead of the public roots
    #[arg(long, env = "CONVOY_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The flags cannot work.
    #[error("{0}")]
    Setup(String),
    /// Final: a node refused the request, and the others would too.
    #[error("{url} answered {status}: {message}")]
    Refused { url: String, status: StatusCode, message: String },
    /// Retryable: the node is down, overloaded or catching up.
    #[error("{url}: {cause}")]
    Unavailable {
        url: String,
        cause: String,
        /// The node's answer, if it gave one.
        status: Option<StatusCode>,
        retry_after: Option<Duration>,
        /// Whether no connection could be made.
        is_unreached: bool,
    },
    /// Fixes were still not saved when the time for retries ran out.
    #[error("gave up after {after_s} s: {}", cause.as_deref().unwrap_or("no node answered"))]
    GaveUp { after_s: u32, cause: Option<String> },
    /// An order was sent, and no answer came.
    #[error("{url}: {cause}; the order may or may not have been taken, so it was not sent again")]
    InDoubt { url: String, cause: String },
    /// The answer is not what a convoy node sends.
    #[error("{url} gave an unexpected answer: {cause}")]
    Unexpected { url: String, cause: String },
}

impl ClientError {
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable { .. })
    }

    /// Whether another node might not refuse, as while tokens or releases are changed node by node.
    pub(crate) fn may_be_local(&self) -> bool {
        self.is_denial() || matches!(self, Self::Refused { status: StatusCode::NOT_FOUND, .. })
    }

    /// Whether the node has refused the token, and so has done nothing.
    pub(crate) fn is_denial(&self) -> bool {
        matches!(self, Self::Refused { status, .. } if matches!(status.as_u16(), 401 | 403))
    }

    /// How long the node asked to be left alone.
    pub fn retry_after(&self) -> Option<Duration> {
        match self {
            Self::Unavailable { retry_after, .. } => *retry_after,
            _ => None,
        }
    }

    /// The status of a passing failure, if the node gave one.
    pub fn status(&self) -> Option<StatusCode> {
        match self {
            Self::Unavailable { status, .. } => *status,
            _ => None,
        }
    }

    pub(crate) fn is_unreached(&self) -> bool {
        matches!(self, Self::Unavailable { is_unreached: true, .. })
    }

    /// A connection has failed with no word from its node.
    pub fn unanswered(url: &str, cause: impl Into<String>) -> Self {
        Self::without_status(url, cause.into(), false)
    }

    /// An answer lacks its end. A proxy that speaks HTTP/1.0 to the node passes that on as if it were whole.
    pub(crate) fn cut_short(url: &str) -> Self {
        Self::unanswered(url, "the answer broke off")
    }

    fn without_status(url: &str, cause: String, is_unreached: bool) -> Self {
        Self::Unavailable { url: url.into(), cause, status: None, retry_after: None, is_unreached }
    }

    /// A failure to reach a node, or to read its whole answer.
    pub fn transport(url: &str, error: reqwest::Error) -> Self {
        let error = error.without_url();
        let mut innermost: &dyn std::error::Error = &error;
        while let Some(source) = innermost.source() {
            innermost = source;
        }
        Self::without_status(url, innermost.to_string(), error.is_connect())
    }
}

#[derive(Clone)]
struct Endpoint {
    /// Without a trailing slash.
    url: String,
    /// Each has its own connections, and requests take them in turn.
    pools: Arc<[reqwest::Client]>,
    turn: Arc<AtomicUsize>,
    /// When it last began a good answer.
    heard_at: Arc<Mutex<Option<Instant>>>,
}

/// A connection to a cluster. Clones share their sockets.
#[derive(Clone)]
pub struct Client {
    endpoints: Arc<[Endpoint]>,
    /// The node that answered last.
    pub(crate) preferred: Arc<AtomicUsize>,
    pub(crate) patience: Duration,
    pub(crate) token: Option<Arc<str>>,
}

impl ConnectArgs {
    /// Open nodes, as `convoy up` starts them.
    pub fn of_urls(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { urls: urls.into_iter().map(Into::into).collect(), ..Self::default() }
    }

    /// Checks the flags and makes a client. Nothing is sent yet.
    pub fn connect(&self) -> Result<Client, ClientError> {
        self.connect_over(1)
    }

    /// The same, for a client whose requests take turns at so many connections or more.
    pub fn connect_over(&self, connections: usize) -> Result<Client, ClientError> {
        if self.urls.is_empty() {
            let hint = "name a node with --url, such as --url http://127.0.0.1:7700";
            return Err(ClientError::Setup(hint.into()));
        }
        let pools = connections.div_ceil(self.urls.len()).max(1);
        let endpoints: Result<_, String> =
            self.urls.iter().map(|url| self.endpoint(url, pools)).collect();
        let endpoints = endpoints.map_err(ClientError::Setup)?;
        let token = self.token.as_deref().map(|it| it.trim().into());
        Ok(Client { endpoints, preferred: Arc::default(), patience: PATIENCE, token })
    }

    fn endpoint(&self, text: &str, pools: usize) -> Result<Endpoint, String> {
        let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.ok_or(format!("--url {text}: expected http://HOST:PORT or https://…"))?;
        Ok(Endpoint {
            url: url.as_str().trim_end_matches('/').to_owned(),
            pools: (0..pools).map(|_| self.pool(text, &url)).collect::<Result<_, _>>()?,
            turn: Arc::default(),
            heard_at: Arc::default(),
        })
    }

    fn pool(&self, text: &str, url: &Url) -> Result<reqwest::Client, String> {
        let mut builder = reqwest::Client::builder()
            // Another crate turns on HTTP/2 and the system's roots, which must not change this client.
            .http1_only()
            .tls_built_in_root_certs(false)
            .tls_built_in_webpki_certs(true)
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(SILENCE_TIMEOUT)
            .redirect(redirect::Policy::none());
        if is_loopback(url) {
            builder = builder.no_proxy();
        }
        if let Some(token) = &self.token {
            if url.scheme() == "http" && !is_loopback(url) {
                return Err(format!("--url {text}: a token needs https beyond loopback"));
            }
            let mut value = header::HeaderValue::try_from(format!("Bearer {}", token.trim()))
                .map_err(|_| "--token holds characters that no token has")?;
            value.set_sensitive(true);
            builder =
                builder.default_headers([(header::AUTHORIZATION, value)].into_iter().collect());
        }
        if let Some(path) = &self.ca {
            let flag = format!("--ca {}", path.display());
            let pem = std::fs::read(path).map_err(|error| format!("{flag}: {error}"))?;
            let roots = Certificate::from_pem_bundle(&pem).unwrap_or_default();
            if roots.is_empty() {
                return Err(format!("{flag}: no PEM certificate in it"));
            }
            builder = builder.tls_built_in_root_certs(false);
            builder = roots.into_iter().fold(builder, reqwest::ClientBuilder::add_root_certificate);
        }
        builder.build().map_err(|error| format!("--url {text}: {error}"))
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}

impl Client {
    pub fn node_count(&self) -> usize {
        self.endpoints.len()
    }

    pub fn url(&self, node: usize) -> &str {
        &self.endpoints[node].url
    }

    /// A client that asks only this node.
    pub fn only(&self, node: usize) -> Self {
        let endpoints = Arc::new([self.endpoints[node].clone()]);
        Self { endpoints, preferred: Arc::default(), ..self.clone() }
    }

    /// Sets how long a request is retried. Every node is tried once, however short this is.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Makes the next request start at another node, as after a body that broke off.
    pub fn move_on(&self) {
        self.preferred.fetch_add(1, Ordering::Relaxed);
    }

    /// Sends one request to one node, once. Any status but a success is an error.
    pub async fn request_once(
        &self,
        node: usize,
        method: Method,
        path: &str,
        build: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, ClientError> {
        self.outcome(node, build(self.draft(node, method, path)).send().await).await
    }

    pub(crate) fn was_heard_within(&self, node: usize, span: Duration) -> bool {
        self.endpoints[node].heard_at.lock().is_some_and(|at| at.elapsed() < span)
    }

    pub(crate) fn draft(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        let Endpoint { url, pools, turn, .. } = &self.endpoints[node];
        pools[turn.fetch_add(1, Ordering::Relaxed) % pools.len()]
            .request(method, format!("{url}{path}"))
    }

    pub(crate) async fn outcome(
        &self,
        node: usize,
        sent: reqwest::Result<Response>,
    ) -> Result<Response, ClientError> {
        let Endpoint { url, heard_at, .. } = &self.endpoints[node];
        let response = sent.map_err(|error| ClientError::transport(url, error))?;
        let status = response.status();
        if status.is_success() {
            *heard_at.lock() = Some(Instant::now());
            return Ok(response);
        }
        let retry_after = retry_after(&response);
        let (url, message) = (url.clone(), message_of(response).await);
        if matches!(status.as_u16(), 408 | 429 | 502..=504) {
            let cause = format!("{} {message}", status.as_u16());
            return Err(ClientError::Unavailable {
                url,
                cause,
                status: Some(status),
                retry_after,
                is_unreached: false,
            });
        }
        Err(ClientError::Refused { url, status, message })
    }

    /// Sends a request that is safe to repeat, failing over and retrying until a node answers with
    /// a success or a final refusal. `build` adds the query, body and timeout. Only a `GET` is ever
    /// under way on two nodes at once.
    pub async fn request(
        &self,
        method: Method,
        path: &str,
        build: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response, ClientError> {
        self.fail_over(manner_of(&method), |node| {
            self.request_once(node, method.clone(), path, &build)
        })
        .await
    }

    /// Like [`Self::request`], but also reads the answer as JSON, and retries one that breaks off.
    /// An attempt gets 5 s unless `build` sets another timeout.
    pub async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        build: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        let build = |request: RequestBuilder| build(request.timeout(JSON_TIMEOUT));
        self.fail_over(manner_of(&method), |node| self.json_once(node, method.clone(), path, build))
            .await
    }

    /// Like [`Self::request_once`], but also reads the answer as JSON.
    pub async fn json_once<T: DeserializeOwned>(
        &self,
        node: usize,
        method: Method,
        path: &str,
        build: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        parse(self.url(node), &self.bytes_once(node, method, path, build).await?)
    }

    /// Like [`Self::request`], but also reads the answer, and retries one that breaks off.
    pub async fn request_bytes(
        &self,
        method: Method,
        path: &str,
        build: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Vec<u8>, ClientError> {
        self.fail_over(manner_of(&method), |node| {
            self.bytes_once(node, method.clone(), path, &build)
        })
        .await
    }

    async fn bytes_once(
        &self,
        node: usize,
        method: Method,
        path: &str,
        build: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<Vec<u8>, ClientError> {
        let body = self.request_once(node, method, path, build).await?.bytes().await;
        body.map(Vec::from).map_err(|error| ClientError::transport(self.url(node), error))
    }

    /// What names the cluster's history since its latest restore, if its release tells.
    pub async fn timeline(&self) -> Result<Option<String>, ClientError> {
        let answer = self.request(Method::GET, "/v1/status", |it| it.timeout(JSON_TIMEOUT)).await?;
        let name = answer.headers().get(TIMELINE_HEADER).and_then(|name| name.to_str().ok());
        // It goes into file names.
        Ok(name.map(|name| name.replace(|c: char| !c.is_ascii_alphanumeric(), "")))
    }

    pub async fn status(&self) -> Result<ClusterStatus, ClientError> {
        self.request_json(Method::GET, "/v1/status", |request| request).await
    }
}

pub(crate) fn parse<T: DeserializeOwned>(url: &str, json: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(json).map_err(|error| match error.is_eof() {
        true => ClientError::cut_short(url),
        false => ClientError::Unexpected { url: url.into(), cause: error.to_string() },
    })
}

fn manner_of(method: &Method) -> Manner {
    match *method {
        Method::GET => Manner::Raced { at_once: 1, silence: READ_SILENCE },
        _ => Manner::InTurn,
    }
}

fn retry_after(response: &Response) -> Option<Duration> {
    let seconds: u64 = response.headers().get(header::RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds.min(RETRY_AFTER_S_MAX)))
}

/// The start of a refusal's body, or its `error` field if it is JSON with one.
async fn message_of(mut response: Response) -> String {
    let mut body = Vec::new();
    while body.len() < MESSAGE_BYTES_MAX
        && let Ok(Some(chunk)) = response.chunk().await
    {
        body.extend_from_slice(&chunk);
    }
    body.truncate(MESSAGE_BYTES_MAX);
    let json: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    match json["error"].as_str() {
        Some(message) => message.to_owned(),
        None => String::from_utf8_lossy(&body).trim().to_owned(),
    }
}
