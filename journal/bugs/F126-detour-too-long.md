# F126: between distant sites, no detour was taken

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest: the script `core-fixes/detour-too-long.py`.

**How it showed.** All machines were 100 ms apart. The coordinator's links to two peers took 220 ms, and the others were cut. No alert came while that lasted, as in 0.4.0.

**Cause.** A detour had to answer within one silence of 300 ms, though it makes two round trips. And 220 ms is too little beside 100 ms for the coordinator to count as slow, so it kept its place.

**Fix.** A detour gets a silence plus twice the round trip to the nearest peer. Within one site that changes nothing.

**Test.** `a_cut_between_distant_sites_is_gone_round` in `node/tests/simulation/links.rs`. Without the fix, seed 3 is twelve slices behind; on the other three the coordinator happens to hand over.

**Cost.** None known.
