# An alarm lane in each webhook

## The problem

An endpoint had one cursor, into the feed, and one queue. An alarm went early only if the endpoint had nothing else to do (`Runner::foretell`).
On 0.6.1:

| what happened | how it was seen |
|---|---|
| A receiver answered 400 to one `dark` alert, and got no later SOS. | N500's script |
| An SOS waited 4.6 to 10.3 s behind 6,000 breaches. | [N486](bugs/N486-sos-waits-behind-many-breaches.md) |
| An endpoint that was behind judged an SOS by the close, so a later mute or press hid it. Its live twin got it. | [N467](bugs/N467-dead-webhook-loses-an-sos.md) |
| A tenant's endpoint got every SOS only after the close. | the manual said so |

## The design

Each endpoint has a second cursor, over the [ledger of alarms](alarm-ledger.md). The feed's lane leaves out the alerts that come from there.
A filter judges the facts in an entry, so lag changes nothing. The lanes share one semaphore of `parallel` permits, each held for one attempt.

| option | why not, or why |
|---|---|
| One sender that looks at the ledger between messages, with one memory of what was told | The first proposal. The feed's copy of an alarm would be judged again at the close, and the two lanes would race for the memory, so what an endpoint gets would still depend on its lag. |
| An outbox of bodies in the control log | Up to 20,000 endpoints, and places that an erasure would have to find. |
| A second cursor that goes in order | The same fault one level down: a refused `tow`, or a refused end, would block every later SOS. |
| No bound on the two lanes together | No wait at all, but a receiver that was promised one message at a time would get two. |
| **A cursor, and the numbers of the entries that are still owed** | Chosen. A successor reads those entries again, beside the new ones, since old ones may be in a dead store. |

Only an alert's end waits for its earlier messages. A press does not wait for an earlier press that is refused, so after failures two may
change places. Each has its own time.

Among the owed messages, presses go first, and then those that have failed least. So a new SOS is not queued behind thousands of refused ends.
An endpoint gets ten retries a second at most. At 4,000 owed messages, or 250 for a tenant, the cursor stops and the rest wait in the ledger.

The message is chosen only once a permit has come, and a new press takes over the permit of the lane's own last attempt. Without that, it could wait for a
retry of its own lane and then for the other lane's next message, which is two attempts. The price is that a steady flood of presses
starves the endpoint's other messages.

Tenants' lanes have no filter and no memory. One task reads the ledger and deals it out, so 20,000 idle lanes cost no reads.

Two filters give way to an SOS. A press passes `min_priority`, since an unwatched truck's has few points. One whose place is unknown passes
`zones`, since it may be in any.

## The upgrade

No memory is converted. The feed's lane still sends the alarms that 0.6.1 raised, and the end of any alert that it had told of. If both lanes
send an end, it has the same ID.

## Tests and figures

`webhooks/lane/tests.rs` runs 150 seeds of twin endpoints in simulated time, with outages, refusals, a busy other lane and failovers. Another 150
check the bound of one attempt. N500's script runs the real thing, with a tenant.

N486's script, one run each on a busy machine: on 0.6.1 the SOS came after 4.3 s, behind 5,948 messages. With the lane and the ledger, in a build with
few optimizations, it came within 0.05 s, behind the 11 that went out while it was being saved. The lane was not timed without the ledger, which it needs.

## Wrong guesses

- The first version compared a filter's zones with the names in the entry. A rename would have broken that. It asks for the outline of the entry's time.
- It saved once a second, like the other lane. N500's script changed the endpoint just after two presses, and got both again, under the same IDs.
  That is allowed, but a pager that ignores IDs rings twice. It now saves five times a second, and less often while its record is large.
- Moving `after` first rewound both cursors. An admin who skipped one stuck message would have been sent every alarm since. Only a move backwards rewinds the lane.
