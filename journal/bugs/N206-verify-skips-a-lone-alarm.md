# N206: `verify --triage` skipped a slice that had only an alarm

State: fixed

**Found by** a model, which sent alarms of every kind twice through three failovers to try the fix of [N161](N161-stuck-clock-hides-a-second-sos.md).

**How it showed.** The cluster raised each once. `verify --triage` called it wrong, since the reference lacked an SOS without GPS from before the first timely fix.

**Cause.** An idle reference jumped to the next slice with timely fixes.

**Fix.** It also stops at each alarm or kept fix, as the cluster does.

**Test.** `a_replay_skips_no_slice_that_has_only_an_alarm`, in `triage/tests/corpus/alarms.rs`. It was not run without the fix. The run on real processes failed before, and passes.

**Cost.** None.
