//! Who leads, and how soon.

use convoy_net::Lane;
use convoy_replica::ProposeError;
use convoy_replica::sim::Slowness;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{BULK_BYTES, Cluster, address, each_seed, ms, others};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Dies,
    IsCutOff,
    GoesDeaf,
    GoesMute,
}

#[test]
fn a_lost_leader_is_replaced_within_half_a_second() {
    for fault in [Fault::Dies, Fault::IsCutOff, Fault::GoesDeaf, Fault::GoesMute] {
        let mut waits_ms = Vec::from_iter((0..40).map(|seed| {
            convoy_replica::sim::run(seed, async {
                let cluster = Cluster::found(seed, 3, 3).await;
                cluster.write(10).await;
                cluster.assert_whole(&[0, 1, 2]).await;
                sleep(ms(seed * 3)).await;
                let old = cluster.leader().await;
                let (term, began) = (cluster.replica(old).state().term, Instant::now());
                for peer in <[_; 2]>::from(others(old)) {
                    match fault {
                        Fault::Dies => cluster.crash(old),
                        Fault::IsCutOff => cluster.net.isolate(&address(old)),
                        Fault::GoesDeaf => cluster.net.cut(&address(peer), &address(old)),
                        Fault::GoesMute => cluster.net.cut(&address(old), &address(peer)),
                    }
                }
                let new =
                    cluster.until("an heir", || cluster.leading().filter(|n| *n != old)).await;
                cluster.propose(&cluster.replica(new), 8).await.unwrap();
                assert_eq!(cluster.replica(new).state().term, term + 1, "one election is enough");
                began.elapsed().as_millis()
            })
        }));
        waits_ms.sort();
        println!(
            "{fault:?}: least {}, median {}, most {} ms",
            waits_ms[0], waits_ms[20], waits_ms[39]
        );
        assert!(waits_ms[39] < 500);
    }
}

#[test]
fn a_troubled_follower_never_unseats_the_leader() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let leader = cluster.leader().await;
        let (follower, term) = (others(leader).0, cluster.replica(leader).state().term);
        let (leader_at, follower_at) = (address(leader), address(follower));
        for trouble in 0..4 {
            match trouble {
                0 => cluster.net.isolate(&follower_at),
                1 => cluster.net.cut(&leader_at, &follower_at),
                2 => cluster.net.cut(&follower_at, &leader_at),
                _ => cluster.restart(follower).await,
            }
            sleep(ms(3_000)).await;
            cluster.net.heal();
            cluster.assert_whole(&[0, 1, 2]).await;
            assert_eq!(cluster.replica(follower).state().term, term);
        }
    });
}

/// Each read sends a heartbeat, and each answer to one has Raft repeat its probe.
#[test]
fn a_new_leaders_reads_do_not_each_send_a_far_follower_its_backlog() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let old = cluster.leader().await;
        cluster.net.isolate(&address(old));
        let new = cluster.until("an heir", || cluster.leading().filter(|n| *n != old)).await;
        let (new, backlog_bytes) = (cluster.replica(new), 10_000);
        cluster.propose(&new, backlog_bytes).await.unwrap();
        sleep(ms(6_000)).await;
        let far = Slowness { delay: ms(500)..=ms(500), ..Slowness::default() };
        cluster.net.set_slowness(&address(old), far);
        cluster.net.heal();
        let before = cluster.net.bytes_sent(Lane::Quick);
        for _ in 0..400 {
            new.read_barrier().await.unwrap();
        }
        cluster.assert_whole(&[0, 1, 2]).await;
        let sent = cluster.net.bytes_sent(Lane::Quick) - before;
        assert!(sent < 30 * backlog_bytes as u64, "{sent} bytes were sent");
    });
}

#[test]
fn a_leader_without_a_majority_says_so() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        let leader = cluster.leader().await;
        let replica = cluster.replica(leader);
        replica.read_barrier().await.unwrap();
        cluster.assert_whole(&[0, 1, 2]).await;
        let hint = ProposeError::NotLeader(Some(cluster.id(leader)));
        assert_eq!(cluster.propose(&cluster.replica(others(leader).0), 8).await, Err(hint));

        let changed = replica.changed();
        cluster.net.isolate(&address(leader));
        let both =
            async { tokio::join!(cluster.propose(&replica, 8), replica.read_barrier(), changed) };
        let (proposed, read, ()) = timeout(ms(600), both).await.unwrap();
        assert_eq!(
            (proposed, read),
            (Err(ProposeError::Unknown), Err(ProposeError::NotLeader(None)))
        );
        assert!(!replica.state().leading);
        assert_eq!(cluster.propose(&replica, 8).await, Err(ProposeError::NotLeader(None)));
        cluster.net.heal();
        cluster.assert_whole(&[0, 1, 2]).await;
    });
}

