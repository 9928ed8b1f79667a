# F25: a page of a ledger in a slow store never arrives

State: fixed

This is the node's part of the bug that stopped triage after a change of coordinator.

**Found by** an independent tester (a model), on history, with the script `history/store_latency_stops_triage.py`.

**How it showed.** At 50 ms a request, reads of old actions and meetings got a 503 every time.

**Cause.** A page took up to 64 files, with two requests each, and its caller waits 3 s.

**Fix.** A page ends after one second, or before a file that fails, with what it has by then. It always has its first file, so a reader moves on or hears the cause. The entries that are in no file yet come only on a page that has reached them.

**Test.** `a_ledger_in_a_slow_store_is_read_whole_in_short_pages`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** More pages. A store that takes over 3 s for one file still gives a 503.
