# The alert feed and its cursors

## The problem

The wait that counts ends at a client, so the feed is the last leg of every alert. It has to give
each event once across the death of the node that a client reads from. It also has to do so for 200
followers of a 2-core node, on a slice of up to 100,000 events, which is 26 MB of JSON.

## What a cursor is

Three forms were weighed on paper; only the last was built.

| cursor | why not, or why |
|---|---|
| the index in the control group's log | it differs between a cluster and `scan`, and means nothing in a cluster restored from an export |
| a running count of events | it cannot move when a slice has no events, so a quiet feed looks like a stuck one |
| slice, and index in the slice | events are a pure function of the saved fixes, so it is the same on every node and in `scan`'s output |

A cursor names the last thing read, not the next: `S.I` is after that event and `S` is after the
whole slice. So a consumer that stores an event's own `slice` and `index` with its effect has stored
its cursor, and a slice with no events still moves it. A node that is behind hands a cursor back
unchanged, so failing over to it never rewinds a reader.

Nodes keep nothing for a reader between requests, and queue nothing for a stream. A slow reader just
falls behind and reads history. There is no buffer to overflow and no rule for whom to drop.

## Render once, or for each reader

Both were built. In the first, each request calls the service and renders its own page, on two
threads. In the second, readers that wait after the same slice share one call, the slice is rendered
once with the offset of each event, and a page is a list of ranges of that one buffer.

Measured with `crates/api/examples/feed_load.rs`: a scripted service pinned to 2 cores, 200 long polls
over loopback from other cores, three slices each. The machine was busy with builds (load 18 to 33 on
32 cores) and both builds had link-time optimisation off, so read the ratios and not the digits. CPU
includes making the test's events.

| events a slice | followers ask for | design | server CPU a slice | last follower has it after |
|---|---|---|---|---|
| 5,000 | all (1.3 MB) | each | 0.97 s | 557 to 579 ms |
| | | shared | 0.12 s | 59 to 156 ms |
| 100,000 | `kind=convoy` (1%) | each | 20 s | more than 10 s |
| | | shared | 0.31 s | 171 to 307 ms |
| 100,000 | all (26 MB) | each | 23 s | more than 10 s |
| | | shared | 2.2 s | 1 to 2 s |

"More than 10 s" is all that can be said: the stopwatch wraps at the 10 s between slices, and its
first readings of "9 s" looked plausible until the CPU time contradicted them. The first design
also rendered before it filtered, so its filtered row is worse than it had to be.

The shared design stayed. Peak memory with 200 followers (207 MB) was that with one (202 MB). The
last row is now 5.2 GB through the kernel's sockets, which sharing cannot avoid; consoles should filter.

A single follower of the 100,000 events waited 115 to 270 ms, and 94 to 124 ms once the array form
was made in place, by turning line breaks into commas, and built without incremental compilation.
The two changes were not measured apart, and the noise is as large as the gain.

## Where delivery's time went

At 20M vehicles, 0.45 to 0.9 s passed between a slice's publication and its arrival ([scaling](scaling.md)).
We blamed the one thread that unpacked, sorted and rendered it, and meant to spread that over the cores.
First we timed each step alone, on one core of the 32-core machine. The events were one slice of
`scan` on 400,000 generated vehicles, repeated under new IDs. Figures are the median of 15 runs, in ms.

| step | 9,500 events (2.2 MB): before | after | 102,000 events (24 MB): before | after |
|---|---|---|---|---|
| decode | 1.4 | 1.2 | 15.7 | 13.1 |
| sort | 0.4 | 0.5 | 10.1 | 10.7 |
| render, and find the offsets | 3.9 | 1.2 | 42.3 | 15.4 |
| the client splits the page | 5.5 | 0.2 | 50.0 | 1.9 |
| together | 11.2 | 3.1 | 118 | 41 |

The guess was wrong twice. The server's steps explain 68 ms of that wait, not 450. And the dearest step
was the client's, which parsed the whole page only to find where each event ends. We infer that the rest was
24 MB from each of three nodes crossing a tunnel that runs on the same two cores, and waits for those cores.
So nothing was spread over threads. What changed:

- **Events are written piece by piece**, without `serde` and without a `String` for each ID. The bytes were
  compared with the old writer's for both sizes. Groups use the same writer.
- **The client searches for `{"slice_end":`**, which cannot occur inside JSON text. Borrowing from the
  body instead of allocating, with the full parser, only went from 50 to 46 ms.
- **A long page is compressed.** On the slice as `scan` gave it, zstd at level 1 made a seventh of the bytes
  at 634 MB/s, and undid it at 2,777 MB/s. Its `--fast=3` gave a fifth at 1,044 MB/s, and `gzip -1` a sixth.
  (The repeated events gave a 22nd to a 47th, which we discarded.) That adds about 4 ms of CPU at 2M and
  46 ms at 20M, so on loopback it is a loss. At 1 Gbit/s, by arithmetic, it saves 15 and 165 ms on the wire.
  Each block (then of 1,024 events, [now](large-slices.md) of 128 KiB) is a frame of its own, made once for all readers, two at a time, while
  earlier ones are on their way. We could not be sure that every HTTP library reads past a first frame, so
  only a request that lists zstd alone gets it.
- The slice that leaves a node's window was freed before the readers of the new one were woken. It is
  now freed on a background thread. This was not timed.

Sorting small keys and then moving each event once was slower than sorting the events (19.5 against
10.5 ms), probably because the keys pointed into the events. It was dropped.

These changes were not measured by themselves on separate machines, nor at 20M vehicles.

## Waiting on a node that has stopped

A paused node sends nothing, and neither does a healthy one between slices. A follower of one node
could only tell them apart by a timeout, which would be added to the alert's wait. Since a cursor
holds everywhere, the client instead keeps a poll open on up to three nodes, reads the first answer
and hangs up on the rest. The price is that each of those nodes renders the slice, and two new
connections a slice.

On three real nodes with a 20-fold clock, the first of a follower's three URLs was stopped with SIGSTOP
for 3 s. The follower kept printing meanwhile, and its 951 events and 4,191 group lines were the same
bytes as `scan` gave for the export.

## What outside tools found

- schemathesis sent a retention period of 2^63 seconds and got a 200. In milliseconds that would
  wrap, so periods above a century are now refused. It also found that an open node's document
  claimed to need a token.
- We took hyper's `max_buf_size` for a limit on headers. With it at 64 KiB, a 100,000-byte header
  still passed; `max_header_size` is the limit.
- In Chromium, a page on another port aimed an image, a frame and a `no-cors` POST at `/v1/osmand`,
  and another name was resolved to 127.0.0.1. All got 403.

## Selections and parts

A reader that wanted only convoys still waited for its node to render the whole slice. A rendering is now made for a *selection* of types, kinds and a part, and is shared by all readers that have the same.
A vehicle is no part of it, since thousands of readers may each name another. Tenants' shares are dealt from whole slices, and filtered afterwards.

The first read of a slice of 100,000 parked groups took so long, in three runs each on one node of a busy machine:

| reader | time |
|---|---|
| everything | 225 to 391 ms |
| `part=0/4` | 99 to 134 ms |
| `kind=convoy`, before | 96 to 193 ms |
| `kind=convoy`, now | 71 to 83 ms |

**The node still fetches and merges the whole slice**, because an event's `index` is its place among all of them. For the same reason a part goes by the index, and not by the log that holds the event.
A node could ask a copy of the control log for just its selection, but that would move the merging of every reader's slices to the coordinator.
