# F296: in a full cluster, the bridge never learns that newcomers' fixes are late

State: fixed

**Found by** an independent tester (a model), on clients: the script `F296-newcomers-never-settle-in-the-bridge.py`.

**How it showed.** 200 messages a second came from new vehicles. None was ever settled, the window filled after 82 s, and the known vehicles got nothing for 44 s. In 3 of 6 runs some of their fixes ended as `late`.

**Cause.** A request in which nothing is saved and some row needs a retry gets a bare 503. The bridge repeated old and new rows together, so the new ones always hid the `late` of the old.

**Fix** (`bridge/src/deliver.rs`). After such a refusal it sends the oldest second of rows alone, and goes on so until one of them must wait again.

**Test.** `rows_that_are_put_off_do_not_hide_that_older_ones_are_late`, in the same file.

**The script failed in one of two runs** with the fix. In both, no known vehicle's fix was recorded as `late`, and those of the watched vehicle waited 1 s at most. But in the first, 3 of its 340 were not in the export 5 s after the end.
That script is lost, but [F460](F460-known-fixes-queue-behind-newcomers.md) gives the same signs after any failed request, and is the likely cause. The second, which was to name them, had all 340 and recorded the newcomers' fixes as `late` throughout.

**Checked again** after F457 and F460. Two scripts of F457's finder stood in for the lost one, with the same 200 newcomers' messages a second. In seven runs of 100 to 150 s, every known vehicle's fix was saved, and newcomers' were recorded as `late`.
With the link to the node broken for 1 s in every 7, all 2,500 were saved within 1.4 s. From before F460's fix, 44 of them were missing 5 s after the end, which is the sign of that first run.

**Cost.** In a full cluster, the other rows that were put off are tried half as often. Newcomers of over about 300 messages a second still fill the window before they are late, which is what is left of [F71](F71-one-retry-stops-the-bridge.md).

**What was ruled out.** A 200 whenever some row has a final status. The manual promises a 429 or 503 there, and senders may go by the status alone.
