# Alerts first: jobs by their deadlines

**The problem.** When the coordinator died in a carrier's backlog at 8M vehicles, that slice's alerts took 3.8 to 4.1 s, and the next three 4.4 to 7.3 s.
[The table](where-the-time-goes.md) shows why. Half of the cores' time went to fixes that had a whole slice left, and all long jobs stood in one queue, at a lower priority than ingest.
[An earlier hold](alerts-before-fixes.md) was taken back. It let the admission window narrow, and did not order the jobs.

## What was built

| part | where | what it replaces |
|---|---|---|
| Long jobs start in the order of their deadlines. A slice's work is *pressing* from half a slice before its close, and has the priority of ingest. Upkeep does not start near a close. | `node/src/schedule.rs` | One queue at a niceness of 5 |
| A gateway with a heavy load pauses from a close until the alerts are out. | `ingest/hold.rs` | Nothing until 3 s after the close |
| In a longer pause, ingest's turn is the 3 s *before* each close. A fix within 0.5 s of its close, or a tracker's alarm, passes any pause. | `base/close.rs`, `admission/window.rs` | A turn after the close, and a pause that ran into the next |
| The groups are carried over a file of alerts by the checkpoint, as upkeep. | `control/alerts.rs` | A second of work inside the control log, which the next slice waited for |
| A misplaced lead stays where it is during a burst. | `cluster/leadership.rs` | Two handovers 6 s into it |
| No standbys. | | Segments and a summary of the routes on a second copy |

## Options

These were weighed on paper.

| option | verdict |
|---|---|
| One pool for all jobs, verdicts too | It deadlocks. Verdicts take a shard's lock and then a thread, and a stage takes them the other way round. |
| One set of threads, in the order of deadlines | A job cannot be interrupted, so a checkpoint of a second would hold a stage up. A thread's niceness cannot be lowered again without a privilege. So there are two sets. |
| A lower priority for all of ingest | The same threads answer heartbeats and [refuse floods](bugs/refusals-starve-on-a-slow-core.md). |
| Hold every load | The brief's load is answered in 100 ms for 99%, and a hold of 0.25 s in every 10 would end that. Hence the threshold of 125,000 fixes a second for each core. |
| Hold the reading, not the sending | An unread request has no known close, so none could be let through. Parsing in the hold cost 0.34 core-seconds. |

## Figures

The command is that of [the table](where-the-time-goes.md). Each column is one run of an incremental build, on a machine whose other cores were full of compilers. The events were checked only against the planted convoys.

| 8M vehicles | `1b8bcf52`, two runs | with the above alone |
|---|---|---|
| the kill's slice | 4.08; 3.81 s | **2.07 s** |
| the next three | 6.0, 6.2, 6.2; 7.3, 6.4, 4.4 s | 2.9, 2.0, 1.8 s |
| its core-seconds; of them parsing, verdicts and storing | 15.2; 5.6 | 8.2; 1.5 |
| from the last cluster to the last label | 336 ms | 30 ms |
| healthy slices, the median | 0.93 s | 0.86 s |
| timely fixes late | 3,650; 0 | 0 |
| acknowledgements: typical | 166; 183 ms | **311 ms** |
| slowest 1%, and slowest | 4.9 and 17.4; 4.7 and 8.6 s | **10.4 and 22.8 s** |

With the first steps of the new pipeline too, [the fleet held](where-the-time-goes.md#with-alerts-first-and-the-first-steps-of-the-new-pipeline) in its one run: 1.88 s, and acknowledgements of 69 ms, 2.2 s and 3.8 s.
At the brief's load, one short run of a build between the two gave 0.39 s for the kill's slice, and acknowledgements of 32 ms, 89 ms and 197 ms. No run of the old build was made beside it. It had taken 0.3 to 0.5 s.

**By itself this misses the 2 s, and acknowledgements pay for it.** Two nodes cannot save that backlog as fast as it comes, and the slices no longer fall behind in its place. A healthy gateway at 8M also holds its fixes for 0.9 s in every 10.

The parts were not timed apart, since a run takes seven minutes. The profile gives some of them: the hold saved 4.1 core-seconds before the alerts, and the order of jobs the 0.3 s of the stitch.
Without standbys, segments and routes cost 1.91 core-seconds in the kill's slice, against 1.66. That is 0.06 s once, for which every slice had paid 66 ns a point.

| scenario, with `--timed` | slowest alert | recovery | memory |
|---|---|---|---|
| `burst` | 3.3 s | 7.0, 6.4 s | 481 MiB |
| `swamped` | 4.9 s | 12.9 s | 481 MiB |
| `overload` | 5.2 s | 9.6 s | 515 MiB |

Their limits are 10 s, 30 s and 768 MiB. In `overload`, the ordinary client once waited for 33 s. No run of the old build was made beside these.

## Wrong guesses

- We took the survivors for equally loaded. In these traced runs, one of them judged over four times as much as the other. In the first run it had won all four of the dead node's shards, probably because its logs were a packet longer.
  So a lead that stays put in a burst may keep 8 shards on one node and 4 on the other. Whether moving two costs less than that was not measured.
- The first profile put 1.35 cores under the archive. Names of types in the stacks had matched, so the script now drops them.

## What is left

The kill's slice takes 1.88 s, against 0.4 s for the prototype's stages. These were the next steps, by what that run's profile says they cost. [The kill's slice](the-kills-slice.md) takes up 1, 3 and 4.

1. **Let a new coordinator's triage wait until the slice is out:** 0.95 core-seconds on the node that was last, or about 0.4 s. A low priority is not enough, so the readers' jobs and `read::groups::rebuild_share` belong in the schedule. An SOS must not wait for that.
2. **Keep the survivors' work.** A new attempt scatters all twelve shards again, and the dead node's four start from nothing: 0.5 core-seconds of segments, 0.9 of routes and 0.3 of scattering and sending. It is not built. Only the last part can be kept, and a backlog changes much of it.
3. **Look at the routes in the gaps between stages,** when a fifth of the cores is idle. Today that begins after the chaining's second round.
4. **Time the early passes anew.** Each now costs a merge, and the last still starts 0.3 s before the close.
5. The pauses that spread commits and advances (`slice/spare_time.rs`) and the exports' polling are still outside the schedule.

Not measured: three runs of each row, a comparison with the reference, senders that post a backlog in no special order, and 1,000 nodes.
