# N483: replacing zones that plans name is refused at half the stated size

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model). It is a cost of N404's fix.

**How it shows.** An import that replaced 50 zones with 150,000 positions got 409, and asked to split the file. Nothing is lost.

**Cause.** The former outlines are kept, and `zones::save` counts them against `SAVED_BYTES_MAX`. Muted zones and zones of risk already did that.

**Expected failure.** `tests/known-bugs/cluster/fixed/N483-*.py`.
