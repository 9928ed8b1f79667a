//! A cluster of real processes on this machine, under recorded load, with the means to break it.
//!
//! Each node has a loopback address of its own, drawn from this process's ID, so that runs do not
//! collide. Nothing needs root.

pub mod disk;
pub mod fault;
mod links;
pub mod machine;
mod names;
mod proxy;
pub mod shim;
pub mod slowness;

use std::collections::HashMap;
use std::fmt::Arguments;
use std::fs::File;
use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use convoy_formats::body::BodyFormat;
use convoy_traffic::TrafficOptions;
use rand::prelude::*;
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::machine::Machine;
use crate::check::{Checks, Verdict};
use crate::http::{Nodes, ReplicaSet, Status, Target, eventually};
use crate::promise::Promise;
use crate::record::Recorder;
use crate::record::carrier::Carrier;
use crate::record::load::Load;

pub const PATIENCE: Duration = Duration::from_secs(90);
/// All clocks here are the same clock, so this covers only rounding and a node's estimates.
const CLOCK_TOLERANCE_MS: i64 = 20;
const KEYS: &str = "keys";

/// Where a lab is built.
#[derive(Clone)]
pub struct Site {
    pub convoy: PathBuf,
    pub shim: PathBuf,
    pub first_port: u16,
    /// The cores that `Shape::cores` counts.
    pub held_cores: Vec<usize>,
}

impl Site {
    fn ip(&self, node: usize) -> IpAddr {
        let process = std::process::id();
        [127, 1 + (process % 250) as u8, (process / 250) as u8, 1 + node as u8].into()
    }

    fn distances(&self, shape: &Shape) -> HashMap<proxy::Direction, Duration> {
        let both_ways = |(node, round_trip_ms): (usize, &u64)| {
            let (here, there) = (self.ip(node), self.ip((node + 1) % 3));
            [(here, there), (there, here)]
                .map(|way| (way, Duration::from_millis(*round_trip_ms) / 2))
        };
        shape.round_trips_ms.iter().enumerate().flat_map(both_ways).collect()
    }
}

/// What kind of cluster a scenario needs.
#[derive(Clone, Copy)]
pub struct Shape {
    pub nodes: usize,
    /// Machines that are not started at first.
    pub spares: usize,
    /// The machines lie in so many zones, by turns. With 0 they name none.
    pub zones: usize,
    pub flags: &'static [&'static str],
    pub traffic: fn() -> TrafficOptions,
    pub proxied: bool,
    /// The round trips between the first three nodes, from each to the next. It needs proxies.
    pub round_trips_ms: &'static [u64],
    pub can_lose_power: bool,
    pub small_disks: bool,
    /// Which core each node is held to, in turn. With none, they use any.
    pub cores: &'static [usize],
    /// An open bug that makes it slow in some runs. That is then an expected failure.
    pub slow_by: Option<&'static str>,
    /// Whether it uses TLS and tokens.
    pub has_keys: bool,
    /// It needs the machine to itself, and is exported only once.
    pub is_large: bool,
    pub memory_bytes_max: u64,
    /// The timed promises that hold under the scenario's faults.
    pub timed: &'static [Promise],
}

pub struct Lab {
    pub machines: Vec<Machine>,
    pub recorder: Arc<Recorder>,
    pub dice: StdRng,
    pub folder: PathBuf,
    pub traffic_seed: u64,
    site: Site,
    shape: Shape,
    load: Option<Load>,
    network: watch::Sender<proxy::Network>,
    diary: File,
    /// Each machine's, if there are any.
    proxies: Vec<JoinSet<()>>,
}

impl Lab {
    /// Founds a cluster, and starts the load.
    pub async fn open(site: Site, shape: Shape, folder: &Path, seed: u64) -> Result<Self> {
        let network = proxy::Network::new(site.distances(&shape), seed);
        let (network, mut proxies) = (watch::Sender::new(network), Vec::new());
        let mut machines = Vec::new();
        for number in 0..shape.nodes + shape.spares {
            let machine = Machine::new(&site, &shape, folder, number).await?;
            if shape.proxied {
                proxies.push(start_proxy(&machine, &network).await?);
            }
            machines.push(machine);
        }
        let urls = machines.iter().map(Machine::url).collect();
        let mut target = Target { urls, ..Target::default() };
        if shape.has_keys {
            let (keys, mut command) = (folder.join(KEYS), Command::new(&site.convoy));
            command.args(["keys", "--out"]).arg(&keys);
            let made = command.args(machines.iter().map(|it| it.ip.to_string())).output().await?;
            ensure!(made.status.success(), "keys: {}", String::from_utf8_lossy(&made.stderr));
            target.token = Some(std::fs::read_to_string(keys.join("tokens/admin"))?.trim().into());
            target.ca = Some(keys.join("ca.pem"));
        }
        machines[..shape.nodes].iter_mut().try_for_each(Machine::start)?;
        let nodes = Nodes::new(target)?;
        let init = "init".into();
        eventually(PATIENCE, || nodes.insist(reqwest::Method::POST, "/v1/admin", &init)).await?;
        let founders: Vec<usize> = (0..shape.nodes).collect();
        eventually(PATIENCE, || health(&nodes, &founders)).await.context("founding")?;
        let mut lab = Self {
            machines,
            recorder: Recorder::start(nodes, CLOCK_TOLERANCE_MS).await?,
            dice: StdRng::seed_from_u64(seed),
            folder: folder.into(),
            traffic_seed: seed,
            site,
            shape,
            load: None,
            network,
            diary: File::create(folder.join("faults.log"))?,
            proxies,
        };
        lab.recorder.prepare("127.0.0.1", shape.cores.is_empty() && !shape.is_large).await?;
        lab.start_load()?;
        Ok(lab)
    }

