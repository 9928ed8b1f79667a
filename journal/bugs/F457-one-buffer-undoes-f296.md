# F457: one newcomer's buffered upload makes the bridge's repeats crawl

State: fixed

**Found by** an independent tester (a model), on clients: the script `F457-one-buffer-undoes-f296.py`.

**How it showed.** A full cluster was 80 ms away, and one message had 2,000 old fixes, 10 s apart. The bridge settled 10 rows a second, its window filled, and 65 of a known vehicle's 150 fixes did not get through. It was never released.

**Cause.** The fix of [F296](F296-newcomers-never-settle-in-the-bridge.md) spent a request on each second that had old rows.

**Fix.** `bridge/src/deliver.rs`. The span doubles after each request that is settled, and is one second again after a refusal.

**Test.** `a_long_buffer_of_late_rows_takes_few_requests`, in the same file.

**Cost.** A span that reaches too far costs a refusal and its pause.
