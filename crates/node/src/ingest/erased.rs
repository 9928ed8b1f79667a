//! Holds a shard's verdicts against its recent erasures, since it still remembers the erased fixes.
//!
//! A fix that is dated just after an erasure may repeat one that was ahead of the clock, or one that
//! was saved since. It is called erased here, and the node that answers the client looks which it is.

use convoy_core::{FixBatch, Verdict};

use super::IngestNode;
use super::queue::Batch;
use crate::rpc::Result;
use crate::shard::ShardCopy;

/// Takes back each verdict which says that the shard has a fix, if that may have been erased.
pub(super) fn disown(
    node: &IngestNode,
    copy: &ShardCopy,
    batch: &Batch,
    verdicts: &mut [Verdict],
) -> Result<()> {
    let is_known = |verdict: &Verdict| matches!(verdict, Verdict::Repeat | Verdict::Conflict);
    if !verdicts.iter().any(is_known) {
        return Ok(());
    }
    let history = node.histories.of(node.log_of(batch.shard())?)?;
    // A restored shard may be about to learn of an erasure.
    if history.require_replayed(&node.histories).is_err() {
        verdicts.iter_mut().filter(|it| is_known(it)).for_each(|it| *it = Verdict::Retry);
        return Ok(());
    }
    let catalog = history.catalog();
    let Some(latest_ms) = catalog.erased_before_ms else { return Ok(()) };
    let rows = batch.parts().flat_map(FixBatch::iter).zip(verdicts);
    for ((vehicle, fix), verdict) in rows.filter(|(_, verdict)| is_known(verdict)) {
        let earliest_ms = fix.time_ms - copy.machine.charter.settings.ahead_ms_max;
        if earliest_ms < latest_ms && catalog.tombstones.covers(vehicle, earliest_ms) {
            *verdict = Verdict::Erased;
        }
    }
    Ok(())
}
