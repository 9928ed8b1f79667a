# L11: second set erases the first

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** After the clocks step back, an `admin set` can undo the one just before it.

**Cause, by reading.** The second order gets an earlier slice, and an order replaces all later changes.

**Expected failure.** `tests/known-bugs/open/L11-second-set-erases-the-first.py`.
