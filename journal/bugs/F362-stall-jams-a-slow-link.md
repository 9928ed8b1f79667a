# F362: over HTTPS, one stall jams a slow link that carries many small requests

State: partly fixed

**Found by** an independent tester (a model), who read the fixes to the sender: the script `F362-stall-jams-a-lone-url.py`.

**How it showed.** `sim` made 50 small requests a second, or 19 kB/s, over a link of 38 kB/s. The node was paused once, for 2.5 s. From then on fixes waited 19 to 28 s, thousands of connections were opened, and some fixes ended as `late`.

**Cause.** The link's allowance counts fixes, so hundreds of small requests have room at once. Each needs a new connection. The handshakes share the link and miss their 2 s, and are then begun again at once.
The repeats of [F293](F293-sender-behind-a-balancer.md) multiplied them.

**Fix.** Those repeats are undone ([F360](F360-repeats-choke-a-slow-link.md)).

**What is left.** A link that is about two thirds full or more still jams. There was no time to try a fix. The likely ones charge each request for its handshake, or narrow the window when a connection times out.
`tests/known-bugs/client/F362-stall-jams-a-slow-link.py` shows it.
