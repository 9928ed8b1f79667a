# A busy peer is found and lost again, for as long as the load lasts

State: fixed

**Found by** a tester's script (a model's), `record/cut-between-two-machines.py`, on a very busy machine: all ingest stalled for 78 s, once in five runs.

**How it was repeated.** Two such clusters, with their 18 proxies, shared two cores. The logs then showed a healthy peer going "up" and, 350 ms later, "down", once a second.

**Cause.** After a silence, a probe looked for the peer and allowed its handshake 1.2 s. It then threw that connection away. The next call made another,
whose handshake had only the 300 ms of a silence. So a peer whose handshakes took between the two was never reached, though it would have answered pings promptly.
Each round cost it two more handshakes, which kept it that slow. The cut only supplied the first load: the probes of 32 dead links. Release 0.5.0 has the same code.

**Fix.** `net/src/peer.rs`. The probe's connection becomes the quick lane. While another lane waits for its handshake, the open ones are pinged, and their answers show that the peer lives.

| two clusters on two busy cores | longest stall of ingest in each run, s | runs with an alert after 10 s |
|---|---|---|
| before | 32, 24, 19, 8.0, 4.3, 2.5 | 3 of 6: 44, 45 and 14 s |
| after | 6.2, 4.4, 3.9, 3.4, 3.1, 2.2, 2.2, 1.7, 1.4, 1.3 | 2 of 10: 13 and 15 s |

The two longest stalls ended only with the cut. The late alerts that remain were on cores that were full, and we did not take them apart. The one cluster that had two cores to itself stalled for 1.2 s at most, in three runs without the fix.

**Test.** `a_peer_whose_handshakes_outlast_the_silence_is_reached_on_every_lane`, in `net/tests/network.rs`.

**Wrong guess.** We first suspected a pair that had been recorded across the cut. But its leader goes on feeding the third copy, which can then be elected by both.

**What is left.** The first run's logs were not kept, so it is an inference that this was its cause. A handshake of over four silences still never ends.
