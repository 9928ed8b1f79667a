# N403: the last minute of a watch is not judged, and the minute before a new one is

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** Two trucks crossed a zone of risk. 15 s later one lost its watch, and the other got one. Only the second raised `entry`.

**Cause.** A fix is judged 45 to 55 s after its time, and `Patrol::new` took the vehicles that were watched at that close. Tenures cover only the tags that a plan names.

**Fix.** The machine notes between which closes each watch began and ended (`watch_spans.rs`). A truck stays guarded, and is watched for silence, until the fixes of its watch are judged.
`entry` and `leap` count only within that span or a plan's. Alarms go by their arrival, as before.
By reading, triage that was behind could pass over the slices after the last watch or plan had gone. It now takes them while any guard is left. No test has shown that.

**Weighed, not built.** A tenure for `watched`, as if an empty plan named it. That copies each of up to 100,000 rows in every slice, and would let alarms count for a minute after the watch.

**Test.** `triage/tests/guard/watches.rs`, `the_last_minute_of_the_last_watch_*` and `tests/known-bugs/cluster/fixed/N403-*.py`.

**Cost.** A truck's `guard` alerts, but for `alarm`, end about a minute after its watch, as they do after a plan. Triage's checkpoint has a row for each watch, in a last field that 0.6.0's lacks.

**What it leaves.** A watch that is there in triage's first slice, or in the first after the upgrade, counts as older than any fix.
`dark` is looked for as soon as a watch is seen. A leap or a crossing that only fixes from after the watch would confirm is not raised.
