# N170: the guard keeps an erased vehicle's last fix, and gives it out in a new alert

State: fixed

**Found by** an independent tester (a model), with the script `guard-gives-out-erased-position.py`.

**How it showed.** A truck with a plan fell silent and was erased. Eight hours later its SOS without a position was placed by the erased fix.

**Cause.** Nothing told triage of an erasure.

**Fix.** A slice's evidence says which of its vehicles have been erased, from the shards' tombstones. Once such a vehicle is silent, its guard begins anew and its watch is dropped
(`guard/erased.rs`). Its last late fix and its last departure go at once. Breaches that rest on the forgotten fixes end, and say why.

**Test.** `triage/tests/guard/erased.rs`, and `triage_is_told_of_an_erasure_and_of_one_that_a_restore_repeats` in the node's simulation. They were not run without the fix.

**Cost.** A fix from up to 30 s after the order is forgotten too, if it is the last, and then no dark tracker is raised. An erasure that a restore repeats reaches the guard within 32 slices.
A vehicle that goes on reporting keeps the place where it stands and those of its open breaches.
