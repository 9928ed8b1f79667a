# N672: two MQTT bridges count a press from different times, and page twice

State: open. Found by an independent tester (a model), with Mosquitto and a release build. It is what remains of [N572](N572-two-bridges-page-twice.md).

**Steps.** Run two bridges with spools on one topic, one of them 50 ms further from the broker. Wait 15 s. Each press is an SOS without a time.

| story | presses | pages |
|---|---|---|
| The vehicle sends a position. One bridge is restarted. The press comes 14 s or more later, live to both. | 1 | 2 |
| The same, but a second bridge joins after the position. | 1 | 2 |
| The same, but one link is cut for a moment, and the press comes over two minutes later. | 1 | 2 |
| One bridge is away for 12 s. The vehicle has never told a time, or its clock is 5 s fast or an hour slow. | 2 | 4, once [N671](N671-timeless-presses-in-one-request-count-once.md) hid none |

**Cause.** A bridge counts from the vehicle's last time if it has seen one since it is sure of its session, and else from its own clock
([the design](../repeated-alarms.md#two-bridges-on-one-topic)). The two choose differently. This is no case of identical input: in the first three
stories both get the press at once, and in all but the second both have had every message.

**To try.** Keep the vehicles' times in the spool, and trust a resumed session beyond two minutes when the spool shows that it was this bridge's.
Or give a row both names, and take it for a copy if either is known; that needs more than 22 bits.

**What held,** in 22 stories with one and two bridges and 379 presses: cuts, lost acknowledgements, kills, an absence of 130 s, and a relay.
No press with its own running time was lost or doubled. A stuck clock's presses within two minutes count once, as the manual says.

**The other two limits** that came with N572's fix are the same on the wire. That of a reused packet number was not run.
Mosquitto queues 1,000 messages for an absent bridge by default, so that of a dropped first press needs only a short absence. In one run it hid the second press, as stated.
