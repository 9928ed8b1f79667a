# One sender, over a stream

## The problem

45 bug records were about `send`, `sim`, `bench` and the bridge, and at least 11 of them came from an earlier fix. All had one root.
A POST that has no answer yet may be on a slow link, at a paused node, or waiting for a shard's leader, and each calls for another response.
The senders guessed which from durations and from an error's words. The guesses grew into two lanes, two windows, an allowance, scouts, hedges and a stagger, and three more lanes in the bridge.
And no sender knew the cluster's time, so none could tell a row with two seconds left from one that was already lost.

## The design

The node says what the senders used to guess. On a WebSocket it confirms each frame once it is admitted, is heard every 200 ms, tells its
readiness and its clock, and names the code and the shard of each `retry`. One outbox with no I/O turns that into actions.

| mechanism | rule | tests in `client/tests/links` that fail without it, of the 14 there were |
|---|---|---|
| order | the nearest close that can be met, and hopeless rows last | 4 |
| window | what is confirmed in a round trip and 250 ms, so that a backlog waits where it can be ordered | 6 |
| circuit breaker | refused rows wait; 8 probe; each that is settled frees 16 | 4 |
| one breaker for each code and shard | a shard that is back does not wait for those that are not | 2 |
| closed rows leave their breaker | a full cluster keeps a newcomer's late rows, though it puts off the rest | 1 |
| beats | a connection is dead after 500 ms and two confirmations' time of silence | 2 |
| silence is relative | that time runs only while some other connection is heard | 1 |
| spare connections | a silent or unready one no longer counts, so another is opened | 2 |
| readiness | an unready node is used only if none is ready | 1 |
| rest | a node that turns a frame away gets nothing for a second | 1 |
| a probe goes elsewhere | not to the connection that refused | none, so one was added |

Each was switched off in turn for that column. The node's admission window is the only credit: a frame is confirmed late in overload, and the
sender's window narrows as it does for a slow link. So the protocol needs no credit of its own.

In the model, 1,000 rows a second fill three quarters of a link. After outages of 35, 48 and 70 s, 0, 3,476 and 25,975 rows are late.
A link with no headers and no delay would give 0, 2,010 and 24,670. Oldest first gives 84,020 after 70 s, and newest first 22,010 after 35 s.

## The transport

[The script](experiments/sender-transports.py) runs three real nodes behind HAProxy 2.6, at a round trip of 40 ms, and pipes 1,000 fixes a second into `send`.
The last three columns have the same outbox, so they differ by the transport alone. HTTP/2 is [a patch](experiments/sender-over-http2.patch), and ends at the balancer.
The four ran side by side on four busy cores. Each figure is one run.

| story | figure | 0.5.0 | POST, HTTP/1.1 | POST, HTTP/2 | stream |
|---|---|---|---|---|---|
| a link that is three quarters full | longest wait, s | 0.6, 0.6, 0.6 | 0.6, 0.7, 0.6 | 0.6, 0.7, 0.6 | 0.6, 0.6, 0.6 |
| one node paused, on a fast link | longest wait, s | 10.4, 20.3, 19.1 | 10.4, 20.3, 19.2 | 20.2, 10.3, 10.4 | **0.9, 0.7, 0.7** |
| two nodes paused for 35 s; the link is two thirds full | not timely, of 70,000 | 889, 29,951, 260 | 13,326, 20,262, 26,176 | 0, 3,896, 0 | **0, 0, 0** |
| that link is cut for 60 s | not timely, of 100,000 | 64,700, 65,644, 66,234 | 16,622, 16,479, 15,821 | 19,264, 17,174, 15,547 | **13,347, 12,778, 15,899** |

So the order gains most after a cut, whatever the transport, and only the stream gets past a paused node. HTTP/2 ends the handshakes of
[F362](bugs/F362-stall-jams-a-slow-link.md), but its pings end at the balancer and say nothing of the node.

POST stays as the fallback, since nginx passes no WebSocket unless it is told to. We tried nginx 1.22 both ways.
Its figures in the third row were poor, and we tried three changes:

| change to POST | not timely in that story |
|---|---|
| ask for `per_row`, so that any 503 rests the connection | 24,772, 23,951, 20,999 |
| and size the window by the bytes that were confirmed meanwhile, not by those that were sent before | 1,404, 33,118, 21,322 |
| and aim at 2.5 s on the link, not 4 s (not kept) | 365, 8,078, 21,838 |

