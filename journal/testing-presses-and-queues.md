# Testing presses, changed plans and queues

A model that wrote none of these changes tested them with release builds, on a busy machine: alarms and plans at `27a34d82`, and queues at `db858c1e`.

## Presses

Three nodes took 10,000 positions a second. Each vehicle pressed four times, 0.05 to 4.6 s apart, with a right time, an unset clock, no time, or no time and no place.
The coordinator was killed twice and paused once. One of two MQTT bridges and one of two Kafka bridges were killed. Kafka was the scripts' own broker.

| way in | presses | lost, doubled | with [N910](bugs/N910-two-bridges-hide-a-timeless-sos.md) fixed |
|---|---|---|---|
| JSON, OsmAnd and Traccar, by two tokens in turn; `send` | 1,540 | 0, 0 | 0, 0 |
| Kafka | 592 | 0, 0 | 0, 0 |
| MQTT, the vehicle has told two times | 592 | 0, 0 | 0, 0 |
| MQTT, it has told none | 592 | 3, 9 | 0, 1 |
| MQTT with no fault and one bridge's clock 3 s fast; two times told | 240 | 12, 0 | 0, 0 |
| the same; none told | 240 | 2, 48 | 0, 55 |

The counts are net for each vehicle, so a double can hide a loss. Only first presses were timed. Those of HTTP and MQTT took at most 1.3 s. Kafka's took up to 9.5 s; in the second run the slow ones fell just after a bridge's death, which the manual allows 10 s.

In a flood of 3,000 presses, 24 mutes were ended while the webhook's `min_priority` changed every 0.4 s, and two tokens pressed for each of 24 other vehicles. With a killed coordinator and without, each paged once.
The 23 scripts of fixed bugs that mention an SOS, outside `stress` and `upgrade`, passed. The demo gives convoys.

**The fault scenario `sos` failed its one run,** at `db858c1e`. `3bd1bf76` passed its own, later, on a far quieter machine. Two of 88 presses were slow:

| press | took | probable cause, by the logs |
|---|---|---|
| the first | 18.8 s | It is sent as two copies of a shard are killed. If it is saved just before, it waits for its own shard, which the promise allows and the scenario does not. |
| the 74th | 3.5 s | The machine stalled: a node reported itself slow, and two others took 2.3 s to start. |

On a calmer machine, the same build then passed the unchanged scenario with seeds 1 to 6, each press within 0.27 s. Neither cause is confirmed, and the race of the first press remains.

## Changed plans

Of 2,400 trucks that creep, park, circle or sleep in a yard while its plan changes, `scan` misjudged 819 before N852's fix, and 123 after it.
One of those is a theft from a half in which the truck was never heard. The rest are [N911](bugs/N911-new-secure-zone-takes-a-truck-that-moved.md), as were all 10 errors of 200 trucks on a cluster whose coordinator was killed.

## Queues

In 150 silent yards, 5 to 45 drove off. `scan` equals `reference`, and without the outage it gives the bytes of `3bd1bf76`. Each yard's first convoy comes in the same slice as before.

In 60 more, 20 to 45 left as two packs, 8 to 20 s apart. In 10 of those, N850's fix (`bd926d1f`) reported a pack 14 to 16 minutes later than before, and in two both packs.
That is the reason to revert it: a hidden convoy costs more than a false one.

## The bridge's tests

By reading, the two tests in which both bridges get a press count delivery IDs again, as at `3bd1bf76`, and pages too. In the others each press has one bridge, whose times are never alike. `pages()` by itself never exceeds the IDs, so it shows every loss that they did.
It assumes the ledger's rule and does not run it, which is one reason why no test there met N910.

Not tried: a lost MQTT session, a real Kafka, tenants' webhooks, and the full load.
