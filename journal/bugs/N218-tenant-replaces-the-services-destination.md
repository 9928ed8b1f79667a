# N218: a tenant replaces a destination that the service declared

State: open

**Found by** a tester (a model) by reading, and then reproduced over HTTP.

**How it showed.** The service declares where `bee::truck` is going. The tenant declares another place, and gets 200.

**Cause.** A declaration has no author.

**Fix.** None has been built. A lock in the records would outlast the arrival, which only the shard sees, and refuse the tenant's next trip
for a day. The author has to travel in `RouteInput` to the shard, which changes the log, the checkpoints and `verify`.

**Test.** `open_n218_*`, an expected failure.
