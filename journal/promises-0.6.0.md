# The promises of 0.6.0, checked against a record

A tester that had not read the Rust source listed what the brief and the manual promise. It recorded what clients sent and got
while real nodes failed, and checked the record with [a checker of its own](experiments/promises/).
[final-check](final-check.md) did the same for 0.4.0.

No position was lost, and no event was wrong, repeated or late. There was [one find](#what-was-found), about answers just after an erasure.

    python3 journal/experiments/promises/run.py target/release/convoy 22100

That takes about 8 minutes on three cores, and prints a verdict for each promise. The seed fixes the traffic and the draw of faults, but not their timing.

## The record

Each cluster gets a town from `convoy sim`, with half an hour of past trips, and 30 odd trackers. Those are meant to strain the encoding of tracks:
leaps across the map, the 180th meridian, hundreds of fixes in a second, times on a slice's edge, alarms, and IDs of 1 to 128 bytes with quotes and commas.

- 15% of the rows come again, at once or up to ten minutes after their close. Four in ten of those are *rivals*: another position at the same time, often 1e-7° away.
- 2% are sent around their close, 1% up to 200 s after it, and 4% out of order. 0.6% bring a further row that is invalid, or up to eight days old.
- Five senders use POST and four the stream, each in all four body formats. One batch in twenty also goes to a random node, and waits 20 s even if that is paused.
- A probe sends 30 vehicles through each node, every 0.4 s.
- A reader follows the feed on each node. Four more change node at random: one with pages of three, two with `part`, and one with server-sent events that hangs up within slices.
- Others export consecutive windows and single vehicles, list groups, and make and delete mutes. A webhook's receiver fails one request in ten, and all for 8 s in each 100.

| story | nodes | clock speed | what happens |
|---|---|---|---|
| `three` | 3 | 1 | One machine is killed, stopped, paused, cut off both ways or one way, emptied or rolled back. Groups need 60 s. |
| `zones` | 6 | 3 | One of three zones is killed, paused, cut off or emptied, or returns with one old disk, while shards split and merge. |
| `outage` | 4 | 4 | A machine is away for about four of the cluster's minutes, and misses a move and an erasure. Then a disk is emptied. |
| `five` | 5 | 3 | With `copies=5`, pairs are killed, paused, cut off or emptied, swap addresses, or return with one old disk. All are killed, and one stays off. A kill follows each change of `copies`. |
| `restore` | 3 | 12 | Moves, single faults, and kills of two or all. Then a backup during a move, an erasure, a check, a restore, more faults and a second check. |
| `storm` | 4 | 6 | Kills of up to all nodes, pauses and cuts overlap, just after the closes at which ranges move. One disk then goes back to before the move and an erasure. |
| `moves` | 3 to 4 | 5 | Between 1 and 19 shards. Nodes join, drain and are removed, with a fault in each step. All swap addresses at once. Vehicles are erased. |
| `flood` | 3 | 3 | With TLS and 256 MiB of `memory`, one token brings 320,000 vehicles beside the town's token. Then the coordinator is killed. |
| `large` | 3 | 3 | 320,000 vehicles, with repeats and rivals, while one shard splits and merges again. Only with `--stories large`. |

Half of the single faults are aimed at the coordinator, and the others at any node.

## The promises that were checked

The counts are of one run of the eight default stories on 2fcd4450, with seed 167128. Four clusters at a time shared three cores with their clients.
It had 114 faults, 16 erasures and 658 slices. Of 1.66 million rows sent, 1,353,530 were answered `saved`, 27,947 `conflict`, 26,929 `late` and kept, and 163,159 `retry`.
Times are real seconds, whatever the clock's speed.

| name | promise | source | how | checks | result |
|---|---|---|---|---|---|
| `Durable` | A saved position is never lost or altered. | brief, guarantees | Each `saved` row is in the final export, with its speed, heading and alarm. Two nodes' exports are equal. | 2,637,771 | held |
| `LateIsKept` | A kept position is as durable. | guarantees, history | Each is in the export with late rows, once. | 1,330,101 | held |
| `NothingElse` | Nothing refused or unsent is stored. | guarantees | Each exported row has a try that may have stored it. A vehicle has one row at a time, received before its close. | 5,156,159 | held |
| `Answered` | Every row gets one status. | guarantees, feeds | The counts of each answer add up, and an open stream answers each frame. | 61,225 | held |
| `TrueStatus` | Only bad rows are `invalid`, and all of them. | guarantees | Each final answer against the row. | 1,411,302 | held |
| `Late` | `late` is explicit, and comes only after the close. | brief, api | The time and code of each. No row is saved that was first sent over 1 s after its close. | 1,341,553 | held |
| `Repeats` | A repeat is `saved` and a rival `conflict`, until a minute after the close. | guarantees, definition | Each answer in that minute, and each `conflict`, against the export. | 46,785 | held |
| `Retryable` | Overload and a missing majority give a refusal that can be retried. | brief, guarantees | Each refused request is a 429 or 503 with `Retry-After`. | 764 | held |
| `Export` | An export is whole or fails, and a past window is final. | api | Exports made amid faults, against the final one and all earlier answers. | 3,537 | held |
| `Erased` | From an erasure's answer on, no export has those fixes, even after a restore. | history, backup | Exports amid faults and at the end. A third of the erased rows are sent again. | 4,723 | held |
| `ErasedRepeat` | After an erasure, a fix is saved as usual or refused as `erased`. | history | The answers to those rows, against the export. | 66 | **broken** |
| `Once` | Each event comes once, in order, under a stable ID, the same from every node. | brief, guarantees | Each reader's events and each node's final feed are equal, with triage and warnings. An ID starts once and ends at most once. | 3,158 | held |
| `Reference` | Events equal the reference's, whatever the partitioning. | brief, guarantees | The bytes of `convoy alerts` and of `convoy reference` on the export, with erased rows put back. 27 were route and pace events. | 1,316 | held |
| `Groups` | `/v1/groups` agrees. | guarantees | Listings made amid faults, against `reference --groups`. | 1,522 | held |
| `Verify` | `convoy verify` passes. | README | With `--triage` where nothing was erased. | 7 | held |
| `Delivered` | A webhook gets its events, signed, in order, each under one ID. | guarantees, webhooks | Each message against the feed. Each convoy's and episode's start and end arrived. | 1,013 | held |
| `Kept` | A write that got 2xx is stored once, and a deletion lasts. | guarantees, console | Mutes, repeated under an `Idempotency-Key`, against each node's list. | 11,797 | held |
| `Recovers` | The cluster becomes whole by itself, also after the loss of a zone, two of five copies, or new addresses. | guarantees, deploy | `status --wait 90` after each fault. No node exits or panics. | 114 | held |
| `Restore` | A restored cluster has all that was saved before the backup, and carries on. | backup | The checks of rows, events and times, again. | 1,382,685 | held |
| `Memory` | A node stays within 256 MiB of `memory`. | guarantees, configuration | Peak resident size: 177 MiB in the flood. | 8 | held |
| `TokenShare` | A token that does not fit gets `retry`, and the others go on. | configuration | 66,600 of the flood's rows were `put_off`. No probe was refused before the kill. | 275 | held |
| `NotEarly` | No slice is published before its close. | guarantees | When a reader first had it. | 625 | held |
| `AlertTime` | Alerts come within 10 s of the close. | brief, guarantees | The same. The slowest took 1.3 s. | 493 | held |
| `IngestTime` | A fault stalls ingest for at most 3 s. | guarantees | The probes through healthy nodes. The longest stall was 0.52 s. | 8,931 | held |
| `Timely` | Nothing is `late` that was sent over 3 s before its close. | guarantees | Each such row, unless its tries were spent on the faulty node. | 862,691 | held |

The last three count a zone, or two of five copies, as one fault. They leave out the times at which a majority may be down, which is most of `storm`.

## What was found

**For about two minutes after an erasure, a repeat of an erased fix is answered `saved`,** and another position at its time `conflict`. No export has either.
A row with a new time is saved or refused as `erased`, as the manual says. It needs no fault.

**A row can be saved although it was sent just after its close,** by up to 11 ms in these runs. It is dated before the close, so the events are right.
The checker first took that for a fault. But the guarantees say that the close goes by the cluster's clock, which lags. They give no bound, so the checker allows a second, and prints the most that it saw.

**The flood was at first not refused.** By the manual, 256 MiB take 112,000 vehicles, and 144,000 got in. A node sets aside only [half of so small a `memory`](reservation.md), so the flood was made larger.

## The other runs

Five more runs on 2fcd4450, each of some of the stories, had 221 faults. The first two were made before the checker had `Kept`. They showed nothing else.
Their slowest alert took 4.05 s, in `moves`, when five clusters shared the three cores. Their longest stall was 0.9 s.
`large` ran once: 1,294,348 `saved` and 140,790 `conflict` answers agreed with the export, and its slowest alert took 1.97 s.

## Does the checker notice?

`--stories control` goes beyond the fault model: it pauses two of three nodes, and then rolls all disks back by about 20 s.
The checker reported 11,399 `saved` answers and 402 kept ones without their rows. It also reported `Repeats`, `Export`, `Erased`, `Once`, `Groups`, `Delivered`, `Kept`,
`AlertTime`, `IngestTime` and `Timely`. Nothing was done to make the other checks fail.

## The promises that were not checked

| source | promise |
|---|---|
| brief | 2 million vehicles at 250,000 points/s, the hot spot of 40,000, the jam of 5,000, a convoy along a cell's edge, and 1,000 machines. All nodes here shared one machine. |
| guarantees | That an acknowledgement waits for fsync: killing a process keeps the page cache. Slow machines and links, damaged or full disks, and wrong clocks. `AlertTime` when the cores are overloaded. |
| definition | `Defined`, and how often the rule is right. The new rule for groups was compared only with `convoy reference`, so a fault that both share would not show. |
| routes, triage, guard | Their accuracy, declared destinations, tags, plans and guarded vehicles. No run raised over 43 route and pace events. |
| history, backup | Retention, the object store, `take-over`, and a restore on new machines. That an erasure removes the bytes from the files. No cluster lived for over an hour of its own time. |
| runbook | `trust-disk`, `start-empty`, `trust-clock` and lost files. |
| deploy, configuration | Shards that split by themselves, growth from one copy, changed settings, and event partitions under many groups. |
| api | The limits on bodies and connections, the feed's filters, and zstd. |
| webhooks, console | Filters, `parallel`, events that a mute holds, actions, zones, search and the console itself. |
| feeds, files, traffic | Trackers' paths, both bridges, convoy's own sender, and the readers of files. |
| security | Scopes, revocation, tenants and sign-in. |
| upgrades | Upgrades, and the folders of earlier releases. |
