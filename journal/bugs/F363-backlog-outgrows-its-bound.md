# F363: waiting fixes take twice the memory that is counted for them

State: fixed

**Found by** an independent tester (a model), who read the fixes to the sender: the script `F363-backlog-outgrows-its-bound.py`. It was never released.

**How it showed.** With its node killed, `sim` grew by over 1 GiB, though at most 512 MiB may wait.

**Cause.** The pool of [K22](K22-backlog-makes-fixes-late.md) kept the parts of a batch as `FixBatch::split` made them. Each reserves more than an even share, and a large one doubles.

**Fix** (`client/src/send/backlog.rs`). The pool keeps copies of the exact size.

**Test.** `pooled_fixes_hold_no_more_than_was_counted`, in the same file.

**Cost.** One more copy of each fix that has to wait.
