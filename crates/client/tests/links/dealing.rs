//! Rows go to the leaders of their shards, as long as that delays none.

use convoy_client::{SendOptions, Sender};

use crate::all;
use crate::model::{ROW_BYTES, Seen, Story, World};

const VEHICLES: u32 = 20_000;

async fn run(story: Story, seconds: u32) -> Seen {
    World::run(story, VEHICLES, 5, seconds).await
}

fn share_passed_on(seen: &Seen) -> f64 {
    seen.rows_passed_on as f64 / seen.rows_carried as f64
}

#[tokio::test(start_paused = true)]
async fn rows_go_once_to_their_leaders_also_through_a_balancer_and_for_a_tenant() {
    let stories = [
        Story::default(),
        Story { balancer: Some(|dial| dial % 3), ..Story::default() },
        Story { prefix: "acme::", ..Story::default() },
        Story { leader: |shard, at_s| (shard + usize::from(at_s > 5.1)) % 3, ..Story::default() },
    ];
    for (number, story) in stories.into_iter().enumerate() {
        let seen = run(story, 20).await;
        assert_eq!(seen.rows_carried, seen.stored.len(), "story {number}");
        assert!(share_passed_on(&seen) < 0.03, "{} in story {number}", share_passed_on(&seen));
        assert!(seen.wait_s_max(2.0, all) < 0.1, "story {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn most_of_a_backlog_is_dealt_too_unless_any_node_is_asked_for() {
    for (any_node, shares) in [(false, 0.0..0.3), (true, 0.6..0.7)] {
        let world = World::new(Story { bytes_per_s: 2e6, ..Story::default() });
        let sender = Sender::new(world.clone(), SendOptions { any_node, ..Default::default() });
        world.until_s(1.0).await;
        for age_s in [0.0, 10.0, 20.0] {
            sender.send(world.rows(0..100_000, age_s)).await.unwrap();
        }
        sender.finish().await.unwrap();
        let share = share_passed_on(&world.seen.lock());
        assert!(shares.contains(&share), "{share}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_take_its_rows_delays_them_little() {
    let stories = [
        Story { narrowed: |node, _| (node == 0).then_some(500.0 * ROW_BYTES), ..Story::default() },
        Story { paused: |node, at_s| node == 0 && at_s > 5.0, ..Story::default() },
        Story { turns_away: |node, _| node == 0, ..Story::default() },
        Story { balancer: Some(|dial| dial % 2), ..Story::default() },
    ];
    for (number, story) in stories.into_iter().enumerate() {
        let wait_s = run(story, 20).await.wait_s_max(2.0, all);
        assert!(wait_s < 1.5, "{wait_s} s in story {number}");
    }
}
