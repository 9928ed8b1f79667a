# Requests that waited for a parser

[One admission window and one batch interval](admission.md) have since replaced the queues and beats below.

## The problem

The `overload` scenario broke `Answered` twice: 308 requests, and then 69, had no answer within the client's 40 s. Both times, the last of them
had gone to a node on the core that six share. That node's log was silent. We had put the first failure down to another test on the same
cores. That was true enough, but no excuse: a starved node must refuse, and this one did not.

308 bodies of 4,000 rows are about 48 MiB, which is the budget for unparsed bodies. So we logged how long each stage of a request took, and started
three busy loops on that core once the scenario had measured the capacity. It failed at the first try.

| the longest, on the six crowded nodes | before | after |
|---|---|---|
| reading the body | 4 to 18 s | at most 3.0 s |
| waiting for the parser, and parsing | 12 to 25 s | 2.1 to 3.2 s |
| the gate and the shards | 4.9 to 8.9 s | 3.5 to 4.5 s |
| listing the refusals, behind the parser's line | 9 to 17 s | at most 2.8 s |

That is one run each. HTTP's threads give way to the node's, so they had a small part of that core. The [gate](overload.md) bounds a wait
in time, but it comes after the parser. While the parser held requests back, the gate saw no overload and refused nothing.
The parser's line was bounded only in bytes, and 48 MiB is half a second on a free core but most of a minute on that one.

## Options

| option | verdict |
|---|---|
| a smaller budget of bytes | It must hold one body of 16 MiB, packed and unpacked. Any number of bytes is too many on a slow enough core. |
| give HTTP the node's priority | Not tried. A flood would then delay heartbeats, which is why it was lowered. |
| parser threads that take the next job themselves, with no turn on the runtime in between | Not built. It might parse more on a starved core, but bounds nothing. |
| **bound the wait** | Built. While a body has waited 0.5 s, new ones are refused unread, and none waits for over 2 s. The handover goes through the runtime, so this also notices when that is starved. |

We then ran `convoy-faults run overload` unchanged, with the three busy loops, on each build in turn. Other work ran on the other cores.

| seed | build | verdict | rows saved | unanswered | slowest alert | recovery |
|---|---|---|---|---|---|---|
| 3 | before | passed | 39.5M | 0 | 3.9 s | 26.2 s |
| 3 | after | passed | 29.1M | 0 | 3.5 s | 4.9 s |
| 4 | before | `SLOW` | 35.9M | 0 | 3.5 s | 34.5 s |
| 4 | after | passed | 19.4M | 0 | 3.8 s | 4.2 s |
| 5 | before | **`FAILED`** | 15.4M | 4.1M | 3.4 s | 32.7 s |
| 5 | after | passed | 39.7M | 0 | **9.4 s** | 22.8 s |

The rows saved vary too much to compare, though two of the three pairs saved fewer after. The three slow recoveries that had no unanswered request
were the runs in which a node went past its memory limit of 512 MiB.

## A flood and a modest sender

A refusal fell on whoever came next. So a sender that ignored refusals took nearly every place, and a patient one could wait as long as the flood lasted.
[Two earlier tries](overload.md#shares-are-not-even) had worked on the senders' windows, which such a sender does not have.

We had planned a queue for each token, served in turn. It is enough to keep one queue and choose whom to refuse: a full queue refuses a token only if that
already has its share of it. The others go in over the limit, and the flood stays out until the queue is short again.

[The experiment](experiments/two-senders.py) has three nodes on one core. One token floods them over 600 connections. Another sends 5,000 fixes a second, and tries each request once.

| build | the modest sender's requests that were saved |
|---|---|
| before | 24, 64, 61 and 51% |
| shares at the gate | 40%; the rest were refused at the parser |
| and at the parser | 56 and 65%; the rest were refused by the limit on held fixes |
| **and in that limit** | **95, 99.7 and 94%** |

Each queue that we mended only moved the refusals to the next, so the three now use one type.

Shares are rough. In the gate's unit test, a sender that wants more than its third gets a quarter, and 1% of fixes wait out their 2 s and are refused after they were read.
We first blamed gates of uneven width, but a warm-up changed nothing. We now infer that the flood fills the line whenever the gate's estimate of its pace peaks.

Senders under one token still compete as before, and so do all senders on a node with no tokens. The limits on memory and bytes know no shares.

## An export that nobody read

The independent check found a relative of this. Two exports whose clients had stopped reading hung every other export, `/v1/groups` and replays on that node.
An export decodes its next file while it sends one. That step was a future inside the response's stream, so it stood still when the client did, and could be handed
a reader thread that it then never used. Each step is now a task. The alert feed's compressor had been written that way from the start.

Our first test of it passed on the old code too, because its fixes were in no file yet. The one that we kept has several files a shard, and fails there.
