# N1082: scattered tracks delay all alerts

State: partly fixed. Found by an independent tester (a model).

**How it showed.** At the brief's 250,000 fixes a second, from trackers whose positions scatter by some hundred metres, alerts took over 20 s.

**Cause.** A rough track's whole view is cleaned anew for each segment. Cleaning tried ten stretches for each fix, with a sort and two searches for each, and twice over.

**Fix.** The view is laid flat once, and a loop without branches rules out over nine stretches in ten. Only the stretches at the view's ends are tried in the second pass. The same fixes are dropped as before.

| ns a fix to clean a view of 110 fixes, the best of nine | before | after |
|---|---|---|
| one spike | 13 | 15 |
| a scatter of 60 m each way | 730 | 150 |
| 150 m | 1,060 | 250 |
| 350 m | 1,050 | 130 |
| two devices with one ID | 550 | 60 |

**What failed.** The first form used `array::map` in that loop, which was not inlined, and gained only a factor of three. It also laid out every rough view, which made one spike five times dearer.

**What is left.** A rough fix still costs over ten times a smooth one, and the limits of ingest count both alike. So several times the brief's rate of such fixes will still delay alerts.
To keep a track's cleaning between slices is not exact, since what is dropped depends on both ends of the view. To count such fixes by their cost needs a limit on a shard's fixes for each core, which it lacks. Neither was built.

**Tests.** `the_shortcuts_drop_what_trying_every_stretch_does` and `few_stretches_of_a_scattered_track_need_a_close_look`, in `detect/src/track/cleaning.rs`.
