//! A simulated disk and network, for running whole clusters on one thread under a paused clock.
//!
//! Nothing here uses a real thread, clock or file, and every choice comes from a seed. To crash a
//! node, call [`SimNet::crash`] and [`SimDisk::power_loss`], then drop it. Its tasks may linger,
//! but its old handles are dead, so it can no longer touch the disk or reach anyone.

mod disk;
mod net;
mod processor;

pub use disk::{DiskImage, SimDisk};
pub use net::{SimNet, Slowness};
pub use processor::Processor;

/// Runs a simulation to its end, skipping ahead whenever every task is waiting.
///
/// Tokio draws the order in which some waiters wake from a generator of its own, which can be
/// seeded only in a build with `RUSTFLAGS="--cfg tokio_unstable"`. Without that, two runs of a
/// seed make the same faults but may interleave differently.
pub fn run<T>(seed: u64, simulation: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    // The test harness shows this only after a failure.
    println!("simulating seed {seed}");
    builder.build().expect("a runtime without I/O always builds").block_on(simulation)
}
