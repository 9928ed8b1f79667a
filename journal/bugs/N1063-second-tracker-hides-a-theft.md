# N1063: a second tracker in the yard hid a theft

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** Two trackers had one ID. One stayed in the secure zone, and the other was driven 12 km off. The guard raised nothing.

**Cause.** Each fix from outside was followed by one from inside, and so passed for wild. No rule asked how often that happens.

**Fix.** `guard/twin.rs` follows the fixes that lie over 300 m from both of their neighbours. Four in a row at one place or on one course raise `leap`.
It needs no plan, and looks at three fixes for each new one. The row keeps three such fixes at most.

It raises `leap` and not `exit`, since nothing says which tracker is on the load. Under 300 m it raises nothing, because a reflection returns to one place too.

**Cost.** A tracker that keeps falling back to one wrong place raises it. Scattered wild fixes did so in 2 of 1,500 half hours in which 3% of all fixes were wild.

**Tests.** `a_theft_is_raised_though_a_second_tracker_*` in `triage/tests/guard/thefts.rs`, which missed 913 of 1,500 before; `wild_fixes_pass_for_a_second_tracker_*`; `a_second_tracker_raises_one_leap_*`.
