# N95: minute tracker gets no detour

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A truck that reports once a minute gets no detour or halt.

**Cause, by reading.** `borne_out` in `routes/src/look/route.rs` needs three fixes in one view.

**Expected failure.** `tests/known-bugs/open/N95-minute-tracker-gets-no-detour.py`.
