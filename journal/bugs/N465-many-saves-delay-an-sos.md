# N465: many saves of a large tag's plan delay every SOS by seconds

State: fixed by [the ledger of alarms](../alarm-ledger.md)

**Found by** an independent tester (a model). It is a cost of N415's fix.

**How it shows.** On one core, a plan for a tag of 100,000 was saved 90 times within three minutes. After each further save, another truck's SOS took 2.6 to 5.2 s, against 0.2 s. Nothing is lost.

**Cause,** by reading. `Assignments::given` expands every replaced plan for every tagged vehicle after each change, and `urgent.rs::guarded` waits for that.

**Script.** `tests/known-bugs/stress/fixed/N465-*.py`. CI runs it by itself, since it goes by the machine's speed.
