//! Node processes on this machine, as `convoy up` and `convoy demo` run them.
//!
//! Node `i` keeps its data in `node-i/`, and beside it has `node-i.toml`, `node-i.log` and
//! `node-i.pid`, so that its data can be wiped or swapped like a disk. The process inherits a lock
//! on its PID file as its standard output. So a held lock means that it is running, and a PID that
//! the system has since given to another process is never trusted.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{Read, Seek, SeekFrom, Write};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use convoy_client::{Client, ConnectArgs};
use convoy_net::host_of;
use convoy_node::memory_needed;
use serde::{Deserialize, Serialize};

use crate::config::{Common, HTTP_PORT, NodeOptions, Own, PEER_PORT};
use crate::key_folder::{AUTHORITY_FILE, KeyFolder};

const NODES: u16 = 3;
const SEEDS: u16 = 3;
/// An even share may be too little for the few nodes among many that hold shards.
const MEMORY_BYTES_MIN: u64 = 512 << 20;
pub const POLL_GAP: Duration = Duration::from_millis(50);
const HEARING_TIME_MAX: Duration = Duration::from_secs(3);
const LOG_TAIL_BYTES: u64 = 4_096;
const LOG_TAIL_LINES: usize = 2;

/// How many nodes there are, and their ports.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Layout {
    /// How many nodes to run [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=2_000))]
    pub nodes: Option<u16>,
    /// Node i serves HTTP on P+i [default: 7700]
    #[arg(long, value_name = "P")]
    pub port: Option<u16>,
    /// Node i listens for other nodes on Q+i [default: P+50, or higher with over 50 nodes]
    #[arg(long, value_name = "Q")]
    pub peer_port: Option<u16>,
    #[command(flatten)]
    #[serde(flatten)]
    pub common: Common,
}

impl Layout {
    /// Checks the layout, and fills in what must not change when the cluster is restarted or grown.
    pub fn settle(&mut self) -> Result<()> {
        let nodes = *self.nodes.get_or_insert(NODES);
        let port = *self.port.get_or_insert(HTTP_PORT);
        let gap = nodes.next_multiple_of(PEER_PORT - HTTP_PORT);
        let peer_port = *self.peer_port.get_or_insert(port.saturating_add(gap));
        for (flag, first) in [("--port", port), ("--peer-port", peer_port)] {
            let most = u16::MAX - nodes;
            ensure!((1..=most).contains(&first), "{flag} is {first}; allowed: 1 to {most}");
        }
        ensure!(
            port.abs_diff(peer_port) >= nodes,
            "the {nodes} ports from --port {port} overlap those from --peer-port {peer_port}"
        );
        let common = &mut self.common;
        if common.seeds.is_none() {
            common.founding_nodes.get_or_insert(nodes.into());
            self.common.seeds = Some(self.first_nodes(nodes.min(SEEDS))?);
        }
        let common = &mut self.common;
        common.keys = common.keys.as_deref().map(std::path::absolute).transpose()?;
        common.check()
    }

    fn first_nodes(&self, count: u16) -> Result<Vec<String>> {
        let (common, first) = (&self.common, self.peer_port.context("no peer port is set")?);
        (first..first + count).map(|port| common.address_of(common.listen_at(port))).collect()
    }

    /// Makes seeds of the nodes that a cluster with one copy has gained, since it admits no others.
    /// Nodes that count as one machine never get a second copy, so they are all seeds.
    pub fn add_seeds(&mut self) -> Result<()> {
        let (nodes, seeds) = (self.nodes.unwrap_or(NODES), self.common.seeds.iter().flatten());
        let count = seeds.count() as u16;
        let wanted = if self.common.machine.is_none() { nodes.min(SEEDS) } else { nodes };
        let has_one_copy = count < SEEDS || self.common.founding_nodes < Some(SEEDS.into());
        if has_one_copy && wanted > count && self.common.seeds == Some(self.first_nodes(count)?) {
            self.common.founding_nodes.get_or_insert(count.into());
            self.common.seeds = Some(self.first_nodes(wanted)?);
        }
        Ok(())
    }

