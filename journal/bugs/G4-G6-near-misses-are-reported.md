# G4 to G6: near misses are reported

State: partly fixed. What is left is [a measured rate](../rates-on-one-page.md), whose test has replaced the expected failure.

**Found by** the project's own [measurements](../slow-trackers.md), and an independent tester (a model).

**How it showed.** With slow trackers, some columns were reported that drove on parallel roads (G4), opened a gap every two minutes (G5), or were 80 m apart or together for only 150 s (G6).

**Cause.** Slack links them. Confirmation averaged offsets on the map, where a gap on a winding road points every way, and so shrinks.

**Fix.** From cluster version 4, the mean offset along the road must be within reach too. Columns 80 m apart fell from 5.6% to 1.7%, and none of about 6,400 true convoys was lost. A reach of 64 m gave 1.0%, but lost two. On seed 71, which was not used in choosing, `scan` went from 4.7% to 0.4%, and lost none. The other near misses are as they were.

**Test.** `a_winding_road_makes_no_convoy_of_a_column_with_wide_gaps`, in `detect/tests/accuracy.rs`.

**Cost.** More arithmetic for each new set.

**What failed.** [An experiment](../experiments/proof-by-own-fixes.patch) holds a set back if its fixes prove the chain broken in any of the last 100 s. A pair is apart if its distance, less slack, exceeds a limit at some second, and for as long after and before as it would need to close up.

| limit; speed of closing up | recurring gap | parallel roads | 150 s | true convoys lost | SUMO found |
|---|---|---|---|---|---|
| none | 64.4% | 2.7% | 1.6% | | 100% |
| 85 m; 6 m/s | 64.4% | 2.7% | 1.6% | 2 | 99.85% |
| 70 m; 1 m/s | 63.2% | 2.4% | 1.1% | 17 | 99.5% |

By reading, two things defeat it. Slow trackers are hardly ever sure at the same instant. And a set is tried anew in each slice, so one stretch of 100 s without proof starts it. Remembering a proof for three minutes was not tried: a wild fix would then hide a true convoy for as long.

**No full fix exists.** Take a true convoy whose last two trucks report at 0, 30, 60 s and so on. Let those two fall 70 m behind after one fix, and catch up before the next, which takes 1.3 m/s².
The fixes are the same, but one column is a convoy and the other is not. Likewise, a fifth truck that is with four others at six fixes, 150 s in all, may have come and gone 1 s or 20 s outside them.

**What stays** is shown by `open_g4_*`, `open_g5_*` and `open_g6_*`.
