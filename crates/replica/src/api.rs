//! The vocabulary shared with the code that is being replicated.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use convoy_net::Address;
use futures::future::BoxFuture;

use crate::Files;

/// Names one disk's history. A node that loses its disk never gets its ID back.
pub type NodeId = u64;
pub type GroupId = u32;
pub type Members = BTreeMap<NodeId, Address>;

/// The first byte of the head of every call that [`crate::Host::handle`] must get.
pub const CALL_TAG: u8 = 0xF0;

/// Leaves room in one call for the command's description.
pub const COMMAND_BYTES_MAX: usize = convoy_net::FRAME_BYTES_MAX - (1 << 20);

/// A deterministic state machine. Every replica gets the same commands in the same order.
#[async_trait]
pub trait Machine: Send + Sync + 'static {
    /// Applies one committed command. It may wait; heartbeats and log writes carry on meanwhile.
    async fn apply(&self, command: Bytes) -> Applied;

    /// Replaces the whole state by a checkpoint's: at the start, if there is one, and when this
    /// replica has fallen behind the leader's log. An error is fatal to the host, unless it is from
    /// [`Files::read_needed`].
    async fn restore(&self, state: Bytes, files: Files) -> io::Result<()>;
}

#[derive(Default)]
pub struct Applied {
    /// Goes back to the proposer.
    pub reply: Bytes,
    /// The state as of this command. The future runs off the apply path, in log order. The log
    /// grows until the machine gives one, which it must do at the same command on all replicas.
    pub checkpoint: Option<BoxFuture<'static, Checkpoint>>,
}

#[derive(Default)]
pub struct Checkpoint {
    pub state: Vec<u8>,
    /// More of a large state, for [`Files::read_part`]. Each is made once the one before it is on
    /// disk, so they never take much memory, and the log's fsyncs never queue behind much.
    pub parts: Vec<BoxFuture<'static, Vec<u8>>>,
    /// How many of the last checkpoint's parts stay. The new ones are numbered after them.
    pub kept_parts: usize,
    /// Immutable files. A name is made of ASCII letters, digits, `.`, `-` and `_`, and means the
    /// same bytes on every replica.
    pub add_files: Vec<(String, Vec<u8>)>,
    pub remove_files: Vec<String>,
    /// Those of `remove_files` that the machine keeps under another name, so that no room is freed.
    pub handed_over: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command is not in the log. Holds the leader, if one is known.
    #[error("this replica is not the leader")]
    NotLeader(Option<NodeId>),
    /// The command is not in the log: too much is waiting to be committed.
    #[error("too many commands are waiting")]
    Busy,
    /// The command is not in the log, and never will be.
    #[error("a command may have {} MiB at most", COMMAND_BYTES_MAX >> 20)]
    TooLarge,
    /// The command may or may not be committed.
    #[error("leadership was lost before the outcome was known")]
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaState {
    /// The leader, while it is heard from.
    pub leader: Option<NodeId>,
    /// Leads, has lately heard from a majority, and has applied all that earlier leaders committed.
    pub leading: bool,
    pub term: u64,
    /// During a change of members, the old and the new voters together.
    pub voters: Arc<Members>,
    /// A change of members is halfway, or is not known here to be committed.
    pub joint: bool,
    /// Has restarted, and may not vote until it knows what its disk might have forgotten.
    pub recovering: bool,
    /// Has recovered, has caught up since it started or last fell behind, and holds every file.
    pub current: bool,
    /// How many log entries have been applied.
    pub applied: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How often an idle leader calls its followers.
    pub heartbeat: Duration,
    /// How long a leader must be silent before it is replaced.
    pub silence: Duration,
    /// How much longer each further voter waits before it stands, so that votes rarely split.
    pub stagger: Duration,
}

impl Timing {
    pub fn with_silence(silence: Duration) -> Self {
        Self { heartbeat: silence / 5, silence, stagger: silence / 15 }
    }

    pub(crate) fn with_slack(self, slack: Duration) -> Self {
        let more = Self::with_silence(slack);
        Self {
            silence: self.silence + more.silence,
            stagger: self.stagger + more.stagger,
            heartbeat: self.heartbeat + more.heartbeat,
        }
    }
}

impl Default for Timing {
    fn default() -> Self {
        Self::with_silence(Duration::from_millis(300))
    }
}
