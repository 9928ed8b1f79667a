# N436: after `take-over`, the new owner's status does not say that the original is back

State: fixed

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it showed.** The original said so within seconds. The new owner said `no problems` while both ran. Nothing was deleted wrongly.

**Cause.** The rival's lease was read only before an object was deleted.

**Fix.** The control log's leader also reads it every 10 s (`watch_rivals` in `node/src/history/takeover.rs`).

**Tests.** `an_owner_with_nothing_to_delete_…` in `simulation/compaction/restored.rs`, seen to fail, and `tests/known-bugs/cluster/fixed/N436-*.py`, which was an expected failure.

**Cost.** After a takeover, one small read of the store every 10 s for each former owner.
