//! Replicated state machines on disk.
//!
//! A [`Host`] runs one node's [`Replica`]s, each a member of its own Raft group (Ongaro and
//! Ousterhout, 2014). `openraft` does the consensus. This crate adds what lies around it:
//!
//! | module | job |
//! |---|---|
//! | `store`, `wal`, `log` | the node's identity, and one write-ahead log shared by all groups |
//! | `applier`, `files`, `manifest` | feeding the [`Machine`]; its checkpoints and archive files |
//! | `wire`, `peer`, `serve` | calls between replicas |
//! | `recovery` | keeping a disk that may have gone back in time from voting |
//! | `backup` | copying a running node's data |
//! | `election`, `reconfigure` | replacing a silent leader, and changing the members |
//!
//! All I/O goes through [`Disk`] and [`convoy_net::Network`], and all time through tokio, so the
//! same code runs in the simulation behind the feature `sim`. Peers are trusted not to lie.

mod api;
mod applier;
mod backup;
mod disk;
mod election;
mod failure;
mod files;
mod host;
mod log;
mod manifest;
mod peer;
mod raft;
mod reconfigure;
mod recovery;
mod replica;
mod sealed;
mod serve;
#[cfg(feature = "sim")]
pub mod sim;
mod store;
mod wal;
mod wire;

pub use api::{
    Applied, CALL_TAG, COMMAND_BYTES_MAX, Checkpoint, GroupId, Machine, Members, NodeId,
    ProposeError, ReplicaState, Timing,
};
pub use backup::Cut;
pub use disk::{Disk, DiskFile, RealDisk};
pub use files::{Files, Loss};
pub use host::Host;
pub use replica::Replica;
pub use store::Store;
