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

## Where the cores are the limit

**The goal is not shown to be met.** It is 90% of the best throughput at 1.5 and 2 times the fleet that holds, with alerts within 10 s and memory within its limit.
The collapse that we found is mended, and the mean meets the goal. But that is of one run a load, at half the size and without a real disk. At twice the fleet, the throughput still has deep troughs.

### The collapse

    scripts/bench-capacity.py cost CONVOY --vehicles 18000000 --seed 71 --warm-up-s 260 --healthy-s 60 --down-s 0

The preset was changed to `continent` in all runs of this section. The nodes had two pinned cores and 6,553 MiB, with TLS and fsync, and the build was `dd199e02`.
It saved 2.05M points a second for the first minute. Then the refused vehicles' fixes began to come back as late ones. In the last minute it saved **0.36M, and alerts took 36 to 51 s.** The cores were 90% busy.

A second run of that size met a stall of the machine's one disk, which another cluster shared, and had filled 16 GB after three minutes. So **all further runs are of half the size:** one core and 3,372 MiB a node.
There, 6M vehicles and 750,000 points a second stand for the 12M that hold. That they do hold at this size was not measured. The script's `cores` was set to 1.

| cause | how we knew | change |
|---|---|---|
| Late fixes fill their room, which brings a shard's checkpoint forward: one in every slice, in place of one a minute. | Nodes grew by 1.5 GB within 30 s of the first late fixes. That the checkpoints took it is inferred from the code. | **A.** A full shard asks for no early checkpoint. |
| The sender fills its 512 MiB with refused rows, and then drops the new rows of held vehicles. Those then pause, and each pause is an edit of the sleepers' table. | Its counts. A sender without that limit did not collapse. | **B.** `sim` and `bench` give up hopeless and refused rows first. |
| Sleepers may take an eighth of the memory, but a fleet that came first has been given that too. | The code, and nodes over their limit once groups formed. | **C.** A sleeper's 64 bytes are reserved with each vehicle. So 13.2M fit three nodes of 6,553 MiB, in place of 15.1M. |
| Each refused vehicle gets a row in that table, for its late position. | The profile. | **D.** A full shard makes no row for the late position of a vehicle that it does not hold. |
| Refused newcomers count towards their token's pace, so its held vehicles look like a flood. | The code, and a model in which the token is refused after 140 s. | **E.** They no longer count. |

`bench --unordered TRIES` was added as the sender without that limit. It posts each batch as it arises, repeats refused rows after a second, and gives them up after so many tries.

### Figures at half the size

Each row is one run. Throughput is the sender's count of timely fixes saved, from the 60th second on. Alerts are from the coordinator's log, and memory is sampled every 5 s.
The runs were ended with their load, so the planted convoys were not checked. Groups are reported from about 240 s on.

| build | offered | data | until, s | saved a second: the mean; the worst 20 s | slowest alert, s | largest node, of 3,372 MiB | handovers of the control log |
|---|---|---|---|---|---|---|---|
| `dd199e02` | 2 times | tmpfs | 180 | **296,000**; 20,000 | **11.1** | **4,000** | 6 |
| `dd199e02`, `--unordered 2` | 2 times | disk | 200 | 1,024,000; 149,000 | 2.6 | 3,172 | 0 |
| with A and B | 1.5 times | disk | 311 | 968,000; 394,000 | 9.0 | 3,547 | 10 |
| with A, B and C | 1.5 times | tmpfs | 311 | 887,000; 620,000 | 3.6 | 3,477 | 5 |
| with all five, `3d8a0a03` | 1.5 times | tmpfs | 311 | **901,000**; 631,000 | **2.1** | 3,396 | 0 |
| with all five, on `dd199e02` | 2 times | tmpfs | 311 | **863,000**; 125,000 | **4.1** | 3,420 | 0 |

- **The means are 120% and 115% of the 750,000,** and 109% and 104% of what the largest admitted fleet would send at the usual rate. The vehicles that get in report oftener than others. Against the best 10 s of each run, they are 89% and 71%.
- **Both still passed `memory`,** by 24 and 48 MiB, which the manual allows. The cores were full once groups had formed. A longer run may do worse.
- A and B were not run apart, and neither were D and E. B changes only the generator. The second row suggests that it is much of the gain, but that sender also sends next to no late fixes.
- **The troughs are a quota.** Quick reporters get in first, and hold over the 20 fixes that each has reserved. The shard then refuses the token's every fix until some expire. At twice the fleet that came at 130 s, and again at 290 s.
  The second also met a node at its limit. **E did not cure this,** though it does in the model, whose vehicles are slower. Refusing part of the vehicles, and not whole requests, would spread it.

