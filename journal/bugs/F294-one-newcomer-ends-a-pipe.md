# F294: in a full cluster, one new vehicle ends `send` for all the known ones

State: fixed

**Found by** an independent tester (a model), on clients: the script `F294-one-newcomer-ends-a-pipe.py`. It was never released.

**How it showed.** A pipe had 50 known vehicles and one newcomer. After 60 s `send` gave up, and sent nothing more.

**Cause.** [F219](F219-retries-starve-other-fixes.md)'s brake tries only 8 batches that were put off each second, so many were not tried between their close and their deadline. To give up on any batch ended a plain `send`.

**Fix.** A batch that was put off is counted as `unsent` when its time runs out, and the others go on. `send` fails at its end, as for any `unsent` fix.

**Test.** `giving_up_on_fixes_that_are_put_off_stops_no_others`, in `client/tests/sending.rs`.

**Cost.** Some such fixes are counted as `unsent`, where one more try would have been told `late`.
