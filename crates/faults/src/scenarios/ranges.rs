//! Shards that split and merge under load, while nodes fail.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use tokio::time::sleep;

use crate::http::{Status, eventually};
use crate::lab::fault::{Fault, Role};
use crate::lab::{Lab, PATIENCE};

/// A handover comes within two slices of the order, and so does each fault.
pub async fn split_and_merge(lab: &mut Lab) -> Result<()> {
    use Fault::{Cut, Kill, Pause, PowerLoss};
    let rounds = [(19, Kill), (5, PowerLoss), (24, Pause), (2, Cut), (12, Kill)];
    for ((count, fault), role) in rounds.into_iter().zip(Role::ALL.into_iter().cycle()) {
        let node = lab.holder(role).await?;
        lab.admin(node, &["shards", &count.to_string()]).await?;
        sleep(Duration::from_millis(lab.dice.random_range(300..2_000))).await;
        lab.suffer(fault, node, Duration::from_secs(2)).await?;
        eventually(PATIENCE, || async {
            let Status { active_shards, shards_goal, .. } = lab.recorder.nodes.status().await?;
            ensure!(active_shards == count && shards_goal.is_none(), "{active_shards} shards");
            Ok(())
        })
        .await?;
    }
    Ok(())
}
