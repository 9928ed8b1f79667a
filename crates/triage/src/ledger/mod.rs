//! The ledger of trackers' alarms: each stored alarm is decided once, without waiting for a slice.
//!
//! A [`Sheet`] decides one vehicle's rows, and does no I/O. A cluster feeds it from the shards as the
//! rows are stored, and `scan` from its file. Triage copies the entries into the feed.
//! `docs/alarms.md` is the manual, and `journal/alarm-ledger.md` has the reasons.

mod copy;
mod entry;
mod heeded;
pub(crate) mod legacy;
pub(crate) mod local;
mod repeats;
mod sheet;

pub use self::entry::{AlarmEntry, AlarmNews, AlarmRow, Press, Presses, Whence};
pub use self::heeded::heeded;
pub use self::sheet::{PLACE_AHEAD_MS, Sheet, Terms};
