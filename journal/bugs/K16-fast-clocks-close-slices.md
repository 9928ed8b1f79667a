# K16: clocks that are fast together close slices for good

State: open

**Found by** the developers (models), while designing [the cluster's clock](../clocks.md).

**How it shows.** The whole cluster starts with most clocks up to 7 days fast, or two clocks run under a minute fast. Once they are corrected,
good positions get `late` until real time has caught up. Nothing that was saved is lost.

**Cause.** The cluster's time is that of the majority, and a seal cannot be undone. From inside, fast clocks at a start look like a stop over
a weekend, which must resume unattended.

**Fix.** None has been tried, for lack of time. It needs a way to open empty slices again, or an operator's word after every long stop.

**Expected failure.** `tests/known-bugs/cluster/K16-fast-clocks-at-a-start.py` restarts three nodes an hour fast, and corrects them. A fix that was 0 s old
got `late` throughout the next 20 s. The case of two clocks has no script.
