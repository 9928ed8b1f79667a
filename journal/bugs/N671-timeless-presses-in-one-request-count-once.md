# N671: presses without a time counted once if they came in one request

State: fixed within one request, and open across two. Found by an independent tester (a model), with Mosquitto. 0.6.1 was not tried.

**Steps.** Stop a lone bridge, or cut its link. Publish an SOS without a time twice, and let the bridge return. It paged once.
So did one request with the rows `sos|@1` and `sos|@2`.

**Cause.** Each row without a time got the request's arrival. The rows were then the same, and were taken for copies whatever their delivery IDs.
The bridge's tests count IDs at a fake cluster, and so could not see it.

**Fix.** Each further press of a vehicle in a request is dated a millisecond later (`api/src/ingest/alarms.rs`).

**What is open.** A bridge sends its backlog in several frames, which can get the same millisecond. After ten restarts of lone bridges,
9 of 40 pairs of such presses still paged once. Before the fix, all 12 pairs in three short absences did. The first press is always told.
The frames' times were not traced, so that cause is inferred from the pages' times.

**To try.** Let a shard and `Repeats::counts` know that a row was dated by its arrival, and go by its delivery ID alone.
