# N45: readers of old alerts hold up new ones while the store hangs

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** With four readers stuck in the store, a poll for the last three slices waited 30 s.

**Cause.** All reads behind the newest slice shared four turns.

**Fix.** There are turns for each of four ages: up to 10 minutes, 150 minutes, 6 days, and older.
The age that `history_local` divides has turns for each side.

**Test.** `readers_that_hang_in_old_slices_take_no_turn_from_those_of_new_ones`. It was not run without the fix; the tester's script failed there.
`readers_that_hang_in_the_store_hold_up_no_other_however_short_history_local_is` was the expected failure for a period under 10 minutes.

**Cost.** Up to 20 pages are fetched at once instead of 4.
