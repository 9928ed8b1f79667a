//! Pages of the alert feed, fetched from the logs that hold them.
//!
//! The control log says how far the feed goes. Each annex is then asked for its share of those
//! slices, and the shares are merged here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use convoy_core::{Slice, SliceEvents};
use convoy_replica::GroupId;
use convoy_service::wire::{Losses, WAY_ON};
use convoy_service::{FeedPage, ServiceError};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ReadNode;
use crate::Compute;
use crate::base::replicas::require_current;
use crate::control::alerts::{Keeper, Packed, Shelf, events_file, read_file};
use crate::control::annex::Partitioning;
use crate::rpc::{Call, Fault, PATIENCE, Result, Tagged};
use crate::topology::CONTROL;

/// A page ends with the slice that takes it past this.
const PAGE_BYTES: usize = 4 << 20;
/// How long one call waits for a slice. A copy that is cut off is given up after it.
const POLL: Duration = Duration::from_millis(250);
/// How long a copy may take to apply what is known to be committed.
const LAG_MAX: Duration = Duration::from_millis(50);
/// A call that has outlasted this is not made again.
const PATIENCE_MAX: Duration = Duration::from_secs(90);

/// Asks a log for its events in `(after, through]`, all of which are published.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadShare {
    pub group: GroupId,
    pub after: Slice,
    pub through: Slice,
}

#[derive(Serialize, Deserialize)]
pub struct Share {
    pub slices: Vec<Packed>,
    /// It may end sooner than was asked.
    pub through: Slice,
    losses: Losses,
}

impl ReadShare {
    async fn read(self, node: &ReadNode, keeper: &dyn Keeper) -> Result<Share> {
        let (stored, mut through) = match keeper.shelf(self.after)? {
            Shelf::Memory(volume) => (volume.slices, self.through),
            Shelf::Filed { after, through } => {
                let explain = |fault| match fault {
                    Fault::Service(ServiceError::Rejected(loss)) => {
                        ServiceError::Rejected(format!("{loss}{WAY_ON}{through}")).into()
                    }
                    other => other,
                };
                let read = read_file(&node.histories, self.group, &events_file(after)).await;
                (read.map_err(explain)?, through.min(self.through))
            }
        };
        let bytes_max = PAGE_BYTES / node.view()?.topology.partition_logs.len().max(1);
        let (wanted, mut slices, mut bytes) = (self.after + 1..=through, Vec::new(), 0);
        for packed in stored.into_iter().filter(|packed| wanted.contains(&packed.slice)) {
            if bytes > bytes_max {
                through = packed.slice - 1;
                break;
            }
            bytes += packed.chunks.len();
            slices.push(packed);
        }
        Ok(Share { slices, through, losses: keeper.losses() })
    }
}

impl Call for ReadShare {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = Share;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<Share> {
        let (replica, keeper) = node.control.keeper(self.group)?;
        let mut published = keeper.published();
        let has_them = published.wait_for(|&published| published >= self.through);
        if !timeout(LAG_MAX, has_them).await.is_ok_and(|found| found.is_ok()) {
            return Err(Fault::Elsewhere(replica.state().leader));
        }
        self.read(node, &*keeper).await
    }
}

/// Asks the control log for its part of a page.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ReadFeed {
    Oldest,
    After(Slice),
    /// No slices, only the number of the latest.
    Latest,
}

#[derive(Serialize, Deserialize)]
pub struct PackedPage {
    after: Slice,
    share: Share,
    published: Slice,
    /// The reader may not have heard of the latest.
    annexes: Partitioning,
}

impl Call for ReadFeed {
    const LANE: convoy_net::Lane = convoy_net::Lane::Slice;
    type Reply = PackedPage;

    async fn serve(self, node: &Arc<ReadNode>, _: Bytes) -> Result<PackedPage> {
        let (control, first) = (node.control.copy()?, node.known_charter()?.first_slice);
        require_current(&control.replica)?;
        if node.follows_from_afar(&control.replica) {
            return Err(crate::rpc::Fault::Elsewhere(control.replica.state().leader));
        }
        let awaited = if let Self::After(after) = self { after.max(first - 2) } else { first - 2 };
        let mut news = control.machine.published();
        timeout(POLL, news.wait_for(|&published| published > awaited)).await.ok();
        let (after, published) = {
            let alerts = &control.machine.state.lock().alerts;
            // A copy with a slow disk hears of a slice from the coordinator before it has it.
            let outrun = node.meters.published.load(Relaxed) > alerts.published;
            if alerts.published < first - 1 || (outrun && alerts.published <= awaited) {
                return Err(Fault::Elsewhere(None));
            }
            let after = match self {
                Self::Oldest => alerts.whole_from() - 1,
                Self::After(after) => after.max(first - 1),
                Self::Latest => alerts.published,
            };
            (after, alerts.published)
        };
        let share = if after < published {
            let wanted = ReadShare { group: CONTROL, after, through: published };
            wanted.read(node, &*control.machine).await?
        } else {
            Share { slices: Vec::new(), through: after, losses: control.machine.losses() }
        };
        let annexes = Partitioning::of(&node.view()?.topology);
        Ok(PackedPage { after, share, published, annexes })
    }
}

