# F295: with a dead node among the URLs, newcomers' batches are not set aside

State: fixed

**Found by** an independent tester (a model), on clients: the script `F295-dead-node-keeps-newcomers-in-place.py`.

**How it showed.** In a full cluster with one node of three dead, 100 fixes of known vehicles waited for over 58 s behind those of newcomers, and the sender repeated 140,000 fixes a second.

**Cause.** After three failures, the sender took both the reason and `Retry-After` from the third alone. For some batches that was the dead node in every round.

**Fix.** Any of the round's failures can set the batch aside, and the longest `Retry-After` holds.

**Test.** `a_dead_node_does_not_keep_a_refused_batch_in_its_place`, in `client/tests/sending.rs`.

**Cost.** A batch that two nodes refused now waits their second even if the third is dead, as the manual says.
