# Looking for more points a core

**Problem.** Storing fixes is a node's largest function, `scan`'s ingest had slowed since the
[8-byte fixes](vehicle-state.md#eight-bytes-a-fix), and clustering is most of the work after a close.
**We found almost nothing.** At 8M vehicles on three nodes, side by side, a core did 323,000 points/s before and
327,000 after. This records where the time goes and what failed.

The machines had no counters for instructions. Profiles are `perf record`, attributed to lines with `addr2line -i`.

## Where a node's time goes

At 8M, as shares of one node's samples: `ingest_rows` 20%, task switches 7%, `memmove` 5%, writing the archive 5%, looks at
trips 5%, segments 4% and expiry 2%. At 2M, ingest is 14%. The rest there is mostly paid by the message and
not by the fix: sockets, fsyncs and wake-ups take about a quarter, and publishing and reading Raft's metrics 5%.

Ingest took 200 to 270 ns a fix. At 3M, before the changes:

| waiting for, or doing | share |
|---|---|
| the shelf | 26% |
| the archive's buffer | 21% |
| the record | 13% |
| the test for smoothness | 11% |
| the index | 9% |

## What we kept

- The archive's buffer has one stream of rows for each part in place of two, and fetches it ahead. Its share
  of ingest fell from 21% to about 15%, in different runs.
- A copy reads a batch where it lies in the log entry. It used to copy it and check it again.
- `scan` gave a shard a whole slice of fixes and swept it afterwards, so each fix found its shelf full. It now sweeps
  first. On 1M vehicles and one thread, in turn, ingest took 5.57, 5.72 and 5.72 s before, and 5.40, 5.50 and 5.24 s after.
  That is 5% of the 30% that it had lost, and the total did not move: 14.7 s against 14.5 s.

## What failed

| idea | result |
|---|---|
| Deal a cell to bands of 6,000 segments, and sort and sweep each within the cache ([patch](experiments/cluster-in-bands.patch)) | from 4% slower to 41% faster on a busy machine; **20% slower** on a quiet one: 135 ms against 113 for six cells, three runs each |
| Find a slice's ends in a track by guessing from its even interval, since the search was 42% of `segments` | 95 ms against 77, side by side |
| A straight path for the usual fix, which is last and plainly smooth | 225 ms against 227 |

The bands looked certain. On the busy machine, 24 cells took 30% less time than six, and the gather was a quarter of the sweep.
But we think that other programs were taking the last-level cache there, and that a quiet machine keeps a cell in it. The quiet one
also had AVX2 and not AVX-512. The patch may be worth another try where machines are shared.

## A thread that waited for a lock

Those runs showed something else: at 8M, acknowledgements had a p99 of 445 ms, where 0.2.0 beside it had 86. Batches over
16 KiB had been moved to the urgent threads, and took a thread before their shard's lock. While detection read two shards, their
batches kept both threads idle, and no other shard could store a fix. A change now takes the lock first. That cannot
deadlock, since nothing that has an urgent thread waits for anything.

| one run each, before groups form | before: p99, max | after |
|---|---|---|
| 8M, side by side on a quiet machine | 390, 533 ms | **116, 233 ms** |
| 4M in six shards, in turn on a busy one | 520, 812 ms | **39, 104 ms** |

## Not built

Only a design that skips the shelf can gain much: keeping new fixes in the record, or in a log, and merging them in
slot order. The most that it could save is the shelf's 26% of ingest's 20%, so 5% of a node, before paying for the merge.
Every reader would have to see both places. We judged that not worth it.
