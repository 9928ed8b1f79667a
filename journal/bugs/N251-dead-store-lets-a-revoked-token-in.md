# N251: a restore on new machines takes revoked tokens while its store is down

State: fixed

**Found by** an independent tester (a model).

**How it showed.** The token got 200 until the store was back, and a token that it had made went on working.

**Cause.** The control log must go on without the store, for the sake of alerts, and forgot that it had not heard it.

**Fix.** Unless most disks vouch for the revocations, its catalog notes that it awaits the store. Until then it answers no question about tokens, and status says so.

**Test.** `tokens_wait_for_the_store_of_a_restore_on_new_machines_or_for_a_takeover`, in `simulation/compaction/restored.rs`.

**Cost.** Issued tokens and sign-ins get 503 meanwhile, senders' too. Those of the key folder work. `take-over --without-lease` ends the wait, and lets the revoked ones in until the store answers. Disks that only 0.6.0 has written vouch for nothing.
