# F254: an endpoint that catches up gets other alerts than a live one

State: fixed

**Found by** an independent tester (a model), who was checking the fix of F23. Its script was lost, and a second model rebuilt it as `late-endpoint-differs-after-a-failover.py`.

**How it showed.** A member of a held convoy is tagged between two closes, and the coordinator is killed at once. Only the endpoint that was down got the convoy that ended next.
The reverse was worse: if the tag was taken off, that endpoint lost every convoy that the live one had just been sent. Each showed in 2 of 2 runs in which the successor came within the slice. The control passes.

**Cause.** A successor assesses the last published slice again, with the new tags. The live endpoint had passed that slice, and took the new assessment in the next. The late one took it in place of the first.
Triage that is over 2 s late does the same without a failover.

**Fix.** Each entry in the ledger names the last slice that any endpoint had passed when it was made, and all endpoints take it after that (`dispatch/src/triage/turns.rs`).
A lock makes passing a slice and appending exclusive. An alert's closing assessment is read out of turn only by an endpoint with `min_priority`, which waits for it.

**Tests.** `a_successors_second_look_at_a_slice_does_not_part_a_late_endpoint_from_a_live_one` and `an_assessment_that_a_live_endpoint_did_not_wait_for_comes_as_late_to_one_that_is_behind`, in `api/tests/http/catching_up.rs`.

**Cost.** Five bytes an assessment, which 0.4.0 ignores. An endpoint can wait for one append a slice. A successor goes by the saved cursors, so a slice that was delivered in the last second and not yet saved can still be judged by the second look.

**What was set aside.** Not assessing a slice twice, which leaves slow triage as it was.
