# N470: silent connections keep their places while streams are cut

State: fixed

**Found by** an independent tester (a model), who tried the fix of [N441](N441-overload-cuts-a-senders-answer.md). No release has the bug.

**How it showed.** A node had 256 places, 140 streams that sent a fix every 0.2 s, and 100 silent connections a second. In 15 s the streams were cut 10,000 times, with frames unanswered. Before N441's fix, none was.

**Cause.** A new connection had 10 s for its first request while senders held as much room, since a sender can give way between two requests.
Streams counted as senders, but a stream gives way only by being cut. Both the search for stuck clients and the thinning of busy addresses cut them.

**Fix.** Streams no longer count as senders in `can_spare_new`. While any connection is late with its first request, neither the search nor the thinning takes a stream (`spares_streams` in `api/src/budget/places.rs`).
Nothing changes on a node without streams, such as those of `burst`, `overload` and `swamped`.

**Tests.** `a_silent_connection_gives_way_before_a_stream` in `api/tests/http/stream.rs` was seen to fail without the fix.
`no_stream_gives_way_while_a_connection_is_late_with_its_first_request` in `places.rs` covers a late connection that is spared.
The tester's script, with 60 silent connections a second, went from 2,793 cuts to none. There were none at 100 a second either, nor at 30 with a fix every 0.7 s.

**Cost.** Senders that post still give way before a silent connection that is under 10 s old, until silent ones hold half of what readers and streams leave.
They get `Connection: close`, or a 429 in advance, and must connect again. The node cannot tell a silent connection from that of a starved sender, which would be left without an answer.
With 140 such senders among 256 places, the tester saw 1,148 of 2,894 requests get a 429 at 100 silent connections a second.
At 400 a second, answers fell from 5,757 to 1,351, and a newcomer waited 2.6 s instead of 0.5 s. This fix does not change that ([N472](N472-silent-flood-delays-senders.md)).

As before N441, streams are still cut if a connection waits and none is late. A flood that fills all other places within 0.5 s does that: at 400 a second there were 719 cuts, and 614 before N441's fix.
