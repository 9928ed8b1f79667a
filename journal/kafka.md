# Kafka in and out

**Problem.** `consumer | convoy send -` worked, but the consumer could not learn which offsets were stored, and alerts had no way back to a topic.

## The client library

| library | for | against |
|---|---|---|
| `rdkafka` | the most used | its TLS needs OpenSSL, and its build more than Rust and a C compiler |
| `rskafka` | small, and pure Rust | no consumer groups |
| `kafka-protocol`, with group logic of our own | a mature codec | we would own rebalancing, SASL and idempotence |
| **`krafka` 0.28** | pure Rust on rustls, with groups, SCRAM and an idempotent producer | young, 125,000 lines to compile, and needs Kafka 3.9 |

Only the last was built.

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

- It drops a dead member without a rebalance. A librdkafka consumer also kept 2 of 4 partitions, 26 s after its partner's death. So [takeovers](#takeovers) are tested on another broker.
- A leader that leaves during a rebalance stays the leader, and nobody can join again.
- It takes `--cert` but serves no TLS, so a relay does.

It then passed twice with a stop of 30 s, and once with `--stop-s 600`. There all 670,000 positions were in the export 30 s after the bridge's return, most of them as kept late ones.
All 1,340 bad records were dead letters, and all 152 alerts were in order.

## Takeovers

The check had been loosened after it failed, and tansu was blamed. Its source bears that out. In `tansu-broker` 0.6.0, `Inner<Formed>::heartbeat` drops the dead member but leaves the group formed, in the same generation.
A survivor that rejoins with unchanged metadata starts no rebalance, and `sync` ignores its new assignments. `Inner<Forming>::leave` never clears the leader.

But the loose check hid a fault of ours. **The bridge's two groups shared one connection.** A broker answers a connection's requests in order, and holds a join until the group is whole.
So one group's join stopped the other's heartbeats and joins, and they timed out in turn. Each group now has a client of its own.

| on librdkafka's mock broker | a newcomer has partitions after | a survivor has stored all after |
|---|---|---|
| one connection | 28 s in 3 runs | over 120 s; with an earlier relay, 50 and 62 s |
| a connection each | 10 s in 4 runs | 18 to 19 s in 4 runs |

The session lasts 10 s, and the mock holds every rebalance for 9 s, so 19 s is about its floor. The check on the mock has the strict steps back: no third bridge helps, the survivor writes the alerts, and two bridges stop cleanly together.
It runs beside the one on tansu, which still covers the broker's death, TLS and SCRAM.

The wait for further alerts took 77 to 97 s of its 120 s. The fleet's convoys part for 10 s, and a group lingers for 16 s, so none ever ended. The only further events were rises in priority, about two minutes apart.
Five more convoys now form after the kill, and the wait is 10 to 21 s.

The mock needs a relay (`tests/kafka/mock_broker.py`). Its refusal of a newer ApiVersions has a one-byte array length where the protocol has four, which was why `krafka` could not connect.
It also refuses a follower whose SyncGroup comes after the leader's. We first held the leader's for a second, and takeovers then took 26 to 40 s: `krafka` 0.28.1 keeps sending heartbeats of the old generation during a join,
and a poll that sees one refused before the sync has ended gives up the membership. The relay now holds the leader only until the followers have come. A real broker with a slow sync would cost such a further round too.

## A backlog

After a stop, new positions waited behind the old ones, and became late too. A second reader at the partitions' ends would send every new row twice, until the first had caught up.
Instead the group's reader skips to the records of the last 45 s, and a reader in no group fills the gap, with at most about 200,000 rows unsettled. The committed offset stays before the gap, so a crash costs only repeats.
A bridge that loses a partition must also forget what it read beyond the gap, or it could commit that when the partition came back.

With 3,000,000 old records in one partition of tansu, three nodes on a busy machine, and three alternating runs:

| seconds from the bridge's start | a new position is stored | the backlog is stored |
|---|---|---|
| in order | 8.3, 7.2, 7.1 | 8.1, 7.2, 7.2 |
| with a gap | 1.6, 1.4, 1.5 | 9.6, 8.2, 8.8 |

In a first attempt, two of three runs skipped nothing. Their backlog had been written under 45 s before, and tansu's memory engine seems to look up offsets by the time of writing.

**Next.** Run the check against Apache Kafka. Take the 45 s from the cluster's lateness, not from the default. One old record with a timestamp in the future stops a skip at that record.
