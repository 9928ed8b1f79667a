# K4: with one copy, damage to the last frame after a power cut passes for a torn tail

State: fixed

**Found by** the author of the log, by reasoning.

**How it showed.** It was not seen in a run. [F10](F10-log-without-its-end.md) is its wider form.

**Cause.** The header that proves the last frame synced is not synced itself, so a power cut can take it.

**Fix.** While a node is the only voter of any group, it syncs the note of the log's end before it acknowledges a frame. With
three copies the note is not synced, since recovery already treats every start as a loss of the log's end.

**Test.** `wal/tests.rs`: `an_only_copy_that_has_lost_any_of_its_end_is_damaged` cuts the power and then takes as little as one
byte.

**Cost.** A commit in a one-copy cluster waits for two fsyncs in place of one.
