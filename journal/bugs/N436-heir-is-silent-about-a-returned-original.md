# N436: after `take-over`, the new owner's status does not say that the original is back

State: open. No fix has been tried.

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it shows.** The original says so within seconds. The new owner says `no problems` while both run. Nothing is deleted wrongly.

**Cause,** by reading. The rival's lease is read only before an object is deleted (`require_ownership` in `node/src/history/takeover.rs`).

**Likely fix.** Look for it in the control log's `Heir::follow` too.

**Test.** `tests/known-bugs/open/N436-heir-is-silent-about-a-returned-original.py`, an expected failure.
