//! The limit on the fleet.
//!
//! Each vehicle costs time in every slice, however seldom it reports, and that cost falls due a
//! whole lateness after its fixes are saved. No slowing of ingest can take it back. So a shard that
//! has its share of what a node can detect in time takes fixes only from the vehicles that it holds.

use convoy_core::{FixBatch, Verdict};

use crate::Node;
use crate::shard::ShardCopy;

impl Node {
    /// A node is the source of one in three of the shards that it holds, or of all if it is alone.
    pub(crate) fn is_full(&self, copy: &ShardCopy) -> bool {
        let voters = copy.replica.state().voters.len().max(1);
        let sources = self.shard_copies().len().div_ceil(voters);
        copy.machine.progress.borrow().vehicles * sources >= self.config.vehicles_max
    }
}

/// The fixes of the shard's own vehicles, and which rows those are.
pub async fn turn_away(copy: &ShardCopy, batch: &FixBatch) -> (FixBatch, Vec<bool>) {
    let holds = |state: &crate::shard::State| {
        Vec::from_iter(batch.iter().map(|(vehicle, _)| state.shard.holds(vehicle)))
    };
    let is_held = copy.machine.peek(holds).await;
    let mut rows = is_held.iter();
    (batch.split(2, |_| usize::from(rows.next() == Some(&true))).swap_remove(1), is_held)
}

/// The verdicts of the whole batch, in which the newcomers are told to retry.
pub fn with_retries(verdicts: Vec<Verdict>, is_held: &[bool]) -> Vec<Verdict> {
    let mut verdicts = verdicts.into_iter();
    let verdict = |is_held: &bool| is_held.then(|| verdicts.next()).flatten();
    is_held.iter().map(verdict).map(|verdict| verdict.unwrap_or(Verdict::Retry)).collect()
}
