# N144: a crawl raises a stop every 90 seconds

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Half an hour at 4 km/h under `stop_s_max` 120 raised 18 alerts, where 0.6.0 raised one. A halt of 570 s under a limit of 600 raised 20 of 40 trucks. It came with [judging every fix](../judging-every-fix.md), and was in no release.

**Cause.** A stand covered up to 200 m of road, the next was dated back into it, and each change of stand ended the alert.

**Fix.** A stand is dated from the first fix within 50 m, and never from before the last one was left. Only a fix at the stand can raise it. Creeping on does not end a stop that has been raised.

**Test.** `a_crawl_is_one_stop_at_most` and `a_halt_is_not_lengthened_by_braking_and_setting_off`, in `triage/tests/guard/rough_tracks.rs`. Both were seen to fail.

**Cost.** A `stop` stays open until the truck is faster than about 12 km/h. A crawl that takes the whole limit for about 130 m is still one stop, as in 0.6.0.
