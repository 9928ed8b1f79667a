# N309: after a change of topics and flags, the spool is stored under a wrong vehicle

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Messages of `fleet/ID/gps` were all stored for `gps`, once the bridge ran with `--topic eu/fleet/+ --vehicle-from-topic 3`.

**Cause.** A file of the same session was taken whatever the flags, so that a wrong flag can be mended.

**Fix.** With other flags, a bridge takes a file only if its topics cover the messages. It names the others.

**Test.** `other_flags_read_no_message_of_a_topic_that_they_are_not_for`, in `bridge/src/mqtt/spool.rs`. The tester's script failed without the fix.

**Cost.** None.
