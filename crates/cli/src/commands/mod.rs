//! One file for each command.

pub mod admin;
mod alerts;
mod bench;
mod bridge;
mod demo;
mod export;
mod keys;
mod nearby;
pub mod node;
mod reference;
mod scan;
mod seed;
mod send;
mod sim;
mod status;
mod token;
mod up;
mod verify;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a local cluster with traffic, and print its alerts
    Demo(Box<demo::Args>),
    /// Start or restart a cluster of node processes on this machine
    Up(Box<up::Args>),
    /// Run one node
    Node(Box<node::Args>),
    /// Find the alerts in a file, with the production code
    Scan(Box<scan::Args>),
    /// Find the alerts in a file, with the single-machine reference
    Reference(Box<reference::Args>),
    /// Generate road traffic, to a file or live to a cluster
    Sim(Box<sim::Args>),
    /// Send a file of positions to a cluster
    Send(Box<send::Args>),
    /// Teach a cluster's route model the trips in a history file
    Seed(Box<seed::Args>),
    /// Print every saved fix
    Export(Box<export::Args>),
    /// Print the vehicles that came near a vehicle or a place, as JSON Lines
    Nearby(Box<nearby::Args>),
    /// Print a cluster's alerts
    Alerts(Box<alerts::Args>),
    /// Check a cluster's alerts against the reference
    Verify(Box<verify::Args>),
    /// Show nodes, replicas, cells and lag
    Status(Box<status::Args>),
    /// Drain, remove or recover nodes, set retention, and back up
    Admin(Box<admin::Args>),
    /// Make the certificates and tokens for a cluster
    Keys(Box<keys::Args>),
    /// Make, list or revoke tokens on a running cluster
    Token(Box<token::Args>),
    /// Join a cluster to Kafka or an MQTT broker
    Bridge(Box<bridge::Args>),
    /// Measure a cluster under load
    Bench(Box<bench::Args>),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::run(*args),
            Self::Up(args) => up::run(*args),
            Self::Node(args) => node::run(*args),
            Self::Scan(args) => scan::run(*args),
            Self::Reference(args) => reference::run(*args),
            Self::Sim(args) => sim::run(*args),
            Self::Seed(args) => seed::run(*args),
            Self::Send(args) => send::run(*args),
            Self::Export(args) => export::run(*args),
            Self::Nearby(args) => nearby::run(*args),
            Self::Alerts(args) => alerts::run(*args),
            Self::Verify(args) => verify::run(*args),
            Self::Status(args) => status::run(*args),
            Self::Admin(args) => admin::run(*args),
            Self::Keys(args) => keys::run(*args),
            Self::Token(args) => token::run(*args),
            Self::Bridge(args) => bridge::run(*args),
            Self::Bench(args) => bench::run(*args),
        }
    }
}
