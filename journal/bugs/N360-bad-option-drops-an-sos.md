# N360: a bad option dropped a tracker's SOS

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** `/v1/osmand?id=t&alarm=sos&time_zone=Nowhere` got a 200 with `invalid`. The alarm was not stored, and no `alarm_lost` said so. Any bad option did that, on `/v1/traccar` too.

**Cause.** The request was refused before it was read.

**Fix.** It is read with its other options, and each report is then refused (`Report::refuse`). Its alarm has the fate of that on any invalid row.

**Test.** `a_bad_option_costs_a_trackers_position_but_not_its_alarm`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix.

**Cost.** A batch with a bad option gets a refusal for each location, and not one in all. For requests that are too large, see [N437](N437-large-request-drops-an-sos.md).
