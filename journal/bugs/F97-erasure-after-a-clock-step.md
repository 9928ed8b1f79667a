# F97: after the clocks step back, an erasure takes fixes that are saved after its answer

State: fixed

**Found by** two independent testers (models), on the core and on the tools, with the scripts `core/erase-after-clock-correction.py` and `tools/erase_takes_later_fixes.py`.

**How it showed.** All clocks were set back by some seconds, and a truck was erased. Its next fixes were `saved`, and in no export.

**Cause.** An erasure ends one millisecond after the shard's latest `received`, and later fixes could be dated earlier than that. Keeping a leader's stamps from going back is not enough:
they then stand still at the latest, which is inside the bound. Nor is [putting the bound in the call](F84-late-erasure.md).

**Fix.** A copy that applies an erasure raises its least stamp to the bound. It does the same from the catalog when it loads a checkpoint, so a restart or a new leader cannot go below it. No format changes.

**Test.** `an_erasure_after_the_clocks_have_stepped_back_takes_no_later_fix`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** A fix can be dated one millisecond later than it would have been.
