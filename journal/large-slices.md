# Slices of any size, and readers that stop

## The problem

2M parked vehicles with IDs of 128 bytes, in yards of five, start 400,000 groups in one slice. That is over
255 MiB of events, the most that one log entry takes. In 0.3.0 the entry was refused at every attempt, ingest stopped
30 slices later, and a restart changed nothing. The same input meets other limits:

| grows with a slice, a group or the fleet | limit in 0.3.0 | now |
|---|---|---|
| entries: a slice's events, an annex's share, a shard's outcome | 255 MiB | chunks of 8 MiB |
| messages: letters, a stage's reply, a hedge's offer, a page of the feed, a roster, a manifest | 256 MiB | parts of 4 MiB |
| time for a share or an outcome to be committed, and for letters to arrive | 3 to 20 s | as much again for each further 8 MiB |
| time for a page or a roster to reach another node | 3 s | doubles each time a copy runs out of it |
| time for the client to read a page | 20 s of alerts, 60 s of groups | only silence is limited |
| files and checkpoints | none: they are fetched by the MiB | the same |

## Two mechanisms, below the code that knows about slices

**The network cuts long bodies into frames**, which take turns with the connection's other frames. No caller changed.

**A log takes a long command as a run of entries**, and shows its machine only the whole (`node/src/chunks.rs`).
So publication is still one step at one place in the log. A short command is the same single entry as before, and old logs
need no conversion. A checkpoint forgets an unfinished command on every copy alike, and the proposer starts again.
That kept all three checkpoint formats as they were.

These were considered, and not built:

| option | why not |
|---|---|
| higher limits | They only move the outage. |
| annexes at every size | Each slice would wait for one more commit, and one group can still outgrow an entry. |
| a command for a part of a slice, in each machine | Three machines would each need the logic and a new checkpoint. Parts cut between events fail on one huge group. |
| reading a slice by byte ranges | A file is read and checked whole, so each range would read it again. |

Each of these ran once, on local nodes of two cores, on a shared machine with a load of about five times its cores:

| 2M vehicles | nodes | close to alerts | attempts | peak memory | read back |
|---|---|---|---|---|---|
| yards of five | 3 | 7.7 s | 1 | 2.4 GiB | not tried |
| yards of five | 4 | 14.1 s | 2 | 2.7 GiB | 388 MB of events, and all groups; the events again after a restart |
| one group, two annexes | 3 | 14.2 s | 4 | 3.1 GiB | one event of 262 MB, and the group; both again after a restart |

So such a slice no longer stops the cluster, but it can miss the 10 s. The one group lost two attempts because its only owner
was taken for a straggler.

## Readers that stop

Each reader of `/v1/groups` had a page of its own in memory, and each reader of the feed held whole rendered slices.
1,000 connections that asked for a page of 1.5 MB and read nothing took a node from 0.2 to 2.2 GiB, and it refused positions.

Now an answer is made while it is sent (`api/src/pieces.rs`): groups in pieces of 16 KiB, and the feed from shared blocks of
128 KiB. A reader that takes nothing for 2 s lets go of its roster or slices. If it resumes, they are fetched again, even in
mid-event, since they always render to the same bytes. The same 1,000 connections took the node to 220 MiB. That run also had
the budget for unread answers, so the gain of each change alone is not known.

Holding only weak references would need no timer. But two readers of two slices that each fill the cache would then evict each other's at every
piece. Readers that are slow and never stall can still hold what the cache has dropped, so past a bound further history gets 429.

## What is still not bounded

A node holds a whole slice, and a whole roster, in memory. Only the transfers and the entries are cut.
An attempt still gives a stage 80 s at most.
