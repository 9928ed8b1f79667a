# K26: 990 nodes on thirty machines cannot carry the full load

State: partly fixed

**Found by** the developers (models), while [measuring 0.4.0](../capacity-0.4.0.md#a-thousand-nodes-on-thirty-machines).

**How it showed.** At 2 million vehicles, alerts took 39 to 74 s, and 1.2% of timely fixes ended as `late`. Besides, no checked fault run had had over 21 nodes.

**Cause.** Each node has a fixed cost. With no load at all, the 33 nodes of one machine used 60% of it. That cost would have to fall to a tenth.

**Fix.** [Idle nodes rest](../idle-nodes.md), and [the fan-out is bounded](../fan-out.md#1000-loaded-nodes). On one machine, 1,000 nodes now carry that load on 8 to 10 cores.

**A second cause.** In [two runs on thirty 2-core machines](../fan-out.md#thirty-small-machines), alerts came within 2 s, also when a machine's nodes were killed, and `verify` passed.
But changes of coordinator delayed alerts by up to 10.03 and 21.5 s, and 6 and 3,591 timely fixes ended as `late`.
[Such a change now costs far less](../changing-the-coordinator.md). In one run on thirty machines, the slowest alert took 1.66 s, and no fix was late.

**What remains.** With 1,000 nodes on one machine and 8M vehicles, **an alert took 4.0 s** in the slice that closed as a paused coordinator woke. The goal is 2 s, and the cause is not known.
With the coordinator cut off, the slowest took 1.8 s, but no groups were being reported yet. No fix was late in either. Those are [one run each](../release-0.7.0.md#the-second-attempt), with `--any-node`, and without `verify`.
[Three runs on busy cores](N978-sender-hangs-with-a-thousand-nodes.md#on-real-nodes) all missed the goal, and two had no coordinator before any fault. The run on thirty machines has not been repeated, nor made with a pause or a cut.

These runs are still to be made with the sender's fix, as root on a quiet machine of 32 cores. Keep the logs:

    scripts/bench-large.py target/release/convoy --vehicles 8000000 --batch 1000 --coordinator pause --verify --keep pause
    scripts/bench-large.py target/release/convoy --vehicles 8000000 --batch 1000 --coordinator cut --verify --keep cut

Before that, the script was tried small, with 100,000 vehicles on three cores that compilers also used, one run each. No timely fix was late in any.

| fault | nodes | slowest alert before any fault; after | `verify` |
|---|---|---|---|
| cut, at `3bd1bf76` | 60 | 4.3; 3.6 s | passed, with no events yet |
| cut | 36 | 0.8; 1.6 s | passed, with no events yet |
| pause | 36 | 0.8; 1.1 s | not run |
| pause | 36 | 0.2 s; **none arrived** | passed |

In the last, the cluster published every slice, but the benchmark read none after the machine's death. Its three readers were all on the first machine, which we infer was the one killed. They are now on three.

**No expected failure** has been written, since the cause is not known. The doubt is about real processors and handshakes at 990 nodes, and the simulation has neither.
It does now cut off the coordinator of 72 nodes, in `node/tests/simulation/succession.rs`. One other takes over and stays, and the slowest alert takes 0.3 s.
