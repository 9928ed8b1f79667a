# No way in drops an alarm in silence

## The problem

Two scripts lost an SOS on 0.6.1 and got a plain `invalid`. [N479](bugs/N479-oversized-request-misplaces-or-hides-an-sos.md) sent a tracker's
request of over 1 MiB. The other put a phone's batch under `locations`, where the reader knew only `location`.

They have one cause. Each reader told of the alarms in the places that it knew, so every shape that it did not know was a new hole.
N360, N437 and N438 had each closed one. Looking for more of the kind found these, which a test now lists:

| request | 0.6.1, by reading |
|---|---|
| a good location, with an alarm under another key of the body | `saved`, and the alarm is gone |
| a position for `/v1/positions` with `attributes.alarm`, as Traccar's own API writes it | the same |
| Traccar's event without a position | `invalid` |
| a body that cannot be unpacked, or has over 16 MiB | no word of an alarm |
| a bridge's message in CSV that cannot be read, or on a topic that is no longer wanted | a refusal that names no alarm |

## The options

| option | why not, or why |
|---|---|
| Teach the readers each new shape | That is what had been done three times. |
| Store any `alarm` at any depth | A body may list a device's settings or its last event. Each of its positions would then page somebody. |
| **Count them twice** | Chosen. One search of the raw text (`text/unread.rs`) finds the alarms in JSON, a form or CSV, whole or broken. Whatever it finds and no report has is `alarm_lost`. |

The search needs no knowledge of shapes, so a new one fails loudly. It compares names, so a second SOS in an unread place is missed if the
same request has stored one. That vehicle's dispatcher has been told by then.

A tracker reads only the status, so `alarm_lost` reaches a person only through the metric and `status --vehicle`. The shapes that real senders
have are therefore stored too: `locations`, and an alarm inside `attributes`, `extras`, `properties` or the position's object. `/v1/positions`
has one fate for a row, so it cannot both save a position and report its alarm. There an alarm at any other depth is still an unknown key.

An oversized request is now read whole, up to the 16 MiB of any body, and only its positions are refused. The first fix had read the query
alone, which dated an old SOS now and gave it to the wrong vehicle. Past that limit nothing is stored, and the answer is always `alarm_lost`.

## What it costs

Each location is read together with the query, so their product bounds the work. The limit on the body had done that. Now the locations are
counted first, without being kept: 200,000, and fewer if the query has over 8 KiB.

## A wrong guess

Taking every `locations` for a batch turned an empty or foreign one into a heartbeat, which an older test caught. It counts only if it has `coords`.
