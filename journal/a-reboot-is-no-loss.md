# A reboot is no loss

## The problem

A node that was silent for 60 s was given up whole. Its stand-ins fetched all its history. When it returned it deleted its own, the logs moved back, and it fetched that again.
With six nodes and 62 s away, others fetched all of its 2.5 MB, and it fetched 84% or all of that back. A week of the full load is 1.5 TB a node, which is 6.3 hours each way at the fixed 64 MiB/s.

Votes and history need different haste. A log with two voters stops at the next failure, and a third costs seconds. History with two copies is lost only if both disks go, and a third costs hours.

| option | against it |
|---|---|
| Wait longer before anything moves | A second failure in that time stops all alerts. |
| Let maintenance and a clean stop hold the votes back too | Likewise, and it would spare only the copying of a checkpoint. |
| Have a clean stop send word, and wait longer only then | A crash reboots too. And the word can be lost, or outlive a machine that was switched off for good. |
| **Move the votes after 60 s, and the history after ten minutes, however the node stopped** | A dead disk's history has two copies for nine minutes longer. |

## What was built

The move itself is the old one. A move already ended only once the newcomer had the history, and until then the old holder kept its copy. So little had to be added (`topology/src/reboots.rs`).

- **The wait.** The topology lists the nodes that are away, each with a time. A stand-in fetches no old file before that, but stores each new one. The time is stored, so a new coordinator does not wait anew.
- **It ends early** when a log of that node is left with a minority of its settled copies, as when a second disk is lost. A drain ends it too, and so does `remove`, which an older test found refused. A node that answers, with a full disk, gets none.
- **`maintenance`** sets that time, earlier or later, before or during the absence.
- **The call-off.** A node that returns takes its stand-ins' places back, even if they have begun to fetch.
- **A late return.** If the moves have ended, the node keeps the files of its former logs until the cluster is at rest, for a day at most. Those logs come back one by one and find them.
  Keeping every departed log's files for a day lost: they may hold erased fixes, and no status would show that. A late returner's did too, so it now deletes those that their log no longer lists ([N892](bugs/N892-late-returner-keeps-erased-fixes.md)).
- **The pace.** A piece of a copy costs the lesser of its time at 64 MiB/s and twice the time that it took to fetch and sync. So a quick network and disk are used for half of the time, and busy ones slow it by themselves.
  Merges and uploads stay at 64 MiB/s. `history_pace` sets one rate for all.

## Results

| six real nodes, one away for just over 60 s | its history | others fetched | it fetched again |
|---|---|---|---|
| release 0.6.1, two runs | 2.5 MB | all | 84%, and all |
| now, one run | 3.0 MB | 0.0 MB | 0.0 MB |

The simulation's `compaction/reboots.rs` has absences of five and of over ten minutes, announced ones, a second loss, and returns under load. With the wait turned off, the first fails. With a late
returner's files not kept, the second does.

The fault runner has `reboot`, which the earlier build fails for its copying. It has run twice, on a machine with four times as much work as cores. The first run broke `Recovers`:
the moves were called off, but the nodes took each other for slow in turn, with disk delays of up to 0.3 s, and alerts stalled for 94 s. The second passed, with alerts within 0.8 s.
The machine's load is the likely cause, but that has not been shown.

## What is left

- While history waits, the move is open, so no backup is made and no shard splits.
- The wait goes by the cluster's real time. Clocks that are stepped back lengthen it.
- A node that was only cut off for over ten minutes, and has not restarted, deletes the files of the logs that have left it.
- The faster pace has not been measured on a real network.
