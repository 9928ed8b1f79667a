# Judging every fix of a guarded load

Release 0.6.0 looked at the two fixes around each slice's end. Testers got eight bugs out of that (K47, N65 to N68, N72, N73 and W6): whether a theft was raised depended on the tracker's rate, phase and delay.

| option | verdict |
|---|---|
| A cursor for each vehicle, moved as fixes arrive. | Every row would change in every slice, and fixes arrive out of order. Not built. |
| A longer view. | Shards hold 90 s, so triage that is a slice or two behind would fall back on the archive. Not built. |
| Each slice judges the fixes with its own times, one by one. | Chosen (`guard/check.rs`). |

All timely fixes from before a slice's end have arrived by its close. So the findings are a function of the fixes' times and places, and need no cursor.
The view has the fix before each, for trackers up to 40 s. A row keeps older ones only while they may decide something: in a gap, after a wild step, or near a forbidden zone.
The price is that 0.6.0 also used one fix from after the slice. With a prompt tracker, an alert comes up to one report later.

Two things had leant on that look ahead:

- The cluster's outages are known by the clock, 45 s before the fixes of that time are judged. An outage is therefore carried until a fix from after it has been taken, with two slices more for its ragged ends.
- The watch for silences still sees later fixes, and so is done with a gap first. The guard remembers that the gap was the watch's, or each long silence would be followed by a `dark`.

`triage/tests/guard` plays each story with 60 trackers of 1 to 30 s, even or not, with up to 6 m of noise. Each is played prompt, and then up to 45 s late with the machine reloaded after every slice. Both must give the owed alerts in the same slices.
Tails and outages are held only to their outcome. 14 of its first 16 tests failed on 0.6.0's rules, two of them only because lateness moved an alert.

The rules of 0.6.0 were not kept. Alerts that it published stand, and open ones go on, but `verify --triage` replays their slices by today's rules.
