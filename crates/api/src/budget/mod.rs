//! The budget for all that clients can make a node hold.
//!
//! It is split into [`Places`] for connections, positions, alerts and other requests, so that no
//! kind can take what another needs. Whatever is held is a [`Share`] of one of them, in the name of
//! a connection's [`Client`]. When places are short, the clients that have held most for longest
//! without progress are dropped. If there are none, the one who asks is refused. A new connection
//! waits instead, and the busy addresses of the [`Crowd`] make room for it.
//! A dropped sender of positions still gets its answer, which the kernel delivers.
//! `journal/client-budget.md` has the reasons and the figures.

mod client;
mod crowd;
mod fragments;
mod leftovers;
mod places;
mod requests;
mod socket;

pub(crate) use client::Client;
pub(crate) use crowd::{Crowd, Member};
pub(crate) use fragments::{FRAGMENT_BYTES, Fragments};
pub(crate) use leftovers::Leftovers;
pub use places::{Places, Share};
pub(crate) use requests::Requests;
pub(crate) use socket::{CONNECTION_BYTES, MeteredSocket};
