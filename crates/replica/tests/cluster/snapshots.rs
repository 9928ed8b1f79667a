//! Checkpoints, archive files, and catching up from them.

use std::io::ErrorKind;
use std::sync::Arc;

use convoy_net::Lane;
use tokio::time::sleep;

use crate::harness::{Cluster, each_seed, ms, others};
use crate::ledger::{COMMANDS_PER_FILE, FILE_BYTES, RESTORE_TIME, file_name};

#[test]
fn a_follower_far_behind_fetches_only_the_files_it_lacks() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(510).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let follower = others(cluster.leader().await).0;
        cluster.crash(follower);
        cluster.write(100).await;
        sleep(ms(2_000)).await;
        cluster.start(follower).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let fetched = cluster.net.bytes_sent(Lane::Bulk) as usize;
        assert!((4 * FILE_BYTES..7 * FILE_BYTES).contains(&fetched), "{fetched}");
    });
}

#[test]
fn a_slow_transfer_finishes_while_checkpoints_keep_coming() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.write(1_500).await;
        // Fetching the 60 files takes as long as a dozen checkpoints do.
        cluster.disks[3].set_delay(ms(30)..=ms(40));
        let writing = async {
            loop {
                cluster.write(1).await;
                sleep(ms(8)).await;
            }
        };
        tokio::select! {
            () = cluster.reconfigure(&[0, 1, 2, 3]) => (),
            () = writing => (),
        }
        cluster.assert_whole(&[0, 1, 2, 3]).await;
    });
}

#[test]
fn the_disk_holds_little_beyond_the_archive() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(1_010).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        for node in 0..3 {
            let files = cluster.disks[node].files();
            let count = |part| files.keys().filter(|path| path.contains(part)).count();
            assert_eq!((count("state."), count("part-")), (1, 39));
            assert!(count("wal/") <= 4);
            let expired = cluster.replica(node).files().read(&file_name(0)).await;
            assert_eq!(expired.unwrap_err().kind(), ErrorKind::NotFound);
        }
    });
}

#[test]
fn a_read_waits_for_the_checkpoint_that_adds_its_file() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 1).await;
        cluster.write(25).await;
        assert_eq!(cluster.path(0, "part-0"), None);
        assert_eq!(cluster.replica(0).files().read("part-0").await.unwrap().len(), FILE_BYTES);
    });
}

#[test]
fn damaged_and_missing_files_are_repaired() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(130).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let path = |number| cluster.path(0, &format!("part-{number}.")).unwrap();
        let content = |path: &str| {
            let file = cluster.disks[0].mount().open(path);
            file.and_then(|file| file.read_at(0, FILE_BYTES)).ok()
        };
        let paths = [path(1), path(2), path(3)];
        let good = paths.each_ref().map(|path| content(path));
        cluster.crash(0);
        cluster.disks[0].flip_bit(&paths[0], 100);
        cluster.disks[0].flip_bit(&paths[1], 100);
        cluster.disks[1].flip_bit(&paths[1], 200);
        cluster.disks[0].mount().remove(&paths[2]).unwrap();
        cluster.start(0).await;
        assert_eq!(cluster.id(0), 0);

        let read = cluster.replica(0).files().read("part-1").await.unwrap();
        assert_eq!(Some(read.to_vec()), good[0]);
        cluster.until("catching up", || cluster.replica(0).state().current.then_some(())).await;
        assert_eq!(content(&paths[2]), good[2], "a replica is current only with every file");
        sleep(ms(70_000)).await;
        assert_eq!(content(&paths[1]), good[1], "the scrub finds what nobody reads");
    });
}

#[test]
fn a_file_lost_everywhere_fails_reads_but_not_the_group() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 2).await;
        cluster.write(130).await;
        cluster.disks[0].flip_bit(&cluster.path(0, "part-1.").unwrap(), 0);
        cluster.reconfigure(&[0, 1]).await;
        for node in 0..2 {
            let files = cluster.replica(node).files();
            assert_eq!(files.read("part-1").await.unwrap_err().kind(), ErrorKind::InvalidData);
            assert!(files.read("part-2").await.is_ok() && cluster.replica(node).state().current);
        }
    });
}

#[test]
fn the_copies_of_a_node_that_returns_install_large_snapshots_in_turn() {
    convoy_replica::sim::run(0, async {
        let cluster = Cluster::found_groups(0, 3, 3, 3).await;
        let groups = Vec::from_iter(cluster.siblings.iter().chain([&cluster]));
        for group in &groups {
            group.assert_whole(&[0, 1, 2]).await;
        }
        cluster.crash(2);
        for group in &groups {
            *group.history.padding_bytes.lock() = 5 << 20;
            group.write(COMMANDS_PER_FILE).await;
        }
        sleep(ms(20_000)).await;
        cluster.start(2).await;
        let mut began = Vec::new();
        for group in &groups {
            group.assert_whole(&[0, 1, 2]).await;
            began.extend(group.history.restores.lock().iter().copied());
        }
        began.sort();
        assert_eq!(began.len(), 3);
        assert!(began.windows(2).all(|pair| pair[1] - pair[0] >= RESTORE_TIME), "{began:?}");
    });
}

#[test]
fn a_copy_that_catches_up_from_the_log_does_not_run_ahead_of_its_checkpoint() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let follower = others(cluster.leader().await).0;
        cluster.crash(follower);
        cluster.write(COMMANDS_PER_FILE + 10).await;
        cluster.start(follower).await;
        let ledger = cluster.process(follower).ledger;
        let has_passed = || (ledger.commands.lock().len() > COMMANDS_PER_FILE).then_some(());
        cluster.until("the commands after the checkpoint", has_passed).await;
        assert_eq!(Arc::strong_count(&ledger.unmade), 1);
    });
}
