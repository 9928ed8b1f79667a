# N472: a flood of silent connections delays senders sooner than it did

State: open

**Found by** an independent tester (a model), who tried the fix of [N441](N441-overload-cuts-a-senders-answer.md).

**How it showed.** A node had 256 places, and 350 silent connections a second. A new sender waited 5 s and more. Before N441's fix, it waited 0.03 s at most.
Senders that post on open connections also give way before silent ones ([N470](N470-silent-connections-evict-streams.md)). No confirmed position is lost.

**Cause.** Connections that are late with their first request are spared until they hold half of the room. So a silent one keeps its place for about 1 s instead of 0.5 s, and half the flood fills the queue of the listener.

**Why it stays.** Until its request comes, a starved sender's connection looks just like a silent one. Closing it sooner is N441, which takes only overload and leaves a sender without an answer.
This bug takes about as many silent connections each second as the node has places. These rules were weighed, and none was built:

- Sparing new connections only while a sender is connected helps only a node that nobody uses.
- Sparing none for a while once a silent one had to be closed also hits a starved sender, whose pool keeps unused connections.

**Test.** The expected failure is `open_n472_a_flood_of_silent_connections_turns_over_within_the_patience`, in `api/src/budget/places.rs`.
