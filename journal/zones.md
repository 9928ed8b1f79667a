# Zones, teams that stay together, and new addresses

## The problem

One log without a majority stops every alert. Placement knew only machines, formed teams only at the founding, and then moved one copy at a time by six separate greedy rules.
On real nodes, growth from 3 to 12 left 28 of 66 pairs of machines fatal, where four teams have 12. A rack that was down for two minutes took that from 9 to 25 of 36, for good. A shrink left three nodes with 9, 2 and 1 leads.

## Options

| option | fault |
|---|---|
| More greedy rules, for zones and for gathering | Moving one copy seldom removes a fatal pair, so the search has nothing to follow. |
| Deal all teams anew after each change | One new name shifts every team, and history is hundreds of gigabytes a day. |
| **Store the teams, change as few as possible, and move whole logs by one cost** | A field in the topology. |

Only the last was built. It is the crate `topology`, with no clock and no I/O, so a test takes any history of joins, deaths and drains to its end in milliseconds.

| in that model | before, on real nodes | now |
|---|---|---|
| fatal pairs after growing from 3 to 12 | 28 | 12 |
| copies made for that, with 12 shards and all nodes at once | not counted | 27, the least possible |
| leads after shrinking to 3 | 9, 2, 1 | equal |
| copies made while a zone of 9 or 30 nodes is away for 50 minutes | all that could be, without labels | 0 |
| fatal pairs of 9 nodes after a repair and a return | 25 | 9 |

## Wrong guesses

- **The sum of the loads** was our first cost. A team of four often has one member that every log needs, since it alone is far enough away, and that one held 14 of 35 shards where 12 was possible. The cost now compares the greatest load first.
- **A broken team recruits** was too kind to three neighbours. They swapped one member for a distant one, passed the rule, and kept two copies in one rack. Such a team is now dealt anew.
- **Nodes without a label form a zone** would put every log on the first two labelled nodes of a rolling restart. They are now bound by no zone's rule.
- **Leads within two of each other** was a property that failed: teams of four and three get alike many shards if one member is the bottleneck. What holds is that no node leads much over its share of the most copies.

Without labels, only a whole team is kept out of one half of the names. After growth, two of three may share a rack. Labels are the remedy.

## A lost zone

We considered never copying a lost zone. But a zone that has burnt would then leave two copies until somebody acts. So an *outage* (most of a zone, or a quarter of all machines) gets an hour in place of a minute.
The minute starts again when the outage ends, or the first machines to boot would be given the copies of the rest.

## New addresses

Logs and the topology both store addresses, and both need a majority to change them. So a scheme that only logs the move fails when all pods restart at once.
A moved node therefore tells the seeds and the control log's holders, which check both addresses and let their logs use the new one for 10 s. The coordinator then logs it.

We first meant to patch each node's copy of the topology. Two topologies of one version would then differ, and the coordinator would see nothing to log.

Two things had leaned on fixed addresses. Another ID at a voter's address meant that its disk was lost; a known member there no longer counts. And a cloned folder could not start elsewhere.
Now the clone exits if the original answers. If the original is cut off just then, both run, which the manual forbids.

## A stuck shard

Healthy shards refused after 30 overdue slices, whatever their room. Their fixes stay in memory until they are detected, so we could not simply drop that limit. They now go on to 360 slices while half of the leader's memory is free.
To be bounded by the disk, overdue fixes would have to leave memory and be read back, which is not built. In the simulation, 100 overdue slices took 18.5 s, restarts included, or 11 times the real rate. Work takes no time there, so that counts only messages and waits.

## On real processes

One run each, with 2,000 vehicles, slices of 3 s and 20 ms an fsync. All nodes shared four cores of a busy machine.

| slowest alert | 9 nodes | 30 nodes |
|---|---|---|
| the coordinator's zone loses power, is paused, is cut off | 0.50 s | 1.28 s |
| five copies: two of a log's nodes fail, also in a rolling restart | 0.65 s | 1.50 s |
| new addresses | 0.38 s | 0.54 s |
| all lose power and one stays off: until alerts resume, with three and five copies | 1.1 s, 2.5 s | **not within 90 s** |

In that last run, every log had a leader after the order. But peers kept falling silent for 300 ms while the senders retried their backlog, and attempts failed for slow nodes. It looks like a shortage of CPU that feeds itself. We have not confirmed that.

[Counting the messages](bugs/late-peers-are-taken-for-dead.md#where-the-time-goes) later bore that out.

## A convoy's ID through an outage

In `convoy scan` with the default settings, six vehicles reported every 5 s, and their fixes were held back and delivered together. They kept their ID through outages of up to 100 s, and got a new one at 120 s.
