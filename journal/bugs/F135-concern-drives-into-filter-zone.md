# F135: a moving crowd that drives into an endpoint's zone is sent to it

State: fixed

**Found by** an independent tester (a model), on the fixes to dispatch: the script `concern-drives-into-filter-zone.py`. 0.4.0 has it too.

**How it showed.** A crowd that was raised 4 km from a zone drove in. The endpoint for that zone got it, with its old time and place, and no zone.

**Cause.** An alert that triage raises is offered to an endpoint at each assessment, and the filter's zones were held against its present place.
So an alert that was raised in the zone under a mute, and then left, was also never sent.

**Fix.** They are held against the place where it was raised, as for a convoy.

**Test.** `a_zone_selects_a_concern_by_where_it_was_raised`, in `dispatch/src/webhooks/policy_tests.rs`.

**Cost.** An endpoint no longer hears of such a group that drives into its zone, which the docs never offered.
