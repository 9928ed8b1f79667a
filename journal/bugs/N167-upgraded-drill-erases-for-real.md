# N167: an upgraded drill counts as an owner, and a later restore repeats its erasure

State: fixed

**Found by** an independent tester (a model), with the script `upgraded-drill-erases-for-real.py`.

**How it showed.** A drill began on 0.6.0, was upgraded, and erased a truck. A real restore on those machines lacked the truck, with no warning.

**Cause.** To keep webhooks going, [N131](N131-upgrade-turns-live-cluster-into-drill.md)'s fix recorded a takeover that nobody had ordered.

**Fix.** That edit is gone. Webhooks and status go by whether the drill has a fork, and erasures by the order alone.

**Test.** `tests/known-bugs/upgrade/fixed/N167-upgraded-drill-erases-for-real.py`, since it takes the program of 0.6.0. The tester saw it fail without the fix.

**Cost.** A restore by an earlier release that is in real use must be given `take-over`. Otherwise a restore of a backup from before it does not repeat its erasures.
