# F10: a lone node starts on a log that has lost its end

State: fixed

**Found by** an independent tester (a model), on storage: the tester's script `storage/lone_node_starts_on_cut_log.py`. The
narrower K4 was known to the log's author.

**How it showed.** After a clean stop, the newest file of the log was cut to half or to nothing. The node started, was ready,
lacked up to a fifth of its saved positions, and never published again.

**Cause.** The only proof that a frame had been synced was a header behind it in the same file, so it went with the file's end.
Any bad end then passed for a torn write. And a checkpoint beyond the log was taken for a leader's snapshot.

**Fix.** After each sync the log notes its segment and length in a file of its own, `data/wal/end`. A log that stops short of the
note is damaged, so the node sets its data aside and rejoins, or exits if it is alone. For folders without the note, a sole
voter's checkpoint beyond its log is damage too.

**Test.** `wal/tests.rs`: `an_only_copy_that_has_lost_any_of_its_end_is_damaged`. The tests that cut the power at every step show
that no true torn write is taken for damage.

**Cost.** One more write of 24 bytes for each frame, and with an only copy one more fsync (see [K4](K4-damaged-last-frame.md)).
0.4.0 ignores the file, and a note that it has left behind is still a true lower bound.

A frame is now four changes to the disk, so `the_longest_log_wins_from_behind_a_spent_term`, which lets a disk take one frame and
then fail, counts to four where it counted to three.

**What else was tried, and what is left.** A mark written at a clean stop would have passed the script, but not the same damage
after a kill.
