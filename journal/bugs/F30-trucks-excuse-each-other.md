# F30: three trucks that were hijacked together excused each other

State: fixed

**Found by** an independent tester (a model), writing a customer's stories, with the script `customer/three-trucks-held-up.py`.

**How it showed.** Three trucks stood together for 30 minutes, on their road or in a field, and mostly raised no halt.

**Cause.** Witnesses vote for a jam or a closure before any of them can be reported, and three votes excused all three. Slow and fast trips had the same fault. Our test then found a second cause: a halted trip was
learned at its alert, so ten seconds later two halts were a precedent for the third.

**Fix.** A lead of three excuses only once a witness has been reported for that trouble on that stretch. Without a report it takes five, which are a convoy to the group alerts. A halt counts as reported, and is
learned, when it ends. At first two minutes after its alert were enough, which left [F140](F140-hijacked-a-minute-apart.md). No jam excuses a halt of a vehicle that is reported for its route.

**Tests.** `three_or_four_trucks_that_are_stopped_together_are_each_reported` and the test after it, in `routes/tests/routes/crowds.rs`. The tests there that allow three alerts for a jam of forty are unchanged.

**Cost.** A real jam that catches only three or four vehicles now raises alerts. The input cannot tell it from a hold-up.

**What the input cannot tell.** Of a column that takes a detour or crawls, one is reported, and may excuse the others until they halt. That is what a closure looks like.
