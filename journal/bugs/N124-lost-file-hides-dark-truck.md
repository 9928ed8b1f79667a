# N124: lost file hides dark truck

State: fixed; see [sleepers](../sleepers.md). The rest describes release 0.6.1.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** Triage takes a file that every copy has lost for silence, so `dark` is missed or has the wrong place.

**Cause.** `read_archive` in `node/src/read/evidence.rs` skips a lost file, and the evidence cannot say so.

**Fix.** The evidence says until when a lost file received fixes. A vehicle with no later fix has been dark since then at least, so its plan's limit runs from there. The alert says that a file is lost, and that its place is unknown or may not be the last.

**Test.** `tests/known-bugs/cluster/fixed/N124-*.py`, seen to fail without the fix. It first asked for the true place, which no copy has any more. It now asks for that only with `--control`, and else for the words about the loss.

**Cost.** A planned vehicle that never reported is raised too, if its shard has lost a file of the past hour.

**What is left.** Without a plan's limit, `dark` needs a lonely place, and no fix is possible once the place is lost: a truck that went dark in its yard leaves the same data. `open_N124_*`, in `triage/tests/guard`, shows it. Nor can an alarm be raised whose file was lost before triage read it.
