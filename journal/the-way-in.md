# The way in: from a body's bytes to the log

## The problem

At 8M vehicles, 0.6.1 spent 843 of its 2,920 ns a point on HTTP, parsing, dealing, peers' TLS, calls, Raft and the log's writes. The aims were about half of that,
0.6 of 0.6.1's whole cost for JSON, UUIDs, speeds and dirty feeds, and 40 µs for a single posted position.

**Parsing takes about half or less. The rest hardly moved, so together these steps save only about 80 ns of 990 at 4M. The aim for single positions is missed by far.**

Every figure here is from a busy virtual Zen 5, with a load average of 40 to 130 on 32 cores. Equal runs differed by up to a third.

## The roofline

| ns a point, all copies | floor, estimated | why |
|---|---|---|
| parse | 12 to 25 | about 130 instructions a row, at 2 to 4 a cycle |
| TLS and sockets | 70 to 100 | 54 bytes from the client, 22 to a leader and 22 to followers, each through AES, the kernel and two copies |
| the log | 30 to 50 | 15 bytes on three copies, and an fsync a wave on each |
| wake-ups | 30 at 8M | 14 a wave and node, at 40 µs |

## Parsing

`examples/bodies_bench.rs` reads 100 bodies of 5,000 rows. These are ns a row, on three seeds that were not tuned to, old and new side by side.

| feed | before | after | with winners first: before | after |
|---|---|---|---|---|
| CSV | 70; 64; 87 | 29; 29; 30 | 89; 75; 79 | 69; 36; 38 |
| UUIDs | 80; 78; 101 | 33; 31; 50 | 108; 92; 114 | 49; 38; 56 |
| ISO times | 185; 144; 185 | 65; 32; 43 | 160; 171; 159 | 81; 40; 59 |
| doubles with all their digits | 73; 100; 100 | 61; 36; 53 | 82; 86; 107 | 43; 45; 63 |
| every field in quotes | 234; 331; 223 | 30; 36; 42 | 225; 350; 257 | 38; 37; 53 |
| bad rows, repeats and rivals | 78; 85; 69 | 60; 44; 55 | 126; 160; 130 | 109; 45; 67 |
| speed and heading | 92; 113; 94 | 44; 45; 61 | 116; 127; 106 | 52; 69; 72 |
| speed in km/h | 367; 395; 256 | 34; 35; 40 | 376; 407; 262 | 44; 43; 60 |
| JSON Lines | 127; 100; 137 | 37; 36; 51 | 113; 112; 160 | 41; 42; 62 |
| JSON array | 104; 102; 134 | 35; 37; 42 | 114; 116; 181 | 47; 41; 52 |
| JSON with ISO times | 192; 194; 271 | 52; 49; 52 | 205; 266; 263 | 54; 54; 66 |
| JSON whose keys come and go | 173; 162; 175 | 106; 126; 111 | 177; 237; 241 | 122; 114; 124 |

We built three readers. Each finds the starts of 64 rows first, and then takes one column for all of them. These were timed in a busier hour, when the old one took 85 to 98 ns for CSV.

| design | CSV | JSON Lines | result |
|---|---|---|---|
| [Each number by its own bit masks, in one loop](experiments/parse-in-one-loop.patch) | 76 | 92 | **Failed.** About 500 instructions a row, with a chain of 90 cycles for each number. |
| [The same, with the digits joined four rows at a time](experiments/parse-by-column.patch) | 84 | 78 | **Failed.** A number still took 11 ns to find. |
| Shapes | 57 | 53 | Kept. |
| and signs, minutes and rounding in the vector too, and no call in the loops | 38 | 46 | Kept. |

The two patches hold only the folder `text/plain`, to be read.

A *template* is learnt from a row that the general reader has taken: the literals between its values. So quotes, spaces, nested objects and any order of keys need no code of their own, and one fast path replaced two.
Up to four numbers in a row make a *stretch*. Its *shape* gives each byte a range, so one subtraction and one comparison check the literals, the digits, JSON's ban on a leading zero, and that minutes are under 60.
A time's date, hour and zone are literals of its shape, and the general reader is asked what they mean. Shapes last for one body, and no state is shared between requests.

**Wrong guesses.**

- We expected independent rows to hide all latency. The processor overlapped only about two turns of a loop of 75 instructions. What paid was fewer and shorter loops, and so the prototype was right to use shapes.
- `Option::or_else` with a cold closure was not inlined into the vector function. It cost a call and a `vzeroupper` for each row, and we saw that only in the disassembly.

**What it costs.** The first row of a body and its last one or two take the general reader, as does all of a body under 512 bytes. A file in which each row has another hour makes a shape for each. A time that no shape takes, such as one without seconds, goes to the general reader.
Neither was timed.

