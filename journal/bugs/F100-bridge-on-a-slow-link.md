# F100: on a slow link, a backlog wedges the bridge for good

State: fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/bridge-wedged-on-slow-link.py`.

**How it showed.** Over 1 Mbit/s, with 21,000 late fixes waiting, the same request timed out every 5 s, and no fresh fix was saved again.

**Cause.** A request always had up to 10,000 fixes, and 5 s for everything. An answer that refuses them all is three times as long as the request.

**Fix.** The bridge sends through `Sender`, and cuts its requests to what the link allows: see [F102](F102-send-on-a-slow-link.md). An answer may take any time, so long as it keeps coming.

**Test.** `a_link_of_any_speed_is_filled_and_not_flooded`, in `client/src/send/link.rs`, covers the pacing, also where one batch outlasts the time limit. The slow answer has only the script.

**Cost.** None found. Fresh fixes still queue behind the backlog, in the broker's order.
