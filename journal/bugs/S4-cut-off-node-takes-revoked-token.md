# S4: a node that is cut off takes a revoked token

State: open

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** A node that had been shown no token since a revocation took the revoked one 10 s later, once its peers were
dead. Seen once.

**Cause.** It read the tokens only when one was shown, and by then it could not.

**Fix.** A node that knows any issued token or a provider reads their head record every 2 to 4 s.

**Test.** `api/tests/http/tenants.rs`: `an_idle_node_hears_of_a_revocation_that_comes_before_an_outage`. An earlier form of it was
seen to fail. The rest is `open_s4_a_node_that_is_cut_off_refuses_a_token_that_is_revoked_meanwhile`.

**Cost.** One small read for each such node.

**What stays.** A node that is cut off at the revocation does not hear of it. Refusing all issued tokens then would stop every
sender whenever the control log is down, while shards can still save. Refusing all scopes but `ingest` has not been tried. A
restore also brings back its backup's tokens.
