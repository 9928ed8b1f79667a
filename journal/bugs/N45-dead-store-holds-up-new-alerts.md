# N45: dead store holds up new alerts

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** While the object store hangs, readers of old alerts can hold up new ones for 30 s.

**Cause, by reading.** Reads of old and of new alerts wait for the same few turns.

**Expected failure.** `tests/known-bugs/open/N45-dead-store-holds-up-new-alerts.py`.
