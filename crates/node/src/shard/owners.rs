//! Finding the shards that hold some vehicles, while ranges may be moving.
//!
//! Only the shards know how far a handover has come. So a caller guesses, and a shard that finds the
//! guess wrong says so. The guesses alternate between the maps before and after the handover.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use convoy_core::{Move, RangeSet, ShardMap, ShardMaps, Slice};
use convoy_detect::Shard;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::base::BaseNode;
use crate::rpc::{Result, unavailable};

const PAUSE: Duration = Duration::from_millis(25);

pub struct Guess {
    pub maps: Arc<ShardMaps>,
    number: u32,
    deadline: Instant,
}

impl Guess {
    pub fn first(node: &BaseNode, patience: Duration) -> Result<Self> {
        let maps = node.view()?.topology.shard_maps.clone();
        Ok(Self { maps, number: 0, deadline: Instant::now() + patience })
    }

    /// Fails once patience has run out.
    pub async fn revise(&mut self, node: &BaseNode) -> Result<()> {
        if Instant::now() >= self.deadline {
            return Err(unavailable("vehicles are moving between shards"));
        } else if self.number > 0 {
            sleep(PAUSE).await;
        }
        (self.maps, self.number) = (node.view()?.topology.shard_maps.clone(), self.number + 1);
        Ok(())
    }

    pub fn map(&self) -> &ShardMap {
        if self.number % 2 == 1 { self.maps.latest() } else { &self.maps.current }
    }

    /// The moves whose donors may have saved a fix of the range after a slice's close.
    pub fn moves_after(&self, closed: Slice) -> impl Iterator<Item = &Move> {
        let pending =
            self.maps.pending.iter().filter(|it| it.map.version() == self.map().version());
        self.maps.moves_after(closed).chain(pending.flat_map(|it| &it.moves))
    }

    /// What it takes a shard to hold, for a question about the fixes received after a slice's close.
    pub fn premise(&self, shard: usize, closed: Slice) -> Premise {
        let ranges = self.map().ranges_of(shard);
        let is_here = |it: &&Move| ranges.ranges().iter().any(|own| own.overlaps(&it.range));
        let donors = self.moves_after(closed).filter(is_here).map(|it| it.from);
        let donors = donors.filter(|donor| *donor != shard).collect();
        Premise { donors, ranges, version_max: self.maps.latest().version() }
    }
}

/// What a question takes a shard to hold.
#[derive(Clone, Serialize, Deserialize)]
pub struct Premise {
    pub ranges: RangeSet,
    /// The other shards whose archives have fixes of those ranges that may count.
    pub donors: BTreeSet<usize>,
    version_max: u32,
}

impl Premise {
    pub fn holds(&self, shard: &Shard) -> bool {
        *shard.ranges() == self.ranges && shard.map_version_told() <= self.version_max
    }
}
