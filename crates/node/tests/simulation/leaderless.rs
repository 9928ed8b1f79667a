//! One shard has no leader: what that costs the others, and what the operator is told.

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_detect::shard_of;
use convoy_service::{Order, Service};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, SHARDS};
use crate::runner::run_all;
use crate::traffic::Clients;
use crate::{promises, seconds};

/// With two of four machines down, some shards have one copy and the others two.
#[test]
fn a_shard_without_a_leader_holds_up_no_other_shards_answers() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 4).await;
        sleep(seconds(30.0)).await;
        cluster.heal().await;
        let down = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)][seed as usize];
        let gateway = (0..4).find(|at| ![down.0, down.1].contains(at));
        let gateway = cluster.node(gateway.unwrap()).unwrap();
        let send = async |number: usize| {
            sleep(seconds(number as f64 / 500.0)).await;
            if number == 500 {
                cluster.crash(down.0);
                cluster.crash(down.1);
            }
            let (mut batch, vehicle) = (FixBatch::default(), format!("v{number}").into_bytes());
            let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 1, lon_e7: 1 });
            batch.push(&vehicle, &fix).unwrap();
            let sent = Instant::now();
            let verdict = gateway.ingest("", batch).await.verdicts[0];
            (shard_of(&vehicle, SHARDS), verdict, sent.elapsed())
        };
        let answers = join_all((0..3_000).map(send)).await;
        let is_led =
            |shard| answers[2_500..].iter().any(|it| (it.0, it.1) == (shard, Verdict::Saved));
        let led = Vec::from_iter((0..SHARDS).filter(|&shard| is_led(shard)));
        assert!((1..SHARDS).contains(&led.len()), "shards {led:?} have a leader");
        for (number, (shard, verdict, took)) in answers.iter().enumerate() {
            // The first second of the fault has the elections.
            let allowed = seconds(if (450..1_000).contains(&number) { 1.0 } else { 0.06 });
            // One that was under way at the crash may be saved by a leader whose answer is lost.
            let is_resent = (450..=500).contains(&number) && *verdict == Verdict::Repeat;
            let is_prompt = (*verdict == Verdict::Saved || is_resent) && *took < allowed;
            assert!(is_prompt || !led.contains(shard), "fix {number}: {verdict:?} after {took:?}");
        }
    });
}

/// The restarted copy may have acknowledged the leader's last entries, so it backs no log without them.
#[test]
fn a_copy_that_has_recovered_from_a_disk_that_is_then_lost_asks_for_the_operator() {
    run_all(0..6, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let clients = Clients::start(&cluster, seed);
        sleep(seconds(10.0)).await;
        let status = cluster.heal().await;
        let shard = status.replicas.iter().find(|it| it.name == "shard-0").unwrap();
        let address = |server: usize| &cluster.servers[server].address;
        let leader = (0..3).find(|it| shard.leader.as_ref() == Some(address(*it))).unwrap();
        let (restarted, third) = ((leader + 1) % 3, (leader + 2) % 3);

        // The leader logs fixes alone. After its restart, the cut keeps it from passing them on.
        cluster.crash(restarted);
        cluster.net.cut(address(leader), address(third));
        cluster.net.cut(address(third), address(leader));
        let mut batch = FixBatch::default();
        for number in 0..50 {
            let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 1, lon_e7: 1 });
            batch.push(format!("alone{number}").as_bytes(), &fix).unwrap();
        }
        timeout(seconds(0.1), cluster.node(leader).unwrap().ingest("", batch)).await.ok();
        cluster.crash(leader);
        cluster.start(leader).await;
        cluster.start(restarted).await;
        sleep(seconds(5.0)).await;
        let node = cluster.node(restarted).unwrap();
        let asks = || node.health().problems.iter().any(|it| it.contains("trust-disk"));
        assert!(!asks(), "all its peers answer: {:?}", node.health().problems);

        cluster.crash(leader);
        cluster.servers[leader].disk.wipe();
        cluster.net.heal();
        cluster.start(leader).await;
        sleep(seconds(10.0)).await;
        assert!(asks(), "it does not ask: {:?}", node.health().problems);
        node.order(Order::TrustDisks).await.unwrap();
        promises::check(&cluster, clients).await;
    });
}
