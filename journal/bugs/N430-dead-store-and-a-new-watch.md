# N430: with a dead store, one new watch stopped all alerts

State: fixed

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it showed.** `history_local` was 10 minutes, and the store answered 503. A dispatcher watched a truck whose tracker was off. Triage stopped until the store was back, and so did every webhook and every SOS.

**Cause.** Triage waited for ever for the truck's last hour of fixes. So it did for the guard's other questions about the past. A tail's departure can be any time ago.

**Fix** (`dispatch/src/store_reads.rs`). Each of those questions can already wait for a later slice if there are too many. It now does so too if it reaches back past `history_local` and gets no answer in 5 s.
No such question is asked for the next 30 s, so that the waits do not add up. A cluster without a store, or whose disks have the time in question, waits as before.

**Rejected.** Keeping at least 75 minutes on the disks would overrule the operator's setting, and would not cover departures.

**Test.** `tests/known-bugs/cluster/fixed/N430-dead-store-and-a-new-watch.py`, which was seen to fail. It covers the last fixes; the other questions share its path, and have no test of their own.

**Cost.** The alerts that depend on those answers wait for the store, or until the hour in question has passed. Some are [missed](N433-dead-store-loses-an-exit.md). `verify --triage` does not know that a question was put off.
By reading, a first day's gathering still waits if its founders' approach is in the store: some of those are asked for only once.
With a store that hangs, a watched truck that never reports holds triage for 5 s in every 35, for an hour. A `tail` that ends during the outage is probably lost too; nobody has run that.
