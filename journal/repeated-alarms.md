# One rule for repeated alarms

## The problem

A tracker whose clock stands still sends the same bytes for each press. So does a retry. 0.6.1 guessed between the two by whether the vehicle
had sent a later position, which needed a read of its track. The guess hid every second press of a clock that stuck before the latest position
([N161](bugs/N161-stuck-clock-hides-a-second-sos.md)). It also paged twice for a resend after a dead spot
([N345](bugs/N345-resend-after-a-dead-spot-raises-again.md)), and for convoy's own retries of a row with an unset clock or no time.

## The rule

Known bytes count again, unless they have a known delivery ID, come within two minutes of their first arrival, or come with a backlog.
An unset clock has only the ID. A new ID proves nothing, since a tracker's own resend is a new message to its broker.

The backlog is seen by the gateway, which marks the row. The proposal was "any later fix of the vehicle in the same body". A bridge batches
whatever is waiting, so that would hide a second press in a garage as soon as the truck drove out. The later fix must be from within two
minutes of the alarm's time: only that shows that the clock ran on from there.

**What it costs.** A tracker that resends only its old SOS, minutes later and by itself, now pages again. It is the same input as a second press.
Two identical presses within two minutes still count once, for the same reason.

## Where the ID is stored

| option | cost to a fix without alarms | why not, or why |
|---|---|---|
| A 64-bit field of `Fix` | 40 bytes in place of 32, in every buffer | It also changes every stored form that has a `Fix`. |
| A table of IDs at the gateway or on a shard | none | A timely row and its copy are stored on two shards, and a note beside the row is not atomic with it. |
| **The 23 spare bits of the alarms' word** | none in size; a shift and an or for each row that is filed, and one flag in a batch | Chosen. Batches, log entries and checkpoints carry the word already. |

No time was measured for that. Two bits say whose time the row has, which leaves 21. An ID is compared only with the same vehicle's of the last eight
days at the same place, so a press is mistaken for a copy about once in two million such pairs. Comparisons of `Alarms` ignore these bits, which
kept every other reader as it was. There is no room left for a 42nd name.

The time is not compared, because each copy of a row without one is dated by its arrival. Senders hash the time that they sent into the ID instead.

## Where it comes from

