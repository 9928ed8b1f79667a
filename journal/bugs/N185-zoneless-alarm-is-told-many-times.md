# N185: an alarm without its zone was told many times

State: fixed. It came with the fix of N205, and no release has it.

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** One lasting `powerCut`, whose times lacked their zone, was raised anew by each report.

**Cause.** Each text gets an arbitrary stand-in for its time. Triage compared those to tell whether a state goes on.

**Fix.** The states of an unset clock are compared by their arrivals. That also fixes [N192](N192-stuck-clock-hides-second-accident.md).

**Test.** `a_state_without_a_usable_time_*`, in `triage/tests/corpus/alarms.rs`. It was seen to fail without the fix.

**Cost.** Such a state is raised anew if its reports are held up for over two minutes.

**Sent again with its zone.** Such an SOS was raised twice, since the two rows shared no time. The stand-in now keeps the local time within eight hours.
A press is the told one if it has that name and place, some zone gives it that local time, and it is not dated after that arrival. Each excuses only one.
`a_press_that_is_sent_again_with_its_zone_*` was the expected failure. The export has both rows, as they were sent.