None cured it. In one run, 27,000 rows were sent again within 5 s, after requests had run out of time. That is 18 s of the link.
We inferred that each of the three windows had grown to the whole link.
The first two changes are kept, since each removes a false sign of a fast link: a 503 can come before its body has crossed, and a small request can pass large ones. On a stream the two counts of bytes are equal.

**So connections that POST now have equal shares of one window.** Each is sized by its share of what all have had answered. They do not draw on a common pool, which a paused node would soak up.
The model has POSTs too, whose packets take turns on the link. In the third story it gives:

| URLs | late rows, and rows that crossed: a window each | one window |
|---|---|---|
| one balancer | 0, 78,637 | 0, 74,369 |
| three | 29, 112,859 | 0, 87,732 |
| nine | 1,118, 118,476 | 0, 92,599 |

If no node is paused and all refuse for 35 s, the late rows fall only from 1,395, 1,679 and 1,071 to 558, 1,116 and 897: a POST is confirmed by its answer alone, so up to 4 s of rows wait on the link, out of order.

On real nodes the third story then left no fix late in seven runs, and 0.5.0 left 5,320 and 1,063. **But nor did the sender with a window each, in six runs.** We could not bring back its losses in the table above, and do not know why.
So only the model shows this change's gain. The other stories gave 0.6 s, 10.4 s and 15,859, one run each.

Through [Mosquitto and the bridge](experiments/sender-through-a-broker.sh), one run each: the third story left 7,915 fixes late with 0.5.0 and 0 now, and the fourth 15,954 and 13,864.

**Cost.** `send` took a CSV file of 1.88 million rows to one node in 1.22 to 1.47 s, with 0.66 to 1.07 s of CPU. Before, it was 1.26 to 1.38 s, with 0.69 to 0.88 s. Those are three alternate runs of builds that were not fully optimised.
A batch that need not wait is sent as it is, so a live load is not sorted. The two crates did not get smaller: without tests, `client` has as many lines as before, and `bridge` 300 more, for the spool and its own MQTT session. The node's side is 320 more.

## Wrong guesses

- We first kept all of a breaker's rows from the connection that had refused them, and not just its probes. That connection then carried only fresh rows, and took a share of the link for them: 22,007 rows were late after 35 s, in place of 0.
- Frames begin small, so two conflicting rows of a file could race on two connections, where one request had let the smaller win. Within each block that it reads, `send` now has the smaller settled first. At first it dropped the others, which [lost late rows](bugs/F80-conflict-row-order.md#send-dropped-a-late-row).
- A node that has joined no cluster tells no time, and rows that were sorted for it would have counted as hopeless later. It now gets none.

## The bridge

**The link to the broker.** The MQTT client hid its socket, so liveness was read from how often it woke. The bridge now owns the socket and uses only the library's codec.
We meant to ask the kernel what TCP had delivered, but that cannot see through a proxy's buffers. A ping after every 128 acknowledgements can: its answer proves that they arrived.
So the one rule is that some byte must come within 15 s.

**The spool** frees the broker's window of messages that the cluster has put off. To spool every message would be simpler, but would make one disk the only copy of all that is acknowledged, and containers lose their disks.
So a message is spooled only after 2 s, and only if a node has answered `retry` for it or half the window is taken. In a plain outage at a modest rate, the broker keeps everything, as before.

**Two bridges with the default ID.** Every way to choose another default strands a lone bridge's queue at some point: a random ID when its folder is lost, one from the URLs when they are edited, one from the cluster's ID at a restore, and all of them at the upgrade.
So the default stays. After two quick evictions a bridge also opens a session named for its URLs, and closes it after a calm minute. Unlike [the earlier attempt](bugs/F213-second-connection-wipes-the-session.md), it never asks for a clean start, and a backlog does not set it off.

## Limits

- A stream stays with its node, so a lone URL spreads one sender over three gateways, and no more.
- A connection's window has a floor of 1 kB, so a hundred URLs on a very slow link queue more than they should.
- A fresh row is sent once even if its shard is known to be down. That used half as much of the link again in the third story, while it had nothing better to carry.
- With a broker whose own window is small, such as 32 messages, a shard with no leader slows the others, since each stuck message holds its place for 2 s.
- The first seconds of two rival bridges still split the messages, and so does an ID that both were given by `--client-id`.
