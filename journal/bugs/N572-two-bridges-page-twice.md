# N572: two MQTT bridges page twice for one SOS

State: fixed, but for [N672](N672-two-bridges-count-from-different-times.md) and what [cannot be told apart](../../docs/guarantees.md#what-cannot-be-told-apart). See [repeated-alarms](../repeated-alarms.md#two-bridges-on-one-topic). Found by an independent tester (a model). In one run of the same steps, 0.6.1 paged once in each case.

**Steps.** Run two bridges with different client IDs on one topic, as [the manual](../../docs/feeds.md#mqtt) advises, and a webhook.

| press | pages |
|---|---|
| with a time, while both bridges run | 1 |
| without a time, while both run | **2** |
| with a time, while one bridge is stopped for 200 s. The vehicle reports every 10 s | 1 |
| the same, but its next position comes 150 s after the press | **2**, the second when that bridge returns |

Both pages have the same alert's `id` and different `webhook-id`s. Nothing is lost.

**Cause.** An MQTT message's [delivery ID](../repeated-alarms.md#where-it-comes-from) rests on its packet number in one session, so each bridge gives it another.
The copy then counts, unless it has a time and either comes within two minutes or shares a request with a position of the next two.
0.6.1 took any later position of the vehicle as proof of a repeat.

**The same through HTTP.** The ID rests on the whole body. So a sender that retries only the rows that got `retry` gives them new IDs, even under the same `Idempotency-Key`.
A press without a time that was sent so raised twice. That matters if the first try was stored though its answer was `retry`.

**To try.** Nothing in an MQTT message is the same for two subscribers and different for two presses, unless the publisher adds it, as in `sos|@17`.
A bridge could mark what it finds waiting after a stop as a backlog, at the price of hiding a stuck clock's second press from that time.

**Later.** Its fix hid a stuck clock's second press if the broker had dropped the first for an absent bridge. `a_press_that_the_broker_dropped_*` shows that on the old code.
A bridge now [counts anew at each connection](../repeated-alarms.md#in-doubt-a-person-is-told), so the table's last row pages twice again.
