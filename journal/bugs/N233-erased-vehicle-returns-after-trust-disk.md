# N233: erased vehicles return after `trust-disk`

State: open

**Found by** an independent tester (a model).

**How it showed.** A node missed ten erasures, and was trusted after its peers lost their disks. The export had two of the vehicles again, with no warning.

**Cause.** By reading: only a restored log replays the nodes' journals.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/open/N233-*.py`.
