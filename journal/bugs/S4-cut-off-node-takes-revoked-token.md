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
that they hold past their slice's close become late. Tokens of the key folder are not affected. A restore still brings back its backup's tokens.
