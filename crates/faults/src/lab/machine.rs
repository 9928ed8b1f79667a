//! One node's process, with its address, disk and clock.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::disk::{self, SmallDisk};
use super::shim::{self, Control, Knob};
use super::{KEYS, Shape, Site, names};

/// A node takes this many ports, from its first: HTTP, advertised, behind the proxy, and the one that
/// it advertises after a change of address.
pub const PORTS: u16 = 4;
/// Where power can fail, an fsync takes this long, so that there is usually something to lose.
const LOSSY_SYNC_MS: i64 = 20;

pub struct Machine {
    pub ip: IpAddr,
    pub data: PathBuf,
    pub control: Control,
    pub small_disk: Option<SmallDisk>,
    pub usual_sync_ms: i64,
    first_port: u16,
    has_moved: bool,
    scheme: &'static str,
    folder: PathBuf,
    command: Command,
    child: Option<Child>,
}

impl Machine {
    pub async fn new(site: &Site, shape: &Shape, folder: &Path, number: usize) -> Result<Self> {
        let folder = folder.join(format!("node-{number}"));
        let (data, ip, first_port) = (folder.join("disk"), site.ip(number), site.first_port);
        fs::create_dir_all(folder.join("undo"))?;
        let control = Control::create(&folder.join("control"))?;
        let usual_sync_ms = if shape.can_lose_power { LOSSY_SYNC_MS } else { 0 };
        control.set(Knob::SyncDelayMs, usual_sync_ms)?;
        let small_disk =
            if shape.small_disks { Some(SmallDisk::mount(&data).await?) } else { None };

        let mut launcher = small_disk.as_ref().map_or(Vec::new(), SmallDisk::launcher);
        if let Some(&rank) = shape.cores.iter().cycle().nth(number) {
            let core = site.held_cores[rank % site.held_cores.len()];
            launcher.extend(["taskset".into(), "--cpu-list".into(), core.to_string()]);
        }
        launcher.push(site.convoy.display().to_string());
        let mut command = Command::new(&launcher[0]);
        let peer = |number| SocketAddr::new(site.ip(number), first_port + 1).to_string();
        let peer_port = first_port + 1 + u16::from(shape.proxied);
        command.args(&launcher[1..]).args(["node", "--data"]).arg(&data);
        command.args(["--listen", &format!("{ip}:{first_port}"), "--host", &ip.to_string()]);
        command.args(["--peer-listen", &format!("{ip}:{peer_port}")]);
        command.env("CONVOY_ADVERTISE", peer(number));
        if shape.zones > 0 {
            command.args(["--zone", &format!("zone-{}", number % shape.zones)]);
        }
        command.args(["--seeds", &[0, 1, 2].map(peer).join(","), "--machine", &ip.to_string()]);
        command.args(["--founding-nodes", &shape.nodes.to_string()]).args(shape.flags);
        command.env("LD_PRELOAD", &site.shim).env("FAULTS_CONTROL", folder.join("control"));
        command.env("FAULTS_SOURCE_IP", ip.to_string()).kill_on_drop(true);
        if shape.has_keys {
            command
                .arg("--keys")
                .arg(folder.with_file_name(KEYS).join("hosts").join(ip.to_string()));
        }
        if shape.can_lose_power {
            command.env("FAULTS_UNDO", folder.join("undo")).env("FAULTS_DATA", &data);
        }
        command.stderr(File::options().create(true).append(true).open(folder.join("log"))?);
        let child = None;
        Ok(Self {
            ip,
            data,
            control,
            small_disk,
            usual_sync_ms,
            first_port,
            has_moved: false,
            scheme: if shape.has_keys { "https" } else { "http" },
            folder,
            command,
            child,
        })
    }

    pub fn url(&self) -> String {
        format!("{}://{}:{}", self.scheme, self.ip, self.first_port)
    }

    pub fn address(&self) -> SocketAddr {
        SocketAddr::new(self.ip, self.first_port + if self.has_moved { 3 } else { 1 })
    }

    /// Takes effect at the next start.
    pub(super) fn change_address(&mut self) {
        self.has_moved = !self.has_moved;
        self.command.env("CONVOY_ADVERTISE", self.address().to_string());
    }

    pub fn behind_proxy(&self) -> SocketAddr {
        SocketAddr::new(self.ip, self.first_port + 2)
    }

    /// Whether it has been started, and not stopped by us.
    pub fn should_run(&self) -> bool {
        self.child.is_some()
    }

    /// How it exited, if it did so by itself.
    pub fn exit(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.as_mut().map(Child::try_wait).transpose()?.flatten())
    }

    pub fn start(&mut self) -> Result<()> {
        ensure!(self.child.is_none() || self.exit()?.is_some(), "{} is running", self.ip);
        self.child = Some(self.command.spawn().context("starting a node")?);
        Ok(())
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if let Some(exit) = self.exit()? {
            anyhow::bail!("{} exited by itself: {exit}", self.ip);
        }
        let pid = self.child.as_ref().and_then(Child::id).and_then(|id| Pid::from_raw(id as i32));
        Ok(kill_process(pid.context("the node is not running")?, signal)?)
    }

    /// Waits for the exit that a signal has caused.
    pub async fn reap(&mut self) -> Result<ExitStatus> {
        Ok(self.child.take().context("the node is not running")?.wait().await?)
    }

    pub async fn kill(&mut self) -> Result<()> {
        self.signal(Signal::KILL)?;
        self.reap().await.map(drop)
    }

    /// Returns how many writes and changes to folders were lost.
    pub fn lose_unsynced(&self, dice: &mut impl Rng) -> Result<usize> {
        let undo = self.folder.join("undo");
        let changes = names::lose_unsynced(&self.data, &undo, dice)?;
        let lose = |file: PathBuf| shim::lose_unsynced(&file, &undo, dice);
        Ok(changes + disk::files(&self.data)?.into_iter().map(lose).sum::<Result<usize>>()?)
    }

    pub fn wipe(&self) -> Result<()> {
        names::forget(&self.folder.join("undo"))?;
        Ok(fs::remove_dir_all(&self.data)?)
    }

    /// The most memory that the process has had, as the kernel saw it.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        let pid = self.child.as_ref()?.id()?;
        Some(
            process_field(&pid.to_string(), "VmHWM:")?.strip_suffix(" kB")?.parse::<u64>().ok()?
                << 10,
        )
    }
}

fn process_field(process: &str, name: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().into()))
}
