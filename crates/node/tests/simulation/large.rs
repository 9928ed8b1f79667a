//! Slices that are too large for one entry of a log.

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{faults, promises, seconds};

/// Less than one event. So events, outcomes and lessons all go in chunks, with annexes and without.
const CHUNK_BYTES: usize = 48;

#[test]
fn promises_hold_under_random_faults_when_commands_go_in_chunks() {
    let summaries = run_all(0..20, async |seed| {
        let cluster = Cluster::found_chunking(seed, 3 + seed as usize % 2, 1, CHUNK_BYTES).await;
        let clients = Clients::start(&cluster, seed);
        faults::inflict(&cluster, seed, seconds(45.0)).await;
        promises::check(&cluster, clients).await
    });
    let events: usize = summaries.iter().map(|summary| summary.events).sum();
    assert!(events > 5 * summaries.len(), "the runs had too few events to prove anything");
}