    /// Each node's memory, unless it is given. The founding has fixed how much the routes may take,
    /// so the share of a cluster that has grown must still hold that.
    fn memory_share(&self, nodes: u16) -> u64 {
        let common = &self.common;
        let among = |nodes: u64| (common.memory_bytes() / nodes.max(1)).max(MEMORY_BYTES_MIN);
        let founders = common.founding_nodes.map_or(nodes.into(), |count| count as u64);
        let needed = memory_needed(&common.settings.unwrap_or_default(), among(founders));
        among(nodes.into()).max(needed.min(common.memory_bytes()))
    }

    fn host(&self) -> &str {
        self.common.host.as_deref().unwrap_or("127.0.0.1")
    }

    /// The options of each node of a settled layout.
    fn options(&self, folder: &Path) -> Result<Vec<NodeOptions>> {
        let (Some(nodes), Some(port), Some(peer_port)) = (self.nodes, self.port, self.peer_port)
        else {
            unreachable!("the layout is settled");
        };
        let mut common = self.common.clone();
        common.memory.get_or_insert(ByteSize(self.memory_share(nodes)));
        common.cores.get_or_insert(common.cores().div_ceil(nodes.into()));
        // In a cluster that spans machines, copies must not end up together on this one.
        let is_local = |seed: &String| host_of(seed) == self.host();
        if !common.seeds.iter().flatten().all(is_local) {
            common.machine.get_or_insert(self.host().to_owned());
        }
        let options = (0..nodes).map(|index| {
            let own = Own {
                data: Some(Files::of(folder, index).data),
                listen: Some(common.listen_at(port + index)),
                peer_listen: Some(common.listen_at(peer_port + index)),
                ..Own::default()
            };
            let mut common = common.clone();
            common.machine.get_or_insert_with(|| format!("{}-{}", self.host(), peer_port + index));
            let options = NodeOptions { own, common };
            options.check().map(|()| options)
        });
        options.collect()
    }
}

/// The files of one node.
pub struct Files {
    pub data: PathBuf,
}

impl Files {
    pub fn of(folder: &Path, index: u16) -> Self {
        Self { data: folder.join(format!("node-{index}")) }
    }

    /// Every node that has a file in the folder.
    pub fn all(folder: &Path) -> Result<Vec<Self>> {
        let mut indexes = BTreeSet::new();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            let number = path.file_stem().and_then(|stem| stem.to_str()?.strip_prefix("node-"));
            indexes.extend(number.and_then(|number| number.parse::<u16>().ok()));
        }
        Ok(indexes.into_iter().map(|index| Self::of(folder, index)).collect())
    }

    /// Whether a process has the node's data open.
    pub fn is_in_use(&self) -> bool {
        let lock = File::open(self.data.join("lock"));
        lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    pub fn with_extension(&self, extension: &str) -> PathBuf {
        self.data.with_extension(extension)
    }

    /// Takes the PID file's lock, unless a running node holds it.
    fn lock(&self, try_lock: fn(&File) -> Result<(), TryLockError>) -> Result<Option<File>> {
        let path = self.with_extension("pid");
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| path.display().to_string())?;
        match try_lock(&file) {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).context(path.display().to_string()),
        }
    }

    /// The node's process ID, if it is running.
    pub fn pid(&self) -> Result<Option<u32>> {
        // Shared, so that two who look at once do not take each other for the node.
        if self.lock(File::try_lock_shared)?.is_some() {
            return Ok(None);
        }
        let path = self.with_extension("pid");
        Ok(Some(fs::read_to_string(&path)?.trim().parse().context(path.display().to_string())?))
    }

    fn log_tail(&self) -> Result<String> {
        let mut log = File::open(self.with_extension("log"))?;
        log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut bytes = Vec::new();
        log.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        Ok(lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  "))
    }
}

/// Whether nodes outlive the process that started them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Detached,
    /// They end with it, however it ends.
    Tied,
}

