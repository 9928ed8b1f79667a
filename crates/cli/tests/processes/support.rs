//! A scratch folder with free ports, whose processes end with the test.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use convoy_client::ConnectArgs;
use convoy_core::time::TIME_END_MS;
use convoy_service::ClusterStatus;
use futures::StreamExt;
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A cluster uses a few ports from its first, and a few from 50 higher.
const BLOCK_PORTS: u16 = 60;
const CORES_A_SITE: usize = 3;
/// Only there to stop a broken test from hanging.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Site {
    folder: tempfile::TempDir,
    pub port: u16,
    /// The block's last port, held to keep other runs of the tests out of it.
    _claim: TcpListener,
    _turn: SemaphorePermit<'static>,
}

/// A line that `convoy up` prints.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub url: String,
    pub pid: u32,
    pub folder: PathBuf,
}

impl Site {
    /// Sites take turns, so that a small machine runs one cluster at a time.
    pub fn new() -> Self {
        static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
            Semaphore::new(
                std::thread::available_parallelism().unwrap().get().div_ceil(CORES_A_SITE),
            )
        });
        let turn = futures::executor::block_on(TURNS.acquire()).unwrap();
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = |first: u16| {
            let last = first + BLOCK_PORTS - 1;
            let claim = bind(last)?;
            (first..last).all(|port| bind(port).is_some()).then_some((first, claim))
        };
        // Below the ports that outgoing connections get, which could take a stopped node's.
        let (port, claim) = (12_000..20_000).step_by(BLOCK_PORTS.into()).find_map(claim).unwrap();
        Self { folder: tempfile::tempdir().unwrap(), port, _claim: claim, _turn: turn }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// `convoy` with these words as its arguments, in the site's folder.
    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_convoy"));
        command.args(words.split_whitespace()).current_dir(self.folder.path());
        command.env("TMPDIR", self.folder.path());
        command
    }

    /// Runs a command that must succeed, and gives its standard output.
    pub fn run(&self, words: &str) -> String {
        let Output { status, stdout, stderr } = self.command(words).output().unwrap();
        assert!(status.success(), "{words}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// Runs a command that must fail, and checks what it says.
    pub fn refuse(&self, words: &str, expected: &str) {
        let Output { status, stderr, .. } = self.command(words).output().unwrap();
        let said = String::from_utf8(stderr).unwrap();
        assert!(!status.success() && said.contains(expected), "{words}: {status}: {said}");
    }

    pub fn up(&self, flags: &str) -> Vec<Listed> {
        let parse = |line: &str| {
            let words: Vec<_> = line.splitn(4, "  ").collect();
            let pid = words[2].strip_prefix("pid ").unwrap().parse().unwrap();
            Listed { url: words[1].into(), pid, folder: words[3].into() }
        };
        let printed = self.run(&format!("up --data cluster --port {} {flags}", self.port));
        printed.lines().map(parse).collect()
    }

    /// The flags of a further node, which has ports of its own.
    pub fn node_flags(&self, index: u16) -> String {
        let (port, peer_port) = (self.port + index, self.port + 50 + index);
        format!("--data node{index} --listen 127.0.0.1:{port} --peer-listen 127.0.0.1:{peer_port}")
    }

    pub fn seed_flag(&self) -> String {
        format!("--seeds 127.0.0.1:{}", self.port + 50)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let _ = self.command("up --stop --data cluster").output();
    }
}

/// A process that is killed when dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

pub fn is_free(port: u16) -> bool {
    TcpListener::bind(("127.0.0.1", port)).is_ok()
}

pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "it never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn status(connect: &ConnectArgs) -> ClusterStatus {
    connect.connect().unwrap().with_patience(PATIENCE).status().await.unwrap()
}

/// Posts CSV until every row is saved.
#[tokio::main(flavor = "current_thread")]
pub async fn save(connect: &ConnectArgs, csv: &str) {
    let client = connect.connect().unwrap().with_patience(PATIENCE);
    let body = |request: reqwest::RequestBuilder| {
        request.header("content-type", "text/csv").body(csv.to_owned())
    };
    loop {
        let posted = client.request_json(reqwest::Method::POST, "/v1/positions", body);
        let answer: serde_json::Value = posted.await.unwrap();
        let refused = answer["refused"].as_array().unwrap();
        assert!(refused.iter().all(|row| row["status"] == "retry"), "{answer}");
        if refused.is_empty() {
            return;
        }
    }
}

/// How many fixes the cluster has saved.
#[tokio::main(flavor = "current_thread")]
pub async fn saved(connect: &ConnectArgs) -> usize {
    let client = connect.connect().unwrap().with_patience(PATIENCE);
    let batches = client.export(0, TIME_END_MS).await.unwrap();
    batches.map(|batch| batch.unwrap().fixes.len()).collect::<Vec<_>>().await.into_iter().sum()
}

/// One fix, a little in the future, for each of `count` vehicles.
pub fn fixes(prefix: &str, count: usize) -> String {
    let time_ms = jiff::Timestamp::now().as_millisecond() + 10_000;
    let rows = (0..count).map(|index| format!("{prefix}{index},{time_ms},52.{index},13.4\n"));
    rows.fold("vehicle,time,lat,lon\n".into(), |csv, row| csv + &row)
}
