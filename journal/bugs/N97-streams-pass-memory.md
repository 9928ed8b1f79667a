# N97: streams that have begun a large frame take a node past its memory

State: fixed

**Found by** an independent tester (a model), with the script `load/streams-pass-memory.py`.

**How it showed.** 800 streams that had sent 16 MB in all took a node of 512 MiB to 1,750 MiB, and another token was refused throughout. So did 400 streams that put a pong after each fragment.

**Cause.** A socket pays for the bytes that it has read, but the WebSocket library reserves a frame's announced length at its header. And every message, a pong too, reset the count of bytes
that the socket had read.

**Fix.** `api/src/budget/fragments.rs` cuts frames into fragments of 16 KiB before the library sees them, so a message grows with what has come. A ping or pong takes only its own bytes off the count.
The library also queues a pong for each ping, without a bound. So a ping waits for the writer as a frame of positions does, and a sender that reads nothing is not read.

**Tests.** In `api/tests/http/stream.rs`: `a_large_frame_is_taken_in_as_it_comes` and `pongs_between_fragments_do_not_hide_them_from_the_budget`. Both were seen to fail without the fix.
In the tester's script the node peaks at 156 MiB, or 167 MiB with the pongs, and the other token waits for 1 s at most.
The bound on pongs comes from reading the library, and has no test but that a ping is still answered.

**Cost.** A frame of over 16 KiB is copied once more.

**What was ruled out.** Charging the announced length. About twenty slow senders would then hold the whole budget for connections of such a node, with a few bytes each.