pub struct LocalNode {
    pub url: String,
    pub files: Files,
    options: NodeOptions,
    life: Life,
    /// Whether it is started with the order to found the cluster, which its file never has.
    founds: bool,
    /// Only if this process started it.
    child: Option<Child>,
}

impl LocalNode {
    /// Starts the node unless it is running. It is an error if it was started here and has ended.
    fn keep_running(&mut self) -> Result<()> {
        if let Some(child) = &mut self.child {
            let Some(status) = child.try_wait()? else { return Ok(()) };
            let (log, tail) = (self.files.with_extension("log"), self.files.log_tail()?);
            bail!("the node at {} stopped ({status}). {} ends:\n  {tail}", self.url, log.display());
        }
        let Some(mut pid_file) = self.files.lock(File::try_lock)? else { return Ok(()) };
        let config = self.files.with_extension("toml");
        fs::write(&config, toml::to_string(&self.options)?)?;
        let log =
            File::options().create(true).append(true).open(self.files.with_extension("log"))?;

        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").arg("--config").arg(config).args(self.founds.then_some("--auto-init"));
        // The file is complete, and variables would override it.
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"CONVOY_") {
                command.env_remove(name);
            }
        }
        match self.life {
            Life::Detached => command.stdin(Stdio::null()),
            Life::Tied => command.stdin(Stdio::piped()).arg("--exit-with-stdin"),
        };
        pid_file.set_len(0)?;
        // A group of its own keeps the terminal's Ctrl-C from it.
        command.stdout(pid_file.try_clone()?).stderr(log).process_group(0);
        let child = self.child.insert(command.spawn().context("cannot start a node")?);
        Ok(writeln!(pid_file, "{}", child.id())?)
    }
}

