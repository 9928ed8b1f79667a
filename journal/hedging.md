# Hedging a slice

## The problem

A machine that paused in mid-slice cost three things in a row: the work lost (up to 0.35 s), 300 ms of
silence, and a second attempt on four cores (about 0.35 s). Aimed pauses took 0.84 to 1.0 s. The
survivors were idle all through the silence, and if the silent node was the coordinator, nobody could
start again until an election had ended.

## Options

| option | verdict |
|---|---|
| a shorter silence | Not tried. Saturated nodes already cause elections at 300 ms, and a false verdict is dear. |
| survivors work out the silent source's segments meanwhile | It was in the product, and had never shown a gain. Removed. |
| redo only the lost node's steps | Not built. A third of the cells take as long as all of them, one to a core, so by estimate it saves a third of the second attempt. Each stage would need its own repair. |
| cluster before the close, and patch after | Not built. It shortens the work lost, but not the silence or the second attempt. |
| **start the second attempt on suspicion** | Built. Stages are pure, so a needless attempt costs only CPU. |

## The design

The transport already pinged a quiet peer, so it now tells how long a silence has lasted. At 75 ms a
hedge starts. It has a desk of its own on every node, so the first attempt is still whole if the node
comes back. Then the hedge is dropped.

**The hedger need not win the election.** The first plan was to let the likely heir act as coordinator
early. But the other voter wins whenever its lease runs out first, and the measure is the worst case. So a
hedge only detects, and waits to be found: the survey that precedes every attempt reports it, and whoever
coordinates adopts its result. The same path serves a coordinator whose worker is silent.

**Understudies.** Each shard's second follower now works out segments and trips before the close too.
In a profile of three local nodes at the full load, that was about 270 of 10,800 ms of CPU a slice: 2.5%.
We did not measure a hedge without it. By that profile it saves about 20 ms on four such cores, and the
small machines are two or three times slower.

**Only up to 16 nodes.** The chance that some node is quiet for 75 ms grows with their number, and a hedge
makes work for all. The limit is a guess.

## What it gives

Two runs of `bench --preset peak` on three small machines, with waits taken at the client. Neither was
compared with the reference, and their planted convoys all came out right.

| run | slices | median | slices struck by a pause or a kill |
|---|---|---|---|
| a build that also switched two [layout options](uneven-machines.md) by slice | 50 | 0.17 s | 0.39, 0.40, 0.42, 0.42, 0.50, 0.52, 0.52 s |
| a build of the main line, half an hour newer | 34 | 0.23 s | 0.42, 0.46, 0.50, 0.52, 0.52, 0.62 and 1.75 s |

The 1.75 s had two machines out at once: the coordinator paused 4 s after another node had restarted, and
that node was needed for every majority while it was still loading. In the first run's 13 minutes of load there were
seven hedges, each for a real fault.

We have no run of the old build on those machines. They were faster than those that gave 0.84 to 1.0 s, where
a healthy slice took 0.36 s, so only part of the difference is the hedge's. The stages show that part: a
hedge began about 90 ms after a pause, where the second attempt used to begin after 320. A pause just before
a close gains less, since the seal waits for an election whatever else is done.

Later both builds ran on one set of machines, one after the other, with `--duration-ms 60000` and a pause or
kill every 30 s, 20 to 220 ms after a close. Neither was compared with the reference. A slip in our script
ended the old build's run four slices early, and those are left out.

| build | slices that were struck |
|---|---|
| before (754bab4) | 0.87, 0.90, 0.90, 0.92, 0.98 s |
| after (d6b1d13) | 0.49, 0.56, 0.57, 0.61, 0.68, 0.69, 0.82 s |

## With two nodes left

The [two slowest slices](fault-testing.md) on separate machines lost their coordinator 15 s after another node had restarted. Both gave up an attempt
for a straggler, and then started again on the same two nodes, since neither can be spared. That wasted 0.4 and 0.9 s. An attempt now waits for a straggler
that another attempt would need too. A simulated story holds up each stage in turn, and fails on all six seeds without the change.
That story then showed that a moment without a majority, just as the alerts were proposed, also cost the attempt. The proposal is now repeated.

We could not make those slices as slow on three pinned local nodes. Before the change, a kill of the coordinator cost 0.52 to 0.68 s when it came 8 or 15 s after another
node's restart, and was hedged. At 4 s it cost 1.1 and 1.2 s with no hedge, and ingest stalled for up to 6.9 s, until the killed node was back: the restarted one had not yet
asked its peers what it might have forgotten. That is two faults at once. So we do not know why those two slices had no hedge, and have not measured the change on separate machines.

## Two attempts at half a second

With groups under way, a healthy slice of the full load took 0.24 to 0.43 s on three small machines. One that lost a machine took 0.6 to 0.9 s: the time until the
fault, 90 ms to notice it, and 0.4 to 0.6 s to do the slice again on four cores that also carry the ingest.

**Replace a leader whose seal is overdue** (kept). A pause just before the close used to hold the seal for the whole silence of 300 ms. Followers now give up on
a quiet leader after 100 ms, but only while a seal is due. With such pauses, the simulation's slowest alert is under 0.5 s. On real machines, a pause 30 ms before the
close cost 0.50 and 0.61 s when it struck a worker, and 0.71 s for the coordinator.

**Publish a hedge as soon as it has finished** (`experiments/adopt-a-finished-hedge.patch`, dropped). In the simulation, whose slices are light, it took 490 ms to 390. At the full load
it gains nothing, since a hedge takes longer than the verdict that it would have saved. It also turns every silence of 120 ms into a second attempt.

What is left is the repeat itself. One of them, in ms: survey 19, scatter 195, cluster 122, label 38, nominate 88, reduce to publish 50. A hedge draws new cells, so it
sends and clusters everything again. It could keep the cells, and redo only those of the lost node: by estimate 150 ms less. For that, labels must go back by vehicle key and not by position,
because the lost source took its order with it. We have not built that.

## Wrong guesses

- **That a new coordinator would find the hedge at once.** In simulation it took 200 ms longer, because
  its survey asked the dead node too. The same run showed a lead handed *to* the dead node, whose last
  pulse was under 500 ms old. Both now skip a silent node.
- **That a stage with most of its nodes busy is merely slow.** One seed in a sweep of the simulation cut one
  link just as leads moved. A source on each side then waited for a seal that it could not hear, and the stage
  ran out its full 4.8 s. A source now fails after 600 ms without a leader, and that slice takes 1.0 s.
- **That the wait ends at the commit.** The client races three nodes for a page, but then read the winner's
  body with only the request's time limit. We found that by reading, not in a run. It now races again after
  a stall of 300 ms.
