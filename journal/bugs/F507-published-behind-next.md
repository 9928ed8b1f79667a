# F507: after a pause, `after=now` gives a `published` below its own `next`

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F507-published-behind-next.py`.

**How it showed.** On a node just back from a pause, in one try of five. No event is lost or repeated.

**Cause.** `api/src/feed/mod.rs` asks the cluster for the latest slice, and `reader.rs` reports that of the node's own tail, which is still behind.

**Fix.** The reader keeps the slice that `now` stood for, and reports no less. It does not do so for a client's cursor, which may lie in the future.

**Test.** `a_reader_from_now_has_caught_up_even_on_a_node_that_is_behind`, in `api/tests/http/feed.rs`, fails without the fix.

**Cost.** None.
