# N168: an export under way gives a vehicle's fixes after its erasure was answered

State: fixed

**Found by** an independent tester (a model), with the script `running-export-gives-erased-fixes.py`.

**How it showed.** A client read 10 kB of an export, and read on 10 s after an erasure. It got the erased rows, 73 MB further on.

**Cause.** An export kept the erasures of its one listing of each shard, and held the old files.

**Fix.** Each batch is sifted just before it is given out (`read/screen.rs`). The export asks the shard's leader for new erasures if it last did so over 250 ms ago,
and an erasure waits that long before it answers. Telling the exports instead would miss a node that is cut off.

**Test.** `an_export_that_is_under_way_gives_no_fix_once_its_erasure_is_answered`, in `node/tests/simulation/compaction/waits.rs`, seen to fail without the fix.

**Cost.** Up to four small calls a second for each export. It now waits out a failover within a shard too, and breaks off after a minute without a leader.
Rows that are already in the connection's buffers still arrive.
