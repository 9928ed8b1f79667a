# N197: trackers at 60 s get false detours in towns

State: open

**Found by** an independent tester (a model).

**How it showed.** With a whole fleet at 60 s, about 50 of 1,400 honest trips raised `detour` while their road was new. Before [N95's fix](N95-minute-tracker-gets-no-detour.md), as many raised a false `fast`. One wild fix at 45 or 60 s raises one in about 3% of trips.

**Cause.** By reading: such trails cut corners, so true fixes lie off the learned way, and two of them are now enough.

**Fix.** None has been tried. N95's fix stays, since without it these trackers get no detour at all.

**Test.** `open_n197_*`, in `routes/tests/routes/trackers.rs`.
