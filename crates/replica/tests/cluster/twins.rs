//! Two processes that run on copies of one folder, in stories and under random faults.

use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{BULK_BYTES, Cluster, each_seed, ms};
use crate::random_faults::{NODES, Storm, client, seeds};

impl Cluster {
    async fn start_on_copy(&self, original: usize, twin: usize) {
        self.crash(twin);
        self.disks[twin].roll_back(&self.disks[original].image());
        self.start(twin).await;
    }

    /// Has each of these nodes find the others' IDs at the others' addresses.
    fn acquaint(&self, nodes: &[usize]) {
        let hosts = nodes.iter().filter_map(|node| self.running(*node));
        hosts.for_each(|process| process.host.set_directory(self.members(nodes)));
    }

    fn split(&self, one: &[usize], other: &[usize]) {
        self.net.heal();
        one.iter().for_each(|a| other.iter().for_each(|b| self.sever(*a, *b)));
        self.acquaint(one);
        self.acquaint(other);
    }

    async fn commits(&self, side: &[usize]) -> bool {
        sleep(ms(3_000)).await;
        for node in side {
            if timeout(ms(1_000), self.propose(&self.replica(*node), 8)).await == Ok(Ok(())) {
                return true;
            }
        }
        false
    }
}

#[test]
fn of_two_sides_with_a_twin_each_only_one_commits() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.split(&[0], &[1, 2, 3]);
        cluster.start_on_copy(0, 3).await;
        cluster.acquaint(&[1, 2, 3]);
        cluster.assert_whole(&[1, 2, 3]).await;
        cluster.split(&[0, 1], &[2, 3]);
        assert_eq!([cluster.commits(&[0, 1]).await, cluster.commits(&[2, 3]).await], [false, true]);
    });
}

#[test]
fn a_voter_that_joins_later_knows_which_twin_counts() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 5).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.split(&[0], &[1, 2, 3, 4]);
        cluster.start_on_copy(0, 3).await;
        cluster.acquaint(&[1, 2, 3, 4]);
        cluster.reconfigure(&[2, 3, 4]).await;
        cluster.assert_whole(&[2, 3, 4]).await;
        cluster.split(&[0, 4], &[1, 2, 3]);
        assert_eq!([cluster.commits(&[0, 4]).await, cluster.commits(&[2, 3]).await], [false, true]);
    });
}

#[test]
fn the_original_votes_again_once_its_twin_is_gone() {
    each_seed(async |seed| {
        let cluster = Cluster::found(seed, 3, 4).await;
        cluster.assert_whole(&[0, 1, 2]).await;
        cluster.start_on_copy(0, 3).await;
        sleep(ms(100)).await;
        cluster.crash(3);
        sleep(ms(3_000)).await;
        cluster.crash(1);
        cluster.assert_whole(&[0, 2]).await;
    });
}

#[test]
#[should_panic(expected = "L8")]
fn open_l8_of_the_twins_of_a_logs_only_copy_only_one_commits() {
    convoy_replica::sim::run(0, async {
        let cluster = Cluster::found(0, 1, 2).await;
        cluster.assert_whole(&[0]).await;
        cluster.split(&[0], &[1]);
        cluster.start_on_copy(0, 1).await;
        cluster.acquaint(&[1]);
        assert!(cluster.commits(&[0]).await);
        let twin = cluster.replica(1);
        let commit = timeout(ms(1_000), twin.propose(vec![0xff; 8].into())).await;
        assert!(!matches!(commit, Ok(Ok(_))), "L8: both commit");
    });
}

/// One of three or five voters has a twin. The network often splits between the two, amid other faults.
async fn storm(seed: u64) {
    let (count, twin) = ([3, 3, 5][seed as usize % 3], NODES);
    let cluster = Cluster::found(seed, count, NODES + 1).await;
    let mut storm = Storm::new(cluster.clone(), seed, Vec::from_iter(0..count));
    let client = |node| client(cluster.clone(), node, &[BULK_BYTES, 8], ms(60));
    let mut clients = JoinSet::from_iter((0..=twin).map(client));
    for step in 0..30 {
        match storm.random.random_range(0..12) {
            roll if roll == 0 || step == 0 => cluster.start_on_copy(0, twin).await,
            1 => cluster.restart(twin).await,
            2..7 => {
                let mut sides = [vec![0], vec![twin]];
                (1..NODES).for_each(|node| sides[storm.random.random_range(0..2)].push(node));
                cluster.split(&sides[0], &sides[1]);
            }
            7 | 8 => storm.calm().await,
            _ => storm.passing_fault().await,
        }
        let longest_ms = [30, 1_000, 2_000][storm.random.random_range(0..3)];
        sleep(ms(storm.random.random_range(0..longest_ms))).await;
        assert_eq!(*cluster.history.disagreement.lock(), None);
    }
    storm.calm().await;
    let (kept, stopped) = if storm.random.random() { (0, twin) } else { (twin, 0) };
    cluster.crash(stopped);
    storm.voters[0] = kept;
    cluster.acquaint(&storm.voters);
    cluster.assert_whole(&storm.voters).await;
    assert!(clients.try_join_next().is_none(), "a client saw something wrong");
}

#[test]
fn twins_never_fork_a_log() {
    seeds(0..60).for_each(|seed| convoy_replica::sim::run(seed, storm(seed)));
}
