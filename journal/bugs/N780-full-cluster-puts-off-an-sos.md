# N780: a full cluster puts off the SOS of a vehicle that it does not hold

State: fixed. `held_rows` now exempts a press, which `a_full_cluster_takes_the_sos_of_a_vehicle_that_it_does_not_hold` tests. The steps below were not run again on the fix. 0.6.1 has the fault.

**Found by** an independent tester (a model), in [the check of the promises](../promises-after-the-new-pipeline.md).

**Steps.** Start three nodes with `memory` 384 MiB and two tokens. With one, send a fix for each of 1.8 million new vehicles, from six senders in bodies of 50,000.
Status then says "it has as many vehicles as its memory holds". With the other token, send `{"vehicle":"t0","time":NOW,"lat":-20,"lon":30,"alarm":"sos"}` every 0.5 s.

**How it shows.** Every try gets 503 `put_off`, and no board shows the SOS. After 48 s its slice has closed, and it is taken as a late fix. That happened to 4 of 4 on `ec96df4f`, and to 4 of 4 on 0.6.1.
An SOS without a fix passes in 0.1 s, and so does a late one. Nothing is lost if the sender goes on trying, and `SosTime` counts only from the answer, so no promise's letter is broken.
The vehicles here were new. By reading, a parked truck that wakes to send an SOS is not held either.

**Cause,** by reading. `screen` in `node/src/ingest/newcomers.rs` refuses the rows of vehicles that the shard does not hold, whatever their alarms.
A light token has a sixteenth more room, but a quick flood overshoots that too. `is_to_keep` in `ingest/late.rs` keeps the alarm of a late, repeated or conflicting row, and not that of a row that must be retried.

**Another way** would keep such a row's alarm by the late path, which has its own bounds, and still answer `retry` for its position. A flood of presses could then not pass the limit on vehicles. It was not built.
