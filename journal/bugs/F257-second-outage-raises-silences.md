# F257: the grace after an outage runs out during a second one

State: fixed

**Found by** an independent tester (a model), who checked the record of requests, with the script `second-outage-raises-silences.py`. 0.4.0 has it too.

**How it showed.** Two of five machines were down for 90 s, came back for a few, and were down for 140 s more. 4 to 7 of 40 trucks that never stopped sending were raised.

**Cause.** The grace was a deadline on the clock, which was set once.

**Fix and test.** Those of [F258](F258-short-outage-raises-silences.md): a grace runs only while the cluster listens.
