# N49: a few edits of tags stop triage, and others' alarms

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** With 2 million vehicles tagged, a tenant changed 100 cargoes every 10 s. From the seventh on, no SOS of another
tenant arrived. 2 of 2 runs.

**Cause.** 100 rows fall into about 83 of the 256 buckets. Each was written whole to the records, to the ledger of inputs, and to
a pin if triage was behind. That filled the ledger in a minute, as in N48.

**Fix.** All three hold patches: the rows that differ. A bucket's recent rows are one record beside it, until there are over 64,
or a sixteenth of it, and the bucket is written whole. A node that knows the bucket fetches only those. Triage's head notes from
which writing each bucket stems, so a new coordinator enters only the recent rows, and the buckets that have been written since.

**Test.** `api/tests/http/changes.rs`: `a_small_edit_of_many_tags_stores_little`. `dispatch/src/tags/tests.rs` makes random edits
through three nodes while triage stops and changes hands, and compares each slice's inputs with a model. In the tester's script,
12 of 12 alarms took 4 s.
The first test was seen to fail with recent rows switched off: 1.3 MB for 100 edits.

**Cost.** The limit of 96 MiB does not count recent rows, of which there are up to 16,384. Each node still builds a changed bucket
anew in memory, so an edit's processor time follows the bucket's size. Triage's head grows by 256 numbers.

**Weighed and dropped.** Entering the records of recent rows as they are needs no patches in pins or the ledger, but enters each
row up to 64 times. Having the writer enter its own rows needs one commit to two ledgers, and a whole set for clusters that are
stuck.
