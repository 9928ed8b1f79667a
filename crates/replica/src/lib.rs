//! Replicated state machines on disk.
//!
//! A [`Host`] runs one node's [`Replica`]s, each a member of its own Raft group (Ongaro and
//! Ousterhout, 2014). The `raft` library does the consensus. This crate adds what lies around it:
//!
//! | module | job |
//! |---|---|
//! | `group` | one replica's Raft as a state machine, with its elections and changes of members |
//! | `engine`, `errands` | the one loop that drives all groups, and the slow work beside it |
//! | `store`, `wal`, `entry` | the node's identity, and one write-ahead log shared by all groups |
//! | `applier`, `files`, `manifest` | feeding the [`Machine`]; its checkpoints and archive files |
//! | `wire`, `serve` | messages and calls between replicas |
//! | `recovery` | keeping a disk that may have gone back in time from voting |
//! | `incarnations` | keeping two processes on copies of one folder from both voting |
//! | `survivors` | going on without voters that have stopped, or whose disks are lost |
//! | `backup`, `format4` | copying a running node's data, and reading an earlier release's |
//!
//! All I/O goes through [`Disk`] and [`convoy_net::Network`], and all time through tokio, so the
//! same code runs in the simulation behind the feature `sim`. Peers are trusted not to lie.

mod api;
mod applier;
mod backup;
mod catching_up;
#[cfg(target_os = "linux")]
mod direct;
mod disk;
mod engine;
mod entry;
mod errands;
mod failure;
mod files;
mod format4;
mod group;
mod group_commit;
mod host;
mod incarnations;
mod manifest;
mod recovery;
mod replica;
mod sealed;
mod serve;
#[cfg(feature = "sim")]
pub mod sim;
mod store;
mod survivors;
mod turns;
mod wal;
mod wire;

pub use api::{
    Applied, CALL_TAG, COMMAND_BYTES_MAX, Checkpoint, GroupId, Machine, Members, NodeId,
    ProposeError, ReplicaState, Timing,
};
pub use backup::Cut;
pub use disk::{Disk, DiskFile, RealDisk};
pub use files::{Files, Loss};
pub use group::REST_PERIOD;
pub use host::Host;
pub use replica::Replica;
pub use sealed::is_damage;
pub use store::Store;
pub use turns::Turns;
