# N1161: MQTT filters that overlap page twice

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** One bridge reads `fleet/#` and `fleet/+/alarm`. Each SOS without a time pages once for each filter.

**Cause,** as read. MQTT 5 lets a broker send one copy for each matching subscription, and Mosquitto does. `TopicOptions::subscriptions` (`bridge/src/mqtt/topics.rs`) sets no subscription identifiers, so each copy gets a delivery ID of its own. A filter that an earlier run left in the session overlaps in the same way.

**To try.** Give each filter an identifier, and take only the copy of the first that matches.

**Test.** [`open/N1161-overlapping-filters-page-twice.py`](../../tests/known-bugs/open/N1161-overlapping-filters-page-twice.py), an expected failure.
