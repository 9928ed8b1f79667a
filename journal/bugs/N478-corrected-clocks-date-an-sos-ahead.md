# N478: once fast clocks are put right, an SOS without a time is dated ahead

State: open. No fix has been built.

**Found by** an independent tester (a model). It is the cost of N395's fix.

**How it shows.** A cluster was founded on clocks that were an hour fast, and they were corrected with no kernel vouching for them. A timeless SOS was raised at once, but stored an hour ahead. A timeless fix got 503.

**Cause.** A node cannot tell that from right clocks that have stepped back, and trusts the time that it has measured. `admin trust-clock` ends it.

**Why N395's fix stays.** Without it, positions and alarms are stored in the past under a final answer. Here positions get a refusal that can be retried, and the case needs W16 first.

**Expected failure.** `tests/known-bugs/open/N478-*.py`.
