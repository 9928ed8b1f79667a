# History as a store of its own

## The problem

Every archive file was listed in its log's checkpoint, and a copy voted only once it had them all. A replaced disk took 30 s for
14 minutes of the full load, and a cluster of 200 vehicles had 8,000 files a node after a day. Five minutes of one truck took an export of
9.4 million rows.

## Who knows what exists

These were weighed by argument.

| option | fault |
|---|---|
| each copy compacts by itself | three times the work, and copies whose files differ cannot repair each other |
| every copy compacts at the same entry | three times the work, and a copy that lacks an input cannot go on |
| the copies compare their folders, with no log | a deleted file cannot be told from a lost one, so erasure needs a second consensus |
| **the log holds a catalog, and its leader makes each file once** | the catalog is in every checkpoint, at about 50 bytes a file |

An edit counts only for the version of the catalog that it was made for, and a file's name holds that version. A copy deletes an unlisted file
once its own catalog has reached that version. This needs no clock, and holds for a copy that is far behind. The object store is swept by the same rule.

The log still writes a file a minute, and keeps the last few, since a restart reads them back. History takes the older ones by a hard link. That is
also how the files of 0.2.0 and 0.3.0 are taken over, so there is no migration that a crash could interrupt.

Voting early opened a way to lose data: drain three nodes quickly, and each deletes history that its successor has not fetched yet. So a node
that leaves stays a holder until the wanted ones report all of it.

## How often to rewrite

The first merge takes 32 files. At 2M vehicles that makes about 200 MB a shard, which is never merged again. So a fix costs about 7 bytes of writes in its
minute and 6 once more. A small fleet's files go on merging, eight at a time, up to 32 days a file. In the planner's test, a year of one log stays under 80 files.

The price is paid by exports of all vehicles. A file that is sorted by vehicle must be read whole for any window within it, so a minute costs up to
32 times what it did. `verify` on an old window pays that too. Files of an hour or a day would compress little better, and would make this worse.

## Figures

All are from a shared machine with a load of 100 or more on 32 cores. Sizes are exact, and times are rough.

`history_bench`, on 32 minutes of the generator's peak with 20,000 vehicles, whose IDs have 15 to 17 bytes:

| | |
|---|---|
| a minute's files | 7.27 bytes a fix |
| merged | 6.07 bytes a fix |
| the merge | 76 ns a fix, on one copy only |
| one vehicle from the merged file, in memory | 0.3 ms |

**The aim of 5.5 bytes was missed.** Merging saves the IDs and the first fix of each minute's track. We take the rest to be the noise of positions
and the milliseconds of `time` and `received`, as in [the archive](archive-format.md), but did not measure it stream by stream.

Three nodes with 2 shards took 60,000 vehicles for 40 minutes of a clock ten times as fast: 18 million fixes, and 117 MB of history.

| | |
|---|---|
| the slowest alert, in the minutes with the merges | 112 ms, against 216 ms before them |
| one vehicle's export | 13 to 19 ms |
| a restarted node is ready | 0.9 s |
| an emptied node is ready; the cluster is whole | 1.5 s; 3.1 s |

A day of 2M and a year of a running cluster were not measured.

A one-node folder of 0.3.0, with 1.1 million fixes in 151 files, gave the same export after each of these: the upgrade, growth to three nodes, the loss of
its first disk, and the upload to SeaweedFS 4.18. A file of 10.6 MB also went up in parts. With the store paused for 90 s, no slice was late at the end, and status named the store. An erasure
there took 65 s, of which 60 are the time for which a replaced file is kept for exports under way.

## What still grows with age

The control log's checkpoint still has a few bytes for each file of alerts, and up to 30 for each of a ledger's. The minute's file is still encoded by all
three copies. Events have no index by vehicle.

## Starting points for `verify`

The cluster could save its route model now and then, for `verify` to start from. But `verify` would then take the cluster's word for the very state that
it is meant to check, and each point would cost every node up to 768 MiB. So `verify` saves its own reference's state. It must be run regularly for that to help, and
an erasure breaks the chain.
