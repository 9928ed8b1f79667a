# N1043: watched trucks in a hot spot stall all ingest

State: fixed. Found by an independent tester (a model).

**Steps.** 40,000 watched trucks drive in a square of 2 km. Ingest stalled for up to 8 s, peers took each other for dead, a node of 2 GiB reached 3,067 MiB, and triage fell 130 s behind.

**Cause.** Every vehicle was tried against every truck that turned within 1,350 m. That ran on the async threads, and held the shard's state. Each look then left 64 suspects in triage's state.

**Fix.** A slice has 16 looks in a square kilometre and 10,000 in all, and the state has 200,000 suspects (`guard/tail_limits.rs`). The shard is held only to copy tracks, and a background thread counts.

Two more of the kind were found by reading. The comparison of ways counted the vehicles that it read and not the pairs that it compared, so a column whose trucks all suspect each other had no bound. And a vehicle's speed was worked out anew for each of up to 1,000 places around it.

**Cost.** Where over 16 watched trucks turn in one square kilometre within 10 s, a tail needs more turns to be raised, and in such a port it may never be. Over two that take the same turns are a column, which raised nothing before either.

**Tests.** `a_crowd_of_watched_trucks_gets_few_looks_behind_*` and `the_suspects_of_all_trucks_together_are_bounded` in `triage/tests/guard/costs.rs`. In the tester's script ingest now waits 0.1 s at most, a node reaches 364 MiB, and triage keeps up.
