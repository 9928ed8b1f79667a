//! The crate's tests, through its public interface.

mod accounting;
mod accuracy;
mod alarms;
mod damage;
mod dirty;
mod files;
mod keys;
mod marks;
mod meaning;
mod notes;
mod packed;
mod parquet_types;
mod replay;
mod round_trip;
mod spellings;
mod support;
mod trackers;
