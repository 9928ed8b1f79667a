# N1175: `send` with an open input stalls without a cause

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** A pipe feeds `send - --give-up-s 5`, and the node gets a new authority's certificate. `send` says only `3 saved, 21 waiting`, for as long as the pipe lasts. So nothing restarts it, and every position of that time misses its slice.

**Cause,** as read. `give_up_s` counts only once all is read or no more fits (`client/src/send/mod.rs`), and the progress line leaves out `hindrance`. That also prefers an old retry's cause to the connection's present fault.

**Test.** [`open/N1175-live-send-stalls-without-a-cause.py`](../../tests/known-bugs/open/N1175-live-send-stalls-without-a-cause.py), an expected failure.
