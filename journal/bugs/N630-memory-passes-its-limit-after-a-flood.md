# N630: memory passes its limit after a flood

State: probably fixed. Two shorter replays stayed within what the manual allows, but they were not shown to fail on an older build.

**Found by** an independent tester (a model), in both runs of [the check of the promises](../promises-after-the-gate.md).

**Steps.** Give three nodes 1,024 MiB each, and nine minutes of 400,000 vehicles. Send 16 million fixes of a million new vehicles within 12 s.
Half a minute later, as the load ends, start `export`, `export --late`, `verify` and `verify --triage` together.

**How it shows.** The nodes' peaks were 971 MiB just after those began, and then reached 1,576, 1,406 and 1,547 MiB. The manual allows 1,280.
`status` repeatedly said "memory is at its limit, and far past it", with four closed slices unpublished. The webhooks fell 12 slices behind, and `export --late` stood still.
It recovered by itself, and all answers were right. The nodes shared four busy cores with those readers, so the delays may be the machine's.

With a million vehicles and 1,536 MiB, one node had reached 1,845 MiB just after the readers began, and 1,378 MiB before the flood.

**A smaller story did not show it.** It had 10 s of history, 400,000 standing vehicles that went on sending, no faults, and four exports from 140 s after the flood.
The peak was 963 MiB on `4185a9b2`, which had saved 17.1 million of the flood's fixes, and 776 MiB on 0.6.1, which had saved 13.5 million. So it is not known whether 0.6.1 has the fault.

**It is still there after the new pipeline,** on `4612f071`: 1,273, 1,325 and 1,308 MiB with `memory` 1,024 MiB, in [run B](../promises-after-the-new-pipeline.md).
All three nodes rose by about 200 MiB within the same 10 s, about two minutes after the flood and the load had ended, and fell back within 30 s. Both exports had ended 50 s before, though `verify` still ran.
That points to work that every copy does for one slice, such as dropping the silent vehicles' tracks, and not to the readers. It was not profiled.
Run C, on `ec96df4f`, had a like step of 160 to 220 MiB on all nodes, 90 s after its load had ended and while exports ran. With `memory` 1,536 MiB, it stayed within the limit.

**The likely cause is the table of sleepers.** We gave one node a million vehicles for 130 s, and sampled its heap. From 70 to 90 s after they stopped, their rows took 103 to 117 bytes each, while their tracks were held for another minute.
The node rose from 652 to 745 MB. For the story's 1.4 million vehicles, the rows would be about 160 MB. The table is cut down to its room only at a checkpoint.
With [packed leaves](../resident-bytes.md), the rows take 66 to 86 bytes, and the node rose from 579 to 659 MB. Each is one run.

**Two replays on `3d8a0a03`,** which also [reserves those rows](../beyond-capacity.md#where-the-cores-are-the-limit), had 290 s of load, and no faults or TLS. The flood was 16 s of a million new vehicles, and all four readers began as the load ended.

| steady vehicles | peaks, MiB; 1,280 are allowed | earlier | most closed slices unpublished |
|---|---|---|---|
| 400,000 | 959; 911; 936 | 1,576; 1,406; 1,547 | 2, on busy shared cores |
| 1,000,000, so that the flood filled the shards | 1,075; 1,001; 992 | 1,273; 1,325; 1,308 | 1 |

The step is still there, of 120 to 140 MiB in the first replay, about 80 s after the load. Both exports ended. `verify` and `verify --triage` were cut off after 210 s, with no result.
