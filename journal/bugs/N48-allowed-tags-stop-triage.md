# N48: tags within the stated limit stop triage and every webhook

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** After 2 million vehicles were tagged with UUIDs, triage took no further slice, also after a restart. Removing
the tags got 503, with "the records fill their 128 MiB" or "one change holds at most 4 MiB". 3 of 3 runs.

**Cause.** Four limits did not fit together. Tags may have 96 MiB, but the ledger of inputs took 64 MiB between two filings, and
after each failure triage began to enter all rules anew. While it was behind, each edit pinned whole buckets, until the records
had no room even for its checkpoint. And a part of a save was sized by its new buckets alone, so a removal pinned all the old ones
in one change.

**Fix.** People are refused before triage is. Its ledgers have 512 MiB, while large changes of settings get 429 once the inputs
pass 128 MiB. People's changes stop at 128 MiB of records, and the cluster's own at 224 MiB. A change that frees room is always
made. A part is sized by what it writes or what it pins, whichever is more. N49 has the rest. Old log entries replay under the old
limits.

**Test.** `node/src/control/ledgers.rs`: `settings_are_refused_before_they_take_the_room_of_triage`. Three nodes of 0.6.0 were
left 71 slices behind, with full records and an SOS undelivered. It came 24 s after the start of this build, and `verify --triage`
passed. In that one run, removing the tags got 429 within the first minute, while the ledger waited for its filing.
The unit test was seen to fail under the old entries' rule.

In one more run, three nodes of a debug build shared four busy cores. An SOS was sent 1 s before each close, and timed to a tenant's
webhook. While the 2 million were imported it took 1.1 to 4.4 s. With 100 edits every 5 s, and the coordinator killed, it took
1.1 to 1.3 s, and `verify --triage` passed. Zones, mutes and plans were not at their limits.

**Cost.** A copy of the control log may hold more memory for up to three minutes. Triage still enters a slice's inputs before it
commits the slice. Entering them afterwards would let a failover lose them, and `verify` would then report a difference that is
none.
