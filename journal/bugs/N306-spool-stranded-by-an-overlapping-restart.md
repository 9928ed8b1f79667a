# N306: a bridge that starts before the old one stops never sends its spool

State: fixed

**Found by** an independent tester (a model).

**How it showed.** After a start-first update, 500 acknowledged messages stayed on disk, and neither bridge said so.

**Cause.** A bridge looked for files once, at its start, and passed over locked ones.

**Fix.** It looks each second. Each file is read once to learn whose it is.

**Test.** `a_bridge_sends_the_spool_of_one_that_stops_after_it_has_started`, in `bridge/src/mqtt/tests.rs`. The tester's script failed without the fix.

**Cost.** One listing of the spool's folders a second.
