# F48: tags within their limits stop every node from saving positions

State: fixed

**Found by** an independent tester (a model), on dispatch: the script `dispatch/tags-stop-ingest-for-good.py`.

**How it showed.** Two million vehicles, each with an owner and a cargo of its own, took nodes of 512 MiB to about 850 MiB, also
after a restart.

**Cause.** Only the number of tagged vehicles was limited, and every node holds all tags unpacked.

**Fix.** A change is refused with 409 if the tags would grow past a sixth of the node's `memory`, or past 96 MiB in the records. A
sixth leaves room for the second set that exists during a change. A change that shrinks them always passes. The script demands a
200 for all twenty files, which hold 470 MB of text, so it now stops at the refusal. Its replacement,
[`F48-tags-within-memory.py`](../../tests/known-bugs/cluster/fixed/F48-tags-within-memory.py), sends the same files, takes that refusal, and makes the same checks.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP:
`tags_that_would_not_fit_in_memory_are_refused_and_can_still_be_removed`.

**Cost.** Five million short IDs need a `memory` of 1 GiB. The node that takes the request judges it, so all nodes should have the
same `memory`. Tags that 0.4.0 accepted are kept, so a cluster that is already over must remove some or get more memory.

**Tried and failed.** Nothing was built and dropped. Keeping the words compressed in memory was considered: it would hold this
script's padded words, but not long IDs or random text, so it needs the limit too.

**The replacement was checked**, before it was moved to the kit of `tests/known-bugs`, by a second developer (a model), who wrote neither it nor the fix, and is as strict. It sends the same
twenty files. The only refusal that it takes is a 409 that names memory, from the third file on. It adds that the count of tags must match
the 200s, and that a position must be saved both before and after the restart, where either had been enough. On 0.4.0 it failed, with nodes of
786 to 911 MiB that refused every position. With the fix it passed: 200,000 vehicles were taken, and the largest node had 368 MiB. Neither script
asserts the nodes' size, and both pass if one node of the three saves.
