# N126: `admin set copies=3` succeeds on one machine

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** The order promised three copies, and `status --wait` then passed with one.

**Cause.** An order that does not raise the count needs no further machines. But a cluster with one copy already stores 3 as its count.

**Fix.** With one copy, the order needs as many machines as copies.

**Test.** `tests/known-bugs/cluster/fixed/N126-set-copies-passes-with-one-copy.py`, which failed before the fix.
