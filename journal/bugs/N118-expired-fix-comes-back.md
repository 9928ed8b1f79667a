# N118: expired fix comes back

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A position that was sent again as a late one appears in `export --late` once retention has deleted the first.

**Cause, by reading.** Late repeats are stored, and are hidden only by comparing them with files that still exist.

**Expected failure.** `tests/known-bugs/open/N118-expired-fix-comes-back.py`.
