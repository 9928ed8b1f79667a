# T1: a silence or gathering is lost if triage's append fails

State: fixed

**Found by** a review of the code (by a model), as a lead.

**How it showed.** It was not shown on real processes. With appends refused for a moment, the test lost the silence.

**Cause.** A round marked what it had found as dealt with, and then gave up on the first failed append.

**Fix.** An append is repeated until it is made. An entry that is made twice does no harm: boards and endpoints pass over an older assessment, and a meeting is kept once. The same lead named a vehicle with two silences, which the IDs of [K10](K10-silence-lost-in-failover.md) rule out for one last fix.

**Test.** `a_silence_that_cannot_be_recorded_at_once_is_not_lost`, in `api/tests/http/triage.rs`. Gatherings share the append, and have no test of their own for it.

**Cost.** None.
