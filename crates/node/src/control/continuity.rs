//! Keeps the feed and the shards agreed on the groups, whatever a log has lost.
//!
//! Events are differences from the shards' state, and a roster is their sum. The two part if a log goes on
//! from an empty or stale copy. So each shard and annex is told which slice it must have, and refuses to go
//! on without it; and the events of a slice that is run again are compared with the stored ones.
//!
//! If either check fails, the groups *restart*. Every log ends all the groups of its roster, and the shards
//! forget theirs. One slice later, those that are still together start under new IDs.
//! Route and pace [episodes](super::episodes) go on, as the feed has them.

use std::sync::Arc;

use bytes::Bytes;
use convoy_core::{Event, GroupChange, Slice};
use convoy_detect::chain::Published;
use convoy_replica::GroupId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ControlNode;
use super::alerts::{Packed, Shelf, events_file, read_file};
use crate::rpc::{Call, Fault, Result};
use crate::shard::continuity::Terms;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Continuity {
    /// The latest slice that an attempt has published. Any later ones were empty.
    pub detected: Slice,
    /// The slice of the latest restart. No group that was born earlier outlasts it.
    pub restart_at: Slice,
}

impl Default for Continuity {
    fn default() -> Self {
        Self { detected: Slice::MIN, restart_at: Slice::MIN }
    }
}

impl Continuity {
    /// Whether a slice that is being run lies between a loss and its restart. It then gets no group events.
    pub fn is_void(&self, slice: Slice) -> bool {
        slice < self.restart_at
    }

    /// Whether a slice that is being run is void, or is that of the restart.
    pub fn is_restarting(&self, slice: Slice) -> bool {
        slice <= self.restart_at
    }

    /// On what terms a log goes on to slice `next`, if it is known to have had slice `had`.
    pub fn terms(&self, next: Slice, had: Option<Slice>) -> Terms {
        Terms { needs: had.filter(|_| !self.is_void(next)), drops_groups: self.is_restarting(next) }
    }
}

/// Sums up what some events do to the groups that were born from a slice on. The digests of a slice's
/// parts add up to that of the whole.
pub fn digest(events: &[Event], born_from: Slice) -> u64 {
    let each = events.iter().filter_map(|event| match event {
        Event::Group(it) if it.id.born >= born_from => {
            let what = (event.event_type() as u64) << 2 | it.kind as u64;
            let seed = (it.id.born as u64) << 32 ^ u64::from(it.size) << 4 ^ what;
            Some(xxh3_64_with_seed(it.id.vehicle.as_bytes(), seed))
        }
        _ => None,
    });
    each.fold(0, u64::wrapping_add)
}

/// Asks the control log or an annex for the [`digest`] of its share of a published slice.
#[derive(Serialize, Deserialize)]
pub struct AskDigest {
    pub group: GroupId,
    pub slice: Slice,
    pub born_from: Slice,
}

impl Call for AskDigest {
    type Reply = u64;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<u64> {
        let Self { group, slice, born_from } = self;
        let Some(packed) = published_share(node, group, slice).await? else { return Ok(0) };
        Ok(node.env.compute.run(move || digest(&packed.unpack().events, born_from)).await)
    }
}

/// Asks the control log or an annex for the groups that its share of a published slice starts or changes.
#[derive(Serialize, Deserialize)]
pub struct AskPublished {
    pub group: GroupId,
    pub slice: Slice,
}

impl Call for AskPublished {
    type Reply = Vec<Published>;

    async fn serve(self, node: &Arc<ControlNode>, _: Bytes) -> Result<Vec<Published>> {
        let packed = published_share(node, self.group, self.slice).await?;
        let found = |event| match event {
            Event::Group(it) if !matches!(it.change, GroupChange::Ended(_)) => {
                Some((it.size, it.place))
            }
            _ => None,
        };
        let events = packed.into_iter().flat_map(|packed| packed.unpack().events);
        Ok(node.env.compute.run(move || events.filter_map(found).collect()).await)
    }
}

async fn published_share(
    node: &Arc<ControlNode>,
    group: GroupId,
    slice: Slice,
) -> Result<Option<Packed>> {
    let (replica, keeper) = node.keeper(group)?;
    if *keeper.published().borrow() < slice {
        return Err(Fault::Elsewhere(replica.state().leader));
    }
    let stored: Vec<Packed> = match keeper.shelf(slice - 1)? {
        Shelf::Memory(volume) => volume.slices,
        Shelf::Filed { after, .. } => {
            read_file(&node.histories, group, &events_file(after)).await?
        }
    };
    Ok(stored.into_iter().find(|it| it.slice == slice))
}
