//! A node's options, and where they come from.
//!
//! Each option is declared once, and is a flag, a `CONVOY_` variable and a key of the TOML file
//! alike. A flag beats a variable, which beats the file. Defaults are filled in last, by the methods
//! here, since some depend on other options or on the machine.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use convoy_core::Settings;
use convoy_net::{Address, Timing};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const HTTP_PORT: u16 = 7700;
pub const PEER_PORT: u16 = 7750;
/// The rest is left to the kernel, whose page cache the log depends on.
const MEMORY_PERCENT: u64 = 80;

/// What differs between the nodes of one machine.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Own {
    /// The folder for this node's data
    #[arg(long, env = "CONVOY_DATA", value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Where to serve HTTP [default: port 7700 of --host]
    #[arg(long, env = "CONVOY_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where to listen for other nodes [default: port 7750 of --host]
    #[arg(long, env = "CONVOY_PEER_LISTEN", value_name = "IP:PORT")]
    pub peer_listen: Option<SocketAddr>,
    /// Where other nodes reach this one [default: --host and the port of --peer-listen]
    #[arg(long, env = "CONVOY_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<Address>,
    /// Where clients reach this node [default: --host and the port of --listen]
    #[arg(long, env = "CONVOY_PUBLIC_URL", value_name = "URL")]
    pub public_url: Option<String>,
    /// A certificate chain (PEM) to show clients, in place of the node's own
    #[arg(long, env = "CONVOY_HTTPS_CERTIFICATE", value_name = "FILE")]
    pub https_certificate: Option<PathBuf>,
    /// The private key (PEM) of --https-certificate
    #[arg(long, env = "CONVOY_HTTPS_KEY", value_name = "FILE")]
    pub https_key: Option<PathBuf>,
    /// Found a cluster without `convoy admin init`, once all seeds answer empty. Only for tests and
    /// throwaway clusters: seeds that have lost their disks would found a second one
    #[arg(long, env = "CONVOY_AUTO_INIT", value_name = "BOOL", num_args = 0..=1,
        default_missing_value = "true", help_heading = "A new cluster")]
    pub auto_init: Option<bool>,
}

