# N487: passing a lost file of alerts, a reader also misses triage's events of those slices

State: fixed by [the reset in the feed](../reset-in-the-feed.md). What follows is from before that.

**Found by** an independent tester (a model). Before N458's fix, the Kafka bridge exited there.

**How it shows.** One file of alerts was lost on every copy. The topic lacked 9 of 20 SOS alerts that were still on the board.

**Cause.** The refusal's cursor skips whole slices, though triage's events lie in another ledger. Any reader that follows the runbook misses them too.

**Script.** `tests/known-bugs/stress/N487-*.py`. Its scene can take minutes to set, so CI does not run it.