impl Drop for LocalNode {
    fn drop(&mut self) {
        if let (Life::Tied, Some(child)) = (self.life, &mut self.child) {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

pub struct LocalCluster {
    pub nodes: Vec<LocalNode>,
    pub client: Client,
}

impl LocalCluster {
    /// Describes the nodes of a settled layout in a folder. Nothing is started yet.
    pub fn new(layout: &Layout, folder: &Path, life: Life) -> Result<Self> {
        let mut nodes = Vec::new();
        for (index, options) in (0..).zip(layout.options(folder)?) {
            let files = Files::of(folder, index);
            nodes.push(LocalNode {
                url: options.url()?,
                files,
                options,
                life,
                founds: false,
                child: None,
            });
        }
        crate::commands::node::checked_config(&nodes[0].options)?;
        crate::history_store::open(&layout.common)?;
        if let Some(keys) = &layout.common.keys {
            KeyFolder::read(keys, &nodes[0].options.address()?)?;
        }
        let mut connect = ConnectArgs::of_urls(nodes.iter().map(|node| &node.url));
        connect.ca = layout.common.keys.as_ref().map(|keys| keys.join(AUTHORITY_FILE));
        Ok(Self { nodes, client: connect.connect()? })
    }

    /// Has the nodes found their cluster when they are started, if all seeds are empty.
    pub fn order_founding(&mut self) {
        // A lone seed needs no order.
        let has_seeds = |node: &LocalNode| node.options.common.seeds.iter().flatten().count() > 1;
        self.nodes.iter_mut().for_each(|node| node.founds = has_seeds(node));
    }

    /// Fails if something else has a port of a node that is not running. Otherwise half a cluster
    /// would start, and might join another.
    pub fn check_ports(&self) -> Result<()> {
        for LocalNode { files, options, .. } in &self.nodes {
            if files.pid()?.is_none() {
                for at in [options.listen(), options.peer_listen()] {
                    TcpListener::bind(at).with_context(|| format!("cannot listen on {at}"))?;
                }
            }
        }
        Ok(())
    }

    /// Starts the nodes that are not running. It is an error if one that it started has ended.
    pub fn keep_running(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(LocalNode::keep_running)
    }

    /// Prints a line for each running node.
    pub fn list(&self, out: &mut impl Write) -> Result<()> {
        for (index, LocalNode { url, files, .. }) in self.nodes.iter().enumerate() {
            if let Some(pid) = files.pid()? {
                writeln!(out, "node {index}  {url}  pid {pid}  {}", files.data.display())?;
            }
        }
        Ok(())
    }

    /// Waits until each node has said that it is ready.
    pub async fn wait_until_ready(&mut self, patience: Duration) -> Result<()> {
        let started = Instant::now();
        for index in 0..self.nodes.len() {
            while let Err(error) = self.client.check_ready(index).await {
                // A node that was killed a moment ago may have looked alive until now.
                self.keep_running()?;
                let (seconds, log) =
                    (patience.as_secs(), self.nodes[index].files.with_extension("log"));
                ensure!(
                    started.elapsed() < patience,
                    "not ready after {seconds} s: {error}. See {}",
                    log.display()
                );
                tokio::time::sleep(POLL_GAP).await;
            }
        }
        // The coordinator hears of that with the next heartbeats. Without a token, it does not say.
        let has_heard = async {
            while self.client.status().await.is_ok_and(|it| it.problems.len() > it.warnings.len()) {
                tokio::time::sleep(POLL_GAP).await;
            }
        };
        tokio::time::timeout(HEARING_TIME_MAX, has_heard).await.ok();
        self.keep_running()
    }
}

#[cfg(test)]
mod tests {
    use convoy_core::ROUTE_MEMORY_MIB_USUAL;

    use super::*;

    fn options(text: &str) -> Result<Vec<NodeOptions>> {
        let mut layout: Layout = toml::from_str(text)?;
        layout.settle()?;
        layout.options(Path::new("/data"))
    }

    fn machines(options: &[NodeOptions]) -> usize {
        let names = options.iter().map(|node| node.common.machine().unwrap());
        names.collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn each_node_of_a_local_cluster_is_a_machine() {
        let nodes = options("nodes = 60\nport = 9000").unwrap();
        assert_eq!(machines(&nodes), 60);
        assert_eq!(nodes[59].url().unwrap(), "http://127.0.0.1:9059");
        let seeds = ["127.0.0.1:9100", "127.0.0.1:9101", "127.0.0.1:9102"];
        assert_eq!(nodes[59].common.seeds.as_deref().unwrap(), seeds);
        assert_eq!(nodes[59].common.founding_nodes, Some(60));
    }

    #[test]
    fn the_nodes_of_one_machine_of_a_larger_cluster_fail_together() {
        let text = "nodes = 5\nhost = 'b'\nkeys = 'k'\nseeds = ['a:7750', 'b:7750', 'c:7750']";
        let nodes = options(text).unwrap();
        assert_eq!(machines(&nodes), 1);
        assert_eq!(nodes[4].address().unwrap(), "b:7754");
    }

    #[test]
    fn a_cluster_that_grows_to_three_nodes_gets_three_seeds() {
        let mut layout: Layout = toml::from_str("nodes = 1").unwrap();
        layout.settle().unwrap();
        let seeds = [2, 3, 4].map(|nodes| {
            layout.nodes = Some(nodes);
            layout.add_seeds().unwrap();
            layout.common.seeds.as_ref().unwrap().len()
        });
        assert_eq!((seeds, layout.common.founding_nodes), ([2, 3, 3], Some(1)));
    }

    #[test]
    fn a_grown_cluster_has_the_memory_that_its_founding_asks_for() {
        let memory = |text| options(text).unwrap()[0].common.memory_bytes();
        let route_mib = ((memory("nodes = 1") / 4) >> 20).min(ROUTE_MEMORY_MIB_USUAL.into());
        assert!(memory("nodes = 1000\nfounding_nodes = 1") >= (2 * route_mib) << 20);
    }

    #[test]
    fn ports_must_fit() {
        for text in ["port = 65534", "port = 65500", "port = 0", "port = 900\npeer_port = 902"] {
            assert!(options(text).unwrap_err().to_string().contains("port"), "{text}");
        }
    }
}
