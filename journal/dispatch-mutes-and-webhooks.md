# Mutes that hold an alert back, and webhooks without a queue

## The problem

Dispatchers must be able to silence a depot, and a group that drives out of it must still reach them:
that is the theft which the product exists for. The alert feed only has events, and a convoy whose
members do not change has none between its start and its end. A group counts as a convoy after about
90 s of driving, so in a port or a large yard it becomes one *inside* the muted zone, and then leaves
in silence.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| judge each event by its place, and nothing else | needs no state, but loses exactly the convoy above |
| have detection emit "left the zone" | zones would become input to the feed, so a mute would change what is recorded, and the reference would need them |
| a new message type, such as `alert.unmuted` | a receiver that filters by type would never hear of the convoy |
| remember every muted group | 46,000 standing groups at peak, rewritten into the replicated store each slice |
| **hold the raising event of what can move, and send it late** | chosen |

A held event is only its slice and index. After each slice the runner looks up three members of each
held incident and takes the medoid, so that one wild fix releases nothing. Once that place is outside
the zone, it reads the event from the feed again and sends it under its own key. Standing groups need
no state, because driving off is an event.

The lookup uses `tracks`, which read every archive file that overlapped its window. Called after each
slice, that would have been a file from every shard, so it now answers from memory when it can.

## What the first version got wrong

Both were found by reading it again, and now have tests.

- Releasing any held event marked its incident as announced. A crowd that left a muted port and then
  shrank to a convoy would not have been sent as one.
- A convoy that shunted in the depot and parked stayed held, so the end of the mute would have fired
  an alert for vehicles that had stood for hours. Parking now drops the hold.

## Delivery

An endpoint is a cursor into the feed, so an outage takes no space. Two things had to be fixed in time
for a late delivery to equal a prompt one. A mute is stored as a span and kept for a week after it
ends, and each event is judged at its slice's close; otherwise a mute set today would swallow
yesterday's backlog. And the saved memory is always that of the last whole slice, while the cursor may
lie inside the next: a successor judges that slice again and skips what was delivered. (That lost alerts, and was
[changed](webhooks-judge-the-past.md) after 0.4.0.)

The price of strict order is one round trip for each message. Peak traffic has about 9,500 events a
slice, most of them not worth a page, so a large fleet must filter by kind. Batches were left out:
their key would have to be the same after a failover, and the format is one event to a message.

`browser/webhooks.test.js` kills the coordinator while one receiver answers 503 and another hangs.
Both end with every event of the feed, in order. Its first run passed one check for nothing, because
the test read a single page of the feed, which may be empty; it now follows the cursor and demands at
least 24 events.

## Slow receivers

A receiver that takes 300 ms gets 33 messages a slice, which the default filter exceeds at 2M vehicles.

| option | why not |
|---|---|
| batches | every receiver needs new code, and a batch's ID must survive a failover |
| a queue for each hash of the incident | the cursor becomes one for each queue, and changing their number breaks the order |
| **a sliding window over the one feed** | chosen |

The cursor passes a message when all before it are taken, so what is saved is unchanged. The window
drains at the end of each slice and never holds two messages of one incident. `parallel` is 1 by
default, because 0.3.0 promised the order of the whole feed. With a receiver that takes 300 ms and a slice of 1,000
events, one node on a busy shared machine delivered 3.3 messages a second with 1, and 202 with 64.

Lag is a problem in status, but one that `status --wait` ignores: a receiver that is down must not stop a
rolling restart. The same holds for a certificate that is about to expire, whose cure is a restart.

## Remembering every open alert

An endpoint must remember the alerts that it was told of, since a convoy may end as a standing group or
outside the filter's zones. They were kept in one record, capped at 20,000 to fit the size of a change,
on the wrong guess that an endpoint past the cap would hear more and not less. It lost the ends.
A higher cap moves the fault, and sending every end once past the cap floods the receiver with standing
groups. Now each alert has its own record, and a slice writes only those that it changed.

## Rosters

Asking the node for the roster of each slice made a copy each time, and endpoints at different places
evicted each other from its cache of three, which then rebuilt rosters from storage. Each endpoint now
carries its roster forward by the events that it reads, and those at the same slice share one. The price
is a roster in memory for each endpoint that is at a place of its own.
