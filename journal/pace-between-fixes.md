# Timing pace between fixes

**Problem.** [N402](bugs/N402-late-trackers-seem-fast.md): a look timed the move from one position to the next, and a late tracker's positions are reckoned. They overshoot each corner and come back, so honest trucks were `fast`.
The first fix checked the fixes only when an alert was due. The run was still made of reckoned moves, which also hid true speeders.

**Choice.** From cluster version 5, a reckoned or sparse move is timed at the speed between its latest fixes. Only vehicles that are over a few seconds from a fix, or on no timed street, are asked for them.

## Options

Twelve generated towns each had 40 honest trips, six at 1.6 or 2 times the speed, and four at 0.45. A cell has the honest trips that are `fast` of 480, the speeders found of 72, and the slow ones found of 48.
[The patch](experiments/pace-between-fixes.patch) has the options and this table's test.

| every; late by | 30 s; 0 | 30 s; 45 s | 45 s; 30 s | 60 s; 0 | 60 s; 30 s |
|---|---|---|---|---|---|
| 0.6.1 | 0, 40, 47 | 7, 32, 33 | 13, 68, 34 | 0, 51, 35 | 36, 68, 29 |
| reckoned moves only | 0, 40, 47 | 0, 56, 45 | 0, 54, 44 | 0, 49, 37 | 37, 55, 36 |
| sparse ones too, by the quicker street of the two fixes | 0, 40, 47 | 0, 56, 45 | 0, 44, 47 | 0, 29, 46 | 4, 32, 44 |
| by the mean of those two | 0, 40, 47 | 0, 56, 45 | 3, 70, 35 | 2, 62, 36 | 8, 59, 32 |
| **by the mean of five points of the leg** | 0, 40, 47 | 0, 56, 45 | 1, 64, 35 | 0, 53, 36 | 4, 54, 32 |
| that for all moves | 0, 40, 47 | 0, 62, 38 | 1, 64, 35 | 0, 53, 36 | 4, 54, 32 |

A tracker at 60 s is reckoned at every other look, so the move between has a reckoned start. That was the untraced cause of its 12%. Late trackers at 45 and 60 s now have about as many speeders found as prompt ones:
the overshoot had raised some true ones along with the false.

The larger studies then chose among the last two. So their held-out seeds were looked at for this choice.

| | corpus: found of 4,227; flagged of 86,385 | shuttles: found of 1,028 |
|---|---|---|
| 0.6.1 | 3,733; 409 | 720 |
| five points for all moves | 3,740; 413 | 735 |
| five points only if sparse | 3,736; 416 | not run |
| and no timing once the next fix is overdue | 3,737; 408 | 700 |
| or timing only up to the last fix then | not run | 712 |
| **or the reckoned move then, as before** | 3,737; 408 | 721 |

On winding roads, the points of a chord lie on other streets. And when a tracker is switched off, its last leg was timed twice. The shuttles' trips are minutes long and end in silence, so their last move counts.

Thinned to 30 s, the shuttles have 108 fast trips found in place of 91, and 209 slow ones in place of 213. Generated trucks at 30 s have two more odd trips found of 1,092, and two more normal ones flagged of 23,167.
The cost of reading more views was not measured.

## Holding 20 s under any settings

[N95](bugs/N95-minute-tracker-gets-no-detour.md): routes place a vehicle without a segment by a view that is 20 s longer, which a shard held only for the second judgement. Now it holds that under any settings. Groups do not use it.

What a shard forgets decides its slots, and entries in its log name slots. So a replay must forget as the first run did. The entry that advances a shard already named its rule of cleaning. It now names an *edition* of all such rules.
In the first two slices after an upgrade, a shard with `rejudge_slices` under 2 has less than the 20 s.

With that, the rules of cluster versions up to 3 were deleted: their clustering, cleaning, confirmation and scoring. They served one slice at an upgrade from 0.6.0 or earlier. Every release's folder still opens with the same alerts.
