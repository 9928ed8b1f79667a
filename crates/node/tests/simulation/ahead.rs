//! Fixes near the limit of how far ahead they may be. A refusal for good must be true, and stay true.

use convoy_core::time::TIME_END_MS;
use convoy_core::{Fix, FixBatch, Millis, Point, Verdict};
use convoy_service::Service;
use futures::TryStreamExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

/// Fixes for every shard, this far beyond the limit as it stands now.
fn beyond_limit(cluster: &Cluster, by_ms: Millis) -> FixBatch {
    let time_ms = cluster.now_ms() + cluster.charter().settings.ahead_ms_max + by_ms;
    let (mut batch, fix) = (FixBatch::default(), Fix::new(time_ms, Point { lat_e7: 1, lon_e7: 1 }));
    (0..32).for_each(|number| batch.push(format!("v{number}").as_bytes(), &fix).unwrap());
    batch
}

/// A cluster in which every node has had time to get its share of the leads.
async fn settled(seed: u64) -> std::sync::Arc<Cluster> {
    let cluster = Cluster::found(seed, 3).await;
    sleep(seconds(15.0)).await;
    cluster
}

#[test]
fn late_readings_of_the_other_clocks_refuse_no_good_fix() {
    run_all(0..6, async |seed| {
        let (cluster, deaf) = (settled(seed).await, seed as usize % 3);
        for other in &cluster.servers {
            cluster.net.cut(&other.address, &cluster.servers[deaf].address);
        }
        sleep(seconds(0.17)).await;
        cluster.net.heal();
        let mut requests = JoinSet::new();
        for _ in 0..40 {
            let (node, batch) = (cluster.node(deaf).unwrap(), beyond_limit(&cluster, 0));
            requests.spawn(async move { node.ingest("", batch).await.verdicts });
            sleep(seconds(0.005)).await;
        }
        let verdicts = requests.join_all().await.concat();
        assert!(verdicts.contains(&Verdict::Saved) && !verdicts.contains(&Verdict::Ahead));

        sleep(seconds(1.0)).await;
        let refused = cluster.node(deaf).unwrap().ingest("", beyond_limit(&cluster, 500)).await;
        assert_eq!(refused.verdicts, [Verdict::Ahead; 32]);
    });
}

/// The first sending waits in a cut link, and arrives when its fixes are no longer ahead.
#[test]
fn a_fix_is_not_refused_for_good_while_an_earlier_sending_may_arrive() {
    let saved_later = run_all(0..6, async |seed| {
        let (cluster, from) = (settled(seed).await, seed as usize % 3);
        let (node, to) = (cluster.node(from).unwrap(), (from + 1 + seed as usize / 3) % 3);
        // This teaches the gateway who leads.
        node.ingest("", beyond_limit(&cluster, 1_000_000)).await;
        cluster.net.cut(&cluster.servers[from].address, &cluster.servers[to].address);
        let batch = beyond_limit(&cluster, 5_000);
        let verdicts = node.ingest("", batch.clone()).await.verdicts;
        sleep(seconds(1.0)).await;
        cluster.net.heal();
        sleep(seconds(3.0)).await;

        let export: Vec<_> =
            node.export(0, TIME_END_MS).await.unwrap().try_collect().await.unwrap();
        let saved: Vec<_> = export.iter().flat_map(|rows| rows.iter()).map(|row| row.0).collect();
        let answers =
            batch.iter().zip(verdicts).filter(|((vehicle, _), _)| saved.contains(vehicle));
        answers.map(|(_, verdict)| verdict).collect::<Vec<_>>()
    });
    let verdicts = saved_later.concat();
    assert!(verdicts.contains(&Verdict::Retry), "no sending arrived late");
    assert!(!verdicts.contains(&Verdict::Ahead), "a fix that was refused for good is saved");
}
