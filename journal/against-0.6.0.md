# The bug fixes, timed against 0.6.0

In [the latest timing](#later-fixes-97897845), no median is above 0.6.0's range. The first timing had the slowest alert 38 ms later, and 13 MiB more memory. The fleet held in every run.

## What was run

Release 0.6.0 (`2c4ad47c`) and the fixes (`4d70227e`) ran three times each, in turn, with no run discarded:

    cargo build --release -p convoy
    scripts/bench-capacity.py cost target/release/convoy --seed 5 \
        --warm-up-s 120 --healthy-s 40 --down-s 30 --back-s 40

Two million vehicles send 251,000 points/s to three nodes, each with TLS, fsync and two pinned cores. The coordinator is killed 50 ms before a close, and started again 30 s later. A run takes 250 s.

The machine was a 32-core AMD EPYC virtual machine with 125 GiB of memory. It ran nothing else, but its host is shared. The nodes share a disk and talk over loopback.

## Medians and ranges

A difference counts only if the fixes' median is outside 0.6.0's range.

| | 0.6.0 | `4d70227e` | difference |
|---|---|---|---|
| CPU a point, healthy | 3,138 ns (3,043 to 3,691) | 3,336 ns (3,097 to 3,500) | within the range |
| acknowledgement, median | 31 ms (30 to 32) | 31 ms (30 to 31) | within the range |
| acknowledgement, p99 | 82 ms (79 to 82) | 80 ms (76 to 85) | within the range |
| slowest alert | 197 ms (196 to 232) | 235 ms (232 to 267) | **38 ms more** |
| largest node's memory, healthy | 1,071 MiB (1,062 to 1,072) | 1,066 MiB (1,063 to 1,084) | within the range |
| largest node's memory, after the kill | 1,131 MiB (1,129 to 1,133) | 1,144 MiB (1,142 to 1,146) | **13 MiB more** (1.1%) |
| returning node is ready | 4.6 s (4.6 to 5.4) | 4.4 s (4.4 to 4.6) | 0.2 s less, but it is polled only every 0.25 s |

In every run, the slowest alert was that of the close just after the kill. The evidence for its cost is weak: the median is 3 ms above 0.6.0's range, and the two ranges touch. The limit is 2 s.

## Every run, in order

| build | CPU a point, ns | ack median, ms | ack p99, ms | ack max, ms | slowest alert, ms | memory healthy, MiB | memory after the kill, MiB | ready, s | retries | late fixes | verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 3,691 | 32 | 82 | 188 | 197 | 1,071 | 1,129 | 5.4 | 10,094 | 0 | holds |
| `4d70227e` | 3,097 | 30 | 76 | 156 | 267 | 1,063 | 1,144 | 4.6 | 0 | 0 | holds |
| 0.6.0 | 3,138 | 30 | 82 | 134 | 196 | 1,062 | 1,131 | 4.6 | 0 | 0 | holds |
| `4d70227e` | 3,500 | 31 | 80 | 209 | 235 | 1,066 | 1,142 | 4.4 | 5,220 | 0 | holds |
| 0.6.0 | 3,043 | 31 | 79 | 145 | 232 | 1,072 | 1,133 | 4.6 | 5,030 | 0 | holds |
| `4d70227e` | 3,336 | 31 | 85 | 156 | 232 | 1,084 | 1,146 | 4.4 | 0 | 0 | holds |

## What these runs do not show

- **A small cost in CPU.** The fixes' median is 6% higher, and they used more in two of the three pairs. The top of 0.6.0's range is its first run, in which the host was busier: the cores waited 0.8 s for it, against 0.1 to 0.3 s in the others. Three samples of 40 s neither show nor rule out a cost of that size.
- **The cost of a long run.** The route model was still empty at the end. Four minutes say nothing of merged history, retention or slow growth in memory. The phases are shorter than those behind `docs/performance.md`, so the figures are not comparable with that page's.
- **The cost of fixes that this load does not reach,** such as those to restores, erasures, plans, searches and Kafka. Nor were backlogs, larger fleets, a real network or any fault but one kill measured.
- **That every event is right.** The runs had no `--verify`, so their events were not compared with the reference's.

## Later fixes: `13360bf6`

The same command, three runs each. That commit also had the [slack and the bounded intake](experiments/slack-and-intake.patch), which were undone afterwards. No fix was late.

| | 0.6.0 | `13360bf6` |
|---|---|---|
| CPU a point, ns | 3,273; 2,771; 3,133 | 3,300; 3,032; 3,210 |
| acknowledgement, p99, ms | 83; 78; 74 | 85; 80; 81 |
| slowest alert, ms | 235; 217; 281 | 214; 223; 254 |
| memory, MiB | 1,069; 1,055; 1,065 | 1,074; 1,092; 1,088 (**23 more**) |

## Later fixes: `d4a8d04b`

The same again. No median is above 0.6.0's range, no fix was late, and the fleet held in every run. The 38 ms of the first timing did not recur: 0.6.0 itself moved by as much.
The write-ahead log's sweep (S9) and triage's tenures of tags (N322) came later, and are in the next timing.

| | 0.6.0 | `d4a8d04b` |
|---|---|---|
| CPU a point, ns | 3,356; 3,611; 3,289 | 3,259; 3,374; 3,625 |
| acknowledgement, p99, ms | 81; 82; 83 | 78; 79; 89 |
| slowest alert, ms | 235; 258; 222 | 194; 233; 279 |
| memory, healthy, MiB | 1,066; 1,062; 1,062 | 1,063; 1,055; 1,084 |
| memory, after the kill, MiB | 1,134; 1,129; 1,169 | 1,135; 1,131; 1,142 |

## Later fixes: `acbf297e`

The same again. It was timed before a rebase that changed only tests and the journal. No median is above 0.6.0's range, no fix was late, and the fleet held in every run.
The host was busier than before: the cores waited 5 to 6 s for it in four runs, and 34 s in 0.6.0's second.

| | 0.6.0 | `acbf297e` |
|---|---|---|
| CPU a point, ns | 3,495; 3,713; 3,340 | 3,265; 3,493; 3,368 |
| acknowledgement, median, ms | 31; 31; 34 | 31; 33; 31 |
| acknowledgement, p99, ms | 75; 79; 92 | 83; 85; 76 |
| slowest alert, ms | 258; 236; 277 | 237; 223; 232 |
| memory, healthy, MiB | 1,083; 1,060; 1,050 | 1,059; 1,080; 1,075 |
| memory, after the kill, MiB | 1,156; 1,149; 1,150 | 1,127; 1,154; 1,146 |

## Later fixes: `97897845`

The same again. No median is above 0.6.0's range, no fix was late, and the fleet held in every run. The two medians of memory are below that range, by less than 1%. Fixes made after this commit are not in the timing.
The host was busy during the second pair: the cores waited 43 s for it in 0.6.0's run and 103 s in the fixes', against 0.2 to 0.5 s in the others. 0.6.0's own CPU a point varied by 47%, so these runs show neither a gain nor a small cost in CPU.

| | 0.6.0 | `97897845` | difference |
|---|---|---|---|
| CPU a point, healthy | 4,163 ns (3,086 to 4,536) | 3,263 ns (3,129 to 3,968) | within the range |
| acknowledgement, median | 34 ms (33 to 36) | 33 ms (31 to 34) | within the range |
| acknowledgement, p99 | 98 ms (86 to 99) | 98 ms (76 to 99) | within the range |
| slowest alert | 388 ms (291 to 412) | 294 ms (206 to 372) | within the range |
| largest node's memory, healthy | 1,070 MiB (1,070 to 1,071) | 1,062 MiB (1,061 to 1,077) | 8 MiB less, but the ranges overlap |
| largest node's memory, in any phase after the kill | 1,143 MiB (1,142 to 1,170) | 1,136 MiB (1,136 to 1,143) | 7 MiB less, but the ranges overlap |
| returning node is ready | 5.4 s (4.3 to 5.9) | 4.4 s (4.1 to 4.6) | within the range |

Every run, in order:

| | 0.6.0 | `97897845` |
|---|---|---|
| CPU a point, ns | 4,163; 3,086; 4,536 | 3,968; 3,263; 3,129 |
| acknowledgement, median, ms | 33; 36; 34 | 33; 34; 31 |
| acknowledgement, p99, ms | 86; 99; 98 | 99; 98; 76 |
| slowest alert, ms | 388; 412; 291 | 294; 372; 206 |
| memory, healthy, MiB | 1,070; 1,071; 1,070 | 1,061; 1,077; 1,062 |
| memory, after the kill, MiB | 1,170; 1,143; 1,142 | 1,143; 1,136; 1,136 |
| ready, s | 5.4; 5.9; 4.3 | 4.1; 4.6; 4.4 |
