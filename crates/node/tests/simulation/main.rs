//! The nodes' tests in [`convoy_simulation`]. `SIM_SEEDS=200..10000` picks other seeds for the random runs.

mod ahead;
mod clocks;
mod compaction;
mod crowded;
mod fan_out;
mod full;
mod growth;
mod history;
mod holdover;
mod large;
mod late;
mod leaderless;
mod links;
mod losses;
mod lost_logs;
mod moves;
mod orders;
mod pair;
mod partial_reads;
mod recall;
mod repeats;
mod rest;
mod returns;
mod sleepers;
mod slowness;
mod stale;
mod stories;
mod succession;
mod timelines;
mod trips;
mod versions;
mod zones;

use std::sync::Arc;

use convoy_simulation::{cluster, faults, promises, runner, seconds, traffic};

use crate::cluster::Cluster;

/// The allocator that real nodes use, which also makes the runs quicker.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Machines, and nodes on each.
const SHAPES: [(usize, usize); 8] =
    [(3, 1), (4, 1), (3, 1), (6, 1), (3, 1), (3, 2), (4, 1), (4, 3)];

fn seeds() -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("SIM_SEEDS") else { return 0..200 };
    let (from, until) = range.split_once("..").expect("SIM_SEEDS is FROM..UNTIL");
    from.parse().unwrap()..until.parse().unwrap()
}

async fn found(seed: u64) -> Arc<Cluster> {
    let (machines, nodes_each) = SHAPES[seed as usize % SHAPES.len()];
    Cluster::found_crowded(seed, machines, nodes_each).await
}

async fn random_faults(seed: u64) -> promises::Summary {
    let cluster = found(seed).await;
    let clients = traffic::Clients::start(&cluster, seed);
    faults::inflict(&cluster, seed, seconds(45.0)).await;
    promises::check(&cluster, clients).await
}

#[test]
fn promises_hold_under_random_faults() {
    let summaries = runner::run_all(seeds(), random_faults);
    let saved: usize = summaries.iter().map(|summary| summary.saved).sum();
    let events: usize = summaries.iter().map(|summary| summary.events).sum();
    let trip_events: usize = summaries.iter().map(|summary| summary.trip_events).sum();
    println!("{} seeds: {saved} fixes, {events} events, {trip_events} of trips", summaries.len());
    assert!(
        summaries.iter().map(|it| it.changes).sum::<usize>() >= summaries.len(),
        "too few changes"
    );
    assert!(
        summaries.iter().map(|it| it.warnings).sum::<usize>() >= summaries.len(),
        "too few warnings"
    );
    assert!(trip_events >= summaries.len() / 2, "the runs had too few route alerts");
    assert!(events > 5 * summaries.len(), "the runs had too few events to prove anything");
}

/// Each once found a fault in how copies move. The code has changed since, so they no longer take
/// the same course, but they keep their shapes and their faults.
#[test]
fn promises_hold_for_seeds_that_once_failed() {
    for seed in [3061, 34069, 36167, 36230] {
        runner::run_all(seed..seed + 1, random_faults);
    }
}

/// Takes a fifth of the seeds.
#[test]
fn no_fault_of_one_machine_holds_up_alerts_or_ingest_for_long() {
    let seeds = seeds().start..seeds().start + (seeds().count() as u64).div_ceil(5);
    let summaries = runner::run_all(seeds, async |seed| {
        let cluster = found(seed).await;
        let clients = traffic::Clients::start(&cluster, seed);
        faults::inflict_singly(&cluster, seed, 6).await;
        let summary = promises::check(&cluster, clients).await;
        assert!(
            summary.slowest_alert_ms <= 5_000 && summary.longest_stall_ms <= 3_000,
            "{summary:?}"
        );
        summary
    });
    let slowest_ms = summaries.iter().map(|summary| summary.slowest_alert_ms).max();
    let longest_ms = summaries.iter().map(|summary| summary.longest_stall_ms).max();
    println!("slowest alert: {slowest_ms:?} ms, longest stall: {longest_ms:?} ms");
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs RUSTFLAGS=\"--cfg tokio_unstable\"")]
fn a_seed_replays_exactly() {
    let run = || runner::run_all(seeds().start..seeds().start + 16, random_faults);
    assert_eq!(run(), run());
}
