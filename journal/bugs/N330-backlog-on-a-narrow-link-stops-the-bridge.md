# N330: on a narrow link, a backlog stops the Kafka bridge

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With 32 partitions of 1.1 MB behind 20 Mbit/s, the bridge stored nothing, old or new, in 270 s.

**Cause.** One fetch asked for 1 MiB of each partition, and the whole answer had 10 s. It was then asked for again.

**Fix.** A fetch asks a broker for 2 MiB at most. `krafka` has no limit on silence in place of one on the whole answer.

**Test.** `tests/known-bugs/bridge/fixed/N330-*.py`, the tester's script, which failed without the fix. At first it failed with the fix too, since its stand-in broker ignored a request's `max_bytes`. That now keeps to it, as Kafka does (KIP-74).

**Cost.** More round trips in a backlog. A link still needs about 4 Mbit/s for each broker, since two readers share it.
