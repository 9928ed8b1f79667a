# F127: a small node still passes its memory if vehicles report every second

State: open

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest.

**How it showed.** Beside two nodes of 4 GiB, one of 256 MiB reached 586 MiB under 250,000 vehicles at one fix a second, and was still growing.

**Cause.** The fix of [F52](F52-small-node-passes-memory.md) counts 600 bytes a vehicle. These hold over 2,000, in their recent fixes. A shard takes known vehicles' fixes while two copies have room.

**Not tried, for lack of time.** A copy that is far over its limit could say so in its answer to `AskRoom`, and its shards then refuse all fixes. The danger is a node whose size never falls again, which would stop ingest for good. Counting a shard's held fixes towards its room avoids that, and looks better.

**Test.** The expected failure `tests/known-bugs/core/small-node-fast-trackers.py`.
