//! The latest position of each vehicle, for the live map and the search by ID.
//!
//! A shard answers from a snapshot that is at most a few seconds old, so any number of readers cost
//! its state one pass. That is made in short steps, between which fixes are applied.

use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Millis, RangeSet, Vehicle};
use convoy_service::{Partial, Sighting};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::ReadNode;
use super::absence::unless_absent;
use crate::base::replicas::require_current;
use crate::clock::real_span;
use crate::rpc::{Result, Tagged, unavailable};
use crate::shard::owners::Guess;
use crate::shard::{ShardCopy, Snapshot};

/// A snapshot is kept for this much of the cluster's time, or for a second if that is longer.
const AGE_MS: Millis = 5_000;
/// Under a millisecond of work.
const STEP_SLOTS: usize = 4_096;
/// It outlasts an election. A map may ask twice, and is due within 2 s.
const ABSENCE: Duration = Duration::from_millis(700);
/// How long a range that is on its way between two shards is waited for.
const HANDOVER: Duration = Duration::from_secs(2);

/// What one shard has seen, and among which vehicles.
#[derive(Serialize, Deserialize)]
pub struct Seen {
    sighting: Sighting,
    ranges: RangeSet,
}

/// Answers a question from a shard's snapshot.
pub async fn consult(
    node: &ReadNode,
    shard: usize,
    question: impl FnOnce(&Snapshot) -> Sighting + Send + 'static,
) -> Result<Seen> {
    let copy = node.shards.copy(shard)?;
    require_current(&copy.replica)?;
    let snapshot = recent(node, &copy).await;
    let answer = move || Seen { sighting: question(&snapshot), ranges: snapshot.ranges.clone() };
    Ok(node.env.background.run(answer).await)
}

async fn recent(node: &ReadNode, copy: &ShardCopy) -> Arc<Snapshot> {
    let usual_age = real_span(AGE_MS, copy.machine.charter.clock_speed).max(Duration::from_secs(1));
    let age_max = if node.close_is_near() { usual_age * 3 / 2 } else { usual_age };
    let mut kept = copy.snapshot.lock().await;
    if let Some(snapshot) = kept.as_ref().filter(|it| it.taken.elapsed() < age_max)
        && copy.machine.glance(|state| *state.shard.ranges() == snapshot.ranges).await
    {
        return snapshot.clone();
    }
    loop {
        if let Some(snapshot) = take(copy).await {
            return kept.insert(Arc::new(snapshot)).clone();
        }
    }
}

/// None if a range has come or gone meanwhile, which numbers the slots anew.
async fn take(copy: &ShardCopy) -> Option<Snapshot> {
    let (slots, ranges) =
        copy.machine.glance(|state| (state.shard.slots(), state.shard.ranges().clone())).await;
    let mut found = (Vec::with_capacity(slots), Vec::with_capacity(slots));
    for first in (0..slots).step_by(STEP_SLOTS) {
        let step = copy.machine.glance(|state| {
            found.extend(state.shard.latest(first..first + STEP_SLOTS).map(|(vehicle, fix)| {
                (fix.point, (Vehicle::from_utf8_lossy(vehicle), fix.time_ms))
            }));
            *state.shard.ranges() == ranges
        });
        if !step.await {
            return None;
        }
        tokio::task::yield_now().await;
    }
    let (points, vehicles) = found;
    Some(Snapshot { taken: Instant::now(), ranges, points, vehicles })
}

/// The sightings of the shards that are there, in which no vehicle counts twice. `call_for` is
/// given a shard, and how many there are.
pub async fn gather<C: Tagged<Reply = Seen>>(
    node: &ReadNode,
    call_for: impl Fn(usize, usize) -> C,
) -> Result<Partial<Vec<Sighting>>> {
    node.known_charter()?;
    let mut guess = Guess::first(node, HANDOVER)?;
    loop {
        let maps = guess.maps.clone();
        let ask = async |shard| {
            let (log, call) = (node.log_of(shard)?, call_for(shard, maps.holding()));
            unless_absent(node, shard, ABSENCE, node.ask(log, &call)).await
        };
        let replies = try_join_all((0..maps.holding()).map(ask)).await?;
        let held = || replies.iter().flatten().flat_map(|it| it.ranges.ranges()).copied();
        let covered = RangeSet::from_iter(held());
        let is_doubled = held().map(|it| it.width()).sum::<u128>() > covered.width();
        let excused = [&maps.current, maps.latest()].into_iter().flat_map(|map| map.ranges());
        let excused = excused.filter(|(_, shard)| replies[*shard].is_none()).map(|it| it.0);
        let has_gap = !RangeSet::from_iter(held().chain(excused)).is_everything();
        if (is_doubled || has_gap) && guess.revise(node).await.is_ok() {
            continue;
        }
        if is_doubled {
            return Err(unavailable("vehicles are moving between shards"));
        }
        if covered.width() == 0 {
            return Err(unavailable("no shard has a leader"));
        }
        let found = replies.into_iter().flatten().map(|it| it.sighting).collect();
        return Ok(Partial { found, missing_share: 1.0 - covered.share() });
    }
}
