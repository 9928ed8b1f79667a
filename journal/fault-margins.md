# How near the fault scenarios come to their limits

A scenario that passes at 95% of a limit fails some later run. So each report gives its worst value beside each limit, and a run ends with the five nearest.

These runs had eight cores of a busy virtual machine, which at times lost 15% of them to its host. Up to six scenarios ran at once, some beside a build.
The runner and dispatch were built at `opt-level` 1. The code had both [fixes for slow machines](bugs/slow-scenarios-failed-in-ci.md), and was no newer than `bc66f848`.

| scenario | nearest limit | each run |
|---|---|---|
| `swamped` | memory, 768 MiB | 674 |
| `overload` | memory, 768 MiB | 662 |
| `slow-jitter` | stall, 3 s | 1.5, 1.6, **2.5**, and six of at most 2.0 |
| `burst` | memory, 768 MiB | 537 |
| `one-stays-off-30` | resuming with five copies, 10 s | 3.3, 5.9, 5.4 |
| `slow-bandwidth` | stall, 3 s | 1.5, 1.6, 1.8 |
| `slow-delay-220-to-270ms` | stall, 3 s | 1.7 |
| `slow-loss` | stall, 3 s | 1.4 |
| `slow-delay-350-to-1200ms` | stall, 3 s | 1.3, 1.3, 1.1 |
| `five-copies-30` | stall, 3 s | 1.3 |
| `slow-network-in-spells`; `slow-cpu` | stall, 3 s | 1.0; 0.8 |
| the four of nine nodes in zones | any | at most 31%, in one run each |
| the 38 of a few nodes and total faults | any of time | at most 31%, in two runs each |

These ran without the second fix, or without either:

| scenario | nearest limit | each run |
|---|---|---|
| `zone-lost-30` | alerts, 2 s | 1.0, 1.3 |
| `three-sites-far`; `three-sites-near` | stall, 3 s | 1.7; 1.4 |
| `slow-delay-50-to-150ms` | alerts, 10 s | 4.4 |
| the other nine | any of time | at most 33% |

## What is still near

- **Memory in a flood.** `swamped` also reached 672 and 648 MiB on `2b0f53e`. A later build, with memory reserved for each token and the larger pool, reached 500, and `burst` 494, in one run each.
  That `swamped` had an alert after 13.3 s, beside three other runners and a build. It fails for that only with `--timed`.
- **Thirty nodes that are short of CPU.** They and their proxies take over three cores before any fault. Twice, beside a build, `five-copies-30` fell into [the loop of false deaths](bugs/late-peers-are-taken-for-dead.md) for over a minute.
  A trial build with batched searches for leaders resumed `one-stays-off-30` after 11.6, 16.6 and 5.8 s. Only the last was run alternately with the 5.9 and 5.4 above, so that shows neither gain nor loss.
- **`zone-lost-30`.** The new coordinator finds each node of the lost zone silent only once it has asked it something. It found the last ones 720 ms after the cut.

## Next steps

- Repeat the table on 32 idle cores, with release builds and ten seeds.
- Have a new coordinator ask every node at once, so that all silences run together.
- `Leeway` for all of a node's peers at once might end the loop sooner. We did not build it: a few false deaths just before a zone is lost would then add 1.5 s to alerts that have 2.
- A batch of late fixes starts a search for its shard's leader even when that is known, and timely batches wait for that search.
- The first write after a resting leader is paused has not been looked at again.

## Two failures in the first full run of cluster version 5

- **`new-addresses-9` could not pick its third victim.** Status shows the cells of the last slice, and one still named the address that its owner had left a second before. The runner then failed to look it up.
  It now picks only among members' present addresses, and the scenario ends by requiring that every owner has one. No limit, timing, workload or seed has changed.
- **`five-copies-30` fell into [the loop of false deaths](bugs/late-peers-are-taken-for-dead.md)** for about 14 s, when two nodes were paused (K45, which is open). An alert took 13.3 s, against a limit of 2.
  Run beside 0.6.1 at a load of 45, both passed twice: with 567 and 677 ms, against 384 and 701. The new build took 8 and 13% more CPU. So it is not known whether the new version makes that loop likelier.
