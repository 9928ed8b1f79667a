//! Bounds what a seal can wait behind in a shard's log.
//!
//! A gateway that gives up on a slow shard sends it more, but the entries stay. So only the leader can keep
//! that queue short: it takes no fixes while earlier ones have waited for long.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Half of a gateway's patience, so that most of what is taken is also acknowledged.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Fewer are no work to speak of. They wait for a disk or an election, and more would wait no longer.
const FIXES_MIN: usize = 4_096;

/// A batch that has no verdicts yet.
pub struct Place {
    since: Instant,
    fixes: usize,
}

/// By shard, oldest first.
#[derive(Default)]
pub struct Intake(Mutex<BTreeMap<usize, VecDeque<Weak<Place>>>>);

impl Intake {
    /// Counts a batch until its place is dropped.
    pub fn enter(&self, shard: usize, fixes: usize) -> Arc<Place> {
        let (place, mut shards) = (Arc::new(Place { since: Instant::now(), fixes }), self.0.lock());
        let places = shards.entry(shard).or_default();
        places.retain(|it| it.strong_count() > 0);
        places.push_back(Arc::downgrade(&place));
        place
    }

    pub fn is_backed_up(&self, shard: usize) -> bool {
        let shards = self.0.lock();
        let places = || shards.get(&shard).into_iter().flatten().filter_map(Weak::upgrade);
        places().next().is_some_and(|oldest| oldest.since.elapsed() > WAIT_MAX)
            && places().map(|it| it.fixes).sum::<usize>() >= FIXES_MIN
    }
}