/// What the nodes of one machine have in common.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Common {
    /// The name or IP address by which others reach this machine. Beyond loopback it needs --keys
    /// [default: 127.0.0.1]
    #[arg(long, env = "CONVOY_HOST")]
    pub host: Option<String>,
    /// The peer addresses of the nodes that found the cluster, and that others join through. The
    /// same on every node. Fewer than three keep one copy
    #[arg(long, env = "CONVOY_SEEDS", value_name = "HOST:PORT", value_delimiter = ',')]
    pub seeds: Option<Vec<Address>>,
    /// This machine's folder from `convoy keys`. It turns on TLS and tokens
    #[arg(long, env = "CONVOY_KEYS", value_name = "DIR")]
    pub keys: Option<PathBuf>,
    /// Nodes with the same name may fail together, so they never hold copies of the same data
    #[arg(long, env = "CONVOY_MACHINE", value_name = "NAME")]
    pub machine: Option<String>,
    /// The machine's availability zone or rack. With three or more, the cluster survives the loss of one
    #[arg(long, env = "CONVOY_ZONE", value_name = "NAME")]
    pub zone: Option<String>,
    /// The cores that a node may use
    #[arg(long, env = "CONVOY_CORES", value_name = "N")]
    pub cores: Option<usize>,
    /// The memory at which a node refuses positions, such as 6GiB
    #[arg(long, env = "CONVOY_MEMORY", value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// How long a peer may be silent before calls to it fail and it loses its leads [default: 300,
    /// or 1 for each founding node if that is more]
    #[arg(long, env = "CONVOY_SILENCE_MS", value_name = "MS")]
    pub silence_ms: Option<u64>,
    /// Take the clock for right after a boot, without waiting until a time service has synchronized it
    /// [default: true on loopback and on systems other than Linux]
    #[arg(long, env = "CONVOY_TRUST_CLOCK_AT_BOOT", value_name = "BOOL")]
    pub trust_clock_at_boot: Option<bool>,
    /// Move older history to an S3-compatible store. The AWS_ variables give its key and address
    #[arg(long, env = "CONVOY_HISTORY_STORE", value_name = "s3://BUCKET/PREFIX")]
    pub history_store: Option<String>,
    /// How long history stays on the disks before it moves there [default: 7d]
    #[arg(long, env = "CONVOY_HISTORY_LOCAL", value_name = "PERIOD")]
    pub history_local: Option<String>,
    /// How much history a node may copy, merge and upload a second, such as 200MiB [default: 64MiB, and
    /// more for copying while the network and the disk are quick]
    #[arg(long, env = "CONVOY_HISTORY_PACE", value_name = "SIZE")]
    pub history_pace: Option<ByteSize>,
    /// Which lines to log, such as warn or info,convoy_net=debug [default: info]
    #[arg(long, env = "CONVOY_LOG", value_name = "FILTER")]
    pub log: Option<String>,
    /// How to write the log [default: text]
    #[arg(long, env = "CONVOY_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
    /// How many nodes a new cluster waits for before it places its shards
    #[arg(long, env = "CONVOY_FOUNDING_NODES", value_name = "N", help_heading = "A new cluster")]
    pub founding_nodes: Option<usize>,
    /// A fixed count of vehicle shards for a new cluster [default: it follows the load and the nodes]
    #[arg(long, env = "CONVOY_SHARDS", value_name = "N", help_heading = "A new cluster")]
    pub shards: Option<usize>,
    /// Run the cluster's clock this many times faster than real time, for demos and tests
    #[arg(long, env = "CONVOY_CLOCK_SPEED", value_name = "N", help_heading = "A new cluster")]
    pub clock_speed: Option<u32>,
    /// The file's `[settings]` table. Its flags are those of `scan`.
    #[arg(skip)]
    pub settings: Option<Settings>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct NodeOptions {
    #[command(flatten)]
    #[serde(flatten)]
    pub own: Own,
    #[command(flatten)]
    #[serde(flatten)]
    pub common: Common,
}

/// Fills the options that `given` lacks from a TOML file.
pub fn over_file<T: Serialize + DeserializeOwned>(given: &T, path: &Path) -> Result<T> {
    let merged = fs::read_to_string(path).map_err(Into::into).and_then(|text| over(given, &text));
    merged.with_context(|| path.display().to_string())
}

fn over<T: Serialize + DeserializeOwned>(given: &T, text: &str) -> Result<T> {
    let mut table: toml::Table = text.parse()?;
    // One key at a time, because through `flatten` serde neither names a bad key nor minds an
    // unknown one.
    for (key, value) in &table {
        let alone = toml::Table::from_iter([(key.clone(), value.clone())]);
        let parsed: T = alone.try_into().with_context(|| format!("`{key}`"))?;
        ensure!(toml::Table::try_from(parsed)?.contains_key(key), "`{key}` is not an option");
    }
    table.extend(toml::Table::try_from(given)?);
    Ok(table.try_into()?)
}

impl Common {
    /// Checks each option against its allowed range.
    pub fn check(&self) -> Result<()> {
        let count = |value: Option<usize>| value.map(|value| value as u64);
        let ranges = [
            ("cores", count(self.cores), 1, 1_024),
            ("memory (in MiB)", self.memory.map(|size| size.as_u64() >> 20), 16, 1 << 30),
            ("silence-ms", self.silence_ms, 50, 60_000),
            ("founding-nodes", count(self.founding_nodes), 1, 10_000),
            ("shards", count(self.shards), 1, 1_024),
            ("clock-speed", self.clock_speed.map(u64::from), 1, 1_000),
        ];
        for (name, value, least, most) in ranges {
            if let Some(value) = value.filter(|value| !(least..=most).contains(value)) {
                bail!("--{name} is {value}; allowed: {least} to {most}");
            }
        }
        if let Some(seeds) = &self.seeds {
            ensure!(!seeds.is_empty(), "--seeds takes at least one node");
            for (index, seed) in seeds.iter().enumerate() {
                check_address("--seeds", seed)?;
                ensure!(!seeds[..index].contains(seed), "--seeds names {seed} twice");
            }
        }
        Ok(self.settings.unwrap_or_default().check()?)
    }

