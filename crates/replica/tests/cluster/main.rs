//! Whole groups in the seeded simulation. All times here are simulated.

mod crowded_faults;
mod disks;
mod elections;
mod five_voters;
mod half_cuts;
mod harness;
mod ledger;
mod members;
mod pairs;
mod random_faults;
mod snapshots;
mod survivors;
mod twins;
mod waves;
mod witnesses;
