//! The ledger of trackers' alarms: each stored alarm is decided once, without waiting for a slice.

mod entry;

pub use self::entry::{AlarmEntry, AlarmNews, AlarmRow, Press, Presses, Whence};
