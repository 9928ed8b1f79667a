# A file that no copy has

## The problem

A checkpoint holds no fixes: a restart reads the last minutes back from the archive. If one of those files was
damaged and no peer had it, the node waited until someone emptied its folder. We knew of one way there: a node
is away for longer than the retention, and its file rots meanwhile. Writing the tests showed a second. If the
running copies' file is bad too, a node with a new disk installs the leader's checkpoint and hangs in it, although
the leader's checkpoint of three minutes later would have done. So the advice in the log, to empty the folder, did not help.

An older lost file showed only in a log line. An export that met it broke off after 60 s of retries, with no cause.

## Options

| option | verdict |
|---|---|
| Start without the file | Verdicts depend on those fixes, and so does the next archive file. A copy that skipped them would part from one that has them in memory, in silence. Not built |
| The same on the operator's order, when no copy runs | The copies start from different checkpoints, and replay outcomes that were worked out with the fixes. We could not show that they end alike. Not built |
| Set the whole folder aside, as for a damaged log | Takes the node's other copies down too, which their majorities may need. Not built |
| Put the recent fixes in the checkpoint | They are most of the state, and would be written again every minute. It would only move the damage. Not built |
| **Give up that one copy's log and checkpoint, if its group works without it** | Built |

Giving up is as safe as a rolled-back disk, which [recovery](restart-recovery.md) already covers: the vote and the end
of the forgotten log are kept, and a leader that a majority has just confirmed holds all that was committed. The
copy's other archive files stay, since some may be the last good ones. A running copy that gets such a checkpoint from
its leader only stops, because that leader's majority may have counted on it. It starts again 10 s later, and the check
is made then.

Our first version asked only for that confirmation. Reading it again, we saw that a copy which has just given up
confirms its leader too, while it holds nothing. So a second copy could follow it, and leave the log on one disk. A test
showed that it did, on 2 of its 8 seeds. Now a majority must also be current.

## Saying so

A lost file is not among the status's `problems`. Those make `status --wait` and backups fail, and an old lost file
cannot be mended, so every later rolling restart would have been blocked. It has a list and a metric of its own. A node seeks
each lost file again every 10 s, so one that is put back from a backup is taken without a restart.

An export's status line goes out before its data. So it first asks the coordinator for known losses, and is refused
with the span that is gone. The export that discovers a loss still breaks off.

## What is left

- If two copies restart while they need the file, the third has the fixes in memory but no majority. Alerts stop until
  the file or a backup is put back. Copies that vote without applying would get round that.
- A window that touches a lost file cannot be exported at all, although the other shards have their fixes of that minute.
- A reader of the feed must move its cursor past a lost file of alerts. [K6](bugs/K6-lost-list.md) says why.

## History's other cost

The test that a restart does not grow with history showed that it does, a little. With 42 files a node read 8 of them,
104 kB of log and 7 kB of checkpoints; with 336, it read 8, 107 kB and 23 kB. The checkpoints list every file, at 53 bytes
each. With twelve shards that is 330 MB after a year without retention, rewritten every minute, in 6 million files. Merging
old files would bound both. That test first ran on the usual simulated traffic, whose records and trips grow by themselves and
hid the figure, so it now uses parked vehicles.

The test of the days of disk left failed at once. The figure was a third too high there, since it counted only files of fixes. And
it ignored deletions, so the warning to set a retention period went on after one was set.
