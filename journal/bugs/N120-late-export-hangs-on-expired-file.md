# N120: `export --late` hangs on a file that has just expired

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** Under a short retention, half of the exports stood still for 60 s, and failed with "it has no leader".

**Cause.** The search for repeats listed all files, also expired ones that no lease held. Once such a file was deleted, its absence looked like a copy that was not ready.

**Fix.** The search lists only what is retained, and the lease covers all of that, and not just the export's window. So a late export of a short window holds retention back while it runs, as a whole export does.

**Test.** `tests/known-bugs/cluster/fixed/N120-late-export-hangs-on-expired-file.py`, which failed before the fix.
