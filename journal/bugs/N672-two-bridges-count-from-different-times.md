# N672: two MQTT bridges count a press from different times, and page twice

State: open, on the safe side: the fix below could hide a press, and [was undone](../repeated-alarms.md#in-doubt-a-person-is-told). `open_n672_*` shows it. Found by an independent tester (a model), with Mosquitto and a release build. It is what remains of [N572](N572-two-bridges-page-twice.md).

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

**Fix.** [The design](../repeated-alarms.md#a-press-without-a-time) has the options.

| story | what mends it |
|---|---|
| restarted | The vehicles' times are kept in the spool. |
| joins | A live press has a second name, from the bridge's clock. |
| cut | A resumed session is trusted beyond two minutes, also without a spool. |
| away, and the clock is wrong | A clock that runs on gives anchors, though it is up to a day off. |
| away, and the vehicle has never told a time | Nothing: it pages twice. |

[The script](../../tests/known-bugs/bridge/fixed/N672-timeless-sos-through-two-bridges.py) plays these with Mosquitto, but for the cut and the last. On the old build it paged twice in the absence, but not in the first two stories. N671 probably hid those, as neither bridge is delayed.

**Why the last stays.** Bridge A passes on a press at 0 s while B is away. B returns at 12 s, and gets one message with the same bytes. A has had nothing since. Two histories fit:

1. It is the same press, which waited in B's session.
2. The broker dropped that one for B, as Mosquitto does beyond 1,000 waiting messages, and MQTT does not report. The driver pressed again at 12 s, and A's link has just failed, which takes A 15 s to notice.

Neither bridge nor the cluster gets a byte that differs within the 2 s, so one page for each press is impossible here, and in doubt a person is told.
With an anchor the same doubt is accepted, since a dropped message then misleads only until the vehicle's next time. Without one, B's count would stay short for good, and hide a press whenever A is down.

If A's link is sound, A could settle it by a ping to the broker after B's receipt. So that part is not impossible. It needs the bridges to talk, through the cluster, before an SOS may page. That was not built:
it puts a round trip to another bridge in front of an SOS, to spare a second page for a vehicle that has no clock.

**What held,** in 22 stories with one and two bridges and 379 presses: cuts, lost acknowledgements, kills, an absence of 130 s, and a relay.
No press with its own running time was lost or doubled. A stuck clock's presses within two minutes count once, as the manual says.

**The other two limits** that came with N572's fix are the same on the wire. That of a reused packet number was not run.
Mosquitto queues 1,000 messages for an absent bridge by default, so that of a dropped first press needs only a short absence. In one run it hid the second press, as stated.
