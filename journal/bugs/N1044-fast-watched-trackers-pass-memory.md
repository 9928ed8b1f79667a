# N1044: 100,000 watched trucks with fast trackers pass the coordinator's memory

State: fixed. Found by an independent tester (a model).

**Steps.** They send 250,000 fixes a second to nodes of 1 GiB. The coordinator reached 1,642 MiB, and admitted rows were refused.

**Cause.** Each slice's evidence has 95 s of every guarded vehicle. That was 24 million fixes, unpacked on the shards and held whole on the coordinator.

**Fix.** Tracks are [thinned](N1041-a-fast-tracker-stalls-triage.md), and stay packed in about seven bytes a fix until their vehicle is judged. That evidence is now 64 MiB.

The first form of the packing lost a fix's stated accuracy, which `==` does not see. Two tests of the guard caught it.

**Tests.** The bound on fixes in `a_fast_tracker_costs_*`. The tester's script peaks at 969 MiB with no refusal, against 661 with nobody watched.
