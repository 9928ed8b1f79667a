# N239: an event stream gets 503 from a node that cannot check its token

State: fixed

**Found by** a tester (a model), on the fix of S4. It is its regression, and in no release.

**How it showed.** A reader with an issued token reconnected to a node that had been cut off for 15 s. It got 503, at which an `EventSource` gives up.

**Cause.** The token was refused before the feed's handler, which turns passing troubles into a `problem` event.

**Fix.** The layer that identifies callers answers a stream's refusals in the feed's way, also when the lease lapses during the first step.

**Test.** `a_node_that_is_cut_off_tells_an_event_stream_to_come_back`, seen to fail.

**Cost.** None.
