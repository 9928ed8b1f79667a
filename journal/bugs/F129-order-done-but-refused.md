# F129: `admin remove` takes effect and is answered 404

State: fixed

**Found by** an independent tester (a model), on the fixes of the core: the tester's script `core-fixes/order-done-but-refused.py`. 0.4.0 has it too.

**How it showed.** The coordinator's answer was held up on a slow link, and the call was made again through a third node. The node
was removed, and the operator was told that there was no such node.

**Cause.** An order names the topology's version, and carrying it out raises that. The repeat was told the new version, and was sent
afresh with it, as if someone else had changed the topology. So any order could run twice, also over a later one.

**Fix.** From cluster version 2 on, an order has a number, in the call's body, which 0.4.0 ignores. The control log takes the number and the effect in one entry,
keeps the latest 1,024 numbers in its state and its checkpoint, and answers a repeat as done.
Knowing a repeat by its content and version
would have needed no number, but a node with a stale view would then have had a new order taken for an old one. Besides, a removal
succeeds if the node was a member when the order was taken and is gone now. That holds across coordinators and in a mixed cluster.

**The first fix was not enough.** It kept the receipts in the coordinator's memory, and so needed a lock and a task for each order. Its successor had none, and carried the order out again.

**During an upgrade** orders work as in 0.4.0, whose nodes could not read the entry.

**Test.** `simulation/orders.rs`: `a_removal_whose_answer_is_lost_is_not_refused`, with a cut link and with a dead coordinator, and
`an_order_whose_answer_is_lost_does_not_undo_a_later_one`. Both failed on every seed before.
`an_order_whose_coordinator_dies_does_not_undo_a_later_one` failed with the first fix. A unit test in `control/mod.rs` covers the checkpoint.

**Cost.** A second `remove`, given to a node that has yet to hear of the first, is answered 200 and not 404. The control log's checkpoint has a new format, of up to 19 KB more.
