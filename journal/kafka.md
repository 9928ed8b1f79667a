# Kafka in and out

**Problem.** `consumer | convoy send -` worked, but the consumer could not learn which offsets were stored, and alerts had no way back to a topic.

## The client library

| library | for | against |
|---|---|---|
| `rdkafka` | the most used | its TLS needs OpenSSL, and its build more than Rust and a C compiler |
| `rskafka` | small, and pure Rust | no consumer groups |
| `kafka-protocol`, with group logic of our own | a mature codec | we would own rebalancing, SASL and idempotence |
| **`krafka` 0.28** | pure Rust on rustls, with groups, SCRAM and an idempotent producer | young, 125,000 lines to compile, and needs Kafka 3.9 |

Only the last was built. It cannot connect to librdkafka's mock cluster ("array length exceeds safety limit"); we did not find out whose fault that is.

## Offsets

Rows are settled in any order, and one stuck shard can hold a row of every batch. So nothing is kept for each record: a row's tag names its run of up to 4,096 records, and a run only counts what is left.
A rebalance needs no callback. Records that come again form new runs, so an offset is true whoever owns the partition. Unlike MQTT there is no spool, since an uncommitted offset stops no fetch.
Kept late rows are no dead letters: ten minutes at the brief's load would write 150 million.

## Speed

A body of one JSON row costs [77,000 instructions](a-row-is-judged-alone.md), nearly all to work out what its keys mean. Since a row's fate does not depend on its neighbours,
500 records are read as one body of JSON Lines, and only those that fail are read alone. A test holds both ways to the same results. We did not time the bridge without it.

Two librdkafka producers wrote 250,000 records a second for 40 s, one row of six keys each, with LZ4, to 8 partitions of tansu in memory. Within 3 s of the last, one bridge had all 10,000,000 saved.
In three runs it took 11.9, 11.1 and 12.4 s of CPU, or 0.3 cores, and at most 179 MB. That was on four cores that the broker, the producers and a node shared.

## The alerts' cursor

We first kept it in an offset's metadata. tansu drops that, and the next bridge began again from the start. The offset itself is now the slice, which every broker keeps and every tool can reset.
Reading the topic's last records instead would be wrong with several partitions: a crash can leave a later event written and an earlier one not.

## Faults

`scripts/check-kafka` uses tansu 0.6.0 on SQLite, since neither Debian nor conda-forge has Apache Kafka. **Apache Kafka itself is untested.** At 1,000 positions a second it adds a bridge, kills one
that holds unsaved rows, kills a node and the broker, and stops all bridges. Three things were tansu's, and the check goes round them:

- It drops a dead member without a rebalance. A librdkafka consumer also kept 2 of 4 partitions, 26 s after its partner's death. So a survivor's takeover is tested only with a newcomer's help.
- A leader that leaves during a rebalance stays the leader, and nobody can join again.
- It takes `--cert` but serves no TLS, so a relay does.

It then passed twice with a stop of 30 s, and once with `--stop-s 600`. There all 670,000 positions were in the export 30 s after the bridge's return, most of them as kept late ones.
All 1,340 bad records were dead letters, and all 152 alerts were in order.

**Not built.** After a long stop, new positions wait behind the backlog, and are late until it has drained. A second reader at the partitions' ends would mend that.
