//! Whether a bridge should be in its groups, or leave the work to others.
//!
//! One that no node answers leaves. A node that is not ready may still save some positions, though, and
//! so may be the best there is. Its bridge leaves only if it has work and gets none done. It cannot see
//! whether another would do better, so it returns after a pause.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use convoy_client::{Client, Method, Sender};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::SESSION_TIMEOUT;
use crate::RECONNECT_PAUSE;

const ANSWER_TIME_MAX: Duration = SESSION_TIMEOUT.checked_div(2).unwrap();
/// If no other bridge takes over, a position that waits this long is still in time for its slice.
const PAUSE: Duration = Duration::from_secs(30);

/// A bridge has as long as a group gives a silent member.
pub async fn judge(
    (cluster, sender): (&Client, Option<&Sender>),
    writes_alerts: bool,
    fit: &watch::Sender<bool>,
) -> Result<Infallible> {
    let cluster = cluster.clone().with_patience(Duration::ZERO);
    let answers = async |path| {
        let answer = cluster.request_bytes(Method::GET, path, |it| it.timeout(ANSWER_TIME_MAX));
        !answer.await.is_err_and(|it| it.is_retryable())
    };
    let (mut heard_at, mut served_at, mut stored) = (Instant::now(), Instant::now(), 0);
    loop {
        let (is_heard, is_ready) = tokio::join!(answers("/healthz"), answers("/readyz"));
        let tally = sender.map(Sender::tally).unwrap_or_default();
        let has_stored = tally.saved + tally.kept > stored;
        stored = tally.saved + tally.kept;
        if is_heard {
            heard_at = Instant::now();
        }
        let has_left = served_at.elapsed() >= SESSION_TIMEOUT;
        let is_excused = match has_left {
            _ if is_ready || has_stored => true,
            // It has no work then, which says nothing of its nodes.
            true => served_at.elapsed() >= SESSION_TIMEOUT + PAUSE,
            false => {
                tally.waiting == 0 && (!writes_alerts || answers("/v1/alerts?after=now").await)
            }
        };
        if is_excused {
            served_at = Instant::now();
        }
        fit.send_replace(heard_at.min(served_at).elapsed() < SESSION_TIMEOUT);
        sleep(RECONNECT_PAUSE).await;
    }
}
