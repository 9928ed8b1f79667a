# N235: a token that the control log has lost works, and cannot be revoked

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A token was issued while the trusted copy of the control log was down. Revoking it then gave 404, and three nodes that had kept running still took it.

**Cause.** A node read the tokens again only when their version changed, which a loss need not do.

**Fix.** It also does so in each new era of the control log, as the rules and the board do.

**Test.** `tests/known-bugs/cluster/fixed/N235-*.py`, seen to fail.

**Cost.** None.
