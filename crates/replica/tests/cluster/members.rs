//! Changing who holds a group.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use convoy_replica::sim::Slowness;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, address, each_seed, ms, others};
use crate::ledger::{COMMANDS_PER_FILE, file_name};

#[test]
fn all_three_disks_are_replaced_in_turn() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        for node in 0..3 {
            cluster.write(90).await;
            cluster.crash(node);
            cluster.disks[node].wipe();
            cluster.start(node).await;
            cluster.reconfigure(&[0, 1, 2]).await;
        }
        cluster.assert_whole(&[0, 1, 2]).await;
        assert_eq!(*cluster.replica(0).state().voters, cluster.members(&[0, 1, 2]));
    });
}

#[test]
fn a_group_grows_moves_and_returns() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 6).await;
        let mut before: &[usize] = &[0];
        for voters in [&[0, 1, 2][..], &[3, 4, 5], &[0, 1, 2, 3, 4], &[5]] {
            cluster.write(70).await;
            cluster.reconfigure(voters).await;
            for &node in before.iter().filter(|node| !voters.contains(node)) {
                let host = cluster.process(node).host;
                host.discard(cluster.group).await;
                assert!(host.stored_groups().is_empty());
                assert_eq!(cluster.path(node, "group-"), None);
                cluster.start_replica(node, host).await;
            }
            cluster.assert_whole(voters).await;
            before = voters;
        }
    });
}

#[test]
fn a_change_can_be_abandoned_at_any_moment() {
    for after_ms in (0..240).step_by(3) {
        convoy_replica::sim::run(after_ms, async {
            let cluster = Cluster::found(after_ms, 3, 5).await;
            cluster.write(5).await;
            let leader = cluster.replica(cluster.leader().await);
            drop(timeout(ms(after_ms), leader.reconfigure(cluster.members(&[0, 1, 3]))).await);
            sleep(ms(1_500)).await;
            assert!(!cluster.replica(cluster.leader().await).state().joint);
            cluster.reconfigure(&[1, 2, 4]).await;
            cluster.assert_whole(&[1, 2, 4]).await;
        });
    }
}

#[test]
fn an_unreachable_newcomer_gets_no_vote() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.net.isolate(&address(3));
        let leader = cluster.replica(cluster.leader().await);
        assert!(timeout(ms(5_000), leader.reconfigure(cluster.members(&[0, 1, 3]))).await.is_err());
        assert_eq!(*leader.state().voters, cluster.members(&[0, 1, 2]));
    });
}

/// A's disk goes back to when B and C were members. C slept through its removal, and B has
/// discarded the group, so A and C are a majority of a membership that is long gone.
#[test]
fn a_disk_from_before_a_change_does_not_revive_the_old_members() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 5).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let a = cluster.leader().await;
        let (b, c) = others(a);
        let old = cluster.disks[a].image();
        cluster.net.isolate(&address(c));
        cluster.reconfigure(&[a, 3, 4]).await;
        cluster.process(b).host.discard(cluster.group).await;
        cluster.write(40).await;

        [a, 3, 4].into_iter().for_each(|node| cluster.crash(node));
        cluster.net.heal();
        cluster.disks[a].roll_back(&old);
        cluster.start(a).await;
        cluster.assert_leaderless().await;
        cluster.start(3).await;
        cluster.start(4).await;
        cluster.assert_whole(&[a, 3, 4]).await;
    });
}

#[test]
fn a_disk_from_when_it_was_the_only_voter_yields_to_the_group() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 3).await;
        cluster.write(10).await;
        let old = cluster.disks[0].image();
        cluster.reconfigure(&[0, 1, 2]).await;
        cluster.write(10).await;
        cluster.crash(0);
        cluster.disks[0].roll_back(&old);
        cluster.start(0).await;
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

#[test]
fn a_voter_rolled_back_to_when_it_had_discarded_the_group_blocks_nobody() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.reconfigure(&[0, 1]).await;
        let host = cluster.process(2).host;
        host.discard(cluster.group).await;
        let discarded = cluster.disks[2].image();
        cluster.start_replica(2, host).await;
        cluster.reconfigure(&[0, 1, 2]).await;

        (0..3).for_each(|node| cluster.crash(node));
        cluster.disks[2].roll_back(&discarded);
        for node in 0..3 {
            cluster.start(node).await;
        }
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

/// Makes the last two nodes learners. They stay so, because the very last is out of reach.
async fn add_learners(cluster: &Cluster) {
    let nodes = Vec::from_iter(0..cluster.disks.len());
    cluster.net.isolate(&address(nodes.len() - 1));
    let leader = cluster.replica(cluster.leader().await);
    assert!(timeout(ms(1_000), leader.reconfigure(cluster.members(&nodes))).await.is_err());
}

