# Scaling on fast and slow machines

**Problem.** [0.2.0](scaling-again.md) held half of linear on 30 machines, and missed a second at 20M. After the
[dataflow](dataflow.md) and [overload](overload.md) work we measured again, on two days. The machines had the same name and
size on both, and the results differed by more than all our changes. [Performance](../docs/performance.md) has the figures.

## The machines decide

| 20M on 30 machines | cores used | wait, median | ack p50 |
|---|---|---|---|
| the slow set, `6daeb00`, default settings | 17.8 | 0.74 s | 91 ms |
| the fast set, `c5a933f` | 7.8 | 0.25 s | 24 ms |
| the fast set, half an hour later, with five faults | 10.9 | 0.35 s | 25 ms |

Only tests and documents changed between those commits. The fast set had `--duration-ms 60000`, which makes more events and not fewer. We infer that the hosts were
busier on the first day. So a figure means little beside one from other machines, and every comparison of builds that we trust ran
side by side or in turn on the same ones. The loads of 8M on 3, 16M on 6 and 32M on 12 ran at the same time, and 80M on 30 right after.

## What limits each size

| load | limit |
|---|---|
| 11M on 3 | Memory: 5,851 MiB of a limit of 6,550, with half of the CPU idle. We did not try more. |
| 20M on 6, on another set | Not held by the [earlier rule](scaling-again.md#the-load-that-holds), if barely: all of the rate was saved and alerts took 3.5 to 6.3 s, but 6% of fixes were retried and 15 in a million were late. The slices were over 3 s overdue, which shuts the gates. We took no profile. |
| 80M on 30 | Probably a seed's memory: one held 5,964 MiB, where another node held 4,287. In the warm-up, 1.3% of all fixes were retried; none was later. |
| 32M on 12, and 64M on 30, on the slow set | CPU. They saved 3.6M of 4M points/s, and about 7M of 8M. |

So "linear" depends on its base. Against the 8M that three machines are meant to hold, 30 held 100%. Against the 11M that three can hold, it is 73%,
and we did not try more on 30.

## Faults that missed

In the first run at 20M we struck 0.2 to 0.3 s after a close, as had suited the slow set. The alerts were out by then, and the run showed no cost
at all. The second struck at 0.08 to 0.17 s.

## Checking 20M

`verify` was killed for memory on 32 GiB three times in two tries. It clustered a slice on each of eight cores, at about 4 GB each, and a vehicle's fixes
were 32 bytes each in a list that doubled. Three slices at once was still too many. It now clusters at most 40M vehicles at once, keeps 24 bytes a fix, and grows a list by an eighth.
At 2M on two threads, the reference's peak fell from 3,862 to 3,324 MiB, with the same output, in 111 s against 109.

The most that we then saw resident at 20M was 21 GiB. Three machines each took 13 minutes for three or four slices, since each window needs five
more slices of warm-up, and a slice is clustered on one thread.
