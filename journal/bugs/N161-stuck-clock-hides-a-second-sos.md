# N161: a clock that stands still hides a second SOS

State: fixed, as far as the bytes allow. It came with the fix of [N56](N56-repeated-alarm-row-moves.md).

**Found by** an independent tester (a model), by reading that fix. A script then showed it. 0.6.0 passes that script.

**How it shows.** A tracker sends two SOS, 13 minutes apart, both dated 2000-01-01. The second raises nothing, nor would any for eight days.

**Cause.** An alarm is known by its vehicle, its name and the time that was sent. 0.6.0 used the arrival, and so stored and raised each repeat.

**Tried first.** A hash of the time and the place as a stand-in for the time, only for an SOS. The export then lacked the time that was sent, and presses without GPS were still lost. It is deleted.

**Fix.** The stored row has all that can tell two alarms apart: the time and the position that were sent, and its arrival. One rule, `Fix::is_copy`, serves triage, exports and replays.
For a clock that is over ten years behind or seven days ahead, a row is a copy only if the same came within the two minutes before. Files keep every such row, so the answer does not depend on how they are cut.
An SOS from any wrong clock is thereby raised at its own coordinates, which settles a lead. Tracks and `nearby` do not take those for positions.

Fixed periods of arrival would need no earlier rows, but would double a retry that crosses a boundary. Ten minutes, the life of an alert, would swallow a driver who presses every five.

**Tests.** `a_press_of_a_stuck_clock_*` and `a_press_of_a_clock_that_is_ahead_*` in `triage/tests/corpus/alarms.rs`, `an_alarm_of_a_stuck_clock_*` in `history/src/late.rs`, and
`an_erased_alarm_of_an_unset_clock_*` in the simulation. The script that first showed it fails without the fix, and passes with it.

**Cost.** Such a row is raised twice if it is sent again after over two minutes. Two presses with the same bytes within two minutes count once, and no fix is possible: they are the same input as a retry. The two `open_N161_*` tests show both.
For a week after a vehicle's erasure these rows lose their position, since they may be erased ones.
