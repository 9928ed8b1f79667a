//! Whether a bridge should be in its groups, or leave the work to others.
//!
//! One that no node answers leaves. A node that is not ready may still save some positions, though, and
//! so may be the best there is. Its bridge leaves only while it stores nothing and another one commits.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use convoy_client::{Client, Method, Sender};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::SESSION_TIMEOUT;
use super::member::{Committed, JOIN_TIME_MAX, Layout, Member};
use crate::RECONNECT_PAUSE;

const ANSWER_TIME_MAX: Duration = SESSION_TIMEOUT.checked_div(2).unwrap();

/// A bridge has as long as a group gives a silent member.
pub async fn judge(
    (cluster, sender): (&Client, Option<&Sender>),
    (reader, topics): (&Member, &[String]),
    fit: &watch::Sender<bool>,
) -> Result<Infallible> {
    let cluster = cluster.clone().with_patience(Duration::ZERO);
    let answers = async |path| {
        let answer = cluster.request_bytes(Method::GET, path, |it| it.timeout(ANSWER_TIME_MAX));
        !answer.await.is_err_and(|it| it.is_retryable())
    };
    let (mut heard_at, mut served_at) = (Instant::now(), Instant::now());
    let (mut stored, mut others) = (0, Others::default());
    loop {
        let (is_heard, is_ready) = tokio::join!(answers("/healthz"), answers("/readyz"));
        let before = stored;
        stored = sender.map(Sender::tally).map_or(0, |it| it.saved + it.kept);
        if is_heard {
            heard_at = Instant::now();
        }
        if is_ready || stored > before || topics.is_empty() {
            (served_at, others) = (Instant::now(), Others::default());
        } else if served_at.elapsed() >= SESSION_TIMEOUT {
            timeout(ANSWER_TIME_MAX, others.look(reader, topics)).await.ok();
        }
        let is_reached = is_heard || heard_at.elapsed() < SESSION_TIMEOUT;
        fit.send_replace(is_reached && !others.are_working());
        sleep(RECONNECT_PAUSE).await;
    }
}

/// The commits of the group's other members.
#[derive(Default)]
struct Others {
    committed: Option<Committed>,
    moved_at: Option<Instant>,
}

impl Others {
    async fn look(&mut self, reader: &Member, topics: &[String]) -> krafka::Result<()> {
        let layout = Layout::ask(&reader.consumer(), topics).await?;
        let committed = reader.committed(&layout.partitions()).await?;
        let own = reader.consumer().assignment().await;
        let has_moved = |before: &Committed| {
            committed.iter().any(|(key @ (topic, number), offset)| {
                before.get(key) != Some(offset)
                    && !own.get(topic).is_some_and(|it| it.contains(number))
            })
        };
        if self.committed.as_ref().is_some_and(has_moved) {
            self.moved_at = Some(Instant::now());
        }
        self.committed = Some(committed);
        Ok(())
    }

    /// A rebalance may stop their commits for a while.
    fn are_working(&self) -> bool {
        self.moved_at.is_some_and(|at| at.elapsed() < JOIN_TIME_MAX)
    }
}
