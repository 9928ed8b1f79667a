# N1060: the backlog of a theft took its alert away

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** A truck with a fix every 30 s rolls into its yard and is switched off. It gets a plan, and is driven off with the network jammed. Its tracker later uploads those fixes.
No `exit` came in 16 of 20 such thefts. Without the upload, all were raised.

**Cause.** A truck whose last fixes disagreed was secured only when it woke. By then the late positions had come, and passed for proof that it had left before its plan.

**Fix.** It is secured as soon as it is silent under its plan. [The design](../inside-a-secure-zone.md) has the options and the cost.

**The same mistake elsewhere.** One wild late position kept a sleeper from being secured, and so did a slow tracker's last fix that was over 300 m off ([N663](N663-sleeper-beside-its-yard.md)).
Within 2 km, either now frees the truck only if it wakes there.

**Tests.** `every_theft_from_a_yard_*` and `a_wild_last_fix_hides_*` in `triage/tests/guard/thefts.rs`, which both failed first; `one_position_near_the_yard_*`; `a_slow_trackers_last_fix_*`.
