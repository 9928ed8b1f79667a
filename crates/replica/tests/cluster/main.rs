//! Whole groups in the seeded simulation. All times here are simulated.

mod crowded_faults;
mod disks;
mod elections;
mod five_voters;
mod harness;
mod ledger;
mod members;
mod pairs;
mod random_faults;
mod snapshots;
mod survivors;
mod witnesses;
