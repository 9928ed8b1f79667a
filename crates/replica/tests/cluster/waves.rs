//! Three leaders that propose bulk at the same round times, beside a group that is idle.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::{interval, sleep};

use crate::harness::{BULK_BYTES, Cluster, each_seed, ms};

const WAVE_MS: u64 = 60;

/// Each node leads the sibling of its number.
async fn found(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::found_groups(seed, 3, 3, 4).await;
    cluster.net.set_delay(ms(0)..=ms(1));
    cluster.disks.iter().for_each(|disk| disk.set_delay(ms(1)..=ms(1)));
    for (node, group) in cluster.siblings.iter().enumerate() {
        while group.leader().await != node {
            group.replica(group.leader().await).hand_over(group.id(node)).await;
            sleep(ms(100)).await;
        }
    }
    cluster
}

fn start_waves(cluster: &Cluster) -> JoinHandle<()> {
    let groups = cluster.siblings.clone();
    tokio::spawn(async move {
        let mut beat = interval(ms(WAVE_MS));
        loop {
            beat.tick().await;
            for (node, group) in groups.iter().cloned().enumerate() {
                let replica = group.replica(node);
                tokio::spawn(async move { group.propose(&replica, BULK_BYTES).await });
            }
        }
    })
}

fn terms(cluster: &Cluster) -> Vec<u64> {
    let groups = cluster.siblings.iter().map(|it| &**it).chain([cluster]);
    groups.flat_map(|group| (0..3).map(|node| group.replica(node).state().term)).collect()
}

#[test]
fn a_wave_takes_one_note_to_each_follower_and_one_back_and_carries_the_heartbeats() {
    each_seed(async |seed| {
        let cluster = found(seed).await;
        let _waves = start_waves(&cluster);
        sleep(ms(1_000)).await;
        let (notes_before, terms_before) = (cluster.notes.load(Relaxed), terms(&cluster));
        sleep(ms(100 * WAVE_MS)).await;
        let notes = cluster.notes.load(Relaxed) - notes_before;
        assert!(notes <= 100 * 13, "{notes} notes");
        assert_eq!(terms(&cluster), terms_before);
    });
}

#[test]
fn followers_whose_disks_hang_under_waves_are_not_taken_for_silent() {
    each_seed(async |seed| {
        let cluster = found(seed).await;
        let _waves = start_waves(&cluster);
        sleep(ms(1_000)).await;
        let terms_before = terms(&cluster);
        cluster.disks.iter().for_each(|disk| disk.set_delay(ms(1_000)..=ms(2_000)));
        for _ in 0..500 {
            sleep(ms(10)).await;
            assert!(cluster.leading().is_some());
            for (node, group) in cluster.siblings.iter().enumerate() {
                assert_eq!(group.leading(), Some(node));
            }
        }
        assert_eq!(terms(&cluster), terms_before);
    });
}

#[test]
fn a_power_cut_at_any_instant_of_a_wave_loses_nothing_that_was_applied() {
    each_seed(async |seed| {
        let cluster = found(seed).await;
        let waves = start_waves(&cluster);
        sleep(ms(10 * WAVE_MS)).await;
        // A leader that stays away keeps the others' syncs waiting.
        waves.abort();
        sleep(ms(WAVE_MS / 2)).await;
        for (node, group) in cluster.siblings.iter().cloned().enumerate().take(2) {
            let replica = group.replica(node);
            tokio::spawn(async move { group.propose(&replica, BULK_BYTES).await });
        }
        sleep(ms(2 * seed)).await;
        (0..3).for_each(|node| cluster.crash(node));
        for node in 0..3 {
            cluster.start(node).await;
        }
        join_all(cluster.siblings.iter().map(|group| group.assert_whole(&[0, 1, 2]))).await;
    });
}
