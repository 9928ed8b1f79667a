# The check of the promises for 0.7.0

An independent checker (a model) that wrote none of the code recorded what clients sent and got while nodes failed. It judged that against the brief, the README and [the guarantees](../docs/guarantees.md).
It found no loss and no wrong answer. The first candidate, `3d8a0a03`, missed `SosTime` ([N970](bugs/N970-sos-waits-for-the-archive.md)). The check was repeated on `576efce3`, which has the fix, and every promise that it reaches held.

## Method

    python3 journal/experiments/promises/mixed.py BINARY STORY SEED PORT FOLDER

The senders and the judge are new. Starting nodes and cutting links come from [0.6.0's check](promises-0.6.0.md). Nodes had `cores` 1, and their data in a tmpfs.
One to three clusters and their clients shared six cores, on a machine with a load average of 45 to 300.

| story | nodes; vehicles | clock; real seconds of load | for |
|---|---|---|---|
| `real` | 4 with TLS; 120,000, or 200,000 in A | real; 300, or 260 in K | the promises of time |
| `long` | 4; 8,000 | ten times as fast; 330 | merges of history, route and pace events, and cut links |
| `erase` | the same | the same | also erasures, and two nodes killed at once |
| `flood` | 3 with TLS and 384 MiB; 30,000, and a flood of new ones with its own token | real; 150 | overload |

- **IDs** had 1 to 128 bytes: UUIDs, numbers, UTF-8, zero bytes, and long common starts. They came in CSV, JSON and binary bodies.
- **Trackers** reported every 0.15 to 200 s: promptly, shuffled, in batches, late, ahead, or with sleeps. Half had speeds and headings, and some alarms and accuracies. A fix in 250 was wild.
- **Dirt** was a row in 40: repeats, rivals, twins in one body, and rows that must be refused.
- **The map** had packs that stop and go, two crowds, and about four vehicles a square km, which keeps triage's counts near their thresholds.
- **Faults** came one after another, within 0.6 s of a close, and at least half of the single ones struck the coordinator. Each split, merge, drain and erasure was followed at the next close by a kill, a pause or an old disk.
- **Two SOS** came each second. A third were late, and each was sent twice under one key.

| promise | how it was judged |
|---|---|
| `Durable`, `LateIsKept`, `NothingElse`, `Answered`, `TrueStatus`, `Retryable`, `Timely` | Every row's answer against the exports: ID, time, place, speed, heading, alarm, and `received` within its request |
| history stays the same | Four or five exports under load, consecutive windows that end at the present, 250 single vehicles, and an export after a restart of all with a node down. Each must equal the last export |
| `Reference`, `Once`, `NotEarly`, `AlertTime` | A reader on each node against `convoy reference`, with erased rows put back. A roaming reader of triage against a later read. `verify --triage`, except after erasures |
| the brief's convoys | Ten planted packs of six must each start once, and ten of four never. The counts were read, and held in B, C, G, H, I and K. The other runs had too few timely fixes or were too short |
| `SosTime`, `Delivered` | Each press under one ID at a webhook, each convoy's start, and the signatures |
| `IngestTime`, `Recovers`, `Memory` | A probe twice a second, status after each fault, and each node's peak |

The promises of time leave out the spans with two or more nodes down. `IngestTime` and `Timely` also leave out the flood and the rest of its run, in which the cluster stays full.

## The release, `576efce3`

| | G | H | I | J | K |
|---|---|---|---|---|---|
| story; seed | `long`; 70102 | `real`; 70105 | `erase`; 70106 | `flood`; 70107 | `real`; 70108 |
| kills and stops; pauses; cuts | 12; 11; 4 | 8; 9; 0 | 10; 11; 3 | 3; 3; 0 | 7; 4; 0 |
| empty disks; old ones; two or all killed | 5; 8; 4 | 3; 4; 3 | 3; 5; 5 | 3; 3; 0 | 3; 5; 2 |
| splits; merges; drains; erasures | 5; 4; 5; 0 | 3; 3; 3; 0 | 3; 3; 3; 18 | none | 2; 2; 2; 0 |
| saved rows, none lost, doubled or altered | 2,621,681 | 3,584,111 | 2,581,918 | 729,050 | 3,071,949 |
| kept rows, likewise | 102,284 | 100,678 | 100,303 | 5,902 | 65,368 |
| wrong statuses; rows made late | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| events equal to the reference's; triage's | 3,631; 5,601 | 4,994; 3,128 | 3,663; not checked | 0; 311 | 4,734; 1,908 |
| SOS, each under one ID; the slowest | 659; 0.73 s | 600; 0.39 s | 659; 0.28 s | 300; 0.51 s | 520; 0.31 s |
| the slowest alert | 0.35 s | 0.17 s | 0.31 s | 0.19 s | 0.31 s |
| the probe's longest wait, with its own timeout of 1 s | 1.07 s | 1.08 s | 1.06 s | 1.08 s | 1.07 s |
| the longest until whole; the highest peak | 1.8 s; 196 MiB | 2.3 s; 289 MiB | 2.3 s; 198 MiB | 2.1 s; 260 MiB | 1.6 s; 273 MiB |

Times are real ones. No export differed from the last. G had 30 merged files on its nodes at the end, and I had 225. In J, 9.1 million tries of rows got `put_off`, which was still the answer for 360,104 rows when their senders stopped.
The copies of each young file had the same bytes: 99 files in G, 25 in H, 40 in J and 17 in K. So [the last trims](last-trims.md) changed no field, and no event of triage.

## The first candidate, `3d8a0a03`

Compilers shared the cores throughout.

| | A | B | C | D |
|---|---|---|---|---|
| story; seed; faults | `real`; 70101; 18 | `long`; 70102; 40 | `erase`; 70103; 35 | `flood`; 70104; 8 |
| saved rows, none lost, doubled or altered | 2,319,845 | 2,587,785 | 2,576,885 | 664,087 |
| kept rows, likewise | 3,030,389 | 131,386 | 180,870 | 6,083 |
| events equal to the reference's; triage's | 48; 3,228 | 4,605; 6,133 | 4,207; not checked | 0; 319 |
| SOS, each under one ID | 598 | 657 | 676 | 299 |
| of those, over 2 s; the slowest | **9; 6.3 s** | 0; 0.95 s | **1; 2.9 s** | **3; 3.0 s** |
| the slowest alert; the probe's longest wait | 1.8; 2.2 s | 0.8; 1.1 s | 0.6; 1.1 s | 1.0; 2.4 s |

- In A the senders starved, so most rows were sent late and few groups formed. The story was then made smaller.
- B's judge crashed, since it had asked for its windows from a wrong time. The rest was judged on the restarted folders, without the faults' times. So 214 rows counted against `Timely`, and the three that were printed had waited about 4 s, as in a kill of all.
  Its reader of triage had also been stopped while triage was 181 slices behind. It had as many events of each type as the feed has up to that slice, but they could no longer be compared. G repeats B.
- Two more runs, E (`real`, 70105) and F (`long`, 70102), were stopped after 138 and 71 s to free the cores, and were not judged.

## The slow SOS

A's slow presses came with no fault, a second or two after a close, while others beside them were quick. [`sos_and_files.py`](experiments/promises/sos_and_files.py) then ran 700,000 vehicles on three shards, without faults.

| | presses | over 2 s | the slowest | were the slowest paged as a file was written? |
|---|---|---|---|---|
| `3d8a0a03`, beside compilers | 1,491 | **6** | 2.67 s | all 25 |
| `3d8a0a03` | 1,506 | 0 | 1.33 s | the first 16 |
| `576efce3`, at the same time on the same cores | 1,508 | 0 | 0.34 s | no |

The misses in C and D were not traced, and C's met a pause of the coordinator. They did not come back, but the later runs probably had more of their cores.
The first guess, that a handover of the control log stalls webhooks, was wrong or is rare: 18 handovers delayed no press by more than 0.2 s.

## Rehearsals, and changes to the judge

Nine runs on `dd199e02` shaped the harness. None showed a fault in the rows or events.

- One flood had five SOS of up to 4.2 s, just after a handover. That was not traced, and may be N970.
- One stopped, since status rightly does not call a full cluster whole. After a flood the harness now waits for current copies. The next counted 207 rows against `Timely` while the cluster was still full, so that span is now left out.
- One failed because exports quote IDs with a zero byte, which the judge did not expect.
- `received` may be a little before the sending, since the cluster's clock is what two copies are known to have reached. The judge allowed 50 ms, a rehearsal had about 70, and it now allows 1 s. D had 59 ms, and the release at most 9.
- The comparison of copies first went by whole names, which end in the checksum, so it could not fail. J and K had the mended one, and G's and H's folders were compared afterwards.

Nobody else has checked these changes. [Eight kinds of planted damage](experiments/promises/mixed_plants.py) were each noticed by the judge of rows. The other judges had no such test.

## Not reached

- Power losses. A killed process keeps its writes, so these runs **cannot show an acknowledgement that precedes its fsync**.
- More than 200,000 recorded vehicles, and so the brief's two million with its hot spot and jam. The largest crowd had 4,000.
- A full admission window. The flood filled memory, and got `put_off`, never a 429.
- `verify --triage` after an erasure, erased bytes on the disks, and stored accuracies, which no export has.
- The time of alarms other than an SOS, which still wait for the file. An SOS on a board, the order of webhooks' messages, `Kept`, `/v1/groups`, and `Defined` beyond the reference.
- Damaged or slow disks, wrong clocks, retention, object stores, restores, upgrades, tenants, streams and the bridges.
