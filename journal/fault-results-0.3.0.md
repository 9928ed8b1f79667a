# The fault results of release 0.3.0

These are the runs that the manual of 0.3.0 reported. [Fault testing](fault-testing.md) has their methods and the earlier runs, and
[guarantees](../docs/guarantees.md) defines each promise.

## On one machine

These ran on one 32-core machine, beside other work.

| test | commit | result |
|---|---|---|
| `convoy-faults run`, with seed 1 | `08ecb88` | all 41 passed, and none was `SLOW` |
| `convoy-faults run full-load --timed`, with seed 12 | `08ecb88` | passed, for 123.0 million fixes and 409,246 events. The slowest alert took 0.65 s, and the longest stall 1.1 s. With seed 11, on `3d9b2de`, it took 0.96 s |
| `burst`, `swamped` and `overload`, with `--timed` and seed 11 | `b59baa0` | all passed. The slowest alert took 3.9 s, the longest recovery 24.1 s, and the largest node 613 MiB |
| the [simulation](simulation.md), with `SIM_SEEDS=40000..50000` | `b59baa0` | all 10,000 seeds passed, and all 2,000 with one faulty machine at a time. The sweep before it found a bug |
| `crates/faults/mutants/run`, with `FAULTS_SEEDS="1 2 3"` | `08ecb88` | each seed caught each of the four bugs. The narrowed halo sometimes panics first, and is then reported as missed |

In the whole suite's run, without overload, one faulty machine delayed alerts by at most 1.2 s, and stalled ingest for at most 1.6 s.

## On separate machines

Three [small machines](../docs/performance.md), with `convoy-faults record` on a fourth, over TLS. Routes, webhooks and
dispatchers' writes are in use. In a power loss, the machine's unsynced writes really vanish. The clocks were kept within 6 ms.

**One machine at a time, at the full load** (`--preset peak`). A fault strikes a random machine about every 30 s, for up to 15 s.
Every promise held.

| | 30 minutes, `c140370` | 20 minutes, `c675a3d` | 7 minutes, `676de5a` |
|---|---|---|---|
| killed; paused, within 0.2 s after a close | 13; 7 times | 11; 4 | 3; 4 |
| paused at any moment | 2 | 0 | 0 |
| cut off both ways; not heard; unable to hear | 11; 4; 5 | 5; 4; 1 | 2; 0; 2 |
| without power | 9 | 6 | 1 |
| a disk of 50 operations a second | 8 | 4 | 0 |
| fixes: `Durable`, `NothingElse` | 447.4 million | 297.7 million | 103.0 million |
| events: `Once`, `Reference` | 1,683,782 | 1,100,023 | 323,463 |
| route and pace episodes in those | 441 | 100 | 17 |
| writes: `Kept` | 11,484 | 7,790 | 2,741 |
| webhook messages; repeats: `Delivered` | 52,981; 0 | 38,005; 161 | 13,453; 31 |
| `Memory`, of the largest node | 2.2 GiB | 2.0 GiB | 1.6 GiB |
| `AlertTime`: median; slowest | 0.24; 1.70 s | 0.35; **3.49 s** | 0.24; 0.82 s |
| `IngestTime`: the longest stall | 1.1 s | 1.2 s | 1.2 s |

Both slowest alerts followed a kill of the coordinator, 15 s after another node had restarted. All others took at most 1.3 s.

The next two ran on `c140370`, with `--vehicles 200000`, and `--duration-ms 60000` on the nodes.

**All three at once.** All three machines lost power twice, for 5 s and 12 s. `IngestTime` [lapsed](../docs/guarantees.md#when-two-machines-fail-at-once),
with a stall of 16.1 s, and the slowest alert took 7.9 s. Every other promise held, for 4.4 million fixes and 23,487 events.

**Seven nodes a machine,** started and restarted by `convoy up`. In 330 s, whole machines met three power losses, four cuts and a pause.
Every promise held, for 8.2 million fixes and 41,883 events; `Memory` was not judged. The slowest alert took 1.7 s, and the longest stall 2.6 s.

## Checked by hand

No test repeats these. Each was tried with throwaway clients, on three local nodes with TLS and tokens.
[The fifth audit](fault-testing.md#the-fifth-audit) has the method and the builds.

| promise | what the hand check saw |
|---|---|
| The OsmAnd and Traccar paths lose nothing under faults | Through six kills and six pauses, all 46,185 fixes that were answered `saved` were in each node's export once, and nothing else was. The longest stall was 1.1 s |
| An action, zone or mute shows on other nodes within about a second | Zones and mutes within 0.03 s, and an action in the list of incidents within 1.01 s; 30 of each |
| Certificates and the authority can be [changed](../docs/security.md#changing-keys) on a running cluster | Four rolling restarts under 14,000 points/s lost none of 134,000 recorded fixes. The longest stall was 0.15 s |
| A flood under one token leaves room for another, in a whole cluster | The other token had 941 of 957 requests saved at the first try, within 3.5 s. The same sender under the flood's token had 444 of 957 |
| An idle connection is closed after 100 s | It was |

## Under overload

Under overload, `AlertTime` still had these gaps ([the runs](overload.md)):

- **A slice of a million events.** On 30 overloaded machines, every slice was published within 8 s. But a reader
  gets all events through one node, and had the two largest slices only after 13 and 17 s.
- **Cores that are not the node's own.** The limit of 2.5 million vehicles a core goes by `cores`. If several
  nodes count the same core, a large fleet that seldom reports can still make alerts late. So can other programs on the
  nodes' cores: with six nodes and three busy loops on one, an alert [took 9.4 s](waiting-for-a-parser.md#options).

The 30 overloaded machines were slow ones, and a faster 30 [held 80 million vehicles](scaling-on-fast-and-slow-machines.md). The overloaded runs on
separate machines were not compared with the reference.

Under 0.2.0, a thousand nodes crowded onto 30 machines fell 40 s behind at 20 million vehicles. That load has since held on
[1,000 separate machines](a-thousand-machines.md), but the crowded run has not been repeated.

In `swamped` and `overload`, the ordinary fleet's client waited for up to 61 s, about as long as the flood lasted. Those clusters have no
tokens, so it had no share of its own.
