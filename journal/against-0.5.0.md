# The work on cost, timed against 0.5.0

**The problem.** Each change to the [write path](write-path.md) and the [store](storing-in-bulk.md) was timed by its author, in short runs on a busy machine. Those promised a third less CPU. We needed to know what they add up to.

**Method.** `scripts/bench-capacity.py`, on a 32-core virtual machine that ran nothing else. `0e65cc6` and the newer commit ran in turn, three times each. The newer build made the load for both, by POST for 0.5.0.
The route model was empty. Several benchmarks ran side by side on separate cores, so they shared the caches and the disk.

## At `8b7e30e`

Runs took 7 minutes, with 2M vehicles. Their events were not compared with the reference's.

| | 0.5.0 | `8b7e30e` |
|---|---|---|
| ns a point | 3,879; 4,046; 4,659 | 3,425; 3,373; 3,946 |
| MiB a node, median | 1,395 | **1,672** |
| bytes written a fix and copy | 40 | 34 |
| acknowledgement, median and p99, ms | 11, 30 | **33, 86** |
| `scan` on one thread, million points/s, median | 1.06 | 1.12 (0.83 to 1.16) |

The ranges of CPU overlap, so the third was mostly noise and short runs. Memory had risen, which only one short run had hinted at.
With the coordinator killed, the slowest alert took 0.39 s, and the node was ready 6 to 10 s after its return.

**What failed.** We gave the runs a limit of 440 s, which cut off five of the six with 8M vehicles and a backlog. The one that ended, of `8b7e30e`, took 2,654 ns a point and 5,207 MiB.
It did not hold: one alert took 2.9 s, and the returning node was not ready after 29 s.
