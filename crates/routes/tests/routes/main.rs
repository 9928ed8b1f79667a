//! Route and pace alerts, from fixes to events.

mod bounds;
mod conversion;
mod crowds;
mod dirty;
mod full;
mod guarded;
mod learning;
mod moves;
#[path = "../../../../tests/quality.rs"]
mod quality;
mod rates;
mod replication;
mod returns;
mod run;
mod silence;
mod stories;
mod trackers;
mod upgrade;
mod wild;
mod world;
mod young;
