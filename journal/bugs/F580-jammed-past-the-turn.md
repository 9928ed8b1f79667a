# F580: trucks that are jammed over 1 km after a turn excuse each other

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F580-jammed-past-the-turn.py`. It was a regression from e54ee0f, the fix of [F560](F560-switched-off-trucks-make-no-call.md), and was never released.

**How it showed.** Five trucks left the usual road at one turn, were jammed 1.3 km on for 10 minutes, and drove 15 km over unknown streets. Only the first was raised: 4 of 20 in four runs, against all 20 before.

**Cause.** A place where trips only fade counted as a call if no habit led past it within 1 km. The trucks' own trails made such a place, so [F354](F354-jammed-trucks-excuse-each-other.md) was back.

**Fix.** The code of e54ee0f is undone, and kept in [more-calls-excuse-a-silence.patch](../experiments/more-calls-excuse-a-silence.patch). The script raises all five.

**Test.** `trucks_that_are_jammed_well_after_one_turn_do_not_make_it_a_place_to_call` in `routes/tests/routes/silence.rs`.

**Cost.** The false detours of F560 and [F520](F520-far-customer-is-no-call.md) are back.

**Limit.** Jammed 2 km after the turn, 16 of 20 are raised, as before e54ee0f.
