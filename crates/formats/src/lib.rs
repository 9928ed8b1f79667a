//! Every way that fixes enter and leave convoy as bytes.
//!
//! Files ([`mod@file`]), HTTP bodies ([`body`]) and trackers' requests ([`trackers`]) are cut into
//! named fields, and one function turns fields into a fix, so a value means the same on every way
//! in. A bad row is refused alone; only a fault that leaves no row readable is an [`Error`].
//! [`Replay`] puts a file's rows in the order that a cluster would have seen them. [`mod@write`] and
//! [`archive`] are the ways out, and both read back exactly.

pub mod archive;
mod binary;
pub mod body;
mod census;
mod error;
pub mod file;
mod options;
mod refusal;
mod replay;
mod row;
mod text;
pub mod trackers;
pub mod write;

pub use census::Census;
pub use error::{Error, Result};
pub use options::{Arrival, DateOrder, ReadOptions, SpeedUnit, TimeFormat};
pub use refusal::{Tally, explain};
pub use replay::{Epoch, Epochs, Replay};
pub use row::{Stranded, UNDATED_UNTIL_MS};
