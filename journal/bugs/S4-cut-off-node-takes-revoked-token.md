# S4: a node that is cut off takes a revoked token

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A node took a revoked token 10 s later, once its peers were dead.

**Cause.** It read the tokens only when one was shown, and went by its last read for as long as it could make no other.

**Fix.** A node that knows any issued token or a provider reads their head record every 2 to 4 s. A read holds for 10 s from its start. After
that the node answers 503 to issued tokens and JWTs, and ends their streams. Sparing `ingest` was weighed, but a node that reaches shards
and not the control log would then save a revoked sender's positions.

**Test.** `api/tests/http/tenants.rs`: `an_idle_node_hears_of_a_revocation_that_comes_before_an_outage` and the two `a_node_that_is_cut_off_*`.
The first of those two was an expected failure.

**Cost.** If the control log is out for more than 6 to 10 s, senders with issued tokens get 503 even where shards could save, and positions
that they hold past their slice's close become late. Tokens of the key folder are not affected.

## Revocations that a restore or a stale control log has missed

Tokens are records, and went back with the log. Each revocation is now also an entry in every node's journal and in the store's, as an erasure is (`control/revocations.rs`).
A control log that has gone back answers no question about tokens until it has repeated those. An entry is deleted once its token has expired, so sign-outs do not pile up.

**Tests.** `simulation/recall.rs`, and `a_restore_brings_no_revoked_token_back`.

**Cost.** A revocation calls every node, and waits up to 250 ms for them. It waits up to 1 s for the store. It takes effect at cluster version 4.

**What is left.** The cases in which an erasure is undone too: [N128](N128-restore-on-retired-machines.md) and [N233](N233-erased-vehicle-returns-after-trust-disk.md).
No journal has what 0.6.0 revoked. The identity provider's settings go back, as all settings do.