#[test]
fn a_huge_entry_on_a_slow_link_is_sent_once() {
    convoy_replica::sim::run(1, async {
        let cluster = Cluster::found(1, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let replica = cluster.replica(cluster.leader().await);
        let term = replica.state().term;
        cluster.net.set_bytes_per_s(10e6);
        cluster.propose(&replica, 30_000_000).await.unwrap();
        cluster.assert_whole(&[0, 1, 2]).await;
        assert_eq!(replica.state().term, term);
        assert_eq!(cluster.net.bytes_sent(convoy_net::Lane::Slice) / 1_000_000, 60);
    });
}

#[test]
fn on_a_long_link_a_large_entry_delays_only_the_few_after_it() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let replica = cluster.replica(cluster.leader().await);
        cluster.net.set_delay(ms(100)..=ms(100));
        let waits = (0..300).map(async |number| {
            sleep(ms(20 * number)).await;
            let began = Instant::now();
            let bytes = if number == 10 { 400_000 } else { 8 };
            cluster.propose(&replica, bytes).await.unwrap();
            began.elapsed()
        });
        let waits = futures::future::join_all(waits).await;
        assert!(waits.iter().all(|wait| *wait < ms(500)), "{:?}", waits.iter().max());
        assert!(waits[30..].iter().all(|wait| *wait < ms(250)), "{:?}", waits[30..].iter().max());
    });
}

#[test]
fn slow_machines_hold_up_neither_heartbeats_nor_the_log() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let leader = cluster.leader().await;
        let term = cluster.replica(leader).state().term;
        let followers = <[_; 2]>::from(others(leader)).map(|node| cluster.process(node).ledger);
        followers.iter().for_each(|ledger| *ledger.apply_delay.lock() = ms(25_000));
        cluster.write(1_100).await;
        assert!(followers.iter().all(|ledger| ledger.commands.lock().len() < 5));
        followers.iter().for_each(|ledger| *ledger.apply_delay.lock() = ms(0));
        cluster.assert_whole(&[0, 1, 2]).await;
        assert_eq!(cluster.replica(leader).state().term, term);
    });
}

#[test]
fn followers_learn_of_a_commit_without_waiting_for_a_heartbeat() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let leader = cluster.replica(cluster.leader().await);
        for written in (4..60).step_by(3) {
            let propose = |bytes| cluster.propose(&leader, bytes);
            let later = async |wait_ms, bytes| {
                sleep(ms(wait_ms)).await;
                propose(bytes).await
            };
            futures::try_join!(
                propose(BULK_BYTES),
                later(written as u64 % 5, 8),
                later(written as u64 % 5 + 1, 8)
            )
            .unwrap();
            sleep(ms(15)).await;
            assert!(
                (0..3).all(|node| cluster.process(node).ledger.commands.lock().len() == written)
            );
        }
    });
}

#[test]
fn followers_learn_of_a_bulk_commit_by_the_next_heartbeat() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let leader = cluster.replica(cluster.leader().await);
        for written in 2..20 {
            cluster.propose(&leader, BULK_BYTES).await.unwrap();
            sleep(ms(100)).await;
            assert!(
                (0..3).all(|node| cluster.process(node).ledger.commands.lock().len() == written)
            );
        }
    });
}

#[test]
fn slow_disks_and_long_links_still_elect() {
    for (disk_ms, link_ms) in [(500, 1), (3, 50), (100, 40)] {
        each_seed(async |seed| {
            let cluster = Cluster::found(seed, 3, 3).await;
            cluster.assert_whole(&[0, 1, 2]).await;
            cluster.disks.iter().for_each(|disk| disk.set_delay(ms(disk_ms * 4 / 5)..=ms(disk_ms)));
            cluster.net.set_delay(ms(link_ms)..=ms(link_ms + 5));
            let old = cluster.leader().await;
            cluster.crash(old);
            cluster.write(1).await;
            let term = cluster.replica(others(old).0).state().term;
            cluster.write(30).await;
            assert_eq!(cluster.replica(others(old).0).state().term, term);
        });
    }
}

#[test]
fn a_replica_with_a_backlog_lets_another_lead() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.write(20).await;
        let old = cluster.leader().await;
        let (behind, ready) = others(old);
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.restart(behind).await;
        *cluster.process(behind).ledger.apply_delay.lock() = ms(500);
        sleep(ms(500)).await;
        cluster.crash(old);
        assert_eq!(cluster.leader().await, ready);
    });
}

#[test]
fn a_handover_takes_moments() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 3).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        let old = cluster.leader().await;
        let (heir, third) = others(old);
        let began = Instant::now();
        cluster.replica(old).hand_over(cluster.id(heir)).await;
        assert_eq!(cluster.leader().await, heir);
        assert!(began.elapsed() < ms(100));

        cluster.crash(third);
        cluster.replica(heir).hand_over(cluster.id(third)).await;
        cluster.propose(&cluster.replica(heir), 8).await.unwrap();
    });
}

#[test]
fn a_full_queue_refuses_bulk_but_not_small_commands() {
    convoy_replica::sim::run(1, async {
        let cluster = Cluster::found(1, 1, 1).await;
        let replica = cluster.replica(0);
        let propose = |bytes| cluster.propose(&replica, bytes);
        let outcomes = futures::join!(propose(64 << 20), propose(1_000), propose(16));
        assert_eq!(outcomes, (Ok(()), Err(ProposeError::Busy), Ok(())));
        let oversize = vec![0; convoy_replica::COMMAND_BYTES_MAX + 1];
        assert_eq!(replica.propose(oversize.into()).await, Err(ProposeError::TooLarge));
    });
}
