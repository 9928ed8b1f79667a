# Backing up a running cluster

## The problem

The first runbook said: stop each node in turn, copy its folder, start it again. Nobody had run it. We
did, on one machine with a fast clock, with about 4 s (four slices) between the copies.

| nodes | after the restore |
|---|---|
| 3 | Published again, and `verify` passed. |
| 4 | Every node ready, every copy current, and no alert again: `shard-0 has no copy that is ready`, with 21 slices overdue when we stopped it. |

Each log recovers to its newest copy. With three nodes the last one copied holds every log, so all
recover to about the same moment. With four, each log's newest copy is from another moment. Here a
shard had moved past the slice that the control log still wanted from it. The reverse, a control log that
has settled a slice which a shard never saw, is possible too. By reading, three nodes have the same
fault in a small window, if the last one's copies lag each other as it stops.

The runbook's other advice, file system snapshots, has the same fault unless they are simultaneous. And
at 216 GB a day, a node would have been stopped for hours while its folder was copied.

## Options

| option | verdict |
|---|---|
| Stop all nodes together, hard-link the folders, start them | Right, and needs no code. Every backup would be an outage as long as a restart, 6 to 14 s at the full load, which breaks the 10 s promise. Not built. |
| Let a restored cluster reconcile logs from different slices | A shard cannot go back, and one that skips forward has group IDs that the control log does not know. Not built. |
| Hold the coordinator while the nodes copy | Puts the slowest disk in the way of alerts. Not built. |
| **Cut between two slices, and check afterwards** | Built: `convoy admin backup`. |

Between settling slice *n* and publishing *n* + 1, the logs depend on nothing new in each other: fixes
and seals go on, but any mix of them is a state that a power cut could leave. So the cuts need not be
simultaneous, only all within that lull of about 8 s.

A cut writes nothing. It notes the length of each open segment of the log, and holds the manifests, as a
transfer to a peer does, so that their files stay. The control log is asked before and after. If it has
moved, the cuts are dropped and taken again, so the pipeline never waits for a backup. The question is a
committed entry, not a read: a `Publish` that is proposed but not yet applied may already be in a cut.

Then each node copies its log, syncing each MiB so that the live log's fsyncs do not queue, and
hard-links its history.

## Checked

- `processes::backup` backs up four nodes under traffic, restores them and runs `verify`.
- Five nodes and 24 shards, so with annexes: six backups 1.4 s apart at ten times the clock speed. Each
  was restored, became whole and passed `verify`.
- On separate machines under the full load: see [the runbook](runbook.md).

## What it does not do

- It needs every node that holds a copy. A majority of each log would be enough, but a backup with a
  hole is harder to tell from one that failed.
- It leaves the backup on the nodes' own disks. Moving it is the operator's step.

## Checking a restore

At first nothing checked that the folders were of one backup. Raft takes a folder from another time for a
disk that is behind or ahead, log by log. In the simulation, three nodes with one stray folder elected a
coordinator and carried on. Worse was a node that had joined after the backup and was not emptied: it
taught the restored nodes its newer topology, and all three seeds ended with a failed assertion in Raft and
77 slices overdue.

| option | catches | misses |
|---|---|---|
| A command that compares the archives | whatever the operator shows it | everything, unless it is run. Not built |
| Compare the slices of the logs after the start | folders from different slices | Raft has already overwritten the older copies by then. Not built |
| Give each backup a cluster ID of its own | another backup, a node that was not restored, a later joiner | a folder that has run since an earlier restore of the same backup. And it can say only "no coordinator" |
| Mark each folder, and start no copy until all holders show the same mark | the first two, by name | a later joiner, whom nobody asks |

We built the last two, since each misses what the other catches. Calls between copies had to get the cluster's
ID, which only calls between nodes carried. For the repeated restore, each folder draws a ticket when it is first
opened, and a node that has started vouches only for the tickets that it saw. An empty folder passes, and
`trust-disk` skips a silent machine, so a restore can still do without one archive. The mark is a note in the
identity file, so the folder's format did not change.

That missed a node that joined after the first of two restores of one backup, so [each restore now draws its own ID](bugs/F3-drill-deletes-objects.md).
Backups from 0.2.0 have no mark. Restoring one node by itself into a running cluster used to work by accident, as
a rolled-back disk, and is now refused.