### What it costs

- The largest fleet is an eighth smaller, unless sleepers had already taken their eighth.
- A full shard keeps late fixes more slowly: about 50,000 a second in these runs. The old build reached 150,000 before it collapsed. A steady token's late fixes wait with a flood's. In one story, 31 of them had not been kept 40 s after their load had ended.
  A late SOS waited too, until the fix of [N945](bugs/N945-late-sos-waits-in-a-full-shard.md).
- `send` and the bridge give up no row, so their feed still stalls behind 512 MiB of refused ones, and drains more slowly than before. That was not measured.

### Options that were not built

- **Defer all late fixes of vehicles that a full shard does not hold.** A fleet that is 1% too large would then never store that 1%, and its sender would fill up and stop.
- **Give sleepers only what the fleet leaves.** A flood would then make a shard forget its real sleepers.

### Checks

The tests of A, D and E each failed with its change taken out. B's is of a new function, and C has none of its own. It changed what `long_ids_count_against_the_room_for_vehicles_until_they_are_gone` expects after the long IDs have gone, from seven eighths of the room to all of it.
The scenarios passed unchanged, with `--timed` and their data on tmpfs, on `dd199e02` with the five changes. They compare the events with the reference's.

| scenario | slowest alert, s | recovery, s | memory, MiB | the ordinary client's longest wait, s |
|---|---|---|---|---|
| `burst` | 0.7 | 3.4; 12.2 | 497 | 26.5 |
| `overload` | 1.9 | 8.5 | 479 | 36.3 |
| `swamped` | 3.1 | 12.2 | 499 | 20.7 |

No run of the old build was made beside them. In [an earlier one](alerts-first.md), `overload`'s longest wait was 33 s.

**The events were checked in one smaller run** of `3d8a0a03`: 2.1M vehicles from `--unordered 2` for 260 s, on nodes of 700 MiB, which hold half of them. `verify` passed, on 41.8 million fixes and 26,798 events.
Its cores were not the limit. Alerts took 0.3 s, and 5 timely fixes were late. It missed 4 planted convoys, as it must if their members are refused, but we did not check that they were.

## A backlog in no special order

**No timely fix was late, in three runs of three.** Convoy's own sender sorts a backlog. This one posts batches of up to 10,000 rows of CSV as they arise, to the nodes in turn, so the oldest fixes come last.

    scripts/bench-capacity.py backlog CONVOY --vehicles 8000000 --warm-up-s 240 --healthy-s 10 --down-s 20 --back-s 10 --bench-flags=--unordered=30

The nodes had two pinned cores and 6,553 MiB, with TLS and fsync on a shared disk. The rest of the machine was busy. No run was discarded.

| | `dd199e02`, seed 72 | `3d8a0a03`, seed 73 | `3d8a0a03`, seed 74 |
|---|---|---|---|
| late, though sent over 1 s before their close | **0** | **0** | **0** |
| late, and sent in its last second | 1,277 | 1,936 | 1,285 |
| fixes given up | 0 | 0 | 0 |
| the kill's slice, ms | 1,146 | 1,916 | 950 |
| slowest alert, ms | 1,146 | 1,916 | 1,412 |
| acknowledgements: typical; 99%; slowest, ms | 69; 1,674; 3,703 | 102; 6,033; 8,159 | 76; 1,206; 3,525 |
| fixes sent again, millions | 9.4 | 19.5 | 8.6 |

Most of those that were sent again had first gone to the dead node, we infer, since this sender gives it a third of all batches.
The planted convoys were all found, but the events were not compared with the reference. 0.6.1 had 8,126 timely fixes late in one run, with another sender, and was not run with this one.

## What is left

- Run 1.5 and 2 times the fleet at the full size, with a disk of its own, three times each and for longer. N25 stays open until then.
- Refuse a part of a token's vehicles when its fixes do not fit, so that there are no troughs.
- A whole fleet that pauses still costs the sleepers' table 2 to 5 µs a vehicle, on the slices' path. Edits in order could share the rewriting of a leaf.
- One array of statuses for each batch is not built. K22's lottery among unread requests and F221's queue at a slow shard are open.
