//! Holds a shard's verdicts against its recent erasures, since it still remembers the erased fixes.
//!
//! A fix that is dated just after an erasure may repeat one that was ahead of the clock, or one that
//! was saved since. It is called erased here, and the node that answers the client looks which it is.

use convoy_core::{FixBatch, Millis, Verdict};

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
    // A shard that has gone back may be about to learn of an erasure.
    let (doubted_ms, catalog) = (history.doubted_before_ms(&node.histories), history.catalog());
    let latest_ms = catalog.erased_before_ms.unwrap_or(Millis::MIN);
    if doubted_ms.max(latest_ms) == Millis::MIN {
        return Ok(());
    }
    let rows = batch.parts().flat_map(FixBatch::iter).zip(verdicts);
    for ((vehicle, fix), verdict) in rows.filter(|(_, verdict)| is_known(verdict)) {
        let earliest_ms = fix.time_ms - copy.machine.charter.settings.ahead_ms_max;
        if earliest_ms < doubted_ms {
            *verdict = Verdict::Retry;
        } else if earliest_ms < latest_ms && catalog.tombstones.covers(vehicle, earliest_ms) {
            *verdict = Verdict::Erased;
        }
    }
    Ok(())
}
