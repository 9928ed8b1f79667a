//! Slices that are too large for one entry of a log.

use convoy_core::{Fix, FixBatch, Point};
use convoy_service::Service;
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use tokio::time::{Instant, sleep};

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

/// A thousandth of a million events, over links of a thousandth of a gigabit. Time is not scaled.
#[test]
#[should_panic(expected = "K25")]
fn open_k25_a_reader_gets_a_very_large_slice_within_10_s() {
    const GROUPS: usize = 1_000;
    let waits = run_all(0..1, async |seed| {
        let (cluster, mut random) = (Cluster::found(seed, 6).await, StdRng::seed_from_u64(seed));
        let ids =
            Vec::from_iter((0..5 * GROUPS).map(|_| Alphanumeric.sample_string(&mut random, 128)));
        let holders = cluster.heal().await.replicas[0].wanted.clone();
        let [holder, other] = [true, false].map(|holds| {
            let at = cluster.servers.iter().position(|it| holders.contains(&it.address) == holds);
            cluster.node(at.unwrap()).unwrap()
        });
        let after = Some(cluster.charter().first_slice - 1);
        let large = loop {
            let mut batch = FixBatch::default();
            for (number, id) in (0..).zip(&ids) {
                let point = Point {
                    lat_e7: 100_000 * (number / 5),
                    lon_e7: 90_000_000 + 100 * (number % 5),
                };
                batch.push(id.as_bytes(), &Fix::new(cluster.now_ms(), point)).unwrap();
            }
            holder.ingest("", batch).await;
            sleep(seconds(2.0)).await;
            let page = holder.feed(after, seconds(0.0)).await.unwrap();
            if let Some(found) = page.slices.iter().find(|it| it.without_warnings().len() == GROUPS)
            {
                break found.slice;
            }
        };
        cluster.net.set_bytes_per_s(125_000.0);
        let began = Instant::now();
        while !other.feed(Some(large - 1), seconds(1.0)).await.is_ok_and(|it| it.through >= large) {
            assert!(began.elapsed() < seconds(300.0), "it never comes");
            sleep(seconds(0.05)).await;
        }
        began.elapsed()
    });
    assert!(waits[0] < seconds(10.0), "K25: it took {:?} once it was published", waits[0]);
}
