//! How many calls a light load makes: in a large cluster, and while shards have no leader.

use std::time::Duration;

use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_service::Service;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

const ROUNDS: u32 = 40;

fn calls(cluster: &Cluster) -> u64 {
    cluster.nodes().iter().map(|node| node.health().calls).sum()
}

/// For 4 s, each node gets a request for all shards every 100 ms. Gives each one's verdicts and wait.
async fn load(cluster: &Cluster) -> Vec<(Vec<Verdict>, Duration)> {
    let nodes = cluster.nodes();
    let send = async |(round, at): (u32, usize)| {
        sleep(seconds(0.1) * round).await;
        let fix = Fix::new(cluster.now_ms(), Point { lat_e7: 1 + 99_999 * at as i32, lon_e7: 1 });
        let (mut batch, sent) = (FixBatch::default(), Instant::now());
        (0..30).for_each(|it| batch.push(format!("v{at}-{it}").as_bytes(), &fix).unwrap());
        (nodes[at].ingest("", batch).await.verdicts, sent.elapsed())
    };
    let requests = (0..ROUNDS).flat_map(|round| (0..nodes.len()).map(move |at| (round, at)));
    join_all(requests.map(send)).await
}

/// The calls for each request of a [`load`], beyond those of an idle cluster, and its answers.
async fn measure(cluster: &Cluster) -> (f64, Vec<(Vec<Verdict>, Duration)>) {
    let (began, before) = (Instant::now(), calls(cluster));
    let answers = load(cluster).await;
    let between = calls(cluster);
    sleep(began.elapsed()).await;
    let added = (between - before).saturating_sub(calls(cluster) - between);
    (added as f64 / answers.len() as f64, answers)
}

#[test]
fn a_large_clusters_gateways_call_one_hub_each_and_do_without_a_dead_one() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_crowded(seed, 3, 12).await;
        sleep(seconds(5.0)).await;
        load(&cluster).await;
        let (calls, answers) = measure(&cluster).await;
        assert!(calls < 2.0, "{calls} calls for each request");
        assert!(answers.iter().flat_map(|it| &it.0).all(|it| *it == Verdict::Saved));
        cluster.on(seed as usize).into_iter().for_each(|node| cluster.crash(node));
        for (verdicts, took) in load(&cluster).await {
            assert!(!verdicts.contains(&Verdict::Retry) && took < seconds(1.5), "{took:?}");
        }
    });
}

/// N445.
#[test]
fn gateways_leave_a_hub_that_answers_but_cannot_call_out() {
    run_all(0..2, async |seed| {
        let cluster = Cluster::found_crowded(seed, 3, 12).await;
        let status = cluster.until("whole", Cluster::is_whole).await;
        let free =
            status.nodes.iter().filter(|it| !status.replicas[0].wanted.contains(&it.address));
        let hub = &free.min_by_key(|it| (it.id.len(), &it.id)).unwrap().address;
        let hub = cluster.servers.iter().position(|it| it.address == *hub).unwrap();
        cluster.crash(hub);
        let _hub = cluster.start_without_egress(hub).await;
        sleep(seconds(5.0)).await;
        load(&cluster).await;
        let refused = load(&cluster).await.into_iter().filter(|it| it.0.contains(&Verdict::Retry));
        assert_eq!(refused.count(), 0);
    });
}

/// N26.
#[test]
fn shards_without_a_leader_refuse_at_once_and_cost_no_calls_until_they_are_back() {
    run_all(0..3, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        sleep(seconds(5.0)).await;
        [1, 2].into_iter().for_each(|node| cluster.crash(node));
        load(&cluster).await;
        let (calls, answers) = measure(&cluster).await;
        assert!(calls < 1.0, "{calls} calls for each request");
        for (verdicts, took) in answers {
            assert_eq!((verdicts, took < seconds(0.03)), (vec![Verdict::Retry; 30], true));
        }
        join_all([1, 2].map(|node| cluster.start(node))).await;
        cluster.heal().await;
        assert!(load(&cluster).await.iter().all(|it| !it.0.contains(&Verdict::Retry)));
    });
}