| sender | ID | what lost |
|---|---|---|
| any of convoy's | a count from a random start | |
| Kafka | topic, partition, offset and timestamp | |
| `send` of a file | its first 4 KiB, and the alarm's number in it. A shorter file adds its time of writing | Path and time of writing page again when a log has grown. The row's bytes alone hide the press in a one-row file that is written anew each time. |
| MQTT | a new one for each first delivery, the same [in all bridges](#two-bridges-on-one-topic), which a `dup` with the same number, topic and payload takes over | Taking each `dup` for a copy hides a press whose first try was lost. The number alone hides presses on a broker that uses few numbers. |
| a retained MQTT message | topic and payload, and the backlog's mark | Asking for the retain flag on live messages would give all of a stuck tracker's presses one ID. |
| HTTP | `Idempotency-Key`, query and body | |

## MQTT across restarts

The first ID was a hash of number, topic, payload, and how often those had come without `dup`. That count was in memory, so a restarted bridge gave a new
press an old ID ([N501](bugs/N501-mqtt-number-is-reused-across-a-restart.md)). With a broker that reuses numbers at once and loses some first tries, the
seeded test's first seed had 7 IDs for 13 presses.

| option (only the last was built) | why not, or why |
|---|---|
| Keep the counts on disk | A lost or missing file starts them again, and so hides presses. They also grow without bound. |
| A random ID for each first delivery, kept by number for good | A lost file only pages twice. But a press whose first try was lost comes with `dup`, and takes the ID of the last one with its number. |
| Forget the ID when the acknowledgement is sent | A lost acknowledgement is the usual cause of a redelivery, which would then page twice. |
| **Forget it when a ping behind the acknowledgement is answered, or the session is new** | Chosen. It left [N640](#an-acknowledgement-that-nothing-confirms). |

The file has a slot of 16 bytes for each number, so it is at most 1 MiB and needs no loading or compaction. A message with alarms costs two writes, without
a sync. Any other costs a look into a map that is nearly always empty. No time was measured. A press may page twice after a restart without a writable spool,
after a power cut, or if a broker crashes and forgets an acknowledgement.

### An acknowledgement that nothing confirms

If the ping's answer is lost, the ID stays, and could later be taken over by an identical press whose first try is lost ([N640](bugs/N640-two-cuts-hide-an-identical-press.md)).
A resumed session now forgets each ID that has not come again by the first new message, or by the answer to the first timed ping. A broker that resends later than that causes a second page, never a missing one.

With one cut, two histories give the same bytes on the wire: the acknowledgement was lost, or it arrived and the broker sent an identical press under the same number into the dead link.
The second needs a broker that reuses numbers at once, and a press within the keep-alive of one that has just paged for that vehicle and place. The first is every cut in the middle of a delivery. So it is taken for a copy.

## Two bridges on one topic

Each bridge gave a message its own ID. Two paged twice for a press without a time, and for any press if one was over two minutes behind ([N572](bugs/N572-two-bridges-page-twice.md)).
Nothing in one message is the same for two subscribers and different for two presses. But its place among its vehicle's messages is.

| option (only the last was built) | why not, or why |
|---|---|
| Mark what waits after a stop as a backlog | It hides a stuck clock's second press from a lone bridge, and does nothing for a press without a time. |
| Tell the ledger which bridge sent a row, and count the most that any has sent | A row has 22 bits for its ID. With 5 of them for the bridge, one pair in 32 would page twice for good. |
| Let the bridges agree through the broker | They would need the right to publish, and a time limit for a dead one. |
| Hash the bytes, and how often they have come | A new bridge starts at 0, and hides a press: N501 again. |
| **The same, counted from an *anchor*, and only by a bridge that has had every message since** | Chosen. A lone bridge still never gives two presses one ID, and in doubt each makes up its own. |

The anchor is the last credible time that the vehicle has told, which may be the press's own. Without one, it is the bridge's clock in steps of 10 s.
Two bridges then differ if a step falls between their receipts: one press in a thousand if they are 10 ms apart, by arithmetic.

It costs a table of 8 MiB, a write into it for each row, and a synced write for each group of messages with alarms. No time was measured. The file now appears at the first subscription,
since a bridge that returns must know how far back its session goes. A bridge trusts a count that has gaps which MQTT does not report: the broker dropped a message, or a run with another spool took it.
That hides a press only if the bytes and the anchor are the same, and no other bridge gets it.

A request that retries only some rows under the same `Idempotency-Key` still gives them new IDs. It is the same input as a key that is used again for a new press, so it pages.

## A press without a time

That left [N672](bugs/N672-two-bridges-count-from-different-times.md): one bridge counted from the vehicle's time and the other from its clock. With one name this cannot be mended.
The bridge that has an anchor does not know whether the other is away with the same anchor, or live without it.

| option | why not, or why |
|---|---|
| Both names in the ID | With 11 bits each, one pair of presses in a thousand would be taken for copies. |
| A second row for the second name | A sender may retry one without the other, and the alias would then hide its own press. |
| The ledger pairs off the presses of different bridges, since each one's session began | It needs no anchors, and would mend every story. But the bridge, its session's age and the topic do not fit in 21 bits. Two bridges on different topics would hide each other's presses for days. |
| Count from the latest time of any vehicle on the topic | Brokers keep no order between publishers, and one fast clock sets a live bridge and a late one apart. |
| **The second name is the row's time, which it lacked** | Built. The bridge gives the second of its receipt, and counts the vehicle's burst in the milliseconds. The ledger takes the same count within 2 s for a copy. |
| **Anchors outlast the bridge** | Built, as a log of 12 bytes a row that is never synced. A stale anchor only gives a name that nobody else does. |
| **A clock that runs on gives anchors** | Built. A time that follows an earlier one in the session was first told in it, however wrong it is. |

The second name can merge two presses only if they come within 3 s by the clocks of different bridges, which at first [lost some](bugs/N910-two-bridges-hide-a-timeless-sos.md). The gateway keeps it only if it is within 4 s of the arrival, so a bridge's wrong clock misdates nothing by more.
It also ends the doubles at the edge of a period.

The two minutes' limit on a resumed session went. It guarded against a run with another spool, but that run cannot have the same anchor, so it cannot have used the same name.

**A wrong guess.** I let both kinds of anchor give the same names, so that a bridge which is behind, and takes a fast clock for right, would agree with a live one. A seeded test of one bridge that follows another then lost 4 of 19 presses.
A fast clock had stopped, and its time lay after the new session's beginning. A name now says which kind of anchor it has.

The log's cost was not measured. At 250,000 rows a second it is 3 MB/s, by arithmetic. An SOS with an unset clock keeps its time, so it has the anchors, and no second name.

## Tests

`any_copies_that_a_sender_makes_*` in `triage/tests/corpus/alarms.rs` has 300 seeds over five kinds of clock. `each_press_has_one_delivery_id_*`
in the MQTT bridge has 40 seeds of cuts, restarts, spooling and reused numbers. While the bridge drew its IDs at random, two of them shared their bits in about one run of 1,500.
It now makes them from its clock, which the test simulates, and four runs gave the same IDs. `a_file_that_is_sent_again_*` runs `send`, a cluster and `verify`.

## A wrong guess

The two minutes first began anew with each press that counted. An older test showed that this hid a third press which 0.6.1 had told.

## In doubt, a person is told

The sections above took three doubts for copies, so as not to page twice. Each could hide a press, and two of those rules had themselves bred bugs (N910, N960). They are reversed.

| doubt | before | now | the price |
|---|---|---|---|
| A bridge was away, and its broker may have dropped a press (N572) | It went on counting, from files in its spool | Each connection counts anew | A press from its absence pages again, unless it has a time and comes within two minutes or with its next position |
| An acknowledgement was sent, and the same bytes come with `dup` (N640) | The ID was kept until a ping's answer | It is forgotten, on disk too, before the acknowledgement leaves | A lost acknowledgement pages again for a press without a usable time, or after two minutes |
| Two bridges pass on a press without a time within 2 s | Their made-up times matched | Only IDs count | It pages twice if one bridge has connected since the vehicle's last time (N672), and at the edge of a period |

That deleted `RelayTime`, `bursts.rs`, the anchors' log, the file of sightings, anchors of a wrong clock, and three functions of the ledger. A message with alarms still costs one sync.
In the scripted test, five presses without a time, of which two fall in one bridge's absence, now page seven times in place of five.

**What can still be hidden.** A broker also drops messages for a connected bridge that is far behind, and says nothing. That bridge may then name a stuck clock's second press as the other named the first.
To close that, bridges could share no names at all, and every press without a time would page twice. The other bridge still tells the press, so this was left.

**N161 stays.** A set clock that stands still gives two presses within two minutes the same bytes as a tracker's own resend. Those two minutes are also what keeps the first two rows above from doubling presses that have a time,
and the manual promises them to senders without IDs. Counting the two minutes from the row's own time would tell most such presses. It would also page for each resend of a late press, and of any press from a clock in the wrong zone. It was not built.
The first press has paged under two minutes before, and stays at the top until somebody acknowledges it. `open_N161_*` shows what is left.
