# N125: lost late file is left out of replay

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A replay leaves out the late positions of a file that every copy has lost without saying so.

**Cause, by reading.** `node/src/read/tracks.rs` skips it on purpose, since it would block a week of replays.

**Expected failure.** `tests/known-bugs/open/N125-lost-late-file-is-left-out-of-replay.py`.
