# K37: CI passes a fault scenario that breaks a promise of time

State: fixed

**Found by** the review that listed the promises and the known bugs.

**How it showed.** A scenario of kills, pauses, cuts or disks that broke `AlertTime`, `IngestTime` or `Timely` was shown as `SLOW`, and the run passed. A script that stopped every node for 15 s
during `kill-at-random` got batches of 14 s, thousands of `late` fixes and exit code 0. There were two more gaps: no scenario required a silence or a concern alert, and the simulated power loss kept
unsynced changes to folders.

**Cause.** A busy machine can break the promises of time too, so only the scenarios of slowness failed for them. The other two checks had never been written.

**Fix.**

- Every scenario but the three of overload now fails when it is slow. Before that change, a whole run beside other work, at a load of 80 to 170 on 32 cores, had no slow scenario. Those three are judged with `--timed`, on a quiet machine.
- Once a minute, five scripted vehicles gather and a watched one falls silent (`faults/src/record/guarded.rs`). Each endpoint must get each alert once, unless one of its fixes was refused. A whole run checks several hundred.
- A power loss takes each folder back to its last fsync, three times in four (`faults/src/lab/names.rs`). At that fsync the shim hard-links the folder's entries into a folder of its own. That needs no hook for `open`, `rename`
  or `unlink`, and no record of paths, which a renamed folder would spoil.

**What the new checks found.** The scripted gatherings failed at once, in `history` and on a starved `kill-at-random`: a gathering that ended before triage had judged it was lost, which was the rest of
[K18](K18-limits-drop-alerts.md). They then caught that fix sending an end out of order (F210). The lost names have found nothing: the product syncs its folders.

**Tests.** `only_the_scenarios_of_overload_may_be_slow` in `runner.rs`, and a test in each of the two new files. The script above now sees exit code 1, and is deleted.

**Cost.** A machine that stalls for 3 s can now fail any scenario. Truncating a file still counts as durable at once.
