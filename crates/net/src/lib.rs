//! Calls between nodes.
//!
//! [`Network`] is the contract, and [`TcpNetwork`] carries it over sockets. A node opens one
//! connection for each peer and [`Lane`] that it uses, and many calls share it. Calls flow one way
//! on a connection: the side that opened it asks, and the other answers.
//!
//! Calls have no deadline. A peer is judged by silence instead: the answering side acknowledges
//! whatever bytes reach it, and the asking side pings while it waits. So a slow handler or a slow
//! link is never a failure, and a dead, paused or unreachable peer is one within
//! [`Timing::silence`].

mod answer;
mod call;
mod frame;
mod greetings;
mod keys;
mod link;
mod network;
mod outbox;
mod peer;
mod stream;

pub use call::{Address, Handler, Lane, NetError, Network};
pub use frame::FRAME_BYTES_MAX;
pub use keys::{Authority, KeyError, NodeKeys, PemPair, Renewable};
pub use network::{TcpNetwork, Timing, listen, next_multiple};
pub use stream::host_of;
