# F540: on a busy core, detection uses a small part of the time that it is due

State: fixed

**Found by** the developers (models), in a run of CI at a load of 160 to 260 on 32 cores. [K36](K36-slow-loss-failed-in-ci.md#a-later-run-on-a-busy-machine) has the evidence from its logs.

**How it showed.** 13 fault scenarios fell ever further behind, although a slice of theirs takes only some tens of milliseconds of processor time.

**Cause.** The threads for long work were rayon's, which yield 33 times before they sleep. On a busy core each yield costs a whole round of the scheduler.
So they never got as far as sleeping, and every job waited for a thread at the back of the line. A slice takes many small jobs, one after another.

**Fix.** `node/src/threads.rs`: plain threads that sleep on a condition variable. The node had used nothing else of rayon. Their priorities are as before.

We ran `convoy-faults run slow-jitter` on two cores, once each way, with 14 busy loops on those cores for 70 s. Times are from `/proc/PID/task/TID/schedstat`, summed over the three nodes, for each 10 s of that.

| | rayon | sleeping threads |
|---|---|---|
| the six detection threads ran | 0.09 to 0.14 s | 0.17 to 0.23 s |
| they waited for a core | 60 s: all the time | 4 to 6 s |
| the urgent threads waited | 10 to 25 s | 0.1 to 0.2 s |
| slices overdue after 70 s | 42 | 0 |
| slowest alert | 41.6 s | 1.8 s |

**Test.** `a_thread_without_work_sleeps_and_does_not_yield_to_a_busy_core`, in `node/src/compute.rs`. With rayon's pool, the thread gave up its core 471 times in 20 jobs.

**Cost.** A job that comes just after another now has to wake its thread. [Runs at the full load](../against-the-baseline.md#at-0555802) show no clear cost, but cannot rule out one of several percent.
Where the host was quiet, a healthy core did 5% and 10% fewer points/s than 0.4.0 with this fix (`0555802`, two runs), and 3% fewer before it (`45a2a81`, one run).
With the pauses counted, that is 5% and 11%, against 13%. Healthy alerts came 11 and 30 ms later than 0.4.0's, against 4 ms.
The two commits ran on different machines, and other fixes lie between them. This fix was not timed alone.

**What remains.** The [known fault](../../docs/guarantees.md#known-fault) of shared cores stands where the work does not fit. Whether this was also the cause of F221 is not known.
