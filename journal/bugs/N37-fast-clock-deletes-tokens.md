# N37: one node's fast clock deletes valid tokens

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** One clock ran two days ahead while three tokens were made through its node. Of ten tokens for a day, 9 and 7
were gone for good, in two runs.

**Cause.** Making a token sweeps expired ones, and that went by the node's own clock. So did the new token's expiry.

**Fix.** A token is swept only once a published slice has closed after its expiry, and the node's clock agrees. The expiry counts
from the node's clock: dating it by the cluster's stamp caused N139, and was undone.

**Test.** `api/tests/http/tenants.rs`: `a_node_with_a_fast_clock_deletes_no_token_and_accepts_its_new_ones`, seen to fail.

**Cost.** One more read for each token that is made.

**The same elsewhere.** Every removal of a record in `api` and `dispatch` was listed. Ended plans and mutes go by the stamp,
receipts by published slices, and former tags and pins by cursors. A node with a wrong clock still judges by it whether a token
that it is shown has expired, which deletes nothing.
