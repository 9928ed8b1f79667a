# N96: routes missed at 180th meridian

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** U-turns and halts are missed just across the 180th meridian.

**Cause, by reading.** A trip keeps its fork as an offset that does not wrap.

**Expected failure.** `tests/known-bugs/open/N96-routes-missed-at-180th-meridian.py`.
