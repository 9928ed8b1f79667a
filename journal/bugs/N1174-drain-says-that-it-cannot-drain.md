# N1174: status says that an ordinary drain is impossible

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** After `drain` of a fourth machine, `status --wait` says `cannot drain: no other machine can take its copies`, and the drain then ends.

**Cause,** as read. `problems` (`node/src/read/status.rs`) says so of any draining node that is still in a log's `wanted`, also before the moves are planned.

**Test.** [`open/N1174-drain-says-that-it-cannot-drain.py`](../../tests/known-bugs/open/N1174-drain-says-that-it-cannot-drain.py), an expected failure.
