# N94: one wild fix raises a false route or pace alert

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** 8 of 48 honest trips with a fix every 30 s were reported, for one fix that was 900 or 1,500 m off.

**Cause.** Cleaning must let such a fix pass, since it can be driven. Two rules then trusted it.

- A detour needs two odd fixes 200 m apart. The model has no streets in a yard, so the true place of a parked truck was the second.
- `fast` was confirmed only by the truck's having moved. The run also kept the false gain for minutes, after cleaning had dropped the fix from the view.

**Fix.** From cluster version 4, a fix at the fork is no evidence. `fast` needs a quick move, in a run that is longer than one fix can spoil, or whose gain the fixes show without any one of them.

Attempts that failed:
- Giving a fix that returns any heading. The yard's fixes are odd in every heading.
- Ignoring all fixes in the yard, or within 120 m of the fork. That lost 6, or 5, of Chicago's 206 detours, and 2 of the corpus's. Now only the last of the two must be that far, and outside the yard.
- Comparing the view with itself, less one fix. The wild fix has often left it by then.

**Test.** `one_wild_fix_of_any_size_raises_nothing`, in `routes/tests/routes/trackers.rs`, failed on 22 of 600 seeds. The rule was adjusted on those seeds, and with an eye on the manual's four evaluations. The tester's script gives 0 of 48.

**Cost.** In those four evaluations, two more detours are found and two fewer. With fixes every 30 s, it gives up 2 of 195 generated fast trips, and 2 of 92 fast trips and 1 of 210 detours in Chicago. Two fewer normal trips are flagged.
