# N235: a token that the control log has lost works, and cannot be revoked

State: open

**Found by** an independent tester (a model).

**How it showed.** A token was issued while the trusted copy of the control log was down.

**Cause.** Not confirmed.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/open/N235-*.py`.
