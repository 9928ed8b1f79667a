# Outages on winding roads

An independent tester (a model) tried [the rule for cuts](unheard-is-not-gone.md) with outages of its own, in `scan` of `3bd1bf76`. It hid no true convoy, and it got false ones.

## Method

[The script](../tests/known-bugs/open/N850-outages-on-winding-roads.py) shares no code with the property tests, whose crowds keep one speed on one circle.
Each seed has 70 to 180 vehicles in one to three lanes, at 2 to 25 m/s, with a fix every 2 to 30 s. Its road is straight, a ring, or a row of esses, corners or hairpins, none of which takes over 1.5 m/s².
The crowd drives on, brakes, stops or sets off. A random 20 to 72% are out for 40 to 300 s, in a quarter of the seeds with pauses, and in half with a backlog.

The same traffic is scanned without the outage. A group that is no crowd is false if only the outage gives one. The causes come from a copy of the reference that prints which row lets each set go.

## False groups

| seeds 0 to 599 | with a false group | |
|---|---|---|
| a standing crowd sets off, on any road | 22 of 114 | [N850](bugs/N850-queue-sets-off-in-an-outage.md) |
| hairpins | 10 of 99 | [N851](bugs/N851-outage-on-hairpins.md) |
| corners | 1 of 99 | the same entry |
| esses | 0 of 100 | |
| a ring, like the bend of [N662](bugs/N662-outage-on-a-bend-makes-convoys.md) | 0 of 94 | |
| straight | 0 of 94 | |

So N662's fix held on its own kind of road. [N750](bugs/N750-slow-trackers-out-on-a-tight-bend.md) was traced too.

## Five that leave

Of seeds 1,000 to 1,199, 148 are one crowd and one convoy when all are heard. With the outage the five were always reported: 53 no later, 85 within 30 s, 9 within 90 s, and one after 120 s.
That is later than the property test's two thirds on time, perhaps since those leavers are always in the middle, and these outages are all large.

In 24 of them a part of the rest was reported too. Those were not traced. The five leave a true gap, so some may be right.

## A queue that sets off

The row "it has driven off" is for five that leave a silent yard. It did not ask whether the other heard members had set off too, and let go of 30 that were in one cluster with 87 more.
**The fix below was built, and undone.** It gave up no true convoy on the seeds or on SUMO's traffic. But a second tester's convoys that leave a yard in two packs came [a quarter of an hour late](testing-presses-and-queues.md) in 10 of 60 stories.
It had mended a third of the false ones, and a missed convoy costs more than a false one. [Its code](experiments/cuts/held-while-all-come-along.patch) is kept, with its property test.

It held a set back if all that is heard of its cut has come along. [The patch](experiments/cuts/coming-along.patch) has the trials, in the reference; [an earlier one](experiments/cuts-and-setting-off.patch) has the first two.

| the row does not hold if | false, of 114 (before: 22) | what it gives up |
|---|---|---|
| the company and the witnesses that stay are over 50 | 19 | One start differs in two of SUMO's 18 runs |
| they are a quarter of the cut | 7 | A quarter of a yard that leaves while the rest is silent |
| a quarter, and some outside the set stay and are under way | 14 | The same, if one vehicle follows it. Witnesses count as under way a slice or two after the set, which lets one queue through |
| a quarter, and 5 outside the set stay and are 60 m from their places | 13 | By reading, a convoy in two pieces, even if others are heard in the yard. One of SUMO's runs differs |
| **a quarter is heard, 5 outside the set, and all stay and have moved** | 13 | A convoy in pieces that is a quarter of a yard, if nobody else is heard. All 18 runs are the same |
| the same, with 1 for 5 | 13 | Also a convoy with one straggler |

SUMO's runs are the six files as they are, and with a fifth and half of the trackers out. Seeds from 2,000 on chose nothing but 5 against 1, where 1 gives 25:

| queues that set off | before | with the fix |
|---|---|---|
| with a false group, of 199 | 41 | 27 |
| in which nearly all that are heard are one set | | 18. A convoy that leaves a silent yard sends the same fixes, so it is reported |
| on a hairpin, by the other leg's witnesses | | 1 |
| [others](bugs/N850-queue-sets-off-in-an-outage.md) | | 8 |
| five that leave, of 79 | all reported | each in the same slice |

The same traffic without outages gives the same groups. The test `a_queue_that_drives_off_*` failed on 8 of its 24 seeds. Of seeds 1,000 to 1,399, one still fails.

The trials for [hairpins](bugs/N851-outage-on-hairpins.md) and [tight bends](bugs/N750-slow-trackers-out-on-a-tight-bend.md) give up true convoys, or change traffic that has no outage.

## A wrong guess

The first count had 19 of 75 fives hidden. They were all reported, under the crowd's own ID: while its other pieces are held back, the five are its only heir.
So a crowd of 169 turns into a convoy of 5, and the rest starts as a new crowd when it is heard again. That is as defined, but a reader who looks only at `group.started` misses the convoy.

## The tests of N581 and N631

The commit of their fix, `3501fd65`, removes or loosens no assertion. It moves the count of pieces into a function, unchanged, and adds three tests. Any earlier wording of those is not in the history.
N631's test is as strict as its siblings. N581's was not: it failed only on a small group that is mostly of returning vehicles, and ignored warnings.
It now also fails on whatever its siblings do. On its 24 seeds and on 100 others, the two forms give the same verdicts.
