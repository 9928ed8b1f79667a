# N488: a `take-over` that gives up its store skips a late node's journal

State: open. No fix has been built.

**Found by** an independent tester (a model). It is a gap in N451's fix.

**How it shows.** A token that only a late node knew to be revoked worked after the takeover.

**Cause.** `go_on_without_store` does not call `hear_all_disks`.

**Expected failure.** `tests/known-bugs/open/N488-*.py`.
