# Changing the settings of a running cluster

**Problem.** The radius was fixed for life, so tuning it cost the whole history. An upgraded cluster could never
get [the new rule](judging-again.md).

**Decision.** The charter lists the changes, each with its first slice. The control log refuses a change once the slice
before that one is settled. Only after that settlement do the shards get the entry that moves them on, and it carries the list. So no copy
and no attempt can have begun the slice under other settings, and no further round of messages is needed.

## What becomes of the history

We weighed these on paper, and built the last.

| option | why not |
|---|---|
| Start afresh | Every group ends, and is hidden for a whole duration. |
| Cluster the past again under the new settings | A shard keeps fixes for about 9 slices, not 18, and all copies would have to read the archive. |
| Carry the change in the slice's outcome | Slices that are skipped as idle have no outcome. |
| **Keep the labels, and cut or stretch them to the new duration** | For one duration, groups go by a mix of old and new clusters. |

A vehicle does not know its group: the reducers work it out from the labels, and stretched labels no longer give
the old groups. So at a change, each shard tags every vehicle with a digest of its old labels. The reducers then treat every group as they
treat one that lingers. That needed no new message.

Three things were not obvious:

- The reference kept clusters that were too small for a group, and the cluster did not. Nobody could tell until the group size could fall. The reference now drops them too.
- A shard notes which tracks need no cleaning, and that depends on the radius. It tests them again when the radius falls below any that it has had.
- Under a shorter duration, parked vehicles may be a new group although nothing about them has changed. So the first slice nominates everybody.

## Evidence and cost

Two thirds of the random cases that hold shards and cells to the reference now have three or six changes, some in
consecutive slices. The simulated cluster changes its settings at random among its other faults.

A shard rebuilds its history while it holds its lock, and the first slice sends every candidate. We have not measured either
under the full load.
