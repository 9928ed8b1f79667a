# N161: a clock that stands still hides a second SOS

State: fixed, as far as the input allows. See [repeated-alarms](../repeated-alarms.md), which replaces the rule below. It came with the fix of [N56](N56-repeated-alarm-row-moves.md).

**Found by** an independent tester (a model), by reading that fix. A script then showed it. 0.6.0 passes that script.

**How it shows.** A tracker sends two SOS, 13 minutes apart, both dated 2000-01-01. The second raises nothing, nor would any for eight days.

**Cause.** An alarm is known by its vehicle, its name and the time that was sent. 0.6.0 used the arrival, and so stored and raised each repeat.

**Tried first.** A hash of the time and the place as a stand-in for the time, only for an SOS. The export then lacked the time that was sent, and presses without GPS were still lost. It is deleted.

**Tried second.** A row was a copy if the same had come in the two minutes before. A driver who pressed every minute was then told once, and his alert ended after ten.

**Fix.** For a clock that is over ten years behind or seven days ahead, triage counts every arrival of a press. Exports and replays keep the rule of two minutes, `Fix::is_copy`. Files keep every such row, so no answer depends on how they are cut.
An SOS from any wrong clock is thereby raised at its own coordinates, which settles a lead. Tracks and `nearby` do not take those for positions.

**Tests.** `each_press_of_an_unset_clock_counts`, `two_presses_of_an_unset_clock_*` and `a_press_of_a_clock_that_is_ahead_*` in `triage/tests/corpus/alarms.rs`, `an_alarm_of_a_stuck_clock_*` in `history/src/late.rs`, and
`an_erased_alarm_of_an_unset_clock_*` in the simulation. The script that first showed it fails without the fix, and passes with it.

**Cost.** A retry of such a press is raised again, and so is a state that is sent again after over two minutes. No fix is possible: they are the same input as new alarms, and a hidden one is worse. `open_N161_*` shows it.
A clock that sticks at a time before its vehicle's latest position, by under ten years, has its identical rows taken for repeats: they are the input of a sound tracker that sends an old row again.
Any other stuck clock has a second press within two minutes taken for a retry. `open_N161_a_second_press_*` show both.
For a week after a vehicle's erasure these rows lose their position, since they may be erased ones.
