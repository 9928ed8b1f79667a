# N43: control log seconds behind stops alerts

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** After `trust-disk` on a control log that is a few seconds behind, no alert is published again.

**Cause, by reading.** The survey before a slice rejects shards that are ahead of the control log.

**Expected failure.** `tests/known-bugs/open/N43-control-log-seconds-behind-stops-alerts.py`.
