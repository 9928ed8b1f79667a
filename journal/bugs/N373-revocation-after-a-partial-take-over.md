# N373: a revocation after a takeover with a dead store is undone by the next restore

State: fixed

**Found by** an independent tester (a model).

**How it showed.** After `take-over --without-lease` with the store down, a token was revoked. The store returned, and a restore on new machines took the token.

**Cause.** Such a takeover named no owner in the journals, so later restores took the cluster for a drill. Only an erasure made up for that.

**Fix.** It names the owner on the disks at once, and the control log's leader does so in the store when that answers.

**Test.** `tests/known-bugs/cluster/fixed/N373-*.py`, seen to fail.

**Cost.** None.
