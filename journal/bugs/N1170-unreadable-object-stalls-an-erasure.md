# N1170: an unreadable object stalls an erasure, and status says nothing

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** The store lists an object but answers a GET with 403, as Amazon's does once a lifecycle rule has archived it. Exports fail and an erasure never ends. Status said `no problems` for seven minutes.

**Cause,** as read. `Reader::fetch` (`node/src/history/read.rs`) only logs a failed read. `compaction::run` tells of 30 failures in a row, but each edit sets that count back, and `find_erased` drops the failure whenever it finds other work.

**To try.** Have status name the object.

**Test.** [`stress/N1170-unreadable-object-stalls-an-erasure.py`](../../tests/known-bugs/stress/N1170-unreadable-object-stalls-an-erasure.py), which is run by hand.
