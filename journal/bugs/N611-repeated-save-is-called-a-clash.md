# N611: a repeated save clashes with its own first try

State: fixed. See [console-says-what-is-true](../console-says-what-is-true.md#order-and-repeats-n610-n611).

**Found by** an independent tester (a model), in Chromium. It was not tried on 0.6.1.

**Steps.** Save a new plan on a vehicle's page, and drop the answer after the node has given it. The page says that the outcome is unknown, and that trying again is safe. Save again.

It says "Not saved: run is the plan of s1", though that is the plan which the first try saved. A zone's rename likewise gives "has been renamed or deleted meanwhile". Nothing is lost or made twice.

**Cause.** These forms look for a clash before they write, so the repeat never reaches the node, which would know it by its `Idempotency-Key`. The form for a new webhook has the same check.
