# N50: jammed trackers' alarms took nodes far past their memory

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** At the brief's load, 3,000 alarms without GPS took nodes of 2 GiB to between 3.2 and 5.5 GiB. In one run 34 were stored in 40 s, ingest stopped for 15 s, and an alert took 28 s.

**Cause.** Each request read whole archive files to find a position, outside every budget, and began again after 3 s.

**Fix.** That of [N51](N51-sos-refused-for-good.md): storing an alarm reads nothing. A state that a tracker repeats, such as `jamming`, is one alarm while it lasts ([C10](C10-sos-after-resolve.md)), so it does not flood webhooks either.

**Test.** `each_press_reaches_the_webhook_and_undoes_a_resolve`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix. It shows that no history is needed. Memory at that load is shown only by the tester's script.

**Measured** with that script, on a debug build whose nodes shared four busy cores with the load. At 250,000 points a second, nodes peaked at 1,265 MiB before the alarms and after them.
All 3,000 were answered at their first try, within 20 s, and the slowest alert took 2.6 s. At the script's default of twice that rate, those cores were overloaded before the first alarm.
Nodes then peaked at 1,670 MiB, and 2,401 alarms had no answer after 40 s.
