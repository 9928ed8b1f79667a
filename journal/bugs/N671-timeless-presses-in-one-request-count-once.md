# N671: presses without a time counted once if they came in one request

State: fixed. Found by an independent tester (a model), with Mosquitto. 0.6.1 was not tried.

**Steps.** Stop a lone bridge, or cut its link. Publish an SOS without a time twice, and let the bridge return. It paged once.
So did one request with the rows `sos|@1` and `sos|@2`.

**Cause.** Each row without a time got the request's arrival. The rows were then the same, and were taken for copies whatever their delivery IDs.
The bridge's tests count IDs at a fake cluster, and so could not see it.

**A fix that fell short.** Each further press of a vehicle in a request was dated a millisecond later. But a bridge sends its backlog in several frames,
which can get the same millisecond. Of 900 pairs in three backlogs, 298 still paged once.

**Fix.** A stored row now says that it was dated by its arrival (`Dating::Arrival`), and the ledger goes by its delivery ID alone. That took one of the ID's 22 bits.
A tracker's request without a time is marked too. The millisecond stays, since exports leave out rows that are the same.

**Tests.** `presses_without_a_time_count_by_their_ids_*` in `triage/tests/corpus/alarms.rs`, and [N672's script](../../tests/known-bugs/bridge/fixed/N672-timeless-sos-through-two-bridges.py).
