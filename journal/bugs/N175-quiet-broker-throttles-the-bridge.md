# N175: a broker with quiet partitions throttles the Kafka bridge

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With a quiet topic on another broker, 129,500 of 150,000 positions of 1 kB missed their close, at a lateness of 6 s. 0.6.0 did the same.

**Cause.** `krafka` waits for all brokers in each round of fetches. The quiet one held its answer for 500 ms, so a partition gave 2 MiB a second.

**Fix.** A broker may hold a fetch for 25 ms. The library has no way to fetch from each broker apart, so a limit of about 40 MiB a second and partition remains.

**Test.** `brokers_with_quiet_partitions_do_not_slow_the_fetches_from_a_busy_one`, in `bridge/src/kafka/tests.rs`, seen to fail.

**Cost.** An idle bridge makes 40 requests a second of each broker, and not 2.