impl ReadNode {
    /// Reads a log's state: from this node's own copy if it can. A copy that is only waiting for an
    /// election is often ready before a call to the old leader has failed.
    pub(crate) async fn ask_nearest<C: Tagged<Server = Self> + Copy>(
        self: &Arc<Self>,
        group: GroupId,
        call: C,
    ) -> Result<C::Reply> {
        let here = async || match call.serve(self, Bytes::new()).await {
            Err(Fault::Elsewhere(_)) => None,
            answer => Some(answer),
        };
        if let Some(answer) = here().await {
            return answer;
        }
        let here_later = async {
            loop {
                self.replica(group)?.changed().await;
                if let Some(answer) = here().await {
                    return Some(answer);
                }
            }
        };
        tokio::select! {
            biased;
            answer = self.ask_however_long(group, &call) => answer,
            Some(answer) = here_later => answer,
        }
    }

    /// Nobody knows an answer's size beforehand. So each copy that takes the call and runs out of
    /// time leaves twice as much to the next.
    async fn ask_however_long<C: Tagged>(&self, group: GroupId, call: &C) -> Result<C::Reply> {
        let mut patience = PATIENCE;
        loop {
            match self.call_group(group, call, Bytes::new(), patience).await {
                Err(Fault::Slow(_)) if patience < PATIENCE_MAX => patience *= 2,
                answer => return answer,
            }
        }
    }
}

async fn unpack(threads: &Compute, slices: Vec<Packed>) -> Vec<SliceEvents> {
    if slices.is_empty() {
        return Vec::new();
    }
    threads.run(move || slices.iter().map(Packed::unpack).collect()).await
}

pub async fn fetch(node: &Arc<ReadNode>, call: ReadFeed) -> Result<FeedPage> {
    let PackedPage { after, share, published, annexes } = node.ask_nearest(CONTROL, call).await?;
    let Share { slices: own, through, mut losses } = share;
    if through == after {
        return Ok(FeedPage { slices: Vec::new(), through, published, losses });
    }
    tracing::debug!(through, "fetching");
    let is_live = after + 1 == published;
    let threads = if is_live { &node.env.compute.for_last_alerts() } else { &node.env.background };
    let shares = annexes.logs_at(through).into_iter().map(async |group| {
        let share = node.ask_nearest(group, ReadShare { group, after, through }).await?;
        tracing::debug!(through, group, "fetched a share");
        Result::Ok((unpack(threads, share.slices).await, share.through, share.losses.slices))
    });
    let (own, shares) = tokio::join!(biased; unpack(threads, own), try_join_all(shares));
    let (shares, ends, lost): (Vec<_>, Vec<_>, Vec<_>) = shares?.into_iter().collect();
    for (annex, runs) in lost.into_iter().enumerate() {
        // An emptied annex does not know when it was added, and no page before that asks it.
        let first = annexes.first_slice_of(annex);
        losses.slices.extend(runs.into_iter().map(|it| first.max(*it.start())..=*it.end()));
    }
    let through = ends.into_iter().fold(through, Slice::min);
    let slices = if shares.is_empty() {
        own
    } else {
        threads.run(move || merge(shares.into_iter().flatten().chain(own), through)).await
    };
    tracing::debug!(through, "merged");
    Ok(FeedPage { slices: slices.into_iter().map(Arc::new).collect(), through, published, losses })
}

fn merge(shares: impl Iterator<Item = SliceEvents>, through: Slice) -> Vec<SliceEvents> {
    let mut slices = BTreeMap::<_, Vec<_>>::new();
    for share in shares.filter(|share| share.slice <= through) {
        slices.entry(share.slice).or_default().push(share.events);
    }
    slices.into_iter().map(|(slice, parts)| SliceEvents::merge(slice, parts)).collect()
}
