# The final check of 0.4.0

The promises were listed afresh from the brief and the manual, without reading the nodes' code. They were then checked from outside,
at the full load, while machines failed. No answer was wrong, no saved fix was lost, and every alert came within 4 s.
The checker's verdict was `SLOW`: it reported `IngestTime` 25 times and `Timely` 16 times, all during one overload, for which neither is promised.

Two things are weak, though the manual allows both:

- **A carrier's backlog made 865,582 timely fixes `late`.** 91% of the fleet was silent for 35 s, and then sent about 8 million fixes
  in 4 s. Batches waited for up to 29.4 s, and ingest was back to normal 26 s after the burst, where 30 s are promised. The same backlog,
  a minute into an earlier run, cost 11.6 s and 1,698 fixes. The recorder ignores `Retry-After`, so its retries add to the overload.
- **13 of 23 watched vehicles that went silent raised no alert.** Each fell within the two minutes before a change of coordinator,
  which [the manual](../docs/triage.md#limits) excepts. The coordinator changed 30 times, so nearly every vehicle was open to that.

## The run

Commit `718f654` ran on three 2-core machines over TLS, with `convoy-faults record --preset peak --duration-s 840 --outage-at-s 590` on
a fourth of 8 cores. The machines were virtual, and their traffic went through tunnels that use their cores. Clocks stayed within 17 ms of the recorder's.
A second client, which is not kept, wrote tags, raced actions, followed a stream and changed the settings twice.

The check covered 206.8 million fixes, 779,450 events with 15 route and pace episodes, 5,440 writes, and 43,440 webhook messages with 313 repeats.
Alerts took 0.47 s at the median, and the largest node used 2.4 GiB.

There were 28 faults, one at a time, on the machines in turn. No fault made a timely fix late. Each row covers the time until the next fault.

| fault | times | slowest alert | longest stall |
|---|---|---|---|
| killed for 10 s, just after a close | 2 | 1.18 s | 0.68 s |
| paused for 12 s, just after a close | 2 | 0.87 s | 0.68 s |
| cut off both ways, for 13 s | 2 | 0.67 s | 0.90 s |
| not heard | 2 | 0.67 s | 0.98 s |
| unable to hear | 2 | 0.52 s | 0.93 s |
| a delay of 250 ms | 2 | 1.08 s | 0.84 s |
| jitter of up to 400 ms | 2 | 1.30 s | 1.16 s |
| 10% of packets lost | 2 | 0.82 s | 0.61 s |
| a link of 20 Mbit/s | 2 | 0.88 s | 1.95 s |
| a disk of 30 operations a second | 2 | 0.77 s | 0.31 s |
| 24 busy loops on its cores, for 15 s | 2 | 1.19 s | 0.26 s |
| without power for 8 s | 3 | 0.72 s | 1.22 s |
| killed, and restarted with an empty disk | 3 | 1.14 s | 0.55 s |
| no fault, but the carrier's backlog | 1 | **3.99 s** | **29.4 s** |

## The promises

| promise | how it was checked | result |
|---|---|---|
| A saved fix is never lost, and nothing else is stored | `Durable` and `NothingElse`, on one node's export, after every disk had been wiped | kept |
| Each row gets a true status, and overload a retryable refusal | `Answered`, `TrueStatus`, `Retryable` | kept |
| One faulty machine stalls ingest for at most 3 s, and makes no timely fix late | `IngestTime`, `Timely` | kept |
| Ingest recovers within 30 s of a burst | the end of the last wait of over a second | kept, at 26 s |
| The events equal the reference's, with routes, warnings and changed settings | `Reference` | kept |
| Each event comes once, and the same from every node | `Once` | kept |
| Alerts come after the close, and within 10 s of it | `NotEarly`, `AlertTime` | kept |
| Warnings, judging again, lingering and `silent` follow the definition | `Defined` | kept, for 18 convoys |
| A stream resumes on any node, and has no warnings unless asked | 717,879 events over 34 connections equalled the pages | kept |
| `admin set` holds from its slice on | 26,586 events of 41 to 50 vehicles had the kind that `crowd_above` then called for | kept |
| Actions, zones, mutes and route inputs are kept once, and the log has no gap | `Kept`; the three nodes' logs of 8,705 entries were equal | kept |
| Tags are kept | each node listed all 797 that were acknowledged | kept |
| An action never undoes a colleague's | of 15 racing pairs with `if_state`, never both were taken | kept |
| Webhooks lose nothing and keep their order, also with `parallel` | `Delivered` | kept |
| A watched vehicle that goes silent is an alert | 10 of 23 were, and none falsely | see above |
| History gives one vehicle's fixes, whole | 67 exports, through each node in turn | kept |
| An erased vehicle is in no export | one vehicle, on each node, after the faults | kept |
| The cluster returns to three copies, and memory is bounded | `Recovers`, `convoy status --wait`, `Memory` | kept |

The run did not check these: webhooks' messages about concerns and those released from a mute (none came), trackers' paths and the bridge, limits on bodies and connections, tokens' scopes and shares, very large slices,
priorities, search and the console, the accuracy of route alerts, retention, the object store, backups, upgrades, changes of membership, wrong
clocks, full disks, and two machines down. [Guarantees](../docs/guarantees.md) names the tests that cover them.

## The other two runs

- **370 s on `2439cae`,** with 12 such faults and the backlog, for 90.4 million fixes and 266,219 events. Only the backlog's waits were
  reported. Under faults, the slowest alert took 1.30 s, and the longest stall 2.05 s.
- **A first try on `718f654` is void.** After 284 s one machine vanished with its disk, for a cause that is not known; no node had reported over 1.8 GiB of
  its 8. The schedule went on, and wiped a second disk at 345 s. The cluster then published nothing more and refused positions, as the manual says
  that it will. Until then no answer had broken a promise, but the export and the reference were never compared. A wipe now waits for a whole cluster.

## Changes to the checker

- **Scripted convoys.** The reference shares the cluster's reading of the rule, so `Defined` compares with events that were worked out from the
  definition. With `admin set rejudge_slices=0`, it reports each convoy that has a straggler, while `Reference` still passes.
- **Webhooks.** One endpoint has 16 messages in flight and asks for warnings. A message about a concern must name a group that the feed has open.
- **Three sites.** Those scenarios had shrunk to one fault for each role. Each role is now killed, cut off and paused, and both pass.
- **Action numbers.** `Kept` now demands no gap in the whole log, and that `/v1/actions` has exactly the log's actions. That is as strict as before.
- **The time of the final check.** The export is now read ahead, and audited while the reference reads it. In this run that took 122 s, and the reference then took 512 s more.
  The reference reads on one core, and then works on up to all eight, so most of the time is the product's, and the check is no faster than it was.
