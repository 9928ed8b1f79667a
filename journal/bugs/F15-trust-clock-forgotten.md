# F15: an answered `trust-clock` is forgotten if the coordinator dies

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator/trust-clock-forgotten.py`.

**How it showed.** The coordinator was killed just after the answer, and the cluster went on doubting its clocks.

**Cause.** The order changed the coordinator's memory alone. Peers copied it, and each node wrote its note of the time, only in
their next round.

**Fix.** The order is answered once a majority of the control log's voters have the new time in the note on their disks. Any later
coordinator hears one of them. A note that lies in the future is now also written again at once: after an order to trust clocks
that had gone back by under an hour, it would have raised the doubt again at the next start.

The order also raises the topology's version, as the others do, so that a late copy of the call cannot vouch for the clocks again.

**Test.** `simulation/clocks.rs`: `an_answered_order_to_trust_the_clocks_survives_a_power_cut`.

**Cost.** The order takes up to half a second longer.
