# N485: idle streams and a trickle of silent connections keep senders out

State: fixed

**Found by** an independent tester (a model). It came with the first fix of [N470](N470-silent-connections-evict-streams.md), and no release has it.

**How it showed.** Of 256 places, 228 were streams that sent nothing. With four silent connections a second, new senders waited 7 to 10 s, or got no answer.

**Cause.** No stream was cut while a connection was late with its first request, and that connection was spared too. Only working senders were left to give way.

**Fix.** Streams are no longer spared. Beside one, no new connection is.

**Test.** `beside_a_stream_a_silent_connection_gives_way_as_soon_as_any_other`. It replaces a test that asserted the opposite, that no room is made in its scene.

**Cost.** See N470.
