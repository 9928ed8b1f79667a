# K16 and N5: clocks that are fast together close slices for good

State: fixed

**Found by** the developers (models), while designing [the cluster's clock](../clocks.md).

**How it shows.** The whole cluster starts with most clocks up to 7 days fast, or two clocks run under a minute fast. Once they are corrected,
good positions get `late` until real time has caught up. Nothing that was saved is lost.
Steps added up too (N5): twelve of 50 s were all followed, and fresh positions were then `late` for nine minutes.

**Cause.** The cluster's time is that of the majority, and a seal cannot be undone. From inside, fast clocks at a start look like a stop over
a weekend, which must resume unattended.

**A fix that was tried and undone.** The cluster has one source of time besides its machines: the trackers. After a stop of over a minute by the clocks, it took no time until

- a position came that would not be late by the clocks, or
- for 15 s none had come that was newer than all before.

A live fleet under fast clocks meets neither: its times rise, and all would be late. The cluster then answered `retry`, closed nothing and said why. Gateways passed the newest time to the control log's holders,
and the nodes stayed ready, or a load balancer would have kept the evidence from them. On real processes, three nodes an hour fast held for 40 s under one tracker, and saved its position once they were corrected.
The code is in [fleet-as-witness.patch](../experiments/fleet-as-witness.patch).

An independent tester (a model) broke it within the hour, with ordinary input:

| clocks | input | result |
|---|---|---|
| fast | 50 good trackers, and one that is 25 s ahead or sends no time | the clocks are followed all the same ([F206](F206-one-tracker-defeats-the-witnesses.md)) |
| right | one tracker that is 5 minutes slow | no slice closes, without end ([F207](F207-slow-tracker-holds-the-cluster.md)) |
| right | a sender with a queue | about 20 s more of its positions are late ([F208](F208-wait-makes-queued-fixes-late.md)) |

A vote by vehicle would mend the first, and a bound on the wait the second, though it would end the protection too. The third is in the idea itself: to learn whether times rise, the cluster must hold the first
requests back, and a sender's fresh positions wait behind those. So every stop with right clocks pays for the rare one with wrong clocks, and in the same coin.

**A proof that it could not be fixed, which was wrong.** Take a cluster that stops at noon, and starts with its clocks at 13:00. In one world it is 13:00, and in the other 12:01. Its disks, its steady clocks, which begin at the boot, and all messages
between its nodes are the same in both. Only input can differ, and it does not in three cases:

| input | the same input with right clocks |
|---|---|
| none | a fleet that is parked |
| one sender that repeats a batch of 12:01 until it is taken | a backlog, with fresh positions queued behind it |
| one position of 13:00, from a sender with the same wrong time | the fleet |

With right clocks the cluster must close the slices, since their alerts, silences among them, are due, and the backlog must get its `late`. So it does in the other world too.

Two clocks that are under a minute fast look like one that is slow, and outvoting that one is a promise. After the correction, positions are late for that error, less the lateness, at most.

**Options that lost.** These were weighed by argument.

| option | fault |
|---|---|
| wait for a position however long it takes | an idle cluster never becomes whole, and a sender with a backlog blocks itself for ever |
| count on from the noted time meanwhile, as in holdover | with right clocks, late positions would be saved and dated before they came |
| open empty slices again | they have been published: cursors, webhooks and exports of consecutive windows have passed them, and trips and groups have ended in them |
| hold steps of under a minute back too | every correction of a drift would need the operator |

**Fix.** The proof assumed that a steady clock begins anew with each start, and that a machine knows nothing about its own clock. But the boot clock outlasts the process, and the kernel says whether a time
service has synchronised the clock. The cluster now goes by those: see [measured time](../measured-time.md).

**Tests.** `node/tests/simulation/holdover.rs`, those in `node/src/clock/anchor.rs`, and the scripts `K16-*` and `N5-*` in `tests/known-bugs/cluster/fixed`.

**What remains.** Fast clocks are still followed if a time service lies, at the founding, and after a boot of nodes that have `trust_clock_at_boot`, which those on loopback have by default.
A lying service gives the machines the same input as a true one after a longer stop, so no fix can tell them apart. `open_w16_…` in `holdover.rs` shows that case (W16).
