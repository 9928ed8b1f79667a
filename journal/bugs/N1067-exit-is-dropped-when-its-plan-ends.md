# N1067: an `exit` with a stated accuracy was dropped if its plan ended in that slice

State: fixed. Found by a tester (a model), by reading.

**Cause.** Such an exit is judged again with the archive's fixes. That began from the state at the slice's end, in which the truck was no longer secured.

**Fix.** It begins from the fix that showed the exit, and from the state at that fix.

**Test.** `an_exit_whose_fixes_state_an_accuracy_*` in `triage/tests/guard/accuracy.rs`.
