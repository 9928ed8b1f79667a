# N1183: a tenant's backlog of alarms stalls triage and fills the disks

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** 60 trucks upload 3,000 fixes each, with every alarm that their plan names, within the stated rates. Triage falls behind, and the nodes write 1.5 GB in half a minute. SOS stay prompt. With only the seven grave alarms, one run was in time.

**Cause,** as read. It is what [N1105](N1105-backlog-of-alarms-stops-the-ledger.md) left. `Book::store` still encodes and commits the whole page for each row. A page has up to 256 spans for each alarm's name, and triage waits for the ledger to finish the slice.

**Test.** [`stress/N1183-tenants-backlog-of-alarms-stalls-triage.py`](../../tests/known-bugs/stress/N1183-tenants-backlog-of-alarms-stalls-triage.py), which is run by hand.
