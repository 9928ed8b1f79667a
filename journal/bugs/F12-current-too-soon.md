# F12: a node counts as current the moment that it returns from a pause

State: fixed

**Found by** two independent testers (models), on storage and under stress: the scripts `storage/whole_too_soon_after_pause.py`
and `stress/whole-while-minutes-behind.py`.

**How it showed.** `status --wait` and `/readyz` passed within half a second of the return, with almost none of the data on the
node. The next step of a rolling restart stalled ingest for over 20 s.

**Cause.** A copy became current once for each start, and nothing took that back.

**Fix.** Two judges, since neither is enough. A copy ceases to be current when its log has lacked what the leader committed for 3
s, or when its process was kept from running for that long, and catches up as after a start. But for a moment after a pause it
hears only old messages that waited in its sockets. So status also counts a copy only if its leader has heard that it applied what
the leader had 3 to 6 s earlier. The leader has known better throughout the pause, and this covers a copy that has the log but is
slow to apply it.

**Test.** `replica/tests/cluster/witnesses.rs`: `a_copy_that_was_cut_off_is_not_current_until_it_has_caught_up`.

**Cost.** A copy that is behind answers no reads. After a pause of over 3 s, a node's copies are out of use for at least half a
second.

**What else was tried, and what is left.** Taking `current` away for a backlog of applying as well was ruled out: under a shortage
of CPU all three copies have one, and the shard would have no copy left to detect with.
