# N192: a stuck clock hid a second accident

State: fixed, as far as the bytes allow

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** With a clock stuck in 1980, an `accident` four minutes after another raised nothing. And the same `jamming` row, sent for 15 minutes, ended its alert after ten.

**Cause.** Whether a state goes on was judged by the tracker's times, which were all equal. Equal rows were dropped as copies, and so did not keep the alert open.

**Fix.** Each report of a state from an unset clock counts at its arrival. Only presses are still sifted for copies.

**Test.** `each_accident_of_a_stuck_clock_is_raised` and `a_state_without_a_usable_time_*`, in `triage/tests/corpus/alarms.rs`. Both were seen to fail without the fix.

**Cost.** That of [N185](N185-zoneless-alarm-is-told-many-times.md).

**A credible time.** A clock that stuck at its last fix still hid a second alarm of the same name, even from another place.
A press is now known by its place too. And while a vehicle has sent no later time, the same row counts again from two minutes after it first came.
Late files therefore keep every row with an alarm. Exports still strike the repeats, and `verify --triage` asks for them with `repeats=true`.

`a_press_from_elsewhere_*` and `a_tracker_that_repeats_its_last_fix_*` were seen to fail without that. `a_second_press_on_a_trackers_last_fix_*`, in `cli/tests/processes/alarms.rs`, runs it on the real program.

**Its cost.** A vehicle's very last row is raised twice if it is sent again after over two minutes. No fix is possible for that: it is the same input as a second press.
Within the two minutes, a second press with the same bytes is taken for a retry, or else every failover could double the alarms of sound trackers.
