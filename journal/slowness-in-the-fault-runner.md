# Slowness in the fault runner

## The problem

Every fault of the runner was total: a node was dead, cut off or stuck for seconds. An outside check then delayed all that
one node sent by 250 ms, and alerts took 22 s. At 100 ms and at 1,000 ms they took under 1.3 s. So the worst slowness lies
between two timeouts, and only a sweep finds it.

## Options

| option | verdict |
|---|---|
| `tc netem` in network namespaces | Not tried. It is real TCP, but the runner needs no root and should not start to. Runs on separate machines use it. |
| Delay in the proxies that already make partitions | Chosen. Loss must be modelled: each lost read costs 200 ms, doubled for each further loss, as when no later packet reveals it. Clients' traffic is not slowed. |
| A control group, or busy loops, to starve a node | Not tried. The first needs root, and the second depends on the machine. |
| Stopping and continuing the process | Chosen. A container's CPU limit does the same. |

A step lasts 12 s, so that a cluster cannot keep the 10 s promise by waiting for its end. These scenarios fail when they are
slow even without `--timed`, since slowness can break nothing else.

## What 0.3.0 did

These ran on a busy shared machine, with 2,000 vehicles. Each row is the worst of its steps and nodes.

| one node has | slowest alert | longest stall | timely fixes that ended `late` |
|---|---|---|---|
| a delay of 50; 100; 150 ms | 0.6; 4.5; 7.7 s | 0.4; 1.1; 2.2 s | 0 |
| a delay of 220 to 270 ms | **12.5 s** | **13.6 s** | **9,009** |
| a delay of 350 to 1,200 ms | 0.9 s | 1.8 s | 0 |
| jitter of up to 300 ms | **13.1 s** | **12.9 s** | **1,232** |
| a loss of 1% to 20% | 3.6 s | 1.9 s | 0 |
| a cap of 1,000 kbit/s | 3.1 s | **3.2 s** | 0 |
| fsyncs of 70 to 1,800 ms | 2.2 s | 0.7 s | 0 |
| 20 ms of CPU after each 230 ms | **12.4 s** | **16.6 s** | **21,184** |
| a delay of 250 ms in spells | 3.7 s | **4.5 s** | 0 |
| three sites, 100 ms apart, one of which is lost | 1.6 s | 2.0 s | 0 |

Two of those runs also stalled outside their steps, while a simulation took the machine's cores: the long delays after their last step,
and the fsyncs between two. A step's figures now run until the cluster is whole again.

## Wrong guesses

- **Three sites on the fast clock.** With a slice every second, 0.3.0 fell ever further behind, to 48 s. But a slice took only
  about 1.1 s there, and by default it has ten. Those two scenarios now run on a real clock. The sweeps keep the fast one, which
  is harsher than the promise: a slice that takes over a second delays the next.
- **All scenarios in one process.** With 32 cores' worth at once, they used up its 20,000 open files. Each now has a process.
