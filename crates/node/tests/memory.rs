//! Holds the memory that a node reserves for a vehicle to what its code takes.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use convoy_core::{FixBatch, Settings, Verdict};
use convoy_node::BYTES_A_VEHICLE;
use convoy_service::{Ingested, Service};
use convoy_simulation::cluster::Cluster;
use convoy_simulation::{runner, seconds};
use convoy_traffic::{TrafficOptions, World};
use mimalloc::MiMalloc;
use tokio::time::sleep;

const NODES: usize = 3;
/// Groups have formed by then, and each shard has saved its trips whole.
const SECONDS: i64 = 360;

static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(freed: usize, taken: usize) {
    let change = taken.wrapping_sub(freed);
    PEAK_BYTES.fetch_max(LIVE_BYTES.fetch_add(change, Relaxed).wrapping_add(change), Relaxed);
}

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(0, layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(layout.size(), 0);
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(layout.size(), bytes);
        unsafe { MiMalloc.realloc(block, layout, bytes) }
    }
}

/// The most bytes that a node has in use at once, as a mean of three, which each hold the whole fleet.
async fn peak_bytes(seed: u64, vehicles: u32) -> usize {
    let cluster = Cluster::found_with_settings(seed, Settings::default()).await;
    let (options, start_ms) =
        (TrafficOptions { vehicles: Some(vehicles), ..Default::default() }, cluster.now_ms());
    let stream = World::new(&options).unwrap().stream(start_ms..start_ms + SECONDS * 1_000);
    let batch_of = |reports: Vec<convoy_traffic::Report>| {
        let mut batch = FixBatch::default();
        for report in reports {
            batch.push(report.vehicle.as_bytes(), &report.fix()).unwrap();
        }
        batch
    };
    let batches = Vec::from_iter(stream.map(batch_of));
    // The simulated disks are in memory too.
    let disk_bytes = || cluster.servers.iter().map(|it| it.disk.memory_bytes()).sum::<usize>();
    let (idle_bytes, mut most) = (LIVE_BYTES.load(Relaxed) - disk_bytes(), 0);
    for (second, batch) in (1..).zip(&batches) {
        let node = cluster.node(second as usize % NODES).unwrap();
        let sending = tokio::spawn({
            let batch = batch.clone();
            async move { node.ingest("", batch).await }
        });
        while cluster.now_ms() < start_ms + second * 1_000 {
            let before = disk_bytes();
            PEAK_BYTES.store(LIVE_BYTES.load(Relaxed), Relaxed);
            sleep(seconds(0.01)).await;
            let others = idle_bytes + before.max(disk_bytes());
            most = most.max(PEAK_BYTES.load(Relaxed).saturating_sub(others));
        }
        let Ingested { verdicts, retry_cause } = sending.await.unwrap();
        assert!(!verdicts.contains(&Verdict::Retry), "after {second} s: {retry_cause:?}");
    }
    most / NODES
}

/// The rest is for the allocator's gaps, and for triage and the feed, which do not run here.
#[test]
fn a_vehicle_takes_between_three_quarters_and_nine_tenths_of_what_is_reserved_for_it() {
    let fleets = [5_000, 35_000];
    // The difference leaves out what a node takes whatever its fleet.
    let [small, large] = fleets
        .map(|vehicles| runner::run_all(0..1, async |seed| peak_bytes(seed, vehicles).await)[0]);
    let bytes = (large - small) / (fleets[1] - fleets[0]) as usize;
    println!("{bytes} bytes a vehicle");
    assert!((BYTES_A_VEHICLE * 3 / 4..BYTES_A_VEHICLE * 9 / 10).contains(&bytes), "{bytes} bytes");
}
