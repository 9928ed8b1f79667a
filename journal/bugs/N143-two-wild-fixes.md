# N143: two wild fixes restart a stop, or raise an exit

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With two fixes 200 m off every eight minutes, a 1 s tracker stood for 40 minutes without `stop`, and 20 of 20 sleeping trucks raised `exit`. It came with [judging every fix](../judging-every-fix.md), and was in no release.

**Cause.** Any two fixes in a row were believed, though only a second apart.

**Fix.** The fixes must also span 8 s (`Scene::last_few`). That holds for leaving a stand, having driven, the corridor, and entering or leaving a zone. A crossing ignores the fixes of the first 8 s after a jerk aside, since they bear each other out.

**Test.** `some_seconds_of_wild_fixes_raise_and_end_nothing`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** With a fast tracker these alerts come about 8 s later, and a shorter excursion raises no `exit` or `corridor`.

**The rest.** Wild fixes in a forbidden zone still raised `entry` if the step to them was under 100 m or 250 km/h. A jerk aside is now also any step that takes over 5 m/s², and lasts until the track is back where its last good leg leads.
`wild_fixes_that_a_truck_could_reach_only_at_full_speed_are_no_entry` and `wild_fixes_just_before_a_crossing_do_not_hide_it` were both seen to fail. Fixes that a truck really could have driven to cannot be told from true ones.
