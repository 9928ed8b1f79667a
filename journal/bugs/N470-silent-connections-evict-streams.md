# N470: silent connections keep their places while streams are cut

State: fixed

**Found by** an independent tester (a model), who tried the fix of [N441](N441-overload-cuts-a-senders-answer.md). No release has the bug.

**How it showed.** A node had 256 places, 140 streams that sent a fix every 0.2 s, and 100 silent connections a second. In 15 s the streams were cut 10,000 times, with frames unanswered. Before N441's fix, none was.

**Cause.** A new connection had 10 s for its first request while senders held as much room, since a sender can give way between two requests.
Streams counted as senders, but a stream gives way only by being cut. Both the search for stuck clients and the thinning of busy addresses cut them.

**Fix.** A node that has a stream spares no new connection (`can_spare_new` in `api/src/budget/places.rs`), as before N441's fix. No stream is cut just for spare room.
Nothing changes on a node without streams, such as those of `burst`, `overload` and `swamped`. A first attempt spared streams instead, and failed: see [N485](N485-idle-streams-keep-senders-out.md).

**Tests.** `a_silent_connection_gives_way_before_a_stream` in `api/tests/http/stream.rs` was seen to fail without a fix.

**Cost.** Beside a stream, a starved sender whose first request is 0.5 s late can be left without an answer. Without one, senders that post still give way before a silent connection that is under 10 s old, until silent ones hold half of what readers leave.
They get `Connection: close`, or a 429 in advance, and must connect again. The node cannot tell a silent connection from that of a starved sender, which would be left without an answer.
With 140 such senders among 256 places, the tester saw 1,148 of 2,894 requests get a 429 at 100 silent connections a second.
At 400 a second, answers fell from 5,757 to 1,351, and a newcomer waited 2.6 s instead of 0.5 s. This fix does not change that ([N472](N472-silent-flood-delays-senders.md)).
