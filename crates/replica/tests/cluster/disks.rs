//! Disks that are emptied, rolled back, damaged or full.

use convoy_replica::Store;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, address, each_seed, ms, others};

#[test]
fn the_whole_cluster_survives_a_power_cut() {
    for size in [1, 2, 3, 5] {
        each_seed(async |seed| {
            let nodes = Vec::from_iter(0..size);
            let cluster = Cluster::found(seed, size, size).await;
            for _ in 0..3 {
                cluster.write(60).await;
                nodes.iter().for_each(|&node| cluster.crash(node));
                for &node in &nodes {
                    cluster.start(node).await;
                    assert_eq!(cluster.id(node), node as u64);
                    assert_eq!(cluster.process(node).host.stored_groups(), [cluster.group]);
                }
                cluster.assert_whole(&nodes).await;
            }
        });
    }
}

/// C misses 100 writes. A dies, and B loses them. Only A can now lead.
async fn lose_a_disk_and_the_leader(seed: u64, wipe: bool, c_restarts: bool) {
    let cluster = Cluster::found(seed, 3, 3).await;
    cluster.assert_whole(&[0, 1, 2]).await;
    let a = cluster.leader().await;
    let (b, c) = others(a);
    let old = cluster.disks[b].image();
    if c_restarts {
        cluster.crash(c);
    }
    cluster.net.isolate(&address(c));
    cluster.write(100).await;
    cluster.crash(a);
    cluster.crash(b);
    if wipe {
        cluster.disks[b].wipe()
    } else {
        cluster.disks[b].roll_back(&old)
    }
    cluster.start(b).await;
    assert_eq!(cluster.id(b) != b as u64, wipe);
    cluster.net.heal();
    if c_restarts {
        cluster.start(c).await;
    }
    cluster.assert_leaderless().await;
    assert!(cluster.replica(b).state().recovering);

    cluster.start(a).await;
    if wipe {
        cluster.assert_leaderless().await;
        [a, c].into_iter().for_each(|node| cluster.process(node).host.trust_disk());
    }
    cluster.reconfigure(&[0, 1, 2]).await;
    cluster.assert_whole(&[0, 1, 2]).await;
}

#[test]
fn an_empty_disk_does_not_help_a_stale_replica_to_lead() {
    each_seed(async |seed| lose_a_disk_and_the_leader(seed, true, seed % 2 == 0).await);
}

#[test]
fn a_rolled_back_disk_does_not_help_a_stale_replica_to_lead() {
    each_seed(async |seed| lose_a_disk_and_the_leader(seed, false, seed % 2 == 0).await);
}

#[test]
fn a_recovered_replica_backs_no_log_shorter_than_it_may_have_had() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let a = cluster.leader().await;
        let (b, c) = others(a);
        let old = cluster.disks[b].image();
        cluster.net.cut(&address(a), &address(c));
        cluster.write(20).await;
        cluster.crash(b);
        cluster.disks[b].roll_back(&old);
        cluster.start(b).await;
        let replica = cluster.replica(b);
        cluster.until("recovery", || (!replica.state().recovering).then_some(())).await;
        cluster.crash(a);
        cluster.assert_leaderless().await;
        cluster.net.heal();
        cluster.start(a).await;
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

/// B and C vote in a term that gets no entry, and restart. A has the longest log, and an older term.
#[test]
fn the_longest_log_wins_from_behind_a_spent_term() {
    let story = async |seed, operations| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let a = cluster.leader().await;
        let (b, c) = others(a);
        cluster.disks[b].fail_after(0);
        cluster.disks[c].fail_after(0);
        assert!(cluster.propose(&cluster.replica(a), 8).await.is_err());
        for node in [b, c, a] {
            cluster.restart(node).await;
        }
        let replica = cluster.replica(a);
        cluster.until("recovery", || (!replica.state().recovering).then_some(())).await;
        cluster.net.isolate(&address(a));
        // Without their floors, B and C hold an election. Their disks take the votes, and no more.
        for node in [b, c] {
            cluster.restart(node).await;
            cluster.process(node).host.trust_disk();
            cluster.disks[node].fail_after(operations);
        }
        // Long enough for the calls held at the cut to be dropped.
        sleep(ms(8_000)).await;
        cluster.restart(b).await;
        cluster.restart(c).await;
        let is_spent =
            [b, c].iter().all(|it| cluster.replica(*it).state().term > replica.state().term);
        let before = cluster.history.commands.lock().len();
        cluster.net.heal();
        cluster.assert_whole(&[0, 1, 2]).await;
        is_spent && cluster.history.commands.lock().len() == before + 2
    };
    for seed in 0..6 {
        let came_about =
            |operations: &u32| convoy_replica::sim::run(seed, story(seed, *operations));
        assert_ne!(
            (0..40).filter(came_about).count(),
            0,
            "A's command never outlived a spent term"
        );
    }
}

