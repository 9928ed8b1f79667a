# N303: an SOS with two different IDs is stored for the last

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `id=truck-17&deviceid=42&alarm=sos` was refused, but its alarm was stored for `42`.

**Cause.** The refusal kept the last ID, for `status --vehicle`, and the alarm took it.

**Fix.** It is `alarm_lost`, as in a JSON row with two such keys. `vehicle_column` chooses one.

**Test.** `the_alarm_of_a_request_that_names_two_vehicles_is_given_to_neither`, in `formats/tests/formats/alarms.rs`, seen to fail.

**Cost.** The guess was right for some trackers. None of their positions is saved either, so they show at once.
