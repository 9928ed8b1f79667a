# Judging standing groups again

Triage used to judge a standing group once, in the slice of its birth. Whatever was true at that instant, such as latecomers
beside it, a green light or a full queue of work, decided for good.

## The design

`triage/standing.rs` keeps a note on every standing group that is no open alert: its place, when it is next due, and from when it
may be raised. A verdict only moves those times. The limit of 500 a slice takes the longest due first, with a head start for watched and
new groups, so none starves. Groups in usual places are only patrolled.

The notes are not saved. An earlier patch saved the list of waiting groups for a successor, but had to cap it to fit a record, which is
one more limit that discards. A successor now simply judges all groups again, and the ledger tells it which are alerts already. For that to be
harmless, a group adds its point to a place only when it is over or raised, and only if this coordinator saw its birth. That also keeps a group from
making its own place usual between two verdicts. The next changed part of the places is saved after each slice, so a small fleet loses no learning
in a failover. A large one can still lose eleven minutes of it, which may cost a false alert.

## Keeping yards quiet

The generator plants no gatherings, so the table counts every gathering and creeping group as false. Each figure is one run on a new one-node
cluster with a fast clock, and so on the model's first day. The small fleet is `sim --vehicles 5000 --jam 300 --light-share 0.3` for an hour, with
about 60 convoys. The large one is `--vehicles 150000 --jam 1500 --hot-spot 2000 --light-share 0.3` for 20 minutes, with about 300.

| version | small | large |
|---|---|---|
| 0.4.0, which raises no unwatched gathering in a large fleet | 1 | 2 |
| judged again, with the place of the member that reported last | 126 | 822 |
| the place is where most members are; after a wait, `group_size` must still be there | 57 | 102 |
| only founders' approach counts, and only before they met; members that come and go make a depot | 16 | 102 |
| the same, without any wait on a busy first day | 29 | 239 |
| 15 minutes' wait if a founder was there long before | 6 | 50 in 30 minutes |
| the same, run again | not run | 45 in 30 minutes |
| as shipped: a group that ends while it waits is [judged all the same](bugs/K18-limits-drop-alerts.md) | not run | 56 in 30 minutes |

The last two rows come from [`false-gatherings.py`](experiments/false-gatherings.py) at a clock speed of 5. Raising the groups that end while they wait was feared to bring
back the 239. It does not, since they still sit out their wait, and most yards show themselves in it.

The 50 were partly put off, not avoided: that run's final ten minutes had about three a minute. Those that remain are yards at which most of five or
more vehicles arrived within six minutes, and then stood alone. Their tracks are those of a gathering, and only a day of learning tells them apart.
The old figures were low because nothing was raised, true or false. The second day has still not been measured, and nor has a fleet of two million.
