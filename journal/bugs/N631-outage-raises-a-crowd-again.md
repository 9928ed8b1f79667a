# N631: an outage raises a moving crowd again

State: fixed; see [unheard is not gone](../unheard-is-not-gone.md#large-pieces-and-crowds-that-fade).

**Found by** an independent tester (a model), in [the check of the promises](../promises-after-the-gate.md). Release 0.6.1 was not tried.

**Steps.** Drive 200 vehicles in single file, 13 m apart at 20 m/s, with a fix every 4 s. Once they are a crowd, silence a random 40% for 215 s.

**How it shows.** A piece of just over 50 starts as a second crowd, with the first in its `from`, although nobody has moved apart.
Triage then raises it as a `moving_crowd`, and webhooks get it. That befell 2 of 8 such columns, in two runs. In 2 of 4 crawling queues of 300, a second crowd started and raised no alert.
No piece became a convoy, and the events of both runs equal the reference's.

**Cause,** by reading the [definition](../../docs/definition.md#unheard-is-not-gone). A cut judges only a set that is no crowd, so it holds back no piece of over 50.
The changelog and the page of error rates say that an outage makes no new group, which is more than that.
