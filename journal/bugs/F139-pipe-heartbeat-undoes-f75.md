# F139: after a heartbeat, a pipe's rows may be saved under their trip

State: fixed

**Found by** an independent tester (a model), on the fixes to the clients, with the script `client-fixes/pipe-heartbeat-undoes-f75.py`.

**How it showed.** A stream opened with `{"status":"connected"}`. After 40 good rows, one without its `vehicle_id` was saved under its `trip_id`.

**Cause.** The first lot had no good row, so it settled no keys. Each later lot learned them on a copy, which was thrown away.

**Fix.** That of F136: the keys are chosen from all the lots so far. A lot with no good row is not kept, so hours of heartbeats do not use up the 512 KiB.

**Test.** `keys_are_learned_after_any_number_of_heartbeats`, in `formats/src/file/pipe_tests.rs`.

**Cost.** None beyond that of F136.
