# F245: after a failover, one bad fix still raises a parked truck as silent

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F217](F217-one-bad-fix-decides-a-silence.md), with the script `dispatch3/failover-lets-one-bad-fix-decide.py`. 0.4.0 has it too.

**How it showed.** Of 60 parked trucks whose last fix was 80 m out, 6 were raised if the coordinator was killed, and none otherwise.

**Cause.** A successor that found 10 s of a vehicle's fixes in the shards' memory did not read the archive. The verdict needs 30 s, so the mean that should confirm the last leg was that leg itself.

**Fix.** It reads back unless it has 30 s (`dispatch/src/triage/silence.rs`).

**Test.** `a_successor_reads_back_until_it_has_all_that_a_verdict_needs`, in the same file.

**Cost.** A new coordinator reads a few more vehicles from the archive.
