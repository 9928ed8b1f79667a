//! Whose word a replica needs before it takes part, and before it counts as current.

use tokio::time::sleep;

use crate::harness::{Cluster, address, each_seed, ms, others};
use crate::ledger::COMMANDS_PER_FILE;

fn tell_holders(cluster: &Cluster, node: usize, holders: &[usize]) {
    cluster.process(node).host.set_holders([(cluster.group, cluster.members(holders))].into());
}

/// One voter sleeps through its removal, one gets a new disk, and one an old disk.
async fn leave_former_members(cluster: &Cluster) {
    cluster.assert_whole(&[0, 1, 2]).await;
    let old = cluster.disks[0].image();
    cluster.crash(1);
    cluster.reconfigure(&[0, 3, 4]).await;
    cluster.crash(2);
    cluster.disks[2].wipe();
    cluster.start(2).await;
    cluster.write(10).await;
    [0, 3, 4].into_iter().for_each(|node| cluster.crash(node));
    cluster.disks[0].roll_back(&old);
}

/// To the former members it looks like a power cut that has cost one disk.
#[test]
fn former_members_elect_nobody_beside_an_empty_disk() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 5).await;
        leave_former_members(&cluster).await;
        tell_holders(&cluster, 2, &[0, 1, 2]);
        cluster.start(1).await;
        cluster.start(0).await;
        cluster.assert_leaderless().await;
        cluster.start(3).await;
        cluster.start(4).await;
        cluster.assert_whole(&[0, 3, 4]).await;
    });
}

/// The commands are on no disk any more, which nobody can know. So the log must wait.
#[test]
fn an_old_disk_and_an_empty_one_make_no_majority_with_a_stale_one() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let old = cluster.disks[0].image();
        cluster.net.isolate(&address(1));
        cluster.write(10).await;
        cluster.crash(0);
        cluster.disks[0].roll_back(&old);
        cluster.replace_disk(2).await;
        cluster.start(0).await;
        cluster.net.heal();
        // Answers that waited at the cut may let the stale one think that it leads.
        sleep(ms(1_000)).await;
        cluster.assert_leaderless().await;
    });
}

#[test]
fn a_sole_voter_hears_the_holders_that_its_node_names() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 3).await;
        cluster.write(3).await;
        let old = cluster.disks[0].image();
        cluster.reconfigure(&[0, 1, 2]).await;
        cluster.write(10).await;
        (0..3).for_each(|node| cluster.crash(node));
        cluster.disks[0].roll_back(&old);
        cluster.start(0).await;
        tell_holders(&cluster, 0, &[0, 1, 2]);
        cluster.assert_leaderless().await;
        cluster.start(1).await;
        cluster.start(2).await;
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

/// The only voter with the last commands is down, and its name leads to a node that holds nothing.
#[test]
fn a_name_that_leads_to_another_node_is_no_replaced_disk() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let old = cluster.disks[0].image();
        cluster.crash(1);
        cluster.write(10).await;
        [0, 2].into_iter().for_each(|node| cluster.crash(node));
        cluster.disks[0].roll_back(&old);
        cluster.misdirect(2, 3);
        cluster.start(0).await;
        cluster.start(1).await;
        cluster.assert_leaderless().await;
        cluster.restart(2).await;
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

#[test]
fn a_copy_that_was_cut_off_is_not_current_until_it_has_caught_up() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let leader = cluster.leader().await;
        let (away, _) = others(leader);
        cluster.net.isolate(&address(away));
        cluster.write(10 * COMMANDS_PER_FILE).await;
        sleep(ms(20_000)).await;
        assert!(!cluster.replica(leader).voters_abreast().contains(&cluster.id(away)));

        cluster.disks[away].set_delay(ms(200)..=ms(200));
        cluster.net.rejoin(&address(away));
        let replica = cluster.replica(away);
        cluster.until("it hears the leader", || replica.state().leader).await;
        sleep(ms(100)).await;
        assert!(!replica.state().current);
        cluster.assert_whole(&[0, 1, 2]).await;
        sleep(ms(1_000)).await;
        assert_eq!(cluster.replica(leader).voters_abreast().len(), 3);
    });
}

/// The snapshot names only the leader, whose copy of one file is damaged.
#[test]
fn a_newcomer_gets_a_file_from_a_holder_that_joined_after_the_checkpoint() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 1, 3).await;
        cluster.write(130).await;
        sleep(ms(2_000)).await;
        cluster.reconfigure(&[0, 1]).await;
        cluster.disks[0].flip_bit(&cluster.path(0, "part-1.").unwrap(), 0);
        tell_holders(&cluster, 2, &[0, 1, 2]);
        cluster.reconfigure(&[0, 1, 2]).await;
        assert!(cluster.path(2, "part-1.").is_some());
    });
}
