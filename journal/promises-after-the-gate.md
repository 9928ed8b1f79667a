# The promises under load and faults, after the gate

An independent checker (a model) that wrote none of the code recorded what clients sent and got while nodes failed, and judged the record
against the brief, the README and [the guarantees](../docs/guarantees.md). It did not use `convoy-faults`.

No acknowledged position, SOS, zone or action was found lost or altered, and no convoy was invented. Two faults showed:
[memory passes its limit after a flood](bugs/N630-memory-passes-its-limit-after-a-flood.md), and
[an outage raises a moving crowd again](bugs/N631-outage-raises-a-crowd-again.md). Run B also missed four promises of time, on a starved machine.

## Method

Three nodes with TLS and tokens ran at real speed, each in a network namespace and with `cores` 1. A run's nodes and clients shared four cores,
which other programs used too. The machine has 32. Each run had 540 s of load.

| | run A | run B |
|---|---|---|
| commit | `e38f4d71` | `4185a9b2` |
| `bench --preset peak`, with a hot spot of 10,000 and a jam of 5,000 | 400,000 vehicles | 1,000,000 |
| `memory` | 1,024 MiB | 1,536 MiB |
| outage of 40% of those, from 255 s; its backlog | 60 s; in 4 s | 200 s; in 20 s |
| coordinator killed; paused; cut off; emptied | 3; 1; 1; 1 | 3; 2; 1; 1 |
| another node killed; paused; emptied | 0; 1; 1 | 1; 0; 1 |
| all killed at once and restarted | 1 | 1 |
| the machine's load average | 70 to 198 | 70 to 362 |

Each fault began within 0.3 s of a close. These clients ran beside `bench`:

- **Recorded senders:** 20,000 vehicles over POST and streams, with repeats, rivals, rows near their close, and late and bad ones. A row's place follows from its vehicle and time, so any change shows. This part and the kit for the cluster come from an earlier tester's script.
- **A flood** at the end: 16 senders for 12 s, in bodies of 50,000 rows from a million new vehicles. Its rows were recorded too.
- **Scenes:** ten convoys of five, ten of ten, ten near misses, four columns of 200, two crawling queues of 300 and two yards of 400. In all but the fives and the fours, 40% fell silent for 215 s and then sent their backlog.
- **An SOS** every 0.7 s to a random node, in turn timely, late and without a fix, repeated under one `Idempotency-Key`. Every second one was acknowledged.
- **Five readers:** one on each node, and two with `triage` that asked a random node each time. Two webhooks had `parallel` 1 and 8. A zone was made every second, and a third were deleted.

## Answers

| promise | run A | run B |
|---|---|---|
| `Durable`: rows lost or altered | 0 of 18,189,797 | 0 of 11,930,034 |
| `LateIsKept`: lost or doubled | 0 of 97,972 | 0 of 102,661 |
| `NothingElse`, `TrueStatus`: wrong rows or statuses | 0 | 0 |
| `Answered`, `Retryable` | held, with 118,322 retries | held, with 2,248,027 |
| `NotEarly`: the earliest of 55 slices | 0.05 s after its close | 0.09 s |
| `Once`: the same on all readers, in order, each group's life whole | 81,671 events; 73 listings agree | 179,531 events; 71 agree |
| `Reference`: `verify` | equal, on 45,526,841 fixes | equal, on 71,897,812 |
| `verify --triage` | equal, 2,915 events | not finished after eight minutes |
| the scenes' convoys found once; near misses reported; convoys invented | 20 of 20; 0; 0 | the same |
| the scenes' crowds that got a second group (N631) | 2 of 8 | 2 of 8 |
| `bench`'s convoys missed; near misses reported | 0 of 8; 0 of 4 | **3 of 21**; 0 of 13 |
| each SOS once on every board, and under one ID at each webhook | 762 of 762 | 777 of 777 |
| `Delivered`: convoys at each webhook, signed and in order | 438 of 438 | 1,000 of 1,000 |
| `Kept`, on every node | 358 actions, 454 zones | 358 and 453 |
| `Memory`: the highest peak, and the limit (N630) | **1,576** of 1,280 MiB | **1,845** of 1,792 |

Run B's three missed convoys were not traced. The outage also silences planted members, here for 200 s, which may explain them. The reference misses them too, on the same saved fixes.
In `bench`'s fleet, neither outage brought a wave of convoys: from 270 s on, at most 9 started in any 30 s.

## Times

| promise | run A | run B |
|---|---|---|
| `AlertTime`, on a healthy node: median; worst | 0.2 s; 4.6 s in the flood, otherwise 1.4 s | 0.6 s; **17.8 s** |
| the slice that the restart of all delayed | 11.6 s | 10.1 s |
| `SosTime` at a webhook: median; worst | 0.02 s; 1.0 s | 0.03 s; **17.8 s**, and 72 of 750 over 2 s |
| `SosTime` at a board, polled: worst | 1.5 s | **18.6 s**, and 73 of 745 over 2 s |
| `IngestTime`: the longest probe | 1.9 s | **7.2 s** |
| `Timely`: recorded rows made late | 0 of 1,888,268 | **135** of 1,680,992; `bench` had 31,283 |
| `Recovers`: the longest, from the fault's end | 6.6 s | 13.6 s, but once **over 60 s** |

The times of an SOS leave out the restart of all, when its logs had no leaders. It then took up to 2.6 s.

Run B's worst times came after 455 s. The coordinator was then killed just as a backlog of about 10 million fixes began, at a load average of over 300, and the flood followed.
That is overload and a fault on cores that are not the nodes' own, as in the known issues K22 and F221. The run cannot tell convoy's share from the machine's, so repeat it on a quiet one.

`export --late` was slow after the flood: 210 s in run A, where the plain one took 90 s. In run B they took about 330 and 60 s.

## Does the checker notice?

Run A's record was damaged in one way at a time, and judged again.

| planted | noticed by |
|---|---|
| a saved row is dropped | `Durable` |
| a row is doubled; one moves by 1 cm; one is `late` before its close | `NothingElse`; `Durable`; `TrueStatus` |
| one node drops an event; all miss a convoy; all invent one | `Once` |
| an SOS comes under a second ID, or reaches no webhook | the count of each SOS |
| a zone or an action is lost | `Kept` |

The check of the scenes already failed for N631, so these plants say nothing about it.
The checker's first pass read `export --late` before it had finished, and rightly called rows lost.

## Not reached

- Two million vehicles, a quiet machine, more than three nodes, and any commit after `4185a9b2`.
- Power loss, old or damaged disks, wrong clocks, slow links, restores and upgrades. A killed process keeps its unsynced writes.
- Route and pace events, of which there were none; guarded loads, mutes, tenants and the bridges; convoys on a cell's edge.
- `bench`'s own rows one by one. Only its tally and `verify` cover them.
- Alert times after the load had ended, when N630 showed. Only `status` saw those.
- A slip in the recorder dropped one report of the scenes, unsent, at run B's restart of all.
