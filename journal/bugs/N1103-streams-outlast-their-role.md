# N1103: a JWT's streams go on after its role or provider is removed

State: fixed. Found by an independent tester (a model).

**How it showed.** New requests got 403 or 401. Open streams read the fleet's alerts and saved positions until the JWT expired.

**Cause.** A JWT's grant had a signal that nobody cancelled.

**Fix.** Every 2 s, a request that lasts has its JWT checked as a new one would. It ends if the token has lost a scope, or changed its tenant (`api/src/access/revocation.rs`). So a key that the provider has withdrawn ends it too.

**Not chosen.** A signal for each provider, cancelled when its settings change. Adding a role would then have given every open stream a 401, which senders take as final.

**Cost.** One check of a signature every 2 s for each such stream.

**Test.** `a_tokens_streams_end_when_it_loses_a_right_and_only_then`, for both kinds of stream and four changes. Reads and exports share one wrapper, `answer_until`.
