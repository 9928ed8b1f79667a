# N1061: a slow tracker left a new secure zone unseen

State: fixed. Found by an independent tester (a model).

**How it showed.** A parked truck with a fix every 25 or 30 s got a secure zone, and was driven off at once. At some phases of its tracker, no `exit` came.

**Cause.** The guard sees 40 s back, which can hold one fix, and being inside took two. The tracker was not quiet for long enough to have a rest.

**Fix.** If a plan is newer than a truck's last fixes, one in the zone is enough. See [the design](../inside-a-secure-zone.md).

**Cost.** A truck that left just before its plan, and had sent no fix from outside, raises `exit` at every phase. Its fixes are those of the theft.

**Test.** `every_theft_from_a_yard_*` in `triage/tests/guard/thefts.rs`. The tester's 380 thefts are all raised.
