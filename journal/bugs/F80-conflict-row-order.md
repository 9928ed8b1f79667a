# F80: of two conflicting rows in one request, the first wins

State: fixed

**Found by** two independent testers (models), on clients and with a record of requests: the scripts `clients/conflict-row-order.py`
and `record/conflict-row-order.py`.

**How it showed.** The definition gives the smaller (lat, lon) of two rows that were received together. The cluster kept the first,
and so missed a convoy that `scan` found in the same rows.

**Cause.** A shard judges rows in the order of its log entry, which was the body's. Only the replay of files sorted them.

**Fix.** The node that takes a request moves the smallest of each set of conflicting rows to the set's first place, and the row's
index moves with it (`Parsed::put_winners_first`). Every way in passes there.

**Test.** `api/tests/http/ingest.rs`: `of_conflicting_rows_in_one_body_the_smallest_goes_first`.

**Cost.** One hash and one insertion into a set for each row; not measured. A body is rebuilt only if a vehicle and time repeat in it.

**What was ruled out.** Changing the shard's rule: it would judge old log entries differently, and need a new cluster version.

**What is left.** "Together" is one request. Of two requests, the one that reaches the log first wins, even within one millisecond,
since it may already have been answered. That includes two batches of one `send`.
