# C16: "Last seen" ignores a backlog

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** A truck that had been silent for hours uploaded its backlog. Its page kept the old time, and a place 27 km off.
A truck with only late rows from before the founding had "No position of it is retained".

**Cause.** A node remembers the time in which it has found no fix of a vehicle, and late fixes did not clear that. The search also
stopped at the founding or at the retention's limit, though both go by when a fix was received.

**Fix.** Before it trusts what it remembers, the node reads the late fixes that the vehicle's shard has kept since the last look.
If one lies in the gap, it searches anew. That holds whichever node took the backlog. The search goes seven days further back.

**Test.** `dispatch/browser/changes.test.js`: "a backlog corrects where a truck was last seen, also from before the founding". Before the fix it failed at its first row.
The stale memory was also repeated on a node with a fast clock, after a silence of 80 minutes: wrong before, and right after.

**Cost.** One more read of late fixes for each request about a vehicle that has been silent for over an hour. About 28 more reads,
once, for one that was never seen.

**Not chosen.** Clearing the memory at ingest reaches only the node that took the rows. Letting it expire would leave the answer
wrong until then.
