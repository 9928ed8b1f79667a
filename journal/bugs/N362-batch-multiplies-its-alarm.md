# N362: an OsmAnd batch multiplied its alarm

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** An `alarm` in the query, or beside an array of locations, was stored with each location. One press counted as many, some at old times and places.

**Cause.** Each location began as a copy of the whole request.

**Fix.** Only the latest location has the request's own alarms, even if it is refused (`formats/src/trackers.rs`).

**Test.** `the_alarm_of_a_batch_belongs_to_its_latest_location`, in `formats/tests/formats/alarms.rs`, was seen to fail without the fix.

**Cost.** Such a batch is read twice.