`text/tests.rs` holds the fast path to the general readers on 4,000 random dirty feeds, at each level of vector instructions. The old and the new build gave the same output on 121 respellings of three files.

## The other steps

Three nodes and the generator shared three cores, at 4M vehicles with TLS and fsync, for 20 s after 20 s. The builds differed in these steps and little else. Each pair is two alternating runs of `perf record -e cpu-clock`.

| ns a point | before | after | the change |
|---|---|---|---|
| parsing | 78; 88 | 45; 47 | above |
| looking for rivals | 12; 13 | 11; 10 | A Bloom filter picks the rows to compare. It pays where a body has a rival: about 65 ns became 12. |
| dealing, at the gateway | 22; 28 | 19; 18 | A batch with a repeat was copied whole, in search of late rows. Two searches of every batch for alarms, of 5 ns together, went after these runs. |
| checking again, at the leader | 14; 19 | 5; 5 | A batch's summary travels with it. |
| Raft's `term_at`, `publish` and `flush` | 16 | 8 | A turn visits only the logs that have news. One run each. |
| the pool's search of its gaps | about 10 | under 4 | It keeps a few blocks of each size that TLS uses. One run each. |
| AES between nodes | 17; 19 | 16; 19 | AES-128 in place of AES-256. **Within the noise.** `ring` already uses VAES, so no other provider was tried. |
| the log's buffer, reserved at once | | | Not seen apart from the noise. |
| **HTTP's threads** | **263; 300** | **227; 237** | |
| **the node's and the disk's threads** | **674; 737** | **666; 690** | About 100 of that is packing and judging. |
| the whole cluster | 2,394; 2,461 | 2,396; 2,402 | The rest of the node varies by more than these steps save. |

**Fixed rows of 32 bytes were not built.** A row with a VIN takes 33 bytes today, and a UUID would always be on the side list. Nor is dealing part of the parser's pass: tenants' prefixes, the rate of alarms and the screen for fixes that are ahead come between the two.
Joining them would save one walk over the rows, which we put at 8 ns.

## Each way in

`scripts/bench-interfaces.py in --vehicles 300000`, on three cores with the clients. Seconds of the nodes' CPU, one run each. The first column is from a busier hour.

| job | 0.6.1 | before | after |
|---|---|---|---|
| 1.12M rows of CSV | 2.02 | 1.69 | 1.64 |
| UUIDs | 2.18 | 1.89 | 2.08 |
| speed and heading | 1.91 | 2.07 | 3.95; then 1.50 to 1.98 in six more runs |
| dirty | 2.15 | 2.25 | 1.67 |
| JSON | 2.14 | 1.90 | 1.87 |
| JSON with ISO times | 2.48 | 2.17 | 1.93 |
| 60,000 OsmAnd requests | 7.74 | 5.42 | 6.59 |
| 60,000 from Traccar | 8.82 | 6.73 | 6.81 |
| 60,000 of one JSON object | 9.39 | 6.91 | 5.81 |

These jobs mostly time a new cluster's first sight of its fleet, so they show little of a parser. No input now costs the way in over about 40 ns more than plain CSV, but for JSON whose keys come and go. Whether each reaches 0.6 depends on the other stages.
The run of 3.95 took 12 s in place of 1.5. We do not know why: the script repeats a body that gets `retry`, and kept no reasons.

**A single position still costs about 100 µs.** A profile of 140 µs had 22 in the kernel for HTTP, 54 on the node's threads, 12 in allocation, 8 in axum's layers, and 15 in reading a JSON object. Names are now looked up in a table, which was 6 of those 15.
The node's share is the fixed cost of 50 waves a second. Waves of 60 ms would cut it, but would also cap 900 connections that await their answers at 15,000 requests a second, so we left it.

## What is left above the floor

| where, at 4M | about, ns | next step |
|---|---|---|
| passing two thirds of all rows on to their leaders | 90, estimated from a profile | [Senders now deal to leaders.](senders-deal.md) |
| the kernel, for peers' sockets and wake-ups | 135 | Half of those bytes are detection's. The engine's `yield_now` makes one more `epoll_wait` a turn. |
| the log's writes and fsyncs, in a young cluster | 90 | Allocate segments beforehand. |
| Tokio, calls and Raft, spread thinly | 200 | [A wave now takes fewer messages.](one-wave.md) |
| copies between the gateway's parts and the entry | 25 | Let a `Part` hold `Bytes`, and let `pack` write behind the command. |
| copies in `rustls`, and a WebSocket's fragments | 35 | Read a frame straight into its body. |
| a single position | 60 µs | Answer the three paths for positions before axum, box the rare branches of `save`, and keep the last keys' mapping between requests. |
