# K16: clocks that are fast together close slices for good

State: partly fixed

**Found by** the developers (models), while designing [the cluster's clock](../clocks.md).

**How it shows.** The whole cluster starts with most clocks up to 7 days fast, or two clocks run under a minute fast. Once they are corrected,
good positions get `late` until real time has caught up. Nothing that was saved is lost.

**Cause.** The cluster's time is that of the majority, and a seal cannot be undone. From inside, fast clocks at a start look like a stop over
a weekend, which must resume unattended.

**Fix, for a fleet that reports.** The cluster has one source of time besides its machines: the trackers. After a stop of over a minute by the clocks, from cluster version 2 on, it takes no time until

- a position comes that would not be late by the clocks, or
- for 15 s none has come that is newer than all before.

A live fleet under fast clocks meets neither: its times rise, and all would be late. The cluster then answers `retry`, closes nothing and says why, for as long as it takes to correct the clocks.
After a real stop the first fresh position ends the wait. A backlog that is sent again and again does not rise, so it ends the wait after 15 s, and so does silence.
The rule never holds back a position that could have been saved. Gateways pass the newest time to the control log's holders (call 121), which alone can tell that all is quiet.
The nodes stay ready meanwhile, or a load balancer would keep the evidence from them.

**What no cluster can know.** Take a cluster that stops at noon, and starts with its clocks at 13:00. In one world it is 13:00, and in the other 12:01. Its disks, its steady clocks, which begin at the boot, and all messages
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

**Test.** `simulation/clocks.rs`: `a_fleet_that_reports_keeps_a_cluster_from_following_the_fast_clocks_of_its_start`, and for the other side `a_weekend_ends_at_the_first_fresh_position_or_soon_if_only_a_backlog_waits`.
On real processes, three nodes an hour fast held for 40 s under one tracker that reported every 5 s, and saved its position once they were corrected.

**Cost.** After a stop of over a minute, which may be 30 s since the note of the time is that old, a cluster without fresh positions is whole 15 s later than before. With them it takes a few heartbeats longer.

**Expected failure.** `tests/known-bugs/cluster/K16-fast-clocks-at-a-start.py` restarts three nodes an hour fast, sends nothing until they are whole, and corrects them: the first row above. The case of two clocks has no script.
