# N441: in overload, a sender's answer is cut short

State: fixed

**Found by** CI, with the scenario `burst`.

**How it showed.** `Answered` broke: the status line came, and the body ended early. No position was lost. It showed once on an idle machine, and in 3 of 6 runs on a busy machine.

**Cause.** An answer that refuses most of 4,000 rows has about 400 KB, and a socket keeps only 128 KiB unsent. A node that was short of room closed the connection if the rest had waited for 1 s.
A late reader is enough for that, and so is a pause of the node itself. In the nodes' debug logs, 7, 10 and 31 clients dropped for `bytes of positions` matched 7, 10 and 31 unanswered requests.

`burst` can also fill a node's connections, which had two more ways to leave a sender without an answer.
An upload that had stalled was closed without a word. And a connection whose first request was 0.5 s late got its 429 in advance, which `hyper`'s client takes for a failure unless it has used the connection before.

**Fix.** A stuck client gives way as soon as before, but a sender of positions is answered first (`give_statuses` in `api/src/serve.rs`).

- The rest of its answer goes to the kernel, which sends it after the close. The node's memory is free at once.
- A stalled upload gets a 429.
- A new connection has 10 s for its first request, unless such late ones hold over half of what readers leave.

The fix caused [N470](N470-silent-connections-evict-streams.md) and [N471](N471-unread-answers-pile-up-in-the-kernel.md), whose fixes narrow it.

**Tests.** In `api/tests/http/budget.rs`: `a_sender_that_reads_late_gives_way_and_still_gets_its_whole_answer` and `an_upload_that_gives_way_is_told_to_retry`.
In `api/src/budget/places.rs`: `a_new_connection_has_longer_for_its_request_while_senders_hold_as_much`. All three were seen to fail without the fix.

On a real node of 512 MiB with TLS, 300 senders each posted 4,000 bad rows and read 10 s later. Before, 192 answers were cut, in both runs. Now none is, though as many senders are dropped.
`burst` then ran 9 times on a busy machine, beside busy loops or with its runner or nodes stopped in turns. Nodes dropped 228 clients, and cut no answer.
One of those runs failed all the same: the runner, stopped for 78% of the time, fell 27 s behind, and a request met its timeout of 40 s.

**Cost.** For each dropped sender, the kernel keeps up to 4 MiB for up to 60 s without progress, outside the budget. Before, it kept about 128 KiB, for minutes.

**What is left.** These still end without a whole answer, and the sender must send again.

- An answer that is larger than the kernel takes, whose sender stalls while room is short. On loopback that is megabytes. Over a network it may be as little as twice `net.core.wmem_max`.
  The expected failure is `open_n441_a_sender_that_gives_way_gets_an_answer_larger_than_the_kernel_takes`, in `api/tests/http/budget.rs`.
- An answer of over 1 MiB, once the node has left too many such to the kernel (N471).
- A stalled uploader that writes on without reading may meet a reset before it reads its 429. An independent tester (a model) showed this with Python's `http.client`.
- A sender that writes another request after the close gets a reset, which discards the answer in the kernel. That is from reading the code.
- A new connection while silent ones hold over half of the room. With nodes held to 1,200 open files, a quarter of their usual connections, `burst` met this in 1 of 3 runs (80,033 rows; 1,144,165 in a run before the fix).

**What was ruled out.** More patience for senders: those who never read would keep others out for as long, and a slower runner would still be cut.
