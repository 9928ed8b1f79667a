# K39: an alarm was lost with its row

**Fixed.** An SOS from a truck without a GPS fix is the alarm that matters most, and its row is the one that is refused.

## The cause

Several places decided a row's fate, and only one of them thought of its alarm.

| way to lose it | why |
|---|---|
| `send` and both bridges | They read rows themselves, and sent only the valid ones. |
| A JSON row with no `lat` key at all, on any way in | It was refused for its keys, before its alarm was read. |
| A tracker's clock that is ahead, unset or rolled over | The rescue ran before the verdicts, and so never saw these refusals. |
| A vehicle's only fix is in the same body | The search ran before that fix was saved. |
| A truck that was switched off for over an hour, or whose fixes were all late | The search read an hour of timely fixes. |

## The fix

`api/src/ingest/alarms.rs` alone decides, after the verdicts. A sender passes such an alarm on as a row at (0, 0), which every body format can already carry and every node refuses.
So it has the sender's retries, the bridge's acknowledgements and Kafka's offsets for free.

The alarm goes with the last fix that its vehicle had *at the row's time*, timely or kept, up to a week back. Before, it went with the latest, so a row that was sent again could raise a second alert.

If there is no such fix, the row's code is `alarm_lost`. A metric counts it, `send` fails, and a bridge records it. If the search cannot be made, that row alone gets `retry`.

| other option | why not |
|---|---|
| Senders pass on the raw row | The node would need the file's header and flags too, on a second path. |
| A stored row without a position | It would never lose one. But every reader of fixes would have to leave it out, and an alert needs a place. |

## What is left

- The same alarm with the same last fix is no news to triage, even after its first alert has ended.
- A row that cannot be split into fields has no known alarm, and is only refused.
- A bridge does not hold an alarm back for an earlier message. If that has the vehicle's first fix of the week and is still under way, the alarm is recorded as lost.
- The search beyond an hour gets 3 s. We have not timed it on a large history.
