# F202: a node that restarts with a wrong clock deletes mutes, or leaves one in force

State: fixed

**Found by** an independent tester (a model), on the core: first in a recorded run of random faults, and then with the script `record2/wrong-clock-deletes-mutes.py`. 0.4.0 has it too.

**How it showed.** A request reached a node before its first heartbeat. With its clock an hour fast, an unmute got 204 and the mute stayed. Two days slow, a new mute had already ended.
Two years fast, one new mute deleted all the others as long expired.

**Cause.** A node's guess at the time is the coordinator's, but falls back on its own clock until it has heard that. The guess was meant for uses that decide nothing lasting.
Dispatch reads it through `Service::now_ms`, which does not say so, and stores it: in mutes, zones' former outlines, actions, receipts and the log. So does a tracker's position without a time.

**Fix.** `Service::learn_time` waits up to 3 s for the coordinator's time, and otherwise refuses with 503. The one layer that all of dispatch's writes pass calls it
(`dispatch/src/console/writes.rs`), and so does `/v1/osmand`. Once heard, the time is carried on the node's steady clock, so this waits only after a start.

**Tests.** `a_node_that_starts_with_a_wrong_clock_does_not_vouch_for_its_time` in `node/tests/simulation/clocks.rs`, and `a_node_that_has_only_its_own_clock_stores_no_time` in `api/tests/http/dispatch.rs`.

**Cost.** A node that has heard no coordinator since its start refuses OsmAnd positions, also those that have a time. A cluster that starts without an agreed time refuses dispatchers' writes until it has one.

**Left as it is.** Such a node may still enter an export in the log under its own time.
