# N45: readers of old alerts hold up new ones while the store hangs

State: partly fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** With four readers stuck in the store, a poll for the last three slices waited 30 s.

**Cause.** All reads behind the newest slice shared four turns.

**Fix.** There are turns for each of four ages: up to 10 minutes, 150 minutes, 6 days, and older.

**Test.** `readers_that_hang_in_old_slices_take_no_turn_from_those_of_new_ones`. It was not run without the fix; the tester's script failed there.

**Cost.** Up to 16 pages are fetched at once instead of 4. **What stays:** the interface does not know where a slice lies, so readers of the
one age that `history_local` divides still share turns. That reaches new alerts only if `history_local` is under 10 minutes: `open_n45_*`.
