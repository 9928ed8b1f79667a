//! Contacts of vehicles whose fixes lie on several shards.

use convoy_core::nearby::{Centre, Nearby};
use convoy_core::{Fix, FixBatch, Point, Verdict};
use convoy_net::Lane;
use convoy_service::{ClusterStatus, Order, Service};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::runner::run_all;
use crate::seconds;

/// Each van passes a place three times, and never has a fix near it: between a late fix and a timely
/// one, across a move of its range, and between a timely fix and a late one.
#[test]
fn a_contact_is_whole_across_a_move_and_between_late_and_timely_fixes() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, place) = (&cluster.nodes()[0], Point::from_degrees(1.0, 1.0));
        let offer = async |time_ms, east_m, verdict| {
            let (mut batch, fix) =
                (FixBatch::default(), Fix::new(time_ms, place.moved_m([east_m, 0.0])));
            (0..18).for_each(|it| batch.push(format!("van-{it}").as_bytes(), &fix).unwrap());
            assert_eq!(node.ingest("", batch).await.verdicts, [verdict; 18]);
        };
        let before_ms = cluster.now_ms();
        offer(before_ms, 100.0, Verdict::Saved).await;
        node.order(Order::Shards { count: Some(11) }).await.unwrap();
        let has_moved = |it: &ClusterStatus| it.active_shards == 11 && it.shards_goal.is_none();
        cluster.until("the ranges have moved", has_moved).await;
        let after_ms = cluster.now_ms();
        offer(after_ms, -100.0, Verdict::Saved).await;
        sleep(seconds(100.0)).await;
        let times_ms = before_ms - 20_000..after_ms + 20_000;
        offer(times_ms.start, -100.0, Verdict::Kept).await;
        offer(times_ms.end, 100.0, Verdict::Kept).await;

        let (centre, owed_ms) = (Centre::Place(place), (times_ms.end - times_ms.start) / 2);
        let question = Nearby { centre, radius_m: 50.0, times_ms, gap_ms_max: 600_000 };
        let found = node.nearby(question).await.unwrap().found;
        assert_eq!(found.len(), 18);
        assert!(found.values().all(|it| (it.together_ms - owed_ms).abs() <= 3_000), "{found:?}");
    });
}

#[test]
fn a_long_track_is_on_its_way_to_few_shards_at_a_time() {
    run_all(0..1, async |seed| {
        let cluster = Cluster::found(seed, 3).await;
        let (node, now_ms) = (&cluster.nodes()[0], cluster.now_ms());
        let times_ms = now_ms - 86_400_000..now_ms;
        let track =
            times_ms.clone().step_by(600).map(|ms| Fix::new(ms, Point::from_degrees(1.0, 1.0)));
        let centre = Centre::Vehicle("truck".into(), track.collect());
        let sent = || cluster.net.bytes_sent(Lane::Bulk);
        let before = sent();
        let (found, at_first) = tokio::join!(
            node.nearby(Nearby { centre, radius_m: 50.0, times_ms, gap_ms_max: 65_000 }),
            async {
                sleep(seconds(0.002)).await;
                sent() - before
            }
        );
        assert!(found.unwrap().found.is_empty());
        let in_all = sent() - before;
        assert!(in_all > 4_000_000 && 3 * at_first < 2 * in_all, "{at_first} of {in_all} bytes");
    });
}
