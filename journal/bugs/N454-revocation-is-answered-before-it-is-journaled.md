# N454: a revocation of many tokens is answered before the journals have it

State: open

**Found by** an independent tester (a model).

**How it showed.** 1,000 tokens of one name were revoked, and all nodes were stopped at once. A later restore brought 570 back, with no warning.

**Cause.** A revocation waits at most 250 ms for the journals, which sync one file for each token. No log records what they still lack.

**Fix.** None has been tried, for lack of time. Creating all the files before the first sync would narrow the gap. To close it, the control log must record what the journals are owed, as a catalog does for erasures.

**Test.** `tests/known-bugs/open/N454-*.py`, an expected failure.

**Cost.** None.
