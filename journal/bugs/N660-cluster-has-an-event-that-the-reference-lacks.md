# N660: a cluster published an event that the reference lacks

State: fixed. See [reducers-and-the-reference](../reducers-and-the-reference.md). The guesses below were wrong, but for the rule for groups.

**Found by** the fault scenario `clock-hour-slow` (seed 1), on `91c5934a`, in one of its three runs at cluster version 5. The machine was not overloaded. No other scenario has shown it.

**How it showed.** The feed had a fifth event in one slice, where the reference's next event was of the slice after. The runner does not print the cluster's event, so its type is not known.
The scenario sets one node's clock back by an hour at a time.

**Where to look,** by guess. Version 5 changed the rule for groups (cuts), the timing of pace, the 20 s that a shard holds for routes, and the use of slow readings of clocks. Release 0.6.1 passed this scenario in its runs.
