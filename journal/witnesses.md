# Copies that keep only the log

**Built, and not merged:** it delays alerts in some failures. The code is [a patch](experiments/witnesses.patch) on `776366fe`.

## The problem

Each of a shard's three copies stores every fix, folds in every slice, and encodes the same archive and checkpoint. Two would do, since a shard that has lost two copies has no majority anyway.

## The design

The voters after the first majority are *witnesses*. A witness confirms entries and votes. It applies the edits of history's catalog and nothing else, and fetches each checkpoint and archive file from its leader. So it has all the data on disk, and none in memory.

- **It does not load the state when a node dies.** We had expected it to, and that would take memory and CPU just when both are short. But every majority has a full copy. A witness with the longest log is elected, passes that log on, and hands over.
  It loads the state only if it leads and no full voter answers, or if its place changes. It goes on voting meanwhile.
- **A full copy becomes a witness only when its leader can spare it.**
- **Nothing can read a witness.** It has no shard machine, and gets a new one when it is needed. A reader that holds an old one never sees it go back.

## What it gains

In [one short run](write-path.md) at 2M, a point cost 2,953 ns in place of 3,529, and a node held 640 MiB in place of 840. The same `memory` admits half as many vehicles again.

Three runs each, in turn, on an otherwise idle 32-core machine, of `scripts/bench-capacity.py cost` with `--warm-up-s 70 --healthy-s 20 --down-s 20 --back-s 15`:

| | `776366fe` | with witnesses |
|---|---|---|
| ns a point | 5,516; 4,648; 3,854 | 4,536; 3,100; 3,830 |
| MiB a node | 1,066; 1,116; 1,148 | 884; 910; 896 |
| bytes written a fix and copy | 38 | 38 |
| acknowledgement p99, ms | 93; 83; 78 | 104; 92; 86 |
| slowest alert with the coordinator killed, ms | 392; 337; 251 | 520; 425; 321 |

The host was busy in the first runs, and the ranges of CPU overlap, so only the fifth less memory is shown. Alerts were slower in each pair. Twenty seconds are less than one cycle of checkpoints, and no group had formed yet.

## What it costs

A shard has one full follower, so its standby must be its leader, whose acknowledgements then wait. The patch does that for shards of over 250,000 vehicles. That figure is a guess.

The simulation found these, and the patch mends them:

| failure | cause |
|---|---|
| Ingest stalled for as long as a cut lasted. | The two full copies were a pair, and then were cut off from each other. The witness was elected, and handed over before it had lifted the pair. |
| An alert took 25 s over a congested link. | As we read it, the attempt avoided the leader's node, and the only other copy was behind that link. |
| A slice with a very slow part was never published. | Its attempts were given up again and again for a full copy that had "become slow". |
| The days of disk left were off by a fifth. | Fetched files were not counted. The patch has a second try at this, which has not been run. |

These are open:

| test | result | lead |
|---|---|---|
| `a_machine_that_falls_silent_at_a_close_…`, `a_slice_that_loses_a_machine_midway_…`, `a_slow_machine_costs_…` | alerts after 0.64, 0.97 and 5.4 s | They passed before the second mend, which asks avoided nodes too readily. The patch narrows it to copies behind a detour. That has not been run. |
| `handing_over_the_lead_costs_clients_nothing` | alerts after 4.8 s | It too passed before those mends. |
| `a_wholly_lost_shard_starts_empty_by_order`, seed 3 | The control log panics: an event changes a group that has not started. | It may not be the witnesses' fault. |

The logs also began to rest between the run that passed and the one that failed.

In `replica`, three of the four new tests pass. One is 40 seeds of random faults with roles that change at any moment. In another, a witness that alone has the last commands passes on the lead within 600 ms of the leader's silence.
The fourth, in which a witness is the only copy left, elects no leader. We have not found out whether it sets its scene wrongly.

## Why it is still not merged

We weighed it again, and did not run it. Its open failures are not local: with one full follower, every choice of a source, a hedge or a heir has one option less, and each mend so far broke another story.
The fault scenarios for slow links were themselves failing then. A patch that adds seconds to alerts in those very cases has to wait until they have been steady for a while.

A simpler form to try first: all copies apply the log, but only one encodes each archive file, and the others fetch it. No choice of a source changes, and it saves no memory.
The archive's coder took 240 to 330 ns a point on three copies, so that could save 5 to 6%, less the fetching.
