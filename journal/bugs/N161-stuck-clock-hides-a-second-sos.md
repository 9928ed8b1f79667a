# N161: a clock that stands still hides a second SOS

State: open, and partly fixed. It came with the fix of [N56](N56-repeated-alarm-row-moves.md).

**Found by** an independent tester (a model), by reading that fix. A script then showed it. 0.6.0 passes that script.

**How it shows.** A tracker sends two SOS, 13 minutes apart, both dated 2000-01-01. The second raises nothing, nor would any for eight days.

**Cause.** An alarm is known by its vehicle, its name and the time that was sent. 0.6.0 used the arrival, and so stored and raised each repeat.

**Tried.** A hash of the time and the place, as the stand-in for any time that is decades old. `a_row_with_a_wrong_clock_is_stored_once` rightly failed, since the export then lacks the time that was sent.
We kept it only for an SOS, where a lost press is worse than a lost wrong date. `tests/known-bugs/cluster/fixed/N161-*.py` failed before that, and passes.

**What is left.** Other alarms, and presses without GPS. Those presses are the same bytes as a repeat, so they must either be lost or sometimes doubled. Doubling is the lesser harm:
a row with an unset clock could count anew once its alert has ended. That needs an identity in the stored row, since reading drops repeats.
N56's mechanism stays, since it also ended the losses N51 and L4.

**Expected failure.** `tests/known-bugs/open/N161-*.py`.
