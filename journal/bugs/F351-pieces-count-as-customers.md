# F351: the end of a piece of a trip excuses a jammed truck

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** The only customer is 60 km away, and the first trips were learned in pieces. A gap of 7 minutes hid the detour in 7 runs of 10.

**First cause.** Three pieces that end in one tile were taken for a usual call. The fix of [F354](F354-jammed-trucks-excuse-each-other.md) mended that, but the tester's script still missed the detour in 3 runs of 6.

**Second cause.** The first pieces end wherever their trucks then were, and each counted as a trip to a place of its own. Some 20 of them kept the origin from having habits until it had had 60 whole trips, and so its lost trips were not kept.
The tester's script is lost. Rebuilt, its story missed the detour in 12 runs of 12 with 30 to 60 trips of history, and in none of 16 with 80 or more.

**Fix,** from cluster version 2. A piece says that its trip goes on, and the model marks its start (`kind::UNFINISHED`). A lost trip is also kept if the whole trips from its origin have habits (`Model::has_usual_ends`), and only those are searched for a call. [F520](F520-far-customer-is-no-call.md) and [F521](F521-new-customer-is-no-call.md) are open faults in this fix.

**Test.** `first_trips_that_were_learned_in_pieces_hide_no_detour` in `routes/tests/routes/silence.rs`.

**Cost.** One more posting for each first piece. The manual's accuracy tables are as before. [F480](F480-wrong-company-after-a-silence.md) has the figures with gaps.

**Limit.** An origin still needs six whole trips. Pieces that were learned before cluster version 2 have no mark.

**What failed.** Leaving the pieces out of every test for habits. That changed which rate of novelty a young origin goes by, for no clear gain. Warsaw had 12 trips flagged for 11, and 3 more detours found.
The dense fleet had 48% of its detours in time for 53%, but on another seed 53% for 50%.
