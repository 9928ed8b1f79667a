# F259: after an outage, no silence is raised while the coordinator keeps changing

State: fixed

**Found by** an independent tester (a model), who checked the record of requests, with the script `flapping-machine-stops-silences.py`. It was never released.

**How it showed.** After an outage of 90 s, the coordinator was restarted every 50 s. None of six jammed trucks had been raised 400 s later.

**Cause.** The grace was not handed over, so each successor saw the old break and began a whole new one.

**Fix and test.** Those of [F258](F258-short-outage-raises-silences.md). Its test also runs with a new coordinator in every slice.
