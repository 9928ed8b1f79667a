//! Plain HTTP to the nodes. The product's client is not used, since it retries and hides answers.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use convoy_core::{Millis, Settings, Slice};
use reqwest::{Certificate, Client, Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::process::Command;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const SLOW_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Target {
    /// Every node's URL. Repeat it, or separate with commas
    #[arg(long = "url", value_name = "URL", value_delimiter = ',', required = true)]
    pub urls: Vec<String>,
    /// An admin token
    #[arg(long, env = "CONVOY_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The cluster's CA certificate (PEM)
    #[arg(long, env = "CONVOY_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub charter: Charter,
    pub coordinator: Option<String>,
    pub published: Slice,
    pub lag_slices: i64,
    pub problems: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub replicas: Vec<ReplicaSet>,
    #[serde(default)]
    pub active_shards: usize,
    pub shards_goal: Option<usize>,
    pub cells: Vec<Cell>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Charter {
    pub cluster: String,
    pub settings: Settings,
    pub first_slice: Slice,
    pub clock_speed: u32,
    pub clock_origin_ms: Millis,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub address: String,
    pub health: Option<Health>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Health {
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ReplicaSet {
    pub name: String,
    pub leader: Option<String>,
    pub wanted: Vec<String>,
    pub current: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Cell {
    pub owner: String,
}

#[derive(Clone)]
pub struct Nodes {
    client: Client,
    target: Target,
}

impl Nodes {
    pub fn new(target: Target) -> Result<Self> {
        // Unbounded, a burst's leftover connections would use up this process's files.
        let mut client = Client::builder()
            .no_proxy()
            .pool_max_idle_per_host(512)
            .pool_idle_timeout(Duration::from_secs(30));
        if let Some(path) = &target.ca {
            let pem = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
            client = client.add_root_certificate(Certificate::from_pem(&pem)?);
        }
        Ok(Self { client: client.connect_timeout(PROBE_TIMEOUT).build()?, target })
    }

    pub fn count(&self) -> usize {
        self.target.urls.len()
    }

    pub fn url(&self, node: usize) -> &str {
        self.target.urls[node].trim_end_matches('/')
    }

    /// A `convoy` command that talks to a node.
    pub fn command(&self, convoy: &Path, name: &str, node: usize) -> Command {
        let mut command = Command::new(convoy);
        command.args([name, "--url", self.url(node)]);
        command.envs(self.target.token.iter().map(|token| ("CONVOY_TOKEN", token)));
        command.envs(self.target.ca.iter().map(|ca| ("CONVOY_CA", ca)));
        command
    }

    pub fn request(&self, method: Method, node: usize, path: &str) -> RequestBuilder {
        let request = self.client.request(method, format!("{}{path}", self.url(node)));
        match &self.target.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    /// The body of a 200.
    pub async fn get(&self, node: usize, path: &str, timeout: Duration) -> Result<bytes::Bytes> {
        let answer = self.request(Method::GET, node, path).timeout(timeout).send().await?;
        let (status, body) = (answer.status(), answer.bytes().await?);
        ensure!(status == 200, "{status} {}", String::from_utf8_lossy(&body).trim());
        Ok(body)
    }

    pub async fn json(&self, node: usize, path: &str) -> Result<serde_json::Value> {
        Ok(serde_json::from_slice(&self.get(node, path, SLOW_TIMEOUT).await?)?)
    }

    /// Repeats a request that is safe to repeat, until the first node takes it.
    pub async fn insist(&self, method: Method, path: &str, body: &serde_json::Value) -> Result<()> {
        eventually(SLOW_TIMEOUT, || async {
            let request = self.request(method.clone(), 0, path).timeout(SLOW_TIMEOUT);
            let answer = request.json(body).send().await?;
            let status = answer.status();
            ensure!(status.is_success(), "{path}: {status} {}", answer.text().await?);
            Ok(())
        })
        .await
    }

    pub async fn ready(&self, node: usize) -> Result<()> {
        self.get(node, "/readyz", PROBE_TIMEOUT).await.map(drop)
    }

    pub async fn status_of<T: DeserializeOwned>(&self, node: usize) -> Result<T> {
        Ok(serde_json::from_slice(&self.get(node, "/v1/status", PROBE_TIMEOUT).await?)?)
    }

    /// The status from the first node that gives one.
    pub async fn status<T: DeserializeOwned>(&self) -> Result<T> {
        let mut last = Err(anyhow::anyhow!("there is no URL"));
        for node in 0..self.count() {
            last = self.status_of(node).await;
            if last.is_ok() {
                break;
            }
        }
        last.context("no node gives a status")
    }
}

/// Tries until it works, and gives the last error if patience runs out.
pub async fn eventually<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let deadline = tokio::time::Instant::now() + patience;
    loop {
        match attempt().await {
            Err(_) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            outcome => return outcome.with_context(|| format!("still, after {patience:?}")),
        }
    }
}
