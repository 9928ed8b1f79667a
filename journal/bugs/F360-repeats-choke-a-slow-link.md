# F360: repeats to a lone URL choke a slow link

State: fixed

**Found by** an independent tester (a model), who read the fixes to the sender: the script `F360-repeats-choke-a-slow-link.py`. It was never released.

**How it showed.** A pipe gave `send` 600 fixes each 6 s, which filled two thirds of a link of 64 kbit/s. About half were never saved. The bridge fell as far behind.

**Cause.** The fix of [F293](F293-sender-behind-a-balancer.md) repeated a request that had taken 1 s, if the link's allowance had room. But that allowance starts as a guess. Five copies shared the link, and all timed out.

**Fix.** The sender's repeats are undone, and F293 is open again. Readers keep theirs, since their requests are tiny and only one answer is read.

**Test.** `a_slow_link_to_a_lone_url_carries_a_fix_once`, in `client/tests/choosing.rs`.

**Cost.** F293.
