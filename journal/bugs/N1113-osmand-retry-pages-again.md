# N1113: each retry of an OsmAnd SOS without a time or a place pages again

State: fixed. Found by an independent tester (a model). [N1065](N1065-two-presses-share-a-delivery-id.md)'s fix caused it, and no release had it.

**How it showed.** Three tries under one `Idempotency-Key` gave three pages.

**Cause.** Two times are now always two presses, unless a row is marked as dated by its arrival. The trackers' paths marked only a report that had a position.

**Fix.** They mark one without a position too.

**Tests.** `presses_without_a_time_in_one_request_are_not_copies_of_each_other`, and `tests/known-bugs/cluster/fixed/N1113-*.py`.
