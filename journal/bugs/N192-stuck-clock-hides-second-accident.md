# N192: a stuck clock hid a second accident

State: partly fixed

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** With a clock stuck in 1980, an `accident` four minutes after another raised nothing. And the same `jamming` row, sent for 15 minutes, ended its alert after ten.

**Cause.** Whether a state goes on was judged by the tracker's times, which were all equal. Equal rows were dropped as copies, and so did not keep the alert open.

**Fix.** Each report of a state from an unset clock counts at its arrival. Only presses are still sifted for copies.

**Test.** `each_accident_of_a_stuck_clock_is_raised` and `a_state_without_a_usable_time_*`, in `triage/tests/corpus/alarms.rs`. Both were seen to fail without the fix.

**Cost.** That of [N185](N185-zoneless-alarm-is-told-many-times.md).

**What is left.** A clock that sticks at a credible time, such as that of its last fix, still hides a second alarm of the same name, even from another place. `open_N192_*` shows it. Remembering each press's place would tell those apart; that was not tried.
