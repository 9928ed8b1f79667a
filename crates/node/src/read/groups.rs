//! The groups of a slice: a stored roster, carried forward by the feed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Millis, Roster, Slice};
use convoy_replica::GroupId;
use convoy_service::wire::Losses;
use convoy_service::{ROSTER_AGE_MS_MAX, ServiceError};
use futures::future::{OptionFuture, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

use super::ReadNode;
use super::feed;
use super::pages::ReadShare;
use super::published::ReadPublished;
use crate::base::replicas::require_current;
use crate::codec::decode;
use crate::control::alerts::read_file;
use crate::control::alerts::{Shelf, carry, roster_file};
use crate::control::annex::Partitioning;
use crate::rpc::{Call, Fault, Result};
use crate::topology::CONTROL;

const ROSTERS_KEPT: usize = 3;
/// A kept roster further back than this is slower to carry forward than a stored one.
const CARRY_SLICES_MAX: Slice = 18;
/// A large fleet's roster takes hundreds of megabytes. So one is kept only if another was asked for within
/// this time, and none is once nobody has asked for so long. Triage asks once, when it begins.
const WANTED_FOR: Duration = Duration::from_secs(180);
/// A fold that takes longer may be waiting for the object store.
const TURN_WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Kept {
    slice: Slice,
    roster: Arc<Roster>,
    made_ms: Millis,
    /// Those that were known before it was made. A later one may be of its groups.
    losses: Losses,
}

#[derive(Default)]
pub struct RosterCache {
    /// The rosters last asked for, so that paging through one costs one fold.
    kept: Mutex<Vec<Kept>>,
    asked: Mutex<Option<Instant>>,
    /// Those who ask for the same slice share a fold.
    folding: Mutex<BTreeMap<Slice, Weak<OnceCell<Kept>>>>,
    /// Folds of old slices take turns, to spare memory.
    turn: tokio::sync::Mutex<()>,
}

/// Asks a log for its last stored roster at or before a slice.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadRoster {
    group: GroupId,
    slice: Slice,
}

impl Call for ReadRoster {
    const LANE: convoy_net::Lane = convoy_net::Lane::Bulk;
    type Reply = (Slice, Bytes);

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Self::Reply> {
        let (replica, keeper) = node.control.keeper(self.group)?;
        require_current(&replica)?;
        if *keeper.published().borrow() < node.known_charter()?.first_slice - 1 {
            // This copy has yet to apply the founding, and has no roster.
            return Err(Fault::Elsewhere(None));
        }
        match keeper.shelf(self.slice)? {
            Shelf::Memory(volume) => {
                let read = move || (volume.after, Bytes::clone(&volume.roster));
                Ok(node.env.background.run(read).await)
            }
            Shelf::Filed { after, .. } => {
                Ok((after, read_file(&node.histories, self.group, &roster_file(after)).await?))
            }
        }
    }
}

/// Asks the control log which annexes have groups of a published slice.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ListAnnexes(Slice);

impl Call for ListAnnexes {
    type Reply = Vec<GroupId>;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Vec<GroupId>> {
        let control = node.control.copy()?;
        if *control.machine.published.borrow() < self.0 {
            return Err(Fault::Elsewhere(control.replica.state().leader));
        }
        Ok(Partitioning::of(&node.view()?.topology).logs_at(self.0))
    }
}

/// One log's share of a slice's groups. Each log stores its rosters at slices of its own.
async fn rebuild_share(node: &Arc<ReadNode>, group: GroupId, slice: Slice) -> Result<Roster> {
    let (mut after, stored) = node.ask_nearest(group, ReadRoster { group, slice }).await?;
    let mut roster: Roster = node.env.background.run(move || decode(&stored)).await;
    while after < slice {
        let share = node.ask_nearest(group, ReadShare { group, after, through: slice }).await?;
        after = share.through;
        roster = node.env.background.run(move || carry(roster, &share.slices)).await;
    }
    Ok(roster)
}

async fn rebuild(node: &Arc<ReadNode>, slice: Slice) -> Result<Roster> {
    let logs = node.ask_nearest(CONTROL, ListAnnexes(slice)).await?.into_iter().chain([CONTROL]);
    let shares = try_join_all(logs.map(|group| rebuild_share(node, group, slice))).await?;
    let join = move || shares.into_iter().flat_map(|share| share.groups).collect();
    Ok(Roster { groups: node.env.background.run(join).await })
}

