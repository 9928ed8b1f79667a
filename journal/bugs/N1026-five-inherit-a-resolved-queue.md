# N1026: five that inherited a queue's ID raised nothing

State: fixed. A lead of an independent tester (a model), in `scan`.

**How it showed.** A moving queue was raised as a convoy, grew into a crowd and fell silent. Five of it drove on under its ID and its old alert. If that had been resolved, nobody was told.

**Cause.** Only new members raised a convoy anew.

**Fix.** So does a crowd's turning into a convoy of at most half the size that was raised. Five of six that come out of a jam stay one alert. After the upgrade, a board that reads such a turn again shows that alert as New.

**Test.** `a_few_that_carry_on_a_crowd_*` in `triage/tests/corpus/main.rs`, which failed first.