    pub fn cores(&self) -> usize {
        let available = || std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.cores.unwrap_or_else(available)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.map_or_else(|| machine_memory_bytes() / 100 * MEMORY_PERCENT, |size| size.0)
    }

    pub fn machine(&self) -> Result<String> {
        let name = self.machine.clone().or_else(sysinfo::System::host_name);
        name.context("this machine has no host name: give --machine")
    }

    pub fn timing(&self) -> Timing {
        let default = Timing::for_cluster(self.founding_nodes.unwrap_or(1));
        Timing {
            silence: self.silence_ms.map_or(default.silence, Duration::from_millis),
            ..default
        }
    }

    /// Where to listen so as to be reached at `host`. A name may stand for any of our addresses.
    pub fn listen_at(&self, port: u16) -> SocketAddr {
        let ip = match self.host.as_deref() {
            None | Some("localhost") => Ipv4Addr::LOCALHOST.into(),
            Some(host) => host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
        };
        SocketAddr::new(ip, port)
    }

    /// How others reach a socket of this machine, as `host:port`.
    pub fn address_of(&self, listen: SocketAddr) -> Result<Address> {
        let host = self.host.clone().unwrap_or_else(|| listen.ip().to_string());
        match host.parse::<IpAddr>() {
            Ok(ip) if ip.is_unspecified() => bail!("others cannot reach {ip}: give a real --host"),
            Ok(ip) => Ok(SocketAddr::new(ip, listen.port()).to_string()),
            Err(_) => Ok(format!("{host}:{}", listen.port())),
        }
    }
}

impl NodeOptions {
    pub fn check(&self) -> Result<()> {
        self.common.check()?;
        for (flag, listen) in [("--listen", self.listen()), ("--peer-listen", self.peer_listen())] {
            ensure!(listen.port() != 0, "{flag} needs a fixed port, not 0");
            ensure!(
                listen.ip().is_loopback() || self.common.keys.is_some(),
                "listening on {listen}, beyond loopback, needs --keys; `convoy keys` makes them"
            );
        }
        ensure!(
            self.peer_listen().ip().is_loopback() || self.common.seeds.is_some(),
            "give --seeds: three nodes for a cluster that keeps three copies, or this node's own \
             address for one that keeps a single copy"
        );
        let Own { https_certificate, https_key, .. } = &self.own;
        let given = [https_certificate, https_key].map(Option::is_some);
        ensure!(
            given == [false; 2] || (given == [true; 2] && self.common.keys.is_some()),
            "--https-certificate and --https-key need each other, and --keys"
        );
        check_address("--advertise", &self.address()?)
    }

    pub fn listen(&self) -> SocketAddr {
        self.own.listen.unwrap_or_else(|| self.common.listen_at(HTTP_PORT))
    }

    pub fn peer_listen(&self) -> SocketAddr {
        self.own.peer_listen.unwrap_or_else(|| self.common.listen_at(PEER_PORT))
    }

    /// Where other nodes reach this one.
    pub fn address(&self) -> Result<Address> {
        self.own.advertise.clone().map_or_else(|| self.common.address_of(self.peer_listen()), Ok)
    }

    /// Where clients reach this node.
    pub fn url(&self) -> Result<String> {
        if let Some(url) = &self.own.public_url {
            return Ok(url.trim_end_matches('/').to_owned());
        }
        let scheme = if self.common.keys.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.common.address_of(self.listen())?))
    }
}

