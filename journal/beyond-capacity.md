# Beyond capacity

**The problem.** At 12M vehicles, three nodes of 6.4 GiB saved fewer points than at 8M. An earlier profile found four causes: constants refused the fleet above 11.4M, the allocator faulted the same pages in four times a second,
slices then overran and paused ingest, and each refusal was worded for every row.

## What was built

| change | its gain | test |
|---|---|---|
| [Alerts go first](alerts-first.md), so slices no longer overrun for ingest's sake. | In that entry | |
| A busy gateway takes 20,000 late fixes a second (N25). Only those under way had been bounded, and every refused fix comes back as a late one. | 100,000 a second had passed in the test. | `late_fixes_take_little_of_a_gateway…` |
| A token that does not fit stops short of what the tokens that grow less are about to use (N355). | The young token is never refused. | `a_flood_costs_nothing_to_a_large_token_that_began_45_s_before` |
| The leader's refusal is one pure function of its room, in `ingest/room.rs`. | None in speed | Its own |
| A vehicle reserves 520 bytes in place of 600, and a core may have 3 million in place of 2.5. | 12.8M fit three nodes of 6,553 MiB. | |

**Keeping freed pages for less and less time was undone** (`b7ed329f` has the code). They were kept for 70 s at 15/16 of `memory`, and not at all at the limit. That was meant to save the 0.7 cores of page faults, and was never timed.
But it let nodes sit at their limit. In `overload`, on a busy machine, one reached 529 of its 512 MiB, and the control log's lead changed hands twenty times in two minutes. Triage began anew each time, and webhooks were still behind after 120 s.
A node over its limit hands its leads over, and none had called itself slow, so we infer that cause. In a second run the nodes stayed at 450 to 500 MiB, and the lead moved five times. The next try must keep its distance from the limit.

**A failed first form of N355's fix** counted the others' growth against every large token. After a change of leader, a steady token that fitted was then refused, since the flood looked small again.
The simulation's `a_new_leader_tells_a_large_steady_token_from_a_flood` found it.

## Twice the fleet

    scripts/bench-capacity.py cost CONVOY --vehicles N --pin 1 --memory 1400MiB --warm-up-s 100 --healthy-s 60 --down-s 0 --seed 5

Three nodes of one core each had room for 2.1M vehicles, at 600 bytes. This is one run of each size, side by side, too short for groups to form and not compared with the reference.

| offered | timely points saved a second | slowest alert | the cores' use |
|---|---|---|---|
| 2.0M vehicles | 251,000 | 0.36 s | 27% |
| 4.2M | 265,000 | 5.6 s | about 90% |

The second row is from the sender's counts and the coordinator's log: we ended that run while its sender was still repeating refused fixes. It repeated 100 million, and 12 million were then kept as late ones.
So the throughput held, but **that is no proof for a cluster whose cores are full**: these had three times the room that their fleet needed, and the excess used it up.

In a profile of its last minute, wording refusals took 3% of the cores, parsing 1% and screening newcomers 1%. So we did not build refusals in runs, or before parsing: a row's vehicle is not known until it is parsed.
**The table of sleepers took 24%.** About two fifths of that entered vehicles that had paused, and three tenths the late positions of refused ones.

## The bytes of a vehicle

The limit is the largest node's resident peak in a healthy run of `scripts/bench-capacity.py backlog`, less the 192 MiB that are set aside, for each vehicle. Each row is one run at 8M, with an empty route model.

| build | healthy: the coordinator; the others | one down, in the backlog |
|---|---|---|
| `1b8bcf52` | 585; 556 to 563 | 653; 695 |
| `2c09b9dc` | **523**; 472 to 490 | 528; 579 |

The figures include freed memory that a node with room keeps, and gives back near its limit. The replayed labels have since saved about 15 more.
So 520 has no margin on the coordinator, as 600 had none in a burst. **No run of 12M has been made with it.** If a node does pass `memory`, it refuses fixes.
Three million a core is not measured either: it raises the old figure by a fifth, where a healthy point has become a third cheaper.

## What is left

- Run 1.5 and 2 times the fleet where the cores are the limit, three times each, for long enough to have groups. N25 stays open until then.
- Run 12M. Make the sleepers' table cheaper to edit, or keep refused vehicles out of it.
- **N630 was not looked into.** Its story takes ten minutes of a whole cluster. A lead: a million vehicles fall silent together half a minute after its flood, just when its memory rose, and each then has a packed track and a row.
- The two constants of memory are still set by hand, from the measurement above. A test with a counting allocator should hold them to the code.
- One array of statuses for each batch is not built. K22's lottery among unread requests, F221's queue at a slow shard and K27 are open.
