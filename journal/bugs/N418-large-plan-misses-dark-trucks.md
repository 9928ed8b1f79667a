# N418: of many trucks that are dark when their guard begins, only 480 are raised

State: fixed; see [sleepers](../sleepers.md). The rest describes release 0.6.1.

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** 700 trucks went dark, and three minutes later their tag got a plan. 220 were never raised.

**Cause.** The past of 16 vehicles is read in each slice. One without a secure zone left that queue after 30 slices, whether or not it had had its turn.

**Fix.** Each stays in it for an hour, as those with a secure zone did.

**Test.** `hundreds_that_are_dark_when_their_guard_begins_are_all_raised`, which failed before.

**Cost.** After a large plan for vehicles that do not report, each slice reads an hour of 16 vehicles for up to an hour, where it was five minutes.

**What stays.** 96 are looked for in a minute, each in the hour before its turn. So one is missed if its last fix is an hour old by then, as all beyond 5,760 are: `open_n418_*`.
The tester also saw `exit` lost once, for parked trucks that were heard outside before their turn: 140 of 700. That is unchanged, and has an `open_n418_*` too.
Asking for more at once would mend both, but holds up every slice's alerts by a read whose cost has not been measured.

**A further case,** found by an independent tester (a model). `dark` is also missed if the truck reports twice before its turn, since `check.rs` then clears `unheard_since`. `tests/known-bugs/cluster/fixed/N418-*.py` shows it.