#[test]
fn a_follower_whose_log_went_backwards_is_filled_again() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        let leader = cluster.leader().await;
        let (follower, term) = (others(leader).0, cluster.replica(leader).state().term);
        for writes in [5, 200] {
            let old = cluster.disks[follower].image();
            cluster.write(writes).await;
            cluster.crash(follower);
            cluster.disks[follower].roll_back(&old);
            cluster.start(follower).await;
            cluster.assert_whole(&[0, 1, 2]).await;
        }
        assert_eq!(cluster.replica(leader).state().term, term);
    });
}

#[test]
fn founding_again_starts_no_second_group() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(30).await;
        let keeper = cluster.leader().await;
        (0..3).for_each(|node| cluster.crash(node));
        for node in <[_; 2]>::from(others(keeper)) {
            cluster.disks[node].wipe();
            Store::open(cluster.disks[node].mount(), cluster.id(node)).unwrap();
            cluster.start(node).await;
        }
        cluster.assert_leaderless().await;
        cluster.start(keeper).await;
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

#[test]
fn one_dead_and_one_restarted_at_once_wait_for_the_operator() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(30).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.crash(0);
        cluster.restart(1).await;
        sleep(ms(400)).await;
        cluster.assert_leaderless().await;
        cluster.process(1).host.trust_disk();
        cluster.assert_whole(&[1, 2]).await;
    });
}

#[test]
fn damage_to_anything_but_the_archive_makes_a_new_node() {
    for part in ["identity", "wal/", "manifest", "state.", "state-1."] {
        each_seed(async |seed| {
            let cluster = Cluster::found(seed, 3, 3).await;
            cluster.write(510).await;
            cluster.assert_whole(&[0, 1, 2]).await;
            cluster.process(1).host.store().set_note("motto", b"onward".to_vec()).await.unwrap();
            cluster.restart(1).await;
            assert_eq!(cluster.process(1).host.store().note("motto").unwrap(), b"onward");

            cluster.crash(1);
            // A power cut can bring back an old state's file, beside the one in use, or a stub of one.
            let mut files = cluster.disks[1].files();
            files.retain(|_, size| *size > 9);
            for path in files.keys().filter(|path| path.contains(part)) {
                cluster.disks[1].flip_bit(path, 9);
            }
            cluster.start(1).await;
            assert_ne!(cluster.id(1), 1);
            assert_eq!(cluster.process(1).host.store().note("motto"), None);
            cluster.reconfigure(&[0, 1, 2]).await;
            cluster.assert_whole(&[0, 1, 2]).await;
            let fetched = cluster.net.bytes_sent(convoy_net::Lane::Bulk);
            assert!(fetched < 20_000, "the 76 kB of archive are reused, yet {fetched} bytes came");
        });
    }
}

#[test]
fn a_failing_disk_acknowledges_nothing() {
    for full in [true, false] {
        each_seed(async |seed| {
            let cluster = Cluster::found(seed, 3, 3).await;
            cluster.assert_whole(&[0, 1, 2]).await;
            let leader = cluster.leader().await;
            let (failing, absent) = others(leader);
            cluster.net.isolate(&address(absent));
            // With one change left, the write succeeds and its fsync fails.
            if full {
                cluster.disks[failing].set_full(true)
            } else {
                cluster.disks[failing].fail_after(1)
            }
            assert!(cluster.propose(&cluster.replica(leader), 400).await.is_err());
            let cause = timeout(ms(1), cluster.process(failing).host.failed()).await.unwrap();
            assert!(cause.contains("cannot write the log"), "{cause}");

            cluster.disks[failing].set_full(false);
            cluster.restart(failing).await;
            cluster.net.heal();
            cluster.assert_whole(&[0, 1, 2]).await;
        });
    }
}

#[test]
fn a_clean_shutdown_frees_the_folder() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 1).await;
        cluster.write(50).await;
        assert!(Store::open(cluster.disks[0].mount(), 99).is_err());
        let old = cluster.process(0);
        old.host.shutdown().await;
        assert!(cluster.propose(&old.replica, 8).await.is_err());
        cluster.start(0).await;
        cluster.assert_whole(&[0]).await;
        assert!(timeout(ms(1), old.host.failed()).await.is_err());
    });
}

#[test]
fn a_first_start_that_is_cut_short_leaves_no_damage() {
    for changes in 0..60 {
        convoy_replica::sim::run(0, async {
            let disk = convoy_replica::sim::SimDisk::new(changes.into());
            disk.fail_after(changes / 2);
            drop(convoy_replica::Store::open(disk.mount(), 1));
            if changes % 2 == 0 {
                disk.kill_process()
            } else {
                disk.power_loss()
            }
            let store = convoy_replica::Store::open(disk.mount(), 2).unwrap();
            assert_eq!(store.set_aside().await.unwrap(), [""; 0]);
        });
    }
}
