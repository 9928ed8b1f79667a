# N443: Parquet IDs that are infinite or NaN become the vehicles `inf` and `NaN`

State: fixed

**Found by** an independent tester (a model), on the fix of N382. Release 0.6.0 has the `NaN` too.

**How it showed.** In a 16-bit column, 70001 and 80002 were one vehicle, `inf`. Rows with a missing ID were the vehicle `NaN`. A row that was refused for a 16-bit place also lost its alarm, though `send` said so.

**Cause.** The check for rounded floats passed over those that are not finite. A coarse place was refused like a coarse ID, as if the vehicle were unknown.

**Fix.** NaN is read as null, and infinity counts as rounded. A coarse place is refused like any bad one.

**Tests.** `a_float_that_is_no_number_names_no_vehicle`, seen to fail, and `a_row_whose_place_is_too_coarse_keeps_its_alarm`.

**Cost.** One comparison for each float that is read.
