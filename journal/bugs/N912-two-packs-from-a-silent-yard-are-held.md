# N912: a convoy that leaves a silent yard in two packs can be held back for a quarter of an hour

State: open. Found by an independent tester (a model). It is the stated price of [N850's fix](../outages-on-winding-roads.md#a-queue-that-sets-off).

**Steps.** A yard of 60 to 120 stands in four lanes. All but 20 to 45 fall silent. One to three minutes later those drive off at 6 to 16 m/s, the second half 8 to 20 s after the first.
In 10 of 60 such stories a pack is reported 14 to 16 minutes later than before that fix, and in two of them both packs are. In all ten nobody else is heard, and the packs have 10 or 15 each.

**Cause.** A queue that sets off in an outage can send the same fixes, so the rule chooses. It prefers a late convoy here, though for one set it prefers a false one.

**To try.** Let the packs go if no silent member stood between them.
