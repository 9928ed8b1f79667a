# F446: on a first day, trucks that are taken 400 m out of their yard are never raised

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F446-short-way-from-the-yard-is-a-depot.py`.

**How it showed.** Five watched trucks were driven out of each of 12 yards, and stood alone for 12 minutes. At 400 and 450 m none of 8 groups was raised. It took no fault.

**Cause.** A group that splits off is born on its way, 100 to 200 m out. So neither the halt nor the yard was 300 m from its place. It had neither moved nor come from elsewhere, and the halt was learned as a depot.

**Fix.** For a group that has waited, a member has also come from elsewhere if it was over 300 m from where it and the group stand now (`dispatch/src/triage/approach.rs`).

**Test.** `trucks_that_stand_near_where_they_split_from_their_depot_have_driven_there`, in `dispatch/src/triage/tests.rs`.

**Cost.** On a first day, trucks that move over 300 m within a large yard and stand alone there are raised, as they are on later days. The manual's count of first-day alerts was not measured again.
