# V8: a vehicle that has been silent for over an hour has no place

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Its page said that no position was saved, though they were retained. An old, open silence opened on an empty
replay.

**Cause.** The last fix was looked for in the last hour only. And every old, open incident opened at its latest half hour.

**Fix.** The node goes back through the history in steps of up to six hours. After 3 s it answers with `unseen_since`, and goes on
at the next request. It remembers the gap and not the fix, so an erasure takes effect at once. A silence opens at its alert.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `a_vehicle_is_where_it_was_last_seen_until_that_fix_is_erased`.
`dispatch/browser/handling.test.js`: "an old silence opens at the vehicle's last fixes".

**Cost.** A request for an ID that never reported takes up to 3 s more, and reads the indexes of one shard's history.
