# N1041: one fast tracker stalls triage, and every webhook

State: fixed. Found by two independent testers (models), with four scripts.

**Steps.** One request has 20,000 fixes, a millisecond apart, of a truck with a secure zone or a corridor. A tenant can send it. Triage then needs hours for those slices, and no restart helps. With a plain square, a tracker at 1,000 fixes a second leaves it ever further behind.

**Cause.** The guard judged every fix, each together with all those of the last 8 s.

**Fix.** The shards and `scan` thin a track where they collect it (`core/src/evidence/thinning.rs`), to three fixes a second at most. The archive's reader drops the rest block by block, since a question may span an hour.
[The design](../triage-at-the-limits.md#thinning) says what is kept, and why.

**Cost.** A breach of a fast tracker is found up to a second later. An excursion that lasts between 8 and 9 s may raise nothing, as with one fix a second.

**Tests.** `a_fast_tracker_costs_what_one_of_a_fix_a_second_does_*` in `triage/tests/guard/costs.rs`, and those of `thinning.rs`. In the testers' scripts a convoy now reaches the webhook 0.1 s after its close, and the other truck's theft is raised at 126 s, as in the control.
