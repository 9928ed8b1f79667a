# W12: trucks whose positions convoy refuses are raised as silent

State: fixed; see [silences-by-fix-times](../silences-by-fix-times.md). The rest describes release 0.6.1.

**Found by** an independent tester (a model).

**How it showed.** If their shard saves others, or after five minutes. The alert is marked as refused, and ranks lower.

**Cause.** Triage learns only that some fixes were refused, and which shards saved none.

**Fix.** None is possible for a request that is refused before it is read: its truck leaves the cluster with the same as a jammed one. For the rest none has been tried. Whoever refuses a row would have to note its vehicle, and that would have to reach the ledger of inputs.

**Test.** `open_W12_a_refused_truck_is_not_silent_although_its_shard_saves_others`, in `triage/tests/corpus/silences.rs`.
