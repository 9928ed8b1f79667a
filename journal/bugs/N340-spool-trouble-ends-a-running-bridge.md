# N340: a running MQTT bridge exits when its spool cannot be listed

State: fixed

**Found by** an independent tester (a model).

**How it showed.** The folder was unusable for 3 s, and the bridge ended.

**Cause.** N306's fix repeated the look of the start, at which an error is final.

**Fix.** A later error is printed once, and the look is made again.

**Test.** `a_running_bridge_outlasts_a_spool_that_cannot_be_listed`, in `bridge/src/mqtt/tests.rs`. The tester's script failed without the fix.

**Cost.** None.
