# The promises under load and faults, after one fsync a wave

An independent checker (a model) that wrote none of the code checked `db858c1e` against the brief, the README and [the guarantees](../docs/guarantees.md).
The store's merges, the receipts, the log's group commit, the senders' dealing and the slice's amendments had changed since [the last check](promises-after-the-new-pipeline.md).
It found no loss and no wrong answer. `IngestTime` was missed once, probably through the machine.

## Method

[`one_wave.py`](experiments/promises/one_wave.py) ran three nodes with TLS and fsync at real speed, with `cores` 1, `memory` 1,536 MiB and groups of 40 s. All shared six cores, at a load average of up to 190. A and B ran side by side.

- **Two recorded fleets.** 160,000 vehicles used the checker's own client, with repeats and conflicts of rows up to 130 s old. 120,000 went through `convoy send`, which deals rows to leaders.
  Half of each delivered once a minute, newest first, so that a backlog began 1.5 s before every close. It held rows for the closing slice, and late ones.
- **`sim --preset peak`,** with a hot spot, a jam and a 40 s outage of 40%. Its rows were only counted.
- **The dirty town** of [0.6.0's check](promises-0.6.0.md), with its readers, mutes and webhook. Two SOS came each second, a third of them late, each sent twice under one key.

Each fault was timed for between 1.4 s before a close and 0.3 s after it, so it met a backlog. Most struck the coordinator. An old disk was copied at that moment, and put back 3 to 10 s later.

| | A | B | C |
|---|---|---|---|
| vehicles; seconds of load | 500,000; 300 | 500,000; 300 | 1,000,000; 170 |
| one node killed; paused; emptied; on an old disk | 6; 4; 3; 3 | 5; 5; 2; 2 | 2; 2; 2; 0 |
| two killed; all killed | 1; 4 | 0; 4 | 0; 3 |
| orders to split or merge shards; erasures | 0; 0 | 12; 4 | 2; 0 |

## Answers

| promise | A | B | C |
|---|---|---|---|
| `Durable`, `LateIsKept`: the fleets' rows lost, doubled or altered | 0 of 8,120,000 | 0 of 8,120,000 | 0 of 4,480,000 |
| of those, late and kept | 424,766 | 433,976 | 183,849 |
| `sim`'s saved and kept rows, equal in number to the exports' | 8,156,137 | 8,224,149 | 15,093,702 |
| `TrueStatus`: repeats `saved`; rivals `conflict`; wrong | 220,642; 220,829; 0 | 219,812; 219,092; 0 | 118,703; 118,188; 0 |
| `NothingElse`, `Answered`, `Retryable`, `NotEarly`, `Once`, `Delivered`, `Kept` (mutes), `Recovers` | held | held | held |
| `Reference`: equal events | 47,475, by `verify` | 41,233, by `reference` with the erased rows put back | 98,948, by `verify` |
| SOS under one ID at the webhook; delivered again under it | 586 of 586; 14 | 586 of 586; 8 | 329 of 329; 3 |
| `SosTime`: the worst at the webhook | 0.7 s | 1.2 s | 0.3 s |
| `AlertTime` with at most one faulty node: slices; median; worst | 24; 0.7; 2.4 s | 24; 1.0; 3.4 s | 13; 0.6; 0.9 s |
| `IngestTime`: the longest stall | **3.08 s** | **3.06 s** | 0.5 s |
| `Timely`: the town's rows made late | 0 | 0 | 0 |
| `Memory`: the highest peak | 524 MiB | 934 MiB | 844 MiB |

Both stalls began in the same second, in two separate clusters, of which A had no fault then. That points to the shared machine, but its disk and cores were not measured.

Four small stories of `run.py` ran on the same build:

- `storm` and `moves`, with cuts, moves and eight erasures, lost nothing. The judge flagged six answers as late before their close. The five that it printed were `erased`, for repeats of erased fixes, as [the manual](../docs/history.md#erasing-a-vehicle) says. `TrueStatus` does not name that exception.
- `flood` overloaded nodes of 256 MiB. All 30,559 refused rows could be retried, and the light token was not refused before the kill.
- `control` rolls all disks back, beyond the fault model. The town's judge reported 12,522 lost rows, as it must. The fleets' judge had no such test.

## Not reached

- Power losses. A killed process keeps its page cache, so these runs **cannot show an acknowledgement that precedes its fsync**.
- Overload and network cuts with the large fleets, `Timely` for their rows, `verify --triage` at that size, and an SOS on the board.
- `Defined` beyond the reference, damaged disks, wrong clocks, restores, upgrades, and more than a million vehicles.