fn check_address(flag: &str, address: &str) -> Result<()> {
    let is_valid = address.parse::<SocketAddr>().is_ok()
        || address.split_once(':').is_some_and(|(host, port)| {
            rustls::pki_types::DnsName::try_from(host).is_ok() && port.parse::<u16>().is_ok()
        });
    ensure!(is_valid, "{flag} {address}: expected HOST:PORT, such as node1.example:{PEER_PORT}");
    Ok(())
}

/// The memory of the machine, or of the control group if that is less.
pub fn machine_memory_bytes() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    system.total_memory().min(crate::cgroup::memory_bytes_max().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use clap::Args;

    use super::*;

    const EXAMPLE: &str = include_str!("../../../deploy/convoy.toml");

    fn from(text: &str) -> Result<NodeOptions> {
        let options = over(&NodeOptions::default(), text)?;
        options.check().map(|()| options)
    }

    #[test]
    fn the_example_is_on_loopback_and_shows_every_option() {
        assert_eq!(from(EXAMPLE).unwrap().url().unwrap(), "http://127.0.0.1:7700");
        let uncommented: Vec<_> = EXAMPLE
            .lines()
            .map(|line| line.strip_prefix('#').filter(|l| !l.starts_with(' ')).unwrap_or(line))
            .collect();
        let text = uncommented.join("\n");
        assert_eq!(from(&text).unwrap().common.settings, Some(Settings::default()));
        let table: toml::Table = text.parse().unwrap();
        for flag in NodeOptions::augment_args(clap::Command::new("")).get_arguments() {
            assert!(table.contains_key(flag.get_id().as_str()), "{flag} is missing");
        }
        assert_eq!(table["settings"], toml::Value::try_from(Settings::default()).unwrap());
    }

    #[test]
    fn given_options_beat_the_file() {
        let mut given = NodeOptions::default();
        given.common.cores = Some(3);
        let merged = over(&given, "cores = 2\nmemory = '1GiB'\n[settings]\nradius_m = 80").unwrap();
        assert_eq!((merged.common.cores(), merged.common.memory_bytes()), (3, 1 << 30));
        assert_eq!(merged.common.settings.unwrap().radius_m, 80.0);
    }

    #[test]
    fn the_host_sets_every_address() {
        for (host, listen, address) in [
            ("a.example", "0.0.0.0:7750", "a.example:7750"),
            ("192.0.2.1", "192.0.2.1:7750", "192.0.2.1:7750"),
            ("2001:db8::1", "[2001:db8::1]:7750", "[2001:db8::1]:7750"),
        ] {
            let options = from(&format!("host = '{host}'\nkeys = 'k'\nseeds = ['a:1']")).unwrap();
            assert_eq!(options.peer_listen().to_string(), listen);
            assert_eq!(options.address().unwrap(), address);
            assert_eq!(
                options.url().unwrap(),
                format!("https://{address}").replace("7750", "7700")
            );
        }
    }

    #[test]
    fn a_bad_option_is_named() {
        for (text, expected) in [
            ("coers = 2", "`coers` is not an option"),
            ("cores = 'two'", "`cores`"),
            ("cores = 0", "--cores is 0; allowed: 1 to 1024"),
            ("[settings]\nradius = 1", "unknown field `radius`"),
            ("[settings]\nradius_m = 0", "radius_m is 0"),
            ("seeds = []", "at least one node"),
            ("seeds = ['a:1', 'b:1', 'a:1']", "a:1 twice"),
            ("seeds = ['http://a:1']", "expected HOST:PORT"),
            ("host = 'a.example'", "needs --keys"),
            ("listen = '0.0.0.0:1'", "needs --keys"),
            ("host = 'a.example'\nkeys = 'k'", "give --seeds"),
            ("peer_listen = '0.0.0.0:1'\nkeys = 'k'\nseeds = ['a:1']", "give a real --host"),
            ("https_key = 'k'", "need each other"),
        ] {
            let error = format!("{:#}", from(text).unwrap_err());
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
