//! Keeps a fix that is ahead of the clock from leaving its gateway.
//!
//! That is the one refusal that time undoes, and a call can be under way for any length of time. So
//! no call may carry such a fix: it could be saved after a later try has been refused for good.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use convoy_core::{Fix, FixBatch, Millis, Verdict};
use convoy_replica::Members;
use convoy_service::Charter;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::IngestNode;
use crate::clock::{Bounds, TOLERANCE_MS, real_span};
use crate::rpc::{Call, Fault, PATIENCE, Result};
use crate::topology::CONTROL;

/// The verdict of each row that was held back. It is empty if none was.
#[derive(Default)]
pub struct Withheld(Vec<Option<Verdict>>);

impl Withheld {
    /// Holds back as well those of the fixes with a time before an instant for which `judge` has a verdict.
    pub fn add_before(
        &mut self,
        fixes: &FixBatch,
        before_ms: Millis,
        judge: impl Fn(&Fix) -> Option<Verdict>,
    ) {
        if fixes.span_ms().is_none_or(|(first_ms, _)| first_ms >= before_ms) {
            return;
        }
        self.0.resize(fixes.len(), None);
        for ((_, fix), verdict) in fixes.iter().zip(&mut self.0) {
            if fix.time_ms < before_ms {
                *verdict = judge(&fix).or(*verdict);
            }
        }
    }

    /// The fixes that go on.
    pub fn rest<'a>(&self, fixes: &'a FixBatch) -> Cow<'a, FixBatch> {
        match self.0.is_empty() {
            true => Cow::Borrowed(fixes),
            false => Cow::Owned(fixes.select(&Vec::from_iter(self.0.iter().map(Option::is_none)))),
        }
    }

    /// The verdicts of all rows, given those of the rows that were sent.
    pub fn merge(self, sent: Vec<Verdict>) -> Vec<Verdict> {
        if self.0.is_empty() {
            return sent;
        }
        let mut sent = sent.into_iter();
        self.0
            .into_iter()
            .map(|own| own.or_else(|| sent.next()).unwrap_or(Verdict::Retry))
            .collect()
    }
}

/// Asks for the real time, on behalf of a node whose own copies have none.
#[derive(Serialize, Deserialize)]
pub struct AskBounds;

impl Call for AskBounds {
    type Reply = Bounds;

    async fn serve(self, node: &Arc<IngestNode>, _: Bytes) -> Result<Bounds> {
        own_bounds_ms(node).map(|(_, wall_ms)| wall_ms).ok_or(Fault::Elsewhere(None))
    }
}

/// The real time, and the voters whose clocks give it.
fn own_bounds_ms(node: &IngestNode) -> Option<(Arc<Members>, Bounds)> {
    node.replicas().iter().find_map(|(_, replica)| {
        let voters = replica.state().voters;
        node.wall_bounds_ms(&voters).map(|wall_ms| (voters, wall_ms))
    })
}

/// Reads the voters' clocks anew, and returns the latest of a majority that bear out `latest_ms`.
///
/// A machine that has slept takes its old readings for fresh, and may have no clock that shows the sleep.
async fn confirm_ms(node: &IngestNode, voters: &Members, latest_ms: Millis) -> Option<Millis> {
    let (began, majority) = (Instant::now(), voters.len() / 2 + 1);
    let read = async |id, address: &String| {
        let clock_ms =
            if id == node.id { node.wall_ms() } else { node.read_clock_ms(address).await? };
        let expected_ms = latest_ms + began.elapsed().as_millis() as Millis;
        (clock_ms <= expected_ms + TOLERANCE_MS).then_some(clock_ms)
    };
    let (mut readings, mut clocks_ms) = (FuturesUnordered::new(), Vec::new());
    for (id, address) in voters {
        readings.push(read(*id, address));
    }
    while clocks_ms.len() < majority {
        let left = PATIENCE.saturating_sub(began.elapsed());
        clocks_ms.extend(timeout(left, readings.next()).await.ok()??);
    }
    clocks_ms.into_iter().max()
}

fn limit_ms(charter: &Charter, wall_ms: Millis) -> Millis {
    charter.clock_ms(wall_ms) + charter.settings.ahead_ms_max
}

/// Holds back the fixes that may still be ahead.
pub async fn screen(node: &IngestNode, fixes: &FixBatch) -> Result<Withheld> {
    let charter = node.known_charter()?;
    // One of the two may be a wrong clock's.
    let clear_ms = limit_ms(&charter, node.wall_ms().min(node.guessed_wall_ms()) - TOLERANCE_MS);
    if fixes.span_ms().is_none_or(|(_, last_ms)| last_ms <= clear_ms) {
        return Ok(Withheld::default());
    }
    // Boxed, or every request would keep room for it.
    Box::pin(screen_doubtful(node, fixes, clear_ms)).await
}

/// Some of the fixes are later than `clear_ms`, up to which none can be ahead.
async fn screen_doubtful(
    node: &IngestNode,
    fixes: &FixBatch,
    clear_ms: Millis,
) -> Result<Withheld> {
    let charter = node.known_charter()?;
    let times_ms = || fixes.iter().map(|(_, fix)| fix.time_ms);
    let (voters, wall_ms) = match own_bounds_ms(node) {
        Some((voters, wall_ms)) => (voters, Some(wall_ms)),
        None => {
            let voters = Members::from_iter(node.view()?.topology.holders(CONTROL));
            (voters.into(), node.ask(CONTROL, &AskBounds).await.ok())
        }
    };
    let (mut passed_ms, mut refused_ms) = (clear_ms, Millis::MAX);
    if let Some((earliest_ms, latest_ms)) = wall_ms.map(Bounds::into_inner) {
        (passed_ms, refused_ms) = (limit_ms(&charter, earliest_ms), limit_ms(&charter, latest_ms));
        // Clocks that have gone back past a published close are no reason to refuse for good.
        let published = node.meters.published.load(Relaxed);
        if charter.clock_ms(latest_ms + TOLERANCE_MS) < charter.settings.close_of(published) {
            refused_ms = Millis::MAX;
        }
        if times_ms().any(|time_ms| time_ms > refused_ms) {
            let confirmed_ms = confirm_ms(node, &voters, latest_ms).await;
            refused_ms =
                confirmed_ms.map_or(Millis::MAX, |it| limit_ms(&charter, it.max(latest_ms)));
        }
        // A short doubt is waited out.
        let waitable_ms =
            passed_ms + 1..=refused_ms.min(limit_ms(&charter, earliest_ms + TOLERANCE_MS));
        if let Some(time_ms) = times_ms().filter(|time_ms| waitable_ms.contains(time_ms)).max() {
            sleep(real_span(time_ms - passed_ms, charter.clock_speed)).await;
            passed_ms = time_ms;
        }
    }
    if fixes.span_ms().is_none_or(|(_, last_ms)| last_ms <= passed_ms) {
        return Ok(Withheld::default());
    }
    let verdict = |time_ms| {
        let refusal = if time_ms > refused_ms { Verdict::Ahead } else { Verdict::Retry };
        (time_ms > passed_ms).then_some(refusal)
    };
    Ok(Withheld(times_ms().map(verdict).collect()))
}
