//! Whole clusters of production nodes, on simulated disks, networks and clocks.
//!
//! Each seed runs on one thread, under tokio's paused clock. Every node is a
//! [`convoy_service::Service`], so a front end joins a run by being started on one, as in production.
//!
//! ```no_run
//! use convoy_simulation::{cluster::Cluster, faults, promises, runner, seconds, traffic::Clients};
//!
//! runner::run_all(0..4, async |seed| {
//!     let cluster = Cluster::found(seed, 3).await;
//!     let clients = Clients::start(&cluster, seed);
//!     faults::inflict(&cluster, seed, seconds(45.0)).await;
//!     promises::check(&cluster, clients).await
//! });
//! ```
//!
//! A failure prints its seed. `SIM_LOG=info` shows the nodes' logs, and `RAYON_NUM_THREADS` caps
//! the threads.

pub mod backups;
pub mod clock;
pub mod cluster;
pub mod faults;
pub mod promises;
pub mod roamers;
pub mod runner;
pub mod traffic;

use std::time::Duration;

pub fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}
