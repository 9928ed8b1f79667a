# N54: a Resolve dropped off its alarm at an hour's boundary

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** An SOS was resolved before the slice that ends on the hour was published. 80 minutes later it was New on every node.

**Cause.** The action was entered under the hour of the published slice. Readers look only in the hours of the incident's life, which began one slice later.

**Fix.** It is entered under the slice of the alert's latest assessment. Readers begin a slice before the birth, and so find what 0.6.0 entered too.

**Test.** `an_action_on_an_alarm_is_entered_in_an_hour_of_its_life`, in `dispatch/src/board/tests/alarms.rs`. It was seen to fail without the fix.
