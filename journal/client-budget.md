# One budget for what clients make a node hold

All figures are from a shared 32-core machine under heavy load.

## Problem

Version 0.3.0 had a separate limit for each thing that we had thought of, and none followed from `memory`.

- 1,000 clients asked for a page of groups of 1.5 MB and did not read it. Nodes with `memory` of 512 MiB grew to
  1,156 MiB, and then refused all positions.
- Uploads that never finished could fill the 48 MiB for unparsed bodies, for 30 s at a time. Four exports that nobody
  read kept all others out for 300 s.
- Under a limit of 1,024 open files, 1,100 idle connections to each of three nodes ended two of them: they could not
  open their next log file.

A limit alone only moves the fault: whoever gets there first keeps the place, and good clients are refused.

## Design

There is one type, `Places`: an amount that connections hold shares of. When it is short, it drops the connections
that have held most for longest without progress, and refuses the one who asks only if there are none. Every earlier
limit became one of these, so exports and readers of the feed gained eviction with no code of their own.

- **Progress is measured at the socket**, below TLS. Only time in which the node waits for the client counts, so a
  long poll or a slow save is never stuck. Progress is a new request or 64 KiB, so a trickle does not count.
- **Answers are charged in one layer**, piece by piece, until the socket has taken them. A handler needs to know nothing.
  An answer to a write is never refused, since a refusal must mean that nothing changed.
- **The budget is split, not ranked.** Connections, positions, alerts and all else each have a fixed part. One pool with
  priorities would use memory better, but a sender would then depend on an eviction. Now readers cannot reach its part.
  Requests for alerts may use half of the connections, and other reads a quarter, for the same reason.
- **A dropped client's share counts as free at once**, so taking a share never waits. Accepting a connection does wait
  for the socket to be closed, because the limit on files allows no overshoot.
- **Nobody is dropped while there is room.** A shorter timeout was the alternative. It would cut slow readers on an idle
  node, and a flood would still fit within any timeout.
- `TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes for a stuck reader, which no figure of ours would show.
- **A dropped sender of positions is still answered**, since a slow one looks just like a stuck one. See [N441](bugs/N441-overload-cuts-a-senders-answer.md).

The peer port has the same fault, with a simpler cure. A node greets at once, so connections that have not greeted
get an eighth of the files, and the oldest is closed.

## Results

| | 0.3.0 | now |
|---|---|---|
| 1,000 stuck readers on each of two nodes: most resident | 1,156 MiB | 235 MiB |
| positions meanwhile | 429 from 750 readers on | saved |
| 1,100 idle connections a node, 1,024 files: nodes that ended | 2 of 3 | none |
| a good sender's posts saved, beside 5,000 unfinished uploads | 0 of 78 | 75 of 75 |
| most resident after those, then 600 unfinished JSON bodies and 8,000 long headers | 1,257 MiB | 318 MiB |
| 10,000 trackers on TLS: growth of the process | 325 MiB | 334 MiB |
| the HTTP threads' time for one tracker's request, four rounds | 48 to 53 µs | 52 to 59 µs |

The trackers' row is where the charge of 32 KiB for a connection was checked. We did not measure the parts of the design alone.

## What it does not cover

- What a handler holds while it works, before there is an answer, is bounded only by the number of requests and by
  the handler's own limits.
- Eviction knows connections, not tokens. A client that does read, on very many connections, competes on equal terms
  with other readers.
- What the kernel keeps for a closed connection is not charged. Its time is bounded, and so is the sum of answers of over 1 MiB ([N471](bugs/N471-unread-answers-pile-up-in-the-kernel.md)).
- Up to 64 KiB that TLS has encrypted for a stuck reader is not charged. That reader is charged at least as much again.
