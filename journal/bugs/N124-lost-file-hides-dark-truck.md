# N124: lost file hides dark truck

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** Triage takes a file that every copy has lost for silence, so `dark` is missed or has the wrong place.

**Cause, by reading.** `read_archive` in `node/src/read/evidence.rs` skips a lost file, and the evidence cannot say so.

**Expected failure.** `tests/known-bugs/open/N124-lost-file-hides-dark-truck.py`.
