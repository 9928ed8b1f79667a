# N201: `start-empty` could succeed though no log began

State: fixed

**Found by** a reviewer (a model), by reading.

**How it showed.** Only in the code.

**Cause.** The holder's answer was dropped, and an order that named no log had nothing to fail at.

**Fix.** Both are refused.

**Test.** `an_order_to_start_no_log_empty_fails`, which was seen to fail without the fix. A holder refuses only if it gets an entry between the check and the order, and no test has that race.

**Cost.** None.
