# K34: the digest that chains clusters has no key

State: open

**Found by** the developers (models), by reasoning about [chaining](../chaining.md). It has never been seen.

**How it would show.** Vehicles that share a cluster now, but did not throughout the duration, would be taken for one group.

**Cause.** The digest is a sum of 64-bit mixes of slice and label. That guards against chance, but not against a sender who steers the labels of chosen vehicles.

**Fix.** None has been tried, for lack of time. A key for each cluster would change what nodes compute, so it needs a cluster version.

**No test shows it.** A test would need two histories of labels with the same digest, and fixes that bring them about. Nobody has searched for such a pair.
