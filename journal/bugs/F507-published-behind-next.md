# F507: after a pause, `after=now` gives a `published` below its own `next`

State: open

**Found by** an independent tester (a model), on the core, with the script `F507-published-behind-next.py`.

**How it showed.** On a node just back from a pause, in one try of five. No event is lost or repeated.

**Cause.** By reading: `api/src/feed/mod.rs` asks the cluster for the latest slice, and `reader.rs` reports that of the node's own tail, which is still behind.

**Not tried**, for lack of time. The reader could keep the slice that `now` stood for, and report no less. It must not do so for a client's cursor, which may lie in the future.

**Expected failure.** None yet.
