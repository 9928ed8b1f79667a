# Finding convoys whatever their trackers' rates

**The problem.** On winding roads and with stops, release 0.5.0 found 77% of true convoys, and 61% within 20 s. With one slow, late tracker among four fast ones it found 52%
([F17](bugs/F17-new-id-at-corners.md), [F444](bugs/F444-convoy-with-stops-is-never-reported.md)). We had written that the fixes do not show the answer. They do not show it at an instant, but they do on average.

**The decision.** A segment gained a mean position over a minute, and a pair is judged as sharply as its slower tracker allows. The [definition](../docs/definition.md#2-segments) has the rule and
[its rates](../docs/quality.md#groups). No rule that we tried met every aim, and this one misses some too: see [the trade-off](#the-trade-off).

## How options were measured

A generator crosses nine kinds of road with nine mixes of trackers, and drives convoys of five and decoys on each. Options were tuned on its seeds 1 and 2, with 16 to 48 convoys in a cell. The manual's
figures are of seed 71, which nothing was tuned on. The six SUMO sets were looked at throughout, so their figures are not held out. One false ID there moves the mean precision by 0.1 points, and
settings that are much alike differ by 0.4.

The code is in [experiments/slow-trackers](experiments/slow-trackers/). `lab.rs` scores and tunes the options in `rule.rs`. `table.py` scores a real binary, on stories from `first-study/main.rs`.

## The first study: blur every track alike

[It compared 22 options](experiments/slow-trackers/first-study/README.md). More slack of any shape let decoys in, and judging at the fixes' own times helped only one slow tracker. So did letting a slow tracker follow a companion's road.
Comparing mean positions won, with 99% found and 98% on time, and needed no second judgement. But its mean lags by 35 s, which it made up for by counting 15 slices. So frequent trackers came a slice late three times in ten,
and 14% of convoys of 150 s were reported.

## The second study: keep the ends, and add the mean

We kept the second judgement, against our first plan. It is what lets the mean lie on its own slice, so that 18 slices still mean three minutes. It also left the label history, the stages and the stored
outcomes as they were. Two other designs were reasoned about and not built:

- **One clustering, with an end 40 s back.** It times frequent trackers exactly, but the same pair must be near at two instants 40 s apart. The first study's like form had 74% on time when a member overtakes.
- **Filter and refine.** A shard would hold three minutes of fixes, and groups would no longer follow from labels, which quiet vehicles and heirs rely on.

Each row changes one thing. Pairs are percent found / within 20 s, and the last column is the mean precision on SUMO. Rows are only comparable with their own base.

| option | all | 5% lost | precision |
|---|---|---|---|
| **base A:** slacks are added, the mean has 8 positions, and a pair with little slack needs no near means | 99.4/97.2 | 95.1/81.0 | 98.2 |
| the root of the squares of the slacks, scaled up | 99.4/97.5 | 95.3/82.7 | 98.1 |
| 5 positions, 15 s apart | 99.2/96.5 | 94.7/80.2 | 98.6 |
| a mean of straight lines, with no cubic | 99.0/95.1 | 94.1/78.7 | 98.2 |
| more slack where the track bends | 99.5/97.7 | 95.3/82.4 | 97.9 |
| the first judgement's mean as late as the second's | 99.2/89.2 | 93.2/75.4 | 98.5 |
| the second judgement's mean 10 s earlier | 99.5/85.5 | 94.2/70.6 | 98.2 |
| **base B:** 5 positions, the root of squares, and ends within reach at face value need no near means | 99.0/96.7 | 96.1/84.4 | 97.9 |
| the larger slack of the two, scaled up (kept: parallel roads 0.7%, from 1.1%) | 98.9/96.5 | 95.7/85.0 | 97.9 |
| slack from how rough the better observed track is | 99.0/96.9 | 96.1/84.6 | 97.5 |
| face value only for pairs with under 20 m of slack (SUMO in the very slice 92.7%, from 98.9%) | 98.9/95.9 | 95.5/83.1 | 98.5 |
| reckoning for 65 s at the close | 99.0/96.7 | 96.5/85.3 | 97.5 |
| no longer legs or reckoning in the second judgement (kept) | 99.0/96.7 | 95.8/83.8 | 98.0 |
| **base C:** the larger slack, the mean's slack by doubt times span, and straight ends | 99.2/97.4 | 97.0/87.6 | 98.0 |
| straight lines in the mean, corrected by its own second difference | 98.8/96.2 | 96.5/85.8 | 98.0 |
| each judgement in its own view, so that no shard holds more (kept) | 99.3/97.3 | 96.9/86.9 | 97.9 |
| …and means up to 4 radii apart | 99.3/97.3 | 97.3/87.8 | 97.8 |
| …and a sixth more slack for the mean | 99.4/97.8 | 97.2/87.9 | 97.6 |

Without the face-value case, only 48% of convoys with frequent trackers came in the very slice. With it, 99% do.

**A wrong guess.** We had settled on a pace of 4 m/s more than the track shows, and an end's slack of pace × doubt / 30 s. F17's own test then still failed: its road swings 70° each way every 50 s, which a tracker at 30 s
cannot follow. Slack for turning did not mend it. Twice the slack across the track did, at the same precision, but needs a direction in the vector kernel. Half as much slack again on a leg, with only 1 m/s added, mends it
for about 0.3 points of precision. A swing every 40 s still hides the convoy.

## The trade-off

Slack buys found convoys with false ones, along one curve that no option left:

| rule | all | precision |
|---|---|---|
| 0.5.0 | 77/61 | 99.3 |
| almost no slack for the mean | 96.9/89.8 | 99.2 |
| no allowance in the pace | 98.3/93.6 | 98.9 |
| the second study's choice | 99.5/97.5 | 97.8 |
| slack for lost fixes too | 99.9/99.2, and 98.7/91.8 with 5% lost | 95.3 |

The aim was a precision of 98.8. The two rules that reach it miss the aims for slow, late trackers (89/72 and 96/87), and with lost fixes. We chose to find the convoys, since a missed one cannot be made up for
by a dispatcher. The aim of 90% on time with 5% of fixes lost is missed too. When every tracker is slow and late, a lost fix leaves up to 100 s unknown, and only the last rule comes near.

## The third study: slack where fixes are missing

We had believed in one curve, since every option scaled all slack alike. But false links come from the slack that *steady* trackers have in every slice, and lost convoys from the few slices
around a missing fix. A decoy must be linked 18 times in a row, so rare slack is cheap. Slack now grows faster than the gaps do: less for trackers at up to 30 s, and much more beyond.

| `scan` on seed 23 | 0.5.0 | second study | **missing fixes count twice** | four times | aim |
|---|---|---|---|---|---|
| found / within 20 s | 79.7/63.9 | 99.5/97.5 | 99.2/96.5 | 99.3/96.8 | 97/90 |
| the same with 5% lost | 71.1/50.4 | 97.3/86.6 | 97.9/88.5 | 98.2/89.8 | 97/90 |
| precision on SUMO, which is not held out | 99.3 | 97.8 | 98.7 | 98.7 | 98.8 |
| reported: two minutes; parallel roads | 0.0; 7.0 | 0.1; 4.4 | 0.0; 2.2 | 0.0; 3.1 | 0.5.0's |
| the same with 5% lost | 0.0; 6.3 | 0.1; 10.7 | 0.5; 11.0 | 0.8; 15.7 | 0.5.0's |

So the aims with lost fixes are still missed, and they pull against each other. A slow tracker's lost fix leaves it anywhere within 200 m, which bridges a convoy and two roads alike. In the lab, on seed 31:

| with 5% lost, missing fixes count | found / within 20 s | parallel roads |
|---|---|---|
| not at all | 91.8/73.9 | 1.4 |
| once | 96.5/84.4 | 6.3 |
| **twice** | 97.9/87.8 | 11.3 |
| four times | 98.3/89.0 | 15.0 |
| four times, and refined by each pair's distance over the 3 minutes (precision 99.0; not built) | 98.1/88.5 | 2.3 |

We first took four times, for being nearest to 90% on time, and tried the others after seeing its parallel roads on seed 23. It pays three false points for each timely one. Twice is the least of these that finds 97%.
Four fifths of its false alerts are of columns whose trackers are all at 30 s. Only refining leaves that curve: see [the fourth study](#the-fourth-study-confirm-a-convoy-when-it-starts).

The lab's figures for each step, on seeds 1 and 2:

| option | all | 5% lost | precision |
|---|---|---|---|
| the second study's rule | 99.5/97.8 | 97.2/86.2 | 97.7 |
| **no second judgement** | 97.9/78.4 | 88.6/61.5 | 98.1 |
| …with the mean 10 s later | 96.6/85.6 | 87.8/68.7 | 98.0 |
| …with two means, 20 s apart, of which either may be near | 98.4/92.1 | 89.9/73.0 | 97.3 |
| the second judgement counts at once, before the alerts (not built) | 99.5/98.0 | 97.3/86.9 | 97.9 |
| …and missing fixes count double, up to 4 radii | 99.6/98.1 | 98.4/90.2 | 97.8 |
| …and filter and refine, by each pair's distance over the 3 minutes (parallel roads 1.3%, from 4.4%) | 99.5/97.9 | 98.0/89.6 | 98.4 |
| at once, and no allowance for noise (the very slice 96.8%, from 100%) | 99.2/97.0 | 96.8/86.0 | 98.4 |
| 1 m for noise, the mean's slack by a square, 5 radii, and the ends' slack by the span too | 99.3/97.2 | 98.2/90.3 | 98.0 |
| …and a third less for ends on a leg while the mean lags (two minutes 0.1%, from 0.3%) | 99.2/96.7 | 98.2/89.9 | 98.3 |
| about the rule with four times | 98.9/95.9 | 98.0/89.1 | 98.6 |
| …with 4 radii, or 7 | the same | 97.7/88.3, 98.1/89.4 | 98.6, 98.5 |
| …with `reckon_ms_max` at 45,000 (all slow and late: 74% on time, from 64%) | the same | 98.2/90.8 | 98.1 |
| the tuner's best, which fails F17's road | 99.3/97.0 | 98.0/89.4 | 99.0 |

**The second judgement stays.** Every rule without it missed the aims by far, since one reckoned position that is wrong then ends a convoy for good. Refining would need each vehicle's last 16 means on every copy,
or 128 bytes more a vehicle. More slack across the track, or on rough tracks' ends, doubled the parallel roads.

Means may now be 5 radii apart, and a grid of that reach would test nearly three times the area. So the grid keeps its 3 radii, and the few segments with more slack search around themselves.

## The fourth study: confirm a convoy when it starts

Refining as the lab had it needs every vehicle's last 16 means on every copy, in checkpoints and in moving shards, and every convoy's means at a reducer in every slice.
But a false alert is a false *start*. And at a close a shard holds 100 s of fixes before the slice's end anyway, for the second judgement. So a new set is judged once, on those. A set that fails gets no banner, and is new
again in the next slice. Nothing is stored, and a convoy that has started cannot lose its ID by it.

Two things make so short a time enough. Offsets are averaged as vectors: that between two roads is constant, while errors, and the offset within a turning convoy, point every way. And an instant counts by how sure
both positions are. The reach then needs no slack at all.

In the lab, on seed 2, with 5% lost. There are 1,944 convoys and about 1,400 of each decoy. Each row after the fourth changes one thing in it.

| option | found / within 20 s | parallel roads | two minutes | precision |
|---|---|---|---|---|
| the third study's rule | 97.7/88.0 | 9.6 | 0.3 | 98.6 |
| missing fixes count four times | 98.0/89.7 | 13.6 | 0.6 | 98.6 |
| that, refined by 16 stored means | 97.9/89.6 | 6.4 | 0.6 | 98.8 |
| that, confirmed at the start, within 61.4 m | 97.7/89.1 | 3.5 | 0.3 | 99.1 |
| within 70 m; 80 m | 97.8/89.4; 97.9/89.6 | 4.7; 6.1 | 0.3; 0.6 | 99.0; 98.8 |
| a tenth of the mean slack added to the reach | 97.7/89.5 | 5.7 | 0.4 | 99.1 |
| the mean of distances, not of vectors † | 94.2/84.4 | 1.8 | 0.1 | |
| equal weights † | 97.0/84.6 | 4.2 | 0.1 | |
| cubics in place of lines † | 97.7/89.1 | 3.6 | 0.2 | |
| only the first judgement's 80 s † | 97.7/88.6 | 3.8 | 0.2 | |
| missing fixes count eight times | 97.9/89.8 | 4.0 | 0.3 | 98.7 |
| **a sixth more slack for the mean** (kept, within 67.5 m) | 97.9/90.1 | 3.9 | 0.3 | 98.8 |
| a third more | 98.2/90.5 | 4.5 | 0.3 | 98.7 |
| slow trackers are reckoned for 45 s at the close | 97.8/90.3 | 3.5 | 0.3 | 99.0 |
| the second judgement counts at once † | 97.8/90.9 | 3.4 | 0.2 | |

† These had instants every 5 s and sharper weights, which alone gave 97.7/89.1 and 3.3. A slip in the lab then left SUMO's sets unconfirmed, so they have no precision.

The reach is 67.5 m because at 61.4 m, half a point of SUMO's convoys came a slice late. Then `scan`, once, on seed 47, with 2,430 convoys:

| | 0.5.0 | third study | **now** | aim |
|---|---|---|---|---|
| found / within 20 s / IDs | 78.2/62.9/1.06 | 99.0/96.0/1.01 | 99.2/96.8/1.01 | 97/90/1.05 |
| the same with 5% lost | 70.0/50.2/1.07 | 97.6/87.5/1.04 | 98.1/**89.1**/1.03 | 97/90/1.05 |
| frequent trackers: the very slice; 150 s; 80 m apart | 99.3; 0.4; 0 | 98.1; 0.4; 0 | 98.1; 0.4; 0 | 97; 1; 1 |
| reported: two minutes; parallel roads | 0; 6.4 | 0; 1.9 | 0; 2.3 | 0.5.0's |
| the same with 5% lost | 0; 6.2 | 0.4; 10.8 | **0.2**; 5.8 | 0.5.0's |
| SUMO: found; the very slice; precision | 99.9; 95.6; 99.3 | 100; 98.0; 98.7 | 100; 98.0; 99.2 | 0.5.0's; 0.5.0's; 98.8 |

Seed 53 agreed: 99.5/97.5, and with 5% lost 98.4/89.8, with parallel roads at 5.9% (0.5.0: 6.3) and two minutes at 0.3%.

**Two aims are still missed,** both with lost fixes: 0.9 points of timeliness, and 0.2% of the two-minute decoys. Taken mix by mix, convoys whose trackers are all slow and late stay far below, at 93.7/60.7/1.10; the other eight average 92.7% on time.
The lab's last two rows would each close the overall gap. We took neither. Longer reckoning breaks what `reckon_ms_max` says, and changes which vehicles have a segment, which route alerts go by too.
Counting the second judgement at once puts a second clustering between every close and its alerts.

**What it costs.** Groups now depend on the past beyond the labels, since a convoy that was confirmed once stays. So a warm-up cannot rebuild them alone: the reference follows every set until it is handed the roster,
and `scan` trusts the sets of `--start-groups`. Vehicles that are linked only through changing bystanders no longer start a group. And a start needs the reducers' second round, in which only its blocks' traces are sent.

## Cost

The aim was no more than 0.5.0, and we missed it. In `scan --threads 1 --no-routes` on 300 s of 200,000 vehicles, with the crowd of 40,000 and the jam of 5,000, these are the milliseconds a slice.
Old and new ran side by side, three times, on a very busy machine and in an incremental build.

| stage | before | after |
|---|---|---|
| segments | 27, 25, 25 | 43, 46, 32 |
| clusters | 55, 51, 49 | 72, 73, 56 |
| second judgement | 77, 70, 70 | 100, 108, 81 |
| nominate, reduce and advance | 30, 26, 26 | 28, 29, 23 |
| all | 189, 173, 169 | 243, 256, 191 |

A segment reads 24 fixes where it read 8, and takes 32 bytes where it took 20. Our first version worked out each one alone, and took three times as long as 0.5.0. Picking the fixes first, and doing the
arithmetic for 32 vehicles at once, brought that to the figures above. Dropping the rolling digest saved 8 bytes a vehicle.

[Later work](slice-cost.md) won back some of it.

## The upgrade

A slice that 0.5.0 had published, or staged on some shards, may be run again by the new release. Other clusters would then contradict its events, and the banners of shards that had staged it. So such slices keep the old slack and
neighbour test (`detect/src/legacy.rs`), in the k-d tree alone. A test holds that to what 0.5.0 gives, to the bit. Their second judgement is the new one, since any labels are consistent there. One difference is left: in such a slice,
a cluster whose `group_size` is below its `density` already gets the smaller density.

The labels run on across the upgrade, so open groups keep their IDs with no migration.

## Suspect groups

Six vans, 3 km apart, that all jumped onto one spoofed circle were sent as a convoy. The jump is three minutes old when the group starts, and no view reaches so far back. So a shard notes the vehicles whose segment has a jump, in
the slice's outcome and its checkpoint, and the start says `suspect` if most members have one. We mark the group and do not drop it, since a true convoy that leaves a spoofed area looks the same.
A jump counts only after a leg. Otherwise every spike would be one, when it becomes the first fix of a view.

## A planted convoy that was reported twice

On overloaded nodes, 0.5.0's `bench` once saw a planted convoy under two IDs. That run was not compared with the reference, and we could not make it happen again. What we saw points to the rule, given lost fixes:

- Two overloaded runs of 0.5.0, with coordinators killed, equalled the reference. In one, 9% of fixes ended as late, and each of 32 convoys had one ID. In the other every measured fix was late, and no convoy was found.
- In a file, leaving out 20 s of every vehicle's fixes gave one of seven planted convoys a second ID under the old rule, and none under the new. Leaving out 70 s gave two under either.

So a cluster that refuses fixes until they are late can rightly report a convoy twice. `bench --verify` tells that from a fault.
