# F213: the bridge's second connection deletes its own session

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `second-connection-wipes-the-session.py`. It was never released.

**How it showed.** Mosquitto had `use_username_as_clientid true`, and the cluster was paused for 10 s. Of 2,150 messages, 415 were neither saved nor recorded. The two connections then evicted each other for good.

**Cause.** The fix of [F71](F71-one-retry-stops-the-bridge.md)'s full window connected a second time with a clean start, and trusted that its client ID was its own. This broker gave it the session's ID, so it discarded the session and its queue.

**Fix.** The second connection is gone, and the bridge is as it was before. It had [a second flaw](F237-second-connection-starves-the-backlog.md) too.

**Test.** `a_broker_that_assigns_client_ids_keeps_the_session_through_a_stall`, in `cli/tests/processes/bridge.rs`.

**Cost.** F71's full window and K21's split between two clusters are open again.

**What was ruled out.** Connecting without a clean start: the second connection would still take the session over, and replace its expiry and its QoS. Looking for an assigned ID in the
broker's answer: by then the session is gone, and the protocol has a broker report one only to a client that sent none. A flag: the default would still have to be off.
