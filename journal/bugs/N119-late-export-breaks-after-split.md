# N119: after a split, retention breaks off `export --late`

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** An export that spanned a step of retention ended with "retention has deleted fixes since this export began". Two testers found it.

**Cause.** Late fixes are in the founding shards, so only those were told to keep their files. But the export also lists the timely files of every later shard, to leave out repeats, and failed when one of those had deleted any.

**Fix.** A late export takes its leases on all the shards that a timely one would read.

**Test.** `tests/known-bugs/cluster/fixed/N119-late-export-breaks-after-split.py`, which failed before the fix.
