# L1: after an erasure, a repeat is answered `saved`, and is not stored

State: fixed

**Found by** an independent check of the promises (by a model), and shown by the script `load/known-erased-repeat-is-saved.py`.

**How it showed.** 20 fixes were saved, erased and sent again. All 20 were answered `saved`, and none was exported.

**Cause.** A shard remembers about two minutes of fixes for detection, erased ones too, and judged repeats by those. Only late fixes were held against erasures.

**Fix.** A shard's leader holds each repeat and conflict against the tombstones, and calls it `erased` if one covers it
(`ingest/erased.rs`). A tracker's clock may be 30 s ahead, so a repeat or conflict that is dated up
to 30 s after the order may be of an erased fix or of a new one. The shard's memory cannot tell, so the node that answers reads the
vehicle's recent export (`read/erased.rs`). A restored shard answers repeats with `retry` until it has replayed the journal.

**Test.** `after_an_erasure_a_timely_fix_is_called_saved_only_if_it_is_stored`, in `node/tests/simulation/compaction/kept.rs`, seen to fail without the fix.

**Cost.** One more pass over each entry's verdicts, and one read of the vehicle's export for each request that has a recent erased row.

**Tried and failed.** Refusing every timely fix that is dated before the erasure's bound, before it enters the log. After the clocks step back,
the bound is ahead of them, so that refused fixes from after the order. [F97](F97-erasure-after-a-clock-step.md)'s test caught it. A new fix whose slice is still open is therefore saved, as any is that arrives after the order.

**Weighed and dropped,** by reasoning alone. Dropping the vehicle from the shard's memory would change the slices that are under way, and store the repeat again.