pub async fn at(node: &ReadNode, slice: Option<Slice>) -> Result<(Slice, Arc<Roster>)> {
    let head = feed::page(node, Some(Slice::MAX), Duration::ZERO).await?;
    let (mut latest, losses) = (head.published, head.losses);
    let slice = slice.unwrap_or(latest);
    if slice > latest {
        // The reader may have seen it on another node.
        latest = node.ask(CONTROL, &ReadPublished).await?;
    }
    if slice > latest {
        return Err(
            ServiceError::NotFound(format!("the latest slice published is {latest}")).into()
        );
    }
    let cache = &node.rosters;
    let shared = {
        let mut folding = cache.folding.lock();
        folding.retain(|_, fold| fold.strong_count() > 0);
        let shared = folding.get(&slice).and_then(Weak::upgrade).unwrap_or_default();
        folding.insert(slice, Arc::downgrade(&shared));
        shared
    };
    let is_old = slice < latest - CARRY_SLICES_MAX;
    let found = shared.get_or_try_init(|| fold(node, slice, is_old, losses)).await?;
    keep(node, found);
    Ok((slice, found.roster.clone()))
}

fn keep(node: &ReadNode, found: &Kept) {
    let cache = &node.rosters;
    if cache.asked.lock().replace(Instant::now()).is_none() {
        return node.spawn(forget_when_unwanted(node.shared()));
    }
    let mut kept = cache.kept.lock();
    kept.retain(|it| it.slice != found.slice);
    kept.insert(0, found.clone());
    kept.truncate(ROSTERS_KEPT);
}

async fn forget_when_unwanted(node: Arc<ReadNode>) {
    while node.rosters.asked.lock().take_if(|at| at.elapsed() >= WANTED_FOR).is_none() {
        sleep(WANTED_FOR / 4).await;
    }
    let kept = std::mem::take(&mut *node.rosters.kept.lock());
    node.env.background.run(move || drop(kept)).await;
}

async fn fold(node: &ReadNode, slice: Slice, is_old: bool, losses: Losses) -> Result<Kept> {
    let (made_ms, reach) = (node.readers_ms(), slice.saturating_sub(CARRY_SLICES_MAX)..slice);
    let near = {
        let mut kept = node.rosters.kept.lock();
        kept.retain(|it| it.losses == losses);
        let is_fresh = |it: &&Kept| (made_ms - it.made_ms).abs() < ROSTER_AGE_MS_MAX;
        if let Some(same) = kept.iter().filter(is_fresh).find(|it| it.slice == slice) {
            return Ok(same.clone());
        }
        kept.iter().filter(|it| reach.contains(&it.slice)).max_by_key(|it| it.slice).cloned()
    };
    let turn = is_old.then(|| timeout(TURN_WAIT_MAX, node.rosters.turn.lock()));
    let _turn = OptionFuture::from(turn).await;
    let carried = near.map(|near| carry_forward(node, near.slice, near.roster, slice));
    let roster = match OptionFuture::from(carried).await {
        // The slices between may have expired, or their file be lost.
        None | Some(Err(Fault::Service(ServiceError::NotFound(_) | ServiceError::Rejected(_)))) => {
            Arc::new(rebuild(&node.shared(), slice).await?)
        }
        Some(outcome) => outcome?,
    };
    Ok(Kept { slice, roster, made_ms, losses })
}

async fn carry_forward(
    node: &ReadNode,
    mut reached: Slice,
    mut roster: Arc<Roster>,
    slice: Slice,
) -> Result<Arc<Roster>> {
    while reached < slice {
        let page = feed::page(node, Some(reached), Duration::from_secs(1)).await?;
        if page.losses.restart_by(slice) > Some(reached) {
            return Err(ServiceError::NotFound("some groups' ends may be lost".into()).into());
        }
        reached = page.through;
        let step = move || {
            for events in page.slices.iter().filter(|events| events.slice <= slice) {
                Arc::make_mut(&mut roster).apply(&events.events);
            }
            roster
        };
        roster = node.env.background.run(step).await;
    }
    Ok(roster)
}
