# F150: `convoy admin` gives an order twice after a 503

State: fixed

**Found by** a developer (a model), who read the client while fixing [F129](F129-order-done-but-refused.md). An independent tester (a model) showed it at the same time, with the script `record2/cli-repeats-an-order.py`.

**How it shows.** A node hands an order to the coordinator, gets no answer within 3 s, and says 503. The command takes that for a refusal, and goes to the next node. If the first try was carried out, `remove` is answered 404,
and any other order can undo a contrary one that came between.

**Cause.** Each node numbered the order afresh.

**Fix.** The command sends one random `Idempotency-Key` with all its tries, and the order's number is the hash of the key and the order. Treating every 503 as "in doubt" would have been simpler, but then one
node that is cut off would stop a command that has other URLs.

**Test.** `the_tries_of_one_order_have_one_key` in the client, and `an_order_that_its_client_repeats_through_another_node_does_not_undo_a_later_one` in the simulation, which restarts the whole cluster between the tries.

**Cost.** None.
