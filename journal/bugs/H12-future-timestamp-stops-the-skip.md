# H12: one record with a future timestamp stopped the skip past a backlog

State: fixed

**Found by** the developers (models), by reading, and listed by the review of 0.6.0.

**How it showed.** New positions waited behind the whole backlog. And a cluster with a longer lateness had timely records read on the side.

**Cause.** Kafka finds the first record that is as new as an instant, and that was the one from the fast clock. The instant was always 45 s ago.

**Fix** (`bridge/src/kafka/backlog.rs`). If that record lies behind the reader, and the reader is amid old ones, it skips towards the partition's end. [N391](N391-fast-tracker-stops-the-skip.md) has the present rule.
The bridge asks the cluster for its lateness.

**Test.** `a_record_from_a_fast_clock_does_not_stop_the_skip_past_a_backlog`. It was seen to fail without the fix: nothing is skipped. No test has another lateness.

**Cost.** One small request every 5 s.

That a dead bridge's partitions wait on tansu is [that broker's fault](../kafka.md#takeovers).
