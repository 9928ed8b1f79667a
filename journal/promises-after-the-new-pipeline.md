# The promises under load and faults, after the new pipeline

An independent checker (a model) that wrote none of the code repeated [the last check](promises-after-the-gate.md), after the store, the archive, clustering and the scheduling had been rewritten.
It used that check's clients and judge, which that entry describes, and added real power losses and an attack on the scheduling.

No acknowledged position, SOS, zone or action was found lost or altered, and the events equalled the reference's. Three faults showed, each after a flood:

- [N780](bugs/N780-full-cluster-puts-off-an-sos.md): a full cluster puts off a new vehicle's timely SOS until it is late. 0.6.1 does too. It was fixed after these runs.
- [N781](bugs/N781-restart-after-a-flood-refuses-a-steady-token.md): after a restart of all, a steady token is refused until the flood's fixes expire. 0.6.1 does too.
- [N630](bugs/N630-memory-passes-its-limit-after-a-flood.md): memory still passes its limit.

## Runs with faults

Three nodes with TLS and tokens ran at real speed, beside `bench --preset peak` with a hot spot and a jam. Each fault began within 0.3 s of a close.
A power loss used the fault tests' shim, with 5 ms for each fsync. It took back all unsynced writes and names on all nodes: 771 to 9,395 writes on each.

| | A | B | C |
|---|---|---|---|
| commit | `2c09b9dc` | `4612f071` | `ec96df4f` |
| vehicles; seconds of load | 400,000; 300 | 1,000,000; 330 | 1,000,000; 290 |
| a node's cores and `memory` | 1, shared; 1,024 MiB | 2; 1,024 MiB | 2; 1,536 MiB |
| kills; pauses; cuts; emptied disks | 2; 1; 1; 2 | 2; 2; 1; 1 | 2; 2; 1; 2 |
| all nodes at once | 1 kill | 2 power losses | 2 power losses |
| outage of 40%, whose backlog meets a kill of the coordinator | 40 s | 40 s | 35 s |
| a flood of 12 s began at | 128 s | 313 s | 280 s |
| the machine's load average | 49 to 247 | 115 to 358 | 35 to 101 |

Small clusters at a low priority shared B's cores for its last four minutes.

| promise | A | B | C |
|---|---|---|---|
| `Durable`: recorded rows lost or altered | 0 of 22,491,139 | 0 of 14,277,813 | 0 of 13,383,585 |
| `LateIsKept`: lost or doubled | 0 of 47,970 | 0 of 52,768 | 0 of 39,455 |
| `NothingElse`, `TrueStatus`, `Answered`, `Retryable` | held | held | held |
| `Timely`: recorded rows made late | 0 of 987,763 | 0 of 1,151,569 | 0 of 792,073 |
| `bench`'s fixes that had over 1 s to spare and ended late | **295,911** (N781) | **6,524**, in and after the flood | 0 |
| `Reference`: `verify` was equal, on so many fixes and events | 37,481,230; 37,680 | 54,986,809; 94,437 | 49,637,212; 79,204 |
| `Once`, `NotEarly`, `Delivered`, `Kept` | held | held | held |
| the scenes that were judged rightly | 38 of 38 | 38 of 38 | 38 of 38 |
| `bench`'s convoys missed | 0 of 5 | 0 of 15 | 0 of 9 |
| answered SOS, once on each board and under one ID at each webhook | 436 of 436 | 458 of 458; **8 more were put off** (N780) | 405 of 405 |
| `SosTime`: the worst at a webhook; at a board | 1.2; 1.4 s | 0.5; 1.8 s | 1.8; 2.0 s |
| `AlertTime` on a healthy node: median; worst | 0.3; 0.9 s | 0.1; 1.8 s | 0.5; 4.0 s |
| the slowest slice at a restart of all, which has no promise | 10.4 s | 6.1 s | 15.9 s |
| `IngestTime`: a light probe's longest wait | 1.3 s | 1.6 s | 1.7 s |
| `Memory`: the highest peak; the limit | 999; 1,280 MiB | **1,325**; 1,280 (N630) | 1,533; 1,792 |
| `Recovers`: the longest until status was whole | 44.5 s, during N781 | 2.6 s | 7.6 s |

B's flood filled the cluster's room for vehicles, and `bench` still had retries 40 s after it. C's flood fitted, so only A and B went past capacity.

**The missed convoys** of the last check did not come back, with outages that are shorter than the lateness. That check's lasted 200 s. By reading, `bench` silences planted vehicles like any other,
and still counts their convoy as due, although most of their backlog is then late. That would explain the misses, but no long outage was run.

## The scheduling

Beside a steady heavy load, bodies of 1, 200 and 5,000 fixes came at random moments, always for the slice that closed next. An SOS came alone, or as the last of 200 rows. Each kind used both the heavy token and a light one.

| | 1M vehicles, each every second | 5M vehicles; the coordinator killed | 3M vehicles |
|---|---|---|---|
| commit; seconds | `4612f071`; 106 | `4612f071`; 106 | `ec96df4f`; 63 |
| cores | 2 for each node | 1 for each node | 1 for all three |
| bodies; late ones; the most time that one of those had left | 1,039; 2; none | 1,065; 0 | 581; 13; 0.44 s |
| the longest wait for an answer | 0.5 s | 2.0 s | 8.1 s |
| SOS: all paged; the slowest answer; from there to the webhook | 352; 0.2 s; 0.2 s | 350; 1.9 s; 0.7 s | 195; 7.1 s; **4.3 s** |
| the oldest checkpoint that was seen | 60 s | 57 s | 54 s |

The hold made no timely fix late and starved no sender, and archive files and checkpoints kept coming. The third run is the known case of cores that are not a node's own (F221), and fell behind as it ended.
All three were cut short by the checker's disk, so they show only two rounds of checkpoints at most. The log on the disk had grown to 1.1 GiB by then, and was not seen to shrink.

## Changed tests

No scenario of `crates/faults` changed its limits, timing, workload or seed. Its comparison with the reference only reports more. Among the node's simulations:

- `long_ids_count_against_the_room…` follows the new 520 bytes with the same margins. The simulation now gives shards 13/15 of a node's memory, so that it holds as many vehicles as before. It is as strict.
- `open_f221_*` now asks for 90% of the first throughput, where it had asked for 50%. That is stricter, and it is why the test still fails as expected.
- The changes in `lost_logs.rs` move code and add a test.

## Not reached

- `verify --triage`, which was stopped each time. Route and pace events, of which there were none.
- Alerts that stay overdue for long on nodes with cores of their own, and upkeep over more than two minutes of heavy load.
- Two million vehicles with faults, more than three nodes, old or damaged disks, wrong clocks, restores and upgrades.
- The judge's own test by planted damage was not repeated.
