# F78: one paused or cut-off machine stalls the follower, the bridge, `export` and the Python example

State: fixed

**Found by** an independent tester (a model), on clients, with the scripts `clients/alerts-machine-paused.py`, `clients/bridge-paused-node.py`,
`clients/export-first-url-cut-off.py` and `clients/example-returns-to-paused-node.py`.

| client | how it showed | cause |
|---|---|---|
| follower | silent for 120 s | it always raced the first three URLs, which were on one machine |
| bridge | 5 s stalls, and timely fixes `late` | one node at a time, until a time-out |
| `export` | failed after 62 s, at each try | it settled on a node at the 200, which comes before anything is read |
| example | never left the paused node | two threads each moved a shared counter on, past the only other URL |

**Fix.** The Rust clients now share one race, described in [choosing a node](../choosing-a-node.md). The bridge sends through `Sender`. An export settles on a node at its first batch.
The example moves on only from the node that failed.

We found the opposite mistake in orders: one that timed out was sent again to the next node, while the first copy could still run.

**Tests.** `client/tests/choosing.rs`, and `a_fix_that_must_wait_holds_up_no_other_and_is_not_acknowledged` for the bridge's use of the sender. The example has only the script.

**Cost.** A read that takes over a second may be worked on by three nodes. An export whose first batch takes over 3 s may be entered in the log of changes more than once.
An order that gets no answer now fails. An export cannot resume, so a node that is paused in mid-stream still costs 90 s. A file is then begun again on another node, and a stream fails.
