//! Going on after most of a group's disks are lost, or all.

use tokio::time::sleep;

use crate::harness::{Cluster, address, each_seed, ms};

#[test]
fn the_last_copy_goes_on_by_order_once_the_other_disks_are_known_to_be_lost() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(70).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.crash(0);
        cluster.replace_disk(1).await;
        if seed % 2 == 0 {
            cluster.restart(2).await;
        }
        sleep(ms(1_000)).await;
        cluster.process(2).host.trust_disk();
        cluster.assert_leaderless().await;
        cluster.replace_disk(0).await;
        cluster.reconfigure(&[0, 1, 2]).await;
        cluster.assert_whole(&[0, 1, 2]).await;

        // The order is spent.
        sleep(ms(1_000)).await;
        cluster.crash(0);
        cluster.replace_disk(1).await;
        cluster.replace_disk(0).await;
        sleep(ms(400)).await;
        cluster.assert_leaderless().await;
    });
}

#[test]
fn a_trusted_copy_that_is_only_cut_off_never_leads() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.net.isolate(&address(2));
        sleep(ms(1_000)).await;
        cluster.process(2).host.trust_disk();
        sleep(ms(3_000)).await;
        assert_eq!(cluster.replica(2).state().leader, None);
    });
}

#[test]
fn of_two_copies_that_are_left_of_five_the_longer_goes_on() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 5, 5).await;
        cluster.crash(3);
        cluster.write(30).await;
        cluster.assert_whole(&[4]).await;
        (0..3).for_each(|node| cluster.crash(node));
        for node in 0..3 {
            cluster.replace_disk(node).await;
        }
        sleep(ms(1_000)).await;
        cluster.start(3).await;
        cluster.process(3).host.trust_disk();
        cluster.assert_leaderless().await;
        cluster.process(4).host.trust_disk();
        cluster.assert_whole(&[3, 4]).await;
    });
}

#[test]
fn only_a_copy_without_entries_starts_empty() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        assert!(!cluster.replica(0).start_empty(0));
        (0..3).for_each(|node| cluster.crash(node));
        cluster.history.commands.lock().clear();
        for node in 0..3 {
            cluster.replace_disk(node).await;
        }
        cluster.assert_leaderless().await;
        assert!(cluster.replica(1).start_empty(0));
        cluster.reconfigure(&[0, 1, 2]).await;
        cluster.write(70).await;
        cluster.restart(1).await;
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

/// 1 slept through its removal, and would make a majority of the former members with the old disk.
#[test]
fn an_old_disk_that_is_trusted_still_yields_to_a_longer_log_that_it_can_hear() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let old = cluster.disks[0].image();
        cluster.crash(1);
        cluster.reconfigure(&[0, 2, 3]).await;
        cluster.write(10).await;
        cluster.assert_whole(&[3]).await;
        [0, 3].into_iter().for_each(|node| cluster.crash(node));
        cluster.disks[0].roll_back(&old);
        cluster.replace_disk(2).await;
        for node in [0, 1, 3] {
            cluster.start(node).await;
        }
        sleep(ms(1_000)).await;
        [0, 1].into_iter().for_each(|node| cluster.process(node).host.trust_disk());
        cluster.assert_leaderless().await;
        cluster.process(3).host.trust_disk();
        cluster.assert_whole(&[0, 3]).await;
    });
}