#[test]
fn a_learner_that_is_ahead_of_every_voter_after_a_blackout_blocks_nobody() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 5).await;
        add_learners(&cluster).await;
        let leader = cluster.replica(cluster.leader().await);
        (0..3).for_each(|node| cluster.disks[node].set_delay(ms(500)..=ms(500)));
        assert!(timeout(ms(100), cluster.propose(&leader, 8)).await.is_err());

        (0..4).for_each(|node| cluster.crash(node));
        // The learner's report is always among the first.
        let slowness = Slowness { delay: ms(20)..=ms(20), ..Slowness::default() };
        (0..3).for_each(|node| cluster.net.set_slowness(&address(node), slowness.clone()));
        for node in (0..4).rev() {
            cluster.disks[node].set_delay(ms(1)..=ms(3));
            cluster.start(node).await;
            sleep(ms(200)).await;
        }
        cluster.assert_whole(&[0, 1, 2, 3]).await;
    });
}

/// It needs no vote but its own, so it leads before its disk knows the term.
#[test]
fn the_only_voter_never_gives_a_learner_two_logs_for_one_term() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 3).await;
        add_learners(&cluster).await;
        cluster.restart(0).await;
        cluster.disks[0].set_delay(ms(500)..=ms(500));
        let replica = cluster.replica(0);
        cluster.until("its election", || replica.state().leader).await;
        assert!(timeout(ms(200), cluster.propose(&replica, 8)).await.is_err());

        cluster.crash(0);
        cluster.disks[0].set_delay(ms(1)..=ms(3));
        cluster.start(0).await;
        cluster.assert_whole(&[0, 1]).await;
    });
}

/// Of the first members, 0 is rolled back, 1 slept through its removal, and 2 has a new disk. Only
/// that new disk can tell the other two that their membership is long gone.
#[test]
fn the_node_that_replaced_a_voter_tells_of_newer_members() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let old = cluster.disks[0].image();
        cluster.crash(1);
        cluster.reconfigure(&[0, 2, 3]).await;
        cluster.crash(2);
        cluster.disks[2].wipe();
        cluster.start(2).await;
        cluster.reconfigure(&[0, 2, 3]).await;
        cluster.write(10).await;

        [0, 3].into_iter().for_each(|node| cluster.crash(node));
        cluster.disks[0].roll_back(&old);
        cluster.start(1).await;
        cluster.start(0).await;
        cluster.assert_leaderless().await;
        cluster.start(3).await;
        cluster.assert_whole(&[0, 2, 3]).await;
    });
}

/// A reader may outlast the copy that it reads. Its file must not be repaired into a deleted folder.
#[test]
fn a_reader_of_a_discarded_copy_does_not_stop_the_node_when_the_group_returns() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(3 * COMMANDS_PER_FILE).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let (files, host) = (cluster.replica(2).files().clone(), cluster.process(2).host);
        cluster.reconfigure(&[0, 1]).await;
        host.discard(cluster.group).await;
        cluster.start_replica(2, host).await;
        cluster.reconfigure(&[0, 1, 2]).await;
        cluster.assert_whole(&[0, 1, 2]).await;

        assert!(files.read(&file_name(1)).await.is_err());
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

/// The copy is discarded at each moment of a repair, which finds the file elsewhere or does not.
#[test]
fn a_repair_that_outlasts_its_copy_leaves_no_file_and_no_loss() {
    for (after_ms, is_elsewhere) in
        (0..30).flat_map(|after_ms| [(after_ms, true), (after_ms, false)])
    {
        convoy_replica::sim::run(after_ms, async {
            let cluster = Cluster::found(after_ms, 3, 3).await;
            cluster.write(3 * COMMANDS_PER_FILE).await;
            cluster.assert_whole(&[0, 1, 2]).await;
            let (files, host) = (cluster.replica(2).files().clone(), cluster.process(2).host);
            cluster.reconfigure(&[0, 1]).await;
            for node in if is_elsewhere { 2..3 } else { 0..3 } {
                cluster.disks[node]
                    .mount()
                    .remove(&cluster.path(node, "part-1.").unwrap())
                    .unwrap();
            }
            let discard = async {
                sleep(ms(after_ms)).await;
                host.discard(cluster.group).await;
            };
            let name = file_name(1);
            drop(tokio::join!(files.read(&name), discard));

            assert_eq!(cluster.path(2, "group-"), None);
            assert!(host.store().losses().is_empty(), "{:?}", host.store().losses());
            assert_eq!(timeout(ms(1_000), host.failed()).await.ok(), None);
        });
    }
}

#[test]
fn a_new_copy_fetches_no_checkpoint_until_there_is_room_for_it() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.write(3 * COMMANDS_PER_FILE).await;
        let has_room = Arc::new(AtomicBool::new(false));
        let answer = has_room.clone();
        cluster.process(3).host.store().limit_new_copies(move |_| answer.load(Relaxed));
        let (leader, members) =
            (cluster.replica(cluster.leader().await), cluster.members(&[0, 1, 2, 3]));
        timeout(ms(3_000), leader.reconfigure(members)).await.ok();
        assert_eq!(cluster.path(3, "group-"), None);

        has_room.store(true, Relaxed);
        cluster.reconfigure(&[0, 1, 2, 3]).await;
        cluster.assert_whole(&[0, 1, 2, 3]).await;
    });
}
