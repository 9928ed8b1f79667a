# G1 to G3, and G7: true convoys are missed, late, or reported twice

State: partly fixed. What is left is [a measured rate](../rates-on-one-page.md), whose test has replaced the expected failure.

**Found by** the project's own [measurements](../slow-trackers.md). An independent tester (a model) found that noise hides wide columns.

**How it showed.** With gaps of 50 m and 5 m of noise, trackers at 1 s found half of the columns, and slower ones all.

**Cause.** A frequent tracker's ends had no slack, so one noisy fix in three minutes broke the chain.

**Fix.** From cluster version 4, an end has at least 11.25 m of slack. The means, in which noise averages out, must still be within the radius.

Each set has about 1,600 true convoys, from seeds 61 to 64. None that was found before is lost. On SUMO, all are still found, at the same precision.

| found / within 20 s | before | now |
|---|---|---|
| gaps of 20 to 50 m | 99.3/97.5 | 99.3/97.7 |
| gaps of 48 to 55 m | 94.6/84.2 | 97.5/91.2 |
| 5% of fixes lost | 98.8/90.9 | 98.9/91.2 |
| 1% of fixes off by about 80 m | 97.7/88.0 | 98.1/89.5 |

On seed 71, which was not used in choosing, `scan` lost none either, and the wide columns went from 93.4/82.4 to 96.8/90.5. With trackers at 1 to 5 s, they went from 83% found to all.

15 m found hardly more, and cost 0.2 points of SUMO's precision. Slack for the mean too found no more.

**Test.** `noise_hides_no_column_with_gaps_of_50_m_from_frequent_trackers`, in `detect/tests/accuracy.rs`.

**Cost.** About half a point more of [G5's](G4-G6-near-misses-are-reported.md) near misses. Frequent trackers that are together for only 150 s were reported 2% of the time on seed 71, and not at all before.

**What stays.** A member that is unheard for over 65 s has no segment, which hides the group for three minutes: `open_g1_*` and `open_g2_*`. After about two minutes it also loses its ID: `open_g3_*`.
A truck that drove off for a minute and came back sends the same fixes as one that stayed, so no rule is right for both.

Bends about every 40 s move a slow tracker's mean off its companions': `open_g7_*`. Its fixes do lie among them, so a fix may exist. The [earlier studies](../slow-trackers.md) tried several, and no more were tried here.
