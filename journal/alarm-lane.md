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
An endpoint gets ten retries a second at most.

The message is chosen only once a permit has come, and a new press takes over the permit of the lane's own last attempt. Without that, it could wait for a
retry of its own lane and then for the other lane's next message, which is two attempts.

Tenants' lanes have no filter and no memory. One task reads the ledger and deals it out, so 20,000 idle lanes cost no reads.

Two filters give way to an SOS. A press passes `min_priority`, since an unwatched truck's has few points. One whose place is unknown passes
`zones`, since it may be in any.

## Floods

At first there was one cursor, which stopped at 4,000 owed messages. An SOS beyond that was not even read, and a flood of presses starved the
other lane ([N491](bugs/N491-sos-waits-behind-other-alarms.md)).

| option (only the last was built) | why not, or why |
|---|---|
| A second cursor for alerts that have an SOS | One token's SOS fill that one too. An alert that gains an SOS would also change cursors, with its memory. |
| Judge everything at once, and keep only the numbers of what is owed | A receiver that is slower than the rates fills any bound in minutes. |
| Send the newest first | No bound while a flood lasts, and it reverses an alert's presses. |
| **A head that never waits, and a cursor for each queue that is full** | Chosen. The state grows with the flooding tokens, and not with the flood. |

A *queue* is one token's `sos`, or its other presses. A new press can be judged without the memory, so any cursor may take it. States, changes and ends need the
memory, so one last cursor takes them in order, and passes no press that is still unread. That alone keeps an end behind its starts, and the messages the same at any lag.

The queue that was served longest ago goes next. After 32 turns without running dry it no longer keeps the permit, so the other lane gets every second attempt.
Yielding after every press would be simpler, but ten presses at once would then wait for nine attempts of a lane that may take 15 s for each.

A cursor now reads again only when half its room is free. It used to read a page of 1,000 for each message that left.

**Whose press it is.** A stored row has no bit left for its token. So the gateway tells the coordinator, while it stores the row, and the entry keeps 32 bits of the token's hash.
The bell's own ring would be too late: in a flood, another ring has the row read first. Presses whose word is lost, as in a failover, share their tenant's queue.

One run each, on three cores of a busy machine. The new build had few optimizations, and the old one was a release build.

| test | before | with queues |
|---|---|---|
| an SOS behind 20,000 `jamming` | not told within 2 s | told |
| 20 SOS during another token's 10,000, on three nodes, with a receiver that takes 30 ms | not told within 2 s of the last | 0.06 s at the median, and 0.24 s at most |
| `lane/tests/floods.rs`: the longest wait of a quiet token's press, in simulated time | 58 s, with the head taking nothing early | one attempt of 30 ms |

I first ranked `sos` above other presses, and only then by turn. The test with failovers found that a successor, which does not yet know a flood for one,
let another token's `general` wait 0.4 s. The turn now ranks first.

**What is left.**

- A token's own flood delays its own next SOS. A tenant's tokens count as one, as they do for rates, and so do all senders in a cluster without tokens. A queue for each alert's first press would spare it stuck buttons, but lets the second press overtake the first.
- Ends, and alerts of states alone, are not parted by token.
- Choosing a message walks all that are owed, so a full outbox costs time for each. That was not measured.

## What comes to light later

An SOS can become due after its press: its mute ends, it gets a place in a filter's zone, or a state joins it that no mute names. Those entries went by the last cursor,
and so waited for any token's flood ([N854](bugs/N854-released-sos-waits-in-a-flood.md)). A change is due only if no earlier entry has told of as many alarms, which needs the memory.

| option (only the last was built) | why not, or why |
|---|---|
| The ledger marks the first entry after a mute, which any cursor may then judge | It does nothing for a place or a tag, which only an endpoint's filter knows to matter. |
| Remember the highest count that was told | An alert's presses may be in two queues. A later count would then hide an earlier one from an endpoint that is behind, and not from its twin. |
| **A change takes the queue of its alert's latest alarm, and the memory has the counts that were told early** | Chosen. All entries of one count are then in one queue, in order. |

For that, a vehicle's record keeps the sender of its latest alarm. The keeper also reviews alerts with an SOS first, with an SOS's room in a commit.
A mute's end is still noticed only once a slice.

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
