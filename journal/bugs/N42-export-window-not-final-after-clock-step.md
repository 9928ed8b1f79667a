# N42: export window not final after clock step

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** After the clocks step ahead, exports of consecutive windows can miss a saved position.

**Cause, by reading.** A window is called final by a clock that the shards' stamps have not followed.

**Expected failure.** `tests/known-bugs/open/N42-export-window-not-final-after-clock-step.py`.
