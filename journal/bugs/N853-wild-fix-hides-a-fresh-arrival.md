# N853: one wild fix hid the theft of a truck that had just parked

State: fixed. Found by an independent tester (a model); [the sleepers' entry](../sleepers.md#a-second-tester) has its counts.

**Steps.** A truck with a fix every 5 s parks in its yard. Under 40 s later its last fix is thrown 250 m out, and it sleeps. It gets its plan, and wakes far away. No `exit` came.

**Cause.** Its rest has one fix from the road, and two inside that span 5 s. That is too short for a stay, and an arrival counted only if the last fix was not outside.

**Fix.** Two fixes inside outweigh a last one that the truck cannot have reached from them.

**Test.** `a_truck_that_has_just_parked_*` in `triage/tests/guard/sleepers.rs`.