    pub fn start_load(&mut self) -> Result<()> {
        let traffic = TrafficOptions {
            seed: self.traffic_seed,
            late_s_max: Some(self.recorder.settings.lateness_ms as f64 / 1e3 + 10.0),
            ..(self.shape.traffic)()
        };
        self.load =
            Some(Load::start(&self.recorder, &traffic, &BodyFormat::ALL, Carrier::default())?);
        Ok(())
    }

    pub async fn stop_load(&mut self) -> Result<()> {
        self.load.take().context("there is no load")?.finish().await
    }

    /// Adds a line to `faults.log`, with the time as the nodes' logs have it.
    pub fn note(&mut self, what: Arguments<'_>) {
        // The diary only helps a reader, so a failure to write it fails nothing.
        let _ = writeln!(self.diary, "{:.3} {what}", jiff::Timestamp::now());
    }

    /// Gives a node that is down another address, and closes its present one.
    pub async fn change_address(&mut self, node: usize) -> Result<()> {
        ensure!(self.shape.proxied, "a change of address needs proxies");
        self.machines[node].change_address();
        self.proxies[node] = start_proxy(&self.machines[node], &self.network).await?;
        Ok(())
    }

    pub fn node_at(&self, address: &str) -> Result<usize> {
        let node = self.machines.iter().position(|it| it.address().to_string() == address);
        node.with_context(|| format!("{address} is no node of ours"))
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|node| self.machines[*node].should_run()).collect()
    }

    /// Waits until every running node is ready, every copy is current and alerts are up to date.
    pub async fn healthy(&mut self) -> Result<Status> {
        self.healthy_within(PATIENCE).await
    }

    pub async fn healthy_within(&mut self, patience: Duration) -> Result<Status> {
        let running = self.running();
        let status = eventually(patience, || health(&self.recorder.nodes, &running)).await;
        for (node, machine) in self.machines.iter_mut().enumerate() {
            if let Some(exit) = machine.exit()? {
                bail!("node {node} exited by itself: {exit}");
            }
            self.recorder.figures.lock().saw_memory(machine.peak_memory_bytes().unwrap_or(0));
        }
        self.note(format_args!("{}", if status.is_ok() { "healthy" } else { "not healthy" }));
        status
    }

    /// Runs a `convoy` command until it succeeds.
    pub async fn convoy(&mut self, args: &[&str]) -> Result<()> {
        self.note(format_args!("convoy {}", args.join(" ")));
        eventually(PATIENCE, || async {
            let mut command = Command::new(&self.site.convoy);
            let done = command.args(args).current_dir(&self.folder).output().await?;
            ensure!(done.status.success(), "{args:?}: {}", String::from_utf8_lossy(&done.stderr));
            Ok(())
        })
        .await
    }

    pub async fn admin(&mut self, node: usize, order: &[&str]) -> Result<()> {
        self.convoy(&[&["admin", "--url", &self.machines[node].url()], order].concat()).await
    }

    /// Ends the load, and checks the record.
    pub async fn check(&mut self) -> Result<Verdict> {
        self.healthy().await?;
        // Load that comes after the last fault shows that the recovery is whole.
        tokio::time::sleep(Duration::from_secs(2)).await;
        self.stop_load().await?;
        let checks = Checks {
            convoy: self.site.convoy.clone(),
            serving: self.running(),
            exports: if self.shape.is_large { 1 } else { 3 },
            timed: self.shape.timed.into(),
            memory_bytes_max: Some(self.shape.memory_bytes_max),
        };
        let verdict = checks.run(&self.recorder).await;
        if verdict.is_right() {
            self.healthy().await?;
        }
        Ok(verdict)
    }

    /// Ends every process, so that the folder can be deleted.
    pub async fn close(mut self) {
        self.recorder.ended.cancel();
        for machine in &mut self.machines {
            // It fails only for a node that has gone already.
            let _ = machine.kill().await;
        }
    }
}

async fn start_proxy(
    machine: &Machine,
    network: &watch::Sender<proxy::Network>,
) -> Result<JoinSet<()>> {
    let listener = TcpListener::bind(machine.address()).await?;
    Ok(JoinSet::from_iter([proxy::serve(listener, machine.behind_proxy(), network.subscribe())]))
}

async fn health(nodes: &Nodes, running: &[usize]) -> Result<Status> {
    for &node in running {
        nodes.ready(node).await.with_context(|| format!("node {node} is not ready"))?;
    }
    let status: Status = nodes.status_of(running[0]).await?;
    let problems = &status.problems;
    for set in &status.replicas {
        let whole = set.wanted.len() >= 3 && set.wanted.iter().all(|it| set.current.contains(it));
        let ReplicaSet { name, leader, current, .. } = set;
        ensure!(
            whole && leader.is_some(),
            "{name} is led by {leader:?} on {current:?}; {problems:?}"
        );
    }
    ensure!(status.replicas.len() > 1, "there are no shards; {problems:?}");
    ensure!(status.lag_slices <= 1, "{} slices are overdue; {problems:?}", status.lag_slices);
    Ok(status)
}
