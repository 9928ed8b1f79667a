//! The contract between a node and whatever carries its calls: sockets or a simulation.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::broadcast;

/// Where a node listens for other nodes, as `host:port`.
pub type Address = String;

/// Calls on different lanes never wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small and urgent: votes, heartbeats, log entries, orders.
    Quick,
    /// A slice's data on its way between stages.
    Slice,
    /// Large and patient: snapshots, archive files, exports.
    Bulk,
}

/// A call that got no answer. The peer may or may not have handled it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("no answer from {peer}: {cause}")]
pub struct NetError {
    pub peer: Address,
    pub cause: String,
    /// Whether the peer's machine has said that nothing listens there.
    pub is_refused: bool,
}

#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Hands `head` and `body` to the peer's [`Handler`] at most once, and returns its answer.
    ///
    /// There is no deadline: a live peer may take as long as it likes. The call fails soon after
    /// the peer refuses, dies, pauses or is cut off in either direction. Dropping the future
    /// abandons the call and, where the peer hears of it, drops the handler's future too. A call
    /// to the node's own address touches no socket. `body` is separate so that a large payload
    /// need not be copied behind its description. It may have any size, and so may the answer.
    async fn call(&self, to: &str, lane: Lane, head: Bytes, body: Bytes)
    -> Result<Bytes, NetError>;

    /// Hands a *note* to another node's [`Handler::hear`] at most once, and waits for nothing.
    ///
    /// Notes go on the quick lane, and arrive in order unless the connection breaks between them.
    /// Returns false if this one is dropped at once: the peer is down, or is far behind with them.
    /// The body may be in pieces, which the peer gets as one.
    fn tell(&self, to: &str, head: Bytes, body: Vec<Bytes>) -> bool;

    /// How long a peer has left this node waiting for any sign of life. It is zero while nothing
    /// is asked of the peer, and [`Duration::MAX`] once calls to it fail.
    fn silence(&self, peer: &str) -> Duration;

    /// From now on, bears this much more silence of every peer before its calls fail.
    fn set_slack(&self, slack: Duration);

    /// Names each peer whose connection breaks from now on, as when its process ends. That is only a hint,
    /// but it comes although nothing is asked of the peer.
    fn hang_ups(&self) -> broadcast::Receiver<Address>;
}

/// The receiving side. Calls are handled concurrently.
#[async_trait]
pub trait Handler: Send + Sync + 'static {
    async fn handle(&self, head: Bytes, body: Bytes) -> Bytes;

    /// Takes a note. It must be quick, since the connection is not read meanwhile.
    fn hear(&self, head: Bytes, body: Bytes);
}
