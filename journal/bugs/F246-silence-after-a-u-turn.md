# F246: a watched truck that is cut off just after turning round raises nothing

State: partly fixed

**Found by** an independent tester (a model), who was checking the fix of [F217](F217-one-bad-fix-decides-a-silence.md), with the script `dispatch3/silence-after-a-u-turn.py`.

**How it showed.** 5 of 12 trucks at 50 km/h were missed if they were cut off 16 to 20 s after a U-turn. 0.4.0 misses 8.

**Cause.** Both ways to confirm the last leg measured from the oldest fix, and the truck was back where it had been 30 s before.

**Fix.** A leg also counts if each of its ends is far from at least two other fixes (`dispatch/src/triage/last_leg.rs`). One bad fix cannot bring that about. Far is 83 m, twice the least leg, so that noise does not either.

**Test.** `a_vehicle_that_has_turned_round_drives`, in the same file.

**The script still fails.** It misses 2 of the 12, with trackers of 5 and 10 s. With four fixes around a turn, only the last is far from the leg's start, just as with one bad fix.
A lower distance would pass it, and raise parked trucks by noise. The length of the whole path may tell the two apart, and has not been tried. `a_slow_tracker_that_has_turned_round_drives` is the expected failure.

**Cost.** None was seen. A truck that is cut off after one fix on the move still needs the 30 s mean, since that fix looks like a spike.
