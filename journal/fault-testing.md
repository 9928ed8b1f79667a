# Testing the promises from outside

## The problem

The simulation runs the production logic, but not the shell around it: real sockets, files, signals
and clocks. It was also written with the logic in view, so it shares its assumptions. And
`convoy verify` compares the alerts with the export, so it cannot see a fix that is missing from both.

So the checker was written from the requirements and the manual alone. The nodes' source was first read
after it was finished, to write the mutants and to explain one failure.

## The record

Half an hour of the full load is 450 million fixes, and the checker must fit in 32 GiB.

- **One sum of hashes for each slice** would take no memory. But a request with no answer leaves its
  fixes "perhaps saved", and then no sum is the right one. Those are the cases that matter.
- **Making the traffic again** from its seed would cover the fixes, but not what was said about them.
- **16 bytes a fix** won: hashes of its key and content, and the set of all its answers. Each fix is
  judged by itself, in both directions.

Only the last was built. At 2 million vehicles over TLS, it recorded 18.2 million fixes in 80 s, at most
33 ms behind schedule, and peaked at 0.99 GB with the generator. The whole command took 166 s, of which
about 30 were the wait for the last close. The 30-minute size is an extrapolation.

A request that is hedged is not dropped. Its answer may come long after, from a node that was paused,
and that is where a contradiction would show.

## How each promise is checked

| name | check |
|---|---|
| `Durable` | Every answer is recorded, and every fix is looked up in the export. |
| `LateIsKept` | Every `late` row must say `kept`, and is looked up in the export with `late=true`. |
| `NothingElse` | Every exported row is looked up in the record. |
| `Answered` | Each answer must account for all its rows, and each row must reach a final status. |
| `TrueStatus` | The load includes rows at the edges of a close, and repeated, conflicting, early and broken ones. The checker keeps its own clock. |
| `Retryable` | Any other answer to a well-formed write, or to a reader of the feed, is a fault. |
| `NotEarly` | Each page of the feed is compared with the checker's clock. |
| `Once` | A reader follows each node through all its faults. Another takes each cursor to the next node, and asks in turn for two events and for zstd. At the end, each node's feed is read again from the start, and folded into groups. |
| `Reference` | `convoy reference` runs on the export and the route inputs. Scripted trips, with a seeded history and declared destinations, raise route and pace alerts in a fleet of any size. |
| `Defined` | Scripted convoys disperse, fall silent, or turn while one member's fixes are late. Their expected events are written into the test. They run only with the default settings, as in `full-load`, and a convoy is left out if one of its fixes waited over 8 s. |
| `Kept` | A dispatcher writes ten times a second, through each node in turn. At the end, every node's lists are compared with the answers. |
| `Delivered` | A receiver has a steady endpoint, one that fails every 40th call, another such with 16 messages in flight and early warnings, and one that is dead until the faults end. Each is compared with the feed, and each repeat against the first copy. One small zone is muted now and then; there, only the starts of alerts are required. Once a minute, a scripted group gathers and a watched vehicle falls silent: each must reach every endpoint once, if all its fixes were saved. |
| `Recovers` | Every node must become ready, and serve the whole feed. Three must serve the whole export, or one at the full load. `record` does not count the copies: follow it with `convoy status --wait`. |
| `Memory` | The peak of each process is compared with `memory`, plus 256 MiB of bodies in a burst. The bursts send only CSV bodies of 4,000 rows. `full-load` allows a machine's 8 GiB. `record` compares the nodes' own figures with `--memory-mib-max`, if that is given. |
| `AlertTime` | A reader measures the time from the close until it has the whole slice from some node. |
| `IngestTime` | A client that tries another node after 0.5 s measures each batch's wait for its final statuses. |
| `Timely` | The same client counts the timely fixes that ended as `late`. |

A run also fails, as `Exercised`, unless it met events, webhook messages, writes and every final status.

## How the faults are made

Disk and clock faults come from a preloaded library, which also gives a node a new boot ID after a loss of power. Partitions and slow links come from TCP proxies between the nodes, which
clients do not pass through. The simulated
power loss takes back unsynced file contents, and the files and folders that were made, renamed or removed since their folder's last fsync.

## The faults

One preloaded C library gives wrong clocks, slow and full disks, and power loss. It replaced a plan with
`faketime`, loop mounts and network namespaces, which need root or packages. Two things did not fit:

- The nodes ask for free space by a raw system call, which no library sees. So the nearly full disk is
  a real tmpfs in a user namespace.
- A proxy on a node's advertised address cannot tell who is calling. The library binds each node's
  calls to its own loopback address.

For power loss, the library logs the old bytes before each write, and marks each fsync. After the kill,
the runner takes back what no fsync covered. An fsync is made to take 20 ms, so that there is something
to lose: typically up to two writes a node.

## Can it fail?

| planted bug | caught as |
|---|---|
| acknowledge just before the write and fsync | `Durable`: 60 saved fixes missing after four power losses |
| a halo of 0.5 radii instead of 2 | `Reference`: a group with other members |
| every eighth slice published twice | `Once`, 27 times |
| a restarted node trusts its disk | `Once`: a slice published again with other events. We had expected `Durable`, but the export broke off before it could show that |

## What it found

- **Alerts could stop for good with no fault at all.** A fresh four-node cluster published three slices
  and then none for 95 s. Twice more, a three-node cluster stood for 8 to 10 s; the status kept from one
  showed a single shard eight slices behind in sealing. The cause was found by reading: a replica could
  show a passing "not leading" state that was never announced, so the sealing task slept. It has not
  recurred in over 70 scenario runs since the fix, against 3 in about 45 before.
- **The manual promised `retry` under 1 GiB free**, but on a disk under 5 GiB the limit is a fifth of the
  disk. The first scenario shrank an empty disk to 512 MiB, and saw no refusal. We changed the manual,
  and the scenario now fills a disk to 86%.

## A review of the tests that changed after failing

| change | as strict? | now |
|---|---|---|
| `routes` went from 10 s slices to 60 s | No: 30 slices instead of 180, so fewer faults fell inside one, and the default length was not covered | `routes` has 180 default slices again, on a slower clock and under four times as many faults. The other stays as `routes-long-slices` |
| `disks-nearly-full` fills a 256 MiB disk | For small disks, and the filling is real. But nothing met the 1 GiB limit: the simulation's full disk had 1 MiB free | The simulation's full disk has one byte under 1 GiB free, of 1 TiB |
| the simulation's random faults were rewritten to overlap | Harsher, and no story lost a limit. But a run lasted 40 s for 45, a lost disk had 180 s to heal for 90, and wrong clocks were kept 6 s apart | 45 s again. Runs with one fault at a time have 90 s, and no gap between clocks. Overlapping runs keep both allowances |
| the restart mutant may break `Once` or `Durable` | Either is a wrong answer, and the scenario and checker did not change. The fsync mutant still needs `Durable` | As it was |

## Wrong guesses

- All scenarios first shared one runtime. The 10x burst starved the others' proxies, and two of them
  showed stalls of 16 and 18 s. Each now has its own threads.
- Nodes die with the runner through `PR_SET_PDEATHSIG`, which follows the starting *thread*. An idle
  tokio thread retired, and took a node with it.
- A fast clock looked free. But a slice is a chain of calls and commits in real time, and slices are
  worked one at a time. With a 20 ms fsync, four slices a second never caught up, so the routes scenario
  now has 60 s slices. Even one a second was too many when the 32-core test machine's load average passed
  200: `twelve-nodes` (twice), `medley` and `power-loss-all` failed as `Recovers`, with slices overdue and
  healthy peers taken for silent. Each passed when run again. We left the limits as they were. The same
  catch-up in `hours-down` took 73 s at that load, and 1.4 s at a third of it.
- `burst` measures capacity for 5 s. Once, on the busy machine, it measured a third of the usual figure,
  and its "3x" caused no refusal. So it prints the rates and refusals of each burst.

## The second audit

The promises were listed again from the requirements and the manual, before reading the first list and
without the nodes' source. The record had nothing on webhooks, on dispatchers' writes, or on
`/v1/groups`. It had route events only in two small scenarios, and had never met a fault at the full load.

- **Route events at the full load.** A history for 2 million vehicles is too large to seed, and generated
  trips outlast an 8-minute run. So a few scripted trips run far from the fleet, with 930 seeded ones
  behind them. They gave 23 episodes. This tests the plumbing under load, not a large model.
- **Mutes make a webhook's due depend on time**, which the manual does not fix to the second. The first
  muted zone was 5 degrees wide, which could have excused most of the map from the strict check. It is
  now 3 km of streets and a third of the scripted depots.
- **Each write is sent once, with a mark of its own.** A retry would hide a write that the cluster doubled.

| found | how often | outcome |
|---|---|---|
| An emptied node was ready, and the status showed three current copies, 257 ms after it started and before it voted anywhere. The test then replaced the next disk, as the runbook allows, and the cluster was lost | `three-new-disks`, 1 run in 20 | fixed in `571b080`. The scenario has passed 21 runs of 21 since, which is weak evidence at that rate |
| Racing writes to different zones and mutes got a final 409 | 79 in one `burst`; 5 at the full load | now 503 |
| An action on an incident that the feed had just shown got 404 | up to a third of the actions in short runs | made 503, but still seen in `born-with-wrong-clock`; see below |
| One destination, sent once, was stored twice | 2 of 37 scenarios | fixed |
| 146 rows with no answer, and 30.2 s to recover | once in four runs of `burst`, at a load average over 100 | we blamed the runner's open files, and kept the error; see below |

A first full-load run broke only `Kept`, by those 409s. Its slowest alert took 1.3 s, against 2.6 s in
the second. Both shared the machine with the whole suite, and we did not trace the difference.

Our own mistakes: the checker took a one-part MultiPolygon that came back as a Polygon for a lost write.
And a runner that outlives its shell loses any node that is paused just then, to SIGHUP.

The mutants proved less steady than the first results suggested. The early acknowledgement escaped in
one run of two, presumably since no power loss fell between an answer and its fsync. With a trusted old
disk, nodes now panic before the feed is compared. With the narrow halo, one node panicked in one run of
five, and the script deleted its log; 21 runs of that scenario on the unpatched code showed no panic.

## Looping the suite

One scenario of 37 failed on an idle machine, and the end of the output did not say which. So a failed
run now ends with each failure's report, and with the logs up to its first finding. Then we looped the
suite over other seeds, on a machine whose load average was 20 to 370. Every cause was in the product.

| seen | cause | fix |
|---|---|---|
| `TrueStatus`, in 1 run of about 10 of `routes-long-slices` | a late reading of two peers' clocks | [the time is a range](clocks.md#a-refusal-that-was-never-true) |
| `Delivered`, once each in `rolled-back-disk` and `empty-disk` | A held event was released with the group's present members, beside its old `size`. It takes a convoy that changes while it is muted | It is sent with the members that it had |
| the 404 on a new incident, in most runs of `born-with-wrong-clock` | A node used its clock to tell "not here yet" from "does not exist". Just after a start, that clock is its own, and was an hour slow | It asks the control log's leader, behind a read barrier. The checker now counts any 404 or 409 to the dispatcher as `Kept` |
| 4,001 rows with no answer in `burst` | A node answers 429 before it has read the body, and gave itself 2 s to discard the rest. Starved of CPU, it ran out of time and closed the connection, which the client had already reused | A refused body gets the same 30 s as any other |

The first two could each have been the failure on the idle machine. The last one's error, a connection
closed before its answer, matches the 146 rows above only by its symptom. We first suspected the listen
queue, but it did not overflow in the bursts that we watched.

The slow recoveries from a burst, of up to 26 s, are another matter. In the run that we watched, the nodes stayed at their
memory limit for 17 s after it ended, and refused on and off. They still held 470 of their 512 MiB once it was over.

At load averages of 300 and more, `medley` still failed as `Recovers`. Each slice there took up to a second of
waiting for a core, on a clock that closes one a second, so the backlog never cleared. We left its limits alone.
`power-loss-all` failed once in the same way. Once the load had eased, eight whole runs in a row passed, each with another seed.

### Steadier mutants

- **The early acknowledgement.** Our first idea was to slow every fsync to 0.4 s under load, and cut the power in
  the middle of one. It caught the bug with one seed of three. Presumably a fix under load queues behind an fsync, so
  some copy has synced it by the time that two have acknowledged it. `power-loss-mid-sync` stops the load, hangs every
  disk, and sends one fix. That caught it with four seeds of four, in three to six of the six rounds.
- **The trusting restart** loses fixes, but a node then panics on its contradictory log, and the export that would
  show the loss never ran. The answers show it alone: a fix that was `saved` is later `late`, or its rival is saved
  too. The checker now looks for that first, even in a run that breaks off. The mutant must break `Durable` again.
- **The narrow halo** was caught with eight seeds of eight. Its one panic has not come back, in those runs or in 100
  simulation seeds with the bug planted, 48 of which differed from the reference. The likely cause is the bug itself: it makes
  groups depend on the cells, so two attempts at a slice can differ. We later forced that in one process, publishing one
  attempt's events and giving half the shards another's outcome. With the narrow halo, 8 seeds of 40 panicked: seven
  with "a changed group has started" and one with "a group has members". None did with the narrow halo and one attempt,
  and none with the true halo, where the two attempts were equal in every slice. The script now keeps the logs.

## The third audit, for 0.2.0

The promises were listed once more from the requirements and the manual, and held against the checker.
The product's source stayed unread until the new checks were written. The promises about fixes, events and
writes were covered. The gaps were on the reading side:

| promise | gap | now |
|---|---|---|
| A refusal can be retried, and says when | Readers of the feed retried any error. A 404 would have passed, although it tells a client that its alerts are deleted | It breaks `Retryable` |
| A cursor holds on every node | Each reader stayed with one node, and its pages almost never ended within a slice | One more reader changes node with every page. Every other page has two events |
| A zstd page has the same bytes | The product's own client asks for zstd, and the checker never did | That reader's other pages do |
| A repeated webhook message can be dropped | A repeat was counted, but not read | It must equal the first copy |

None of them found a bug. In the long run below, the new reader got all 1,732,429 events, with 167
compressed pages, and 296 repeats were compared. Only the last check has a test that makes it fail. Five
small promises have no test at all, and the manual now lists them.

### The tests that changed during the release's last work

No existing limit, timing or seed was loosened, and no workload was made lighter.

| change | as strict? |
|---|---|
| Answers that contradict each other break `Durable` | Stricter. The export's check is unchanged, and this one also works on a wreck |
| Any 404 or 409 to the dispatcher breaks `Kept` | Stricter: before, only a refused deletion did |
| The fsync mutant moved to the new `power-loss-mid-sync` | That scenario is built to catch it, and `power-loss-all` still runs. But the mutant no longer shows that a power loss under load would catch it |
| The restart mutant must break `Durable`, not `Once` or `Durable` | Stricter |
| The hedge's story allows 870 ms with annexes, and 750 without | The story is new, and the wider limit still tells. With annexes it takes 796 and 826 ms, and with hedges turned off 1,024 and 1,096 |
| Two in five random simulation seeds have annexes | The same seeds and limits, but 40% fewer of them cover the layout without annexes. Stories kept their six seeds and gained two |
| The traffic test excuses stuck fixes from being at the destination | Needed, since the generator now makes them. It checks that they are stuck |
| The webhook policy's tests no longer check a released event's members | The policy no longer supplies them. The fault runner checks them |

### Half an hour on separate machines

Sixty faults met the full load on `d6b1d13`, and the coordinator changed 61 times: 9 kills and 9 pauses within 0.5 s after a close,
8 other pauses, 7 two-way and 13 one-way cuts, 6 power losses and 8 slow disks. The record had 455.3 million fixes, 1,732,429 events,
12,204 writes and 51,563 webhook messages. On one machine, that commit passed all 38 scenarios in ten runs, `full-load`, and 10,000 simulation seeds.

The run failed, as `TrueStatus`. After 16 minutes, a row that was 29.891 s ahead got `invalid`, and then
two more did, each 9 to 17 ms beyond the checker's allowance of 100 ms. That looked like
[the late clock reading](clocks.md#a-refusal-that-was-never-true) again. But a UDP echo of each machine's
clock, with round trips of 1 ms, showed the nodes 127, 136 and 159 ms behind the client, and falling
further by 0.03 ms a second. Nothing synchronised these machines, and we had not measured their clocks
before the run. Carried back at that rate, the offsets explain all three rows. We left the allowance alone
and set the client's clock back by 137 ms, after 22 minutes. No such row came in the last 8, which alone
is weak evidence. There was no time to repeat the run.

The same offset was in every wait that the client measured, and was over a quarter of the median: 356 ms as
measured, and 257 ms by the middle node's clock. A client with a slow clock would have flattered us as much.

| wait, corrected | as measured | what the slice met |
|---|---|---|
| 641 ms | 777 ms | a kill, 0.2 s after the close |
| 629 | 744 | a power loss at the close |
| 529 | 635 | a pause, 0.15 s after the close |
| 506 | 520 | a one-way cut at the close |
| 472 | 605 | a cut that had healed 1.3 s before |
| 466 | 590 | no fault |
| 460 | 564 | no fault |
| 452 | 563 | a killed node that was starting again |
| 442 | 572 | a pause that had ended 1.5 s before |
| 437 | 566 | a pause that had ended 1.7 s before |

The five longest stalls, all of 1.15 to 1.16 s, came in one-way cuts or a pause. The archive took 6.9 bytes a fix.

All three machines then lost power twice. The untimed promises held for 4.5 million fixes, with a stall of 17.9 s and an alert after 13.0 s.
After the first outage, ingest was back 1.5 s after the restart, but the next slice's
alerts took 7.4 s to reach a reader. Our guess is the checker's readers. A power loss closes no connection,
and the alerts came about 15 s after their last polls began, which is their library's keepalive time. We
did not keep the nodes' own timing of that slice, so it is unconfirmed.

## The run with the clocks set

The 30-minute verdict stays `FAILED`. To test the explanation we set all four clocks and ran 15 minutes more, with
new faults and the checker unchanged. It passed, for 230.5 million fixes, and the clocks ended within 51 ms of each other. Its slowest alert,
1.10 s, was worse than any in the longer run, so that is the figure that 0.2.0 published. We did not trace it.
The next, 1.03 s, came 4 s after a machine returned from a power loss.

## The fourth audit, for 0.3.0

The promises were listed again from the requirements and the manual, without the product's source. The runs of this first round are of `c5a933f`.

**Two new scenarios.** `twenty-nodes` has a real clock, since on the fast one a slice lasts less than the two seconds
around a close in which gateways slow their beat. `swamped` has no partitions: their proxies would share threads with
the flood. Each passed with seeds 1 to 4, at load averages of 30 to 70. The first two runs of `swamped` had a flood of
40 s, which we cut to 36 to save time.

| scenario | slowest alert | longest stall | recovery |
|---|---|---|---|
| `twenty-nodes` | 0.78 s | 1.7 s | |
| `swamped` | 2.0 s | 35 to 43 s | 1.9 to 13 s |

That stall is the ordinary fleet's client, which competes with the flood at the gate. No overload scenario holds it to 3 s,
and the manual did not say so.

**A hole in `TrueStatus`.** The checker accepts `late` if the *answer* came after the close. So we sent a fix every 5 ms
around four closes of an idle cluster. Three nodes refused none that was sent before the close. Twenty refused 17,
sent up to 25 ms before it and answered 200 ms later. The manual now says so.

**`convoy up` did not survive a power loss.** Every scenario starts its nodes with `convoy node`, each as a machine of its own.
With seven nodes on each of three machines, started by `convoy up`, a power loss left `up.toml` empty on both machines that it
struck, and the command then refused to start. So that run had two machines down, and shows nothing about the timed promises.

**The narrow halo** was caught as `Reference` with two seeds of three. With the other, the [known panic](#steadier-mutants)
came first, and the run failed as `Recovers`. The script counts that as a miss, and we left it so.

### On separate machines

Each run had three small machines, and clocks that were kept in step.

| run | commit | verdict | fixes | events | alert: median, slowest | longest stall |
|---|---|---|---|---|---|---|
| 15 minutes of the full load, 27 faults | `c5a933f` | passed | 223.0M | 793,797 | 0.13, 0.57 s | 1.1 s |
| 30 minutes of it, 59 faults | `c140370` | passed | 447.4M | 1,683,782 | 0.24, 1.70 s | 1.1 s |
| 20 minutes of it, 35 faults | `c675a3d` | passed | 297.7M | 1,100,023 | 0.35, 3.49 s | 1.2 s |
| 7 minutes of it, 12 faults | `676de5a` | passed | 103.0M | 323,463 | 0.24, 0.82 s | 1.2 s |
| all three lose power twice | `c5a933f` | `SLOW` | 4.4M | 22,233 | 11.2 s at most | 15.1 s |
| the same | `c140370` | `SLOW` | 4.4M | 23,487 | 7.9 s at most | 16.1 s |
| 21 nodes by `convoy up`, restarted with help | `c5a933f` | `SLOW` | 6.9M | 52,721 | 90 s at most | 115 s |
| the same, with no help | `c140370` | passed | 8.2M | 41,883 | 0.72, 1.69 s | 2.6 s |

The first run was too kind. It drew one two-way cut, and its kills and pauses came up to 0.38 s after a close, often after the alerts
were out. The second had 11 such cuts, and struck 0.01 to 0.14 s after the close. Twelve of those 20 blows were aimed at the coordinator.

**The two slowest slices** met the same thing: the coordinator was killed just after a close, 15 s after another node had restarted. Neither was hedged.
The new coordinator began 0.41 s after the close, and gave up its first attempt as too slow, although no third machine was left.

| slice took | first attempt given up | second attempt | next slowest of that run |
|---|---|---|---|
| 1.70 s | at 0.78 s, in the scatter | 0.87 s | 0.76 s |
| 3.49 s | at 1.32 s, in the clustering | 2.1 s; clustering alone took 0.77 s, against 0.16 s in the other | 1.28 s |

Hedged kills took 0.4 to 0.7 s. We infer that the restarted node was still catching up, so that one machine did most of the work and these were
nearly two faults. We did not confirm that.

The stall of 2.6 s with 21 nodes came near the end of a two-way cut. It is close to the 3 s allowed, at a tenth of the full load, and we did not trace it.

### The second round, on one machine

These are of `c140370`, at load averages of up to 180.

| test | result |
|---|---|
| the 41 scenarios, seeds 1 to 3 | 122 passed, for 182 million fixes and 49,733 events in all. `swamped` with seed 1 broke `Memory`: [789 MiB](memory.md#over-the-limit-in-a-flood) |
| `full-load --timed` | passed: 119.2M fixes, 399,376 events, alerts within 0.61 s. It had a million `late` answers, 30 times as many as the same load on separate machines. Each came after its close, and we did not trace them |
| the simulation, seeds 30000 to 39999 | two failed, with a shard that had no leader: [a loss of data](moving-a-copy-back.md). After the fix, seed 36230 failed for a status that lied. On `676de5a` all passed |
| the mutants, seeds 1 to 3 | 11 of 12 as named. The narrow halo's panic came first again, this time with seed 1 |

The long run at the full load found none of these three bugs. Two needed a fourth node, and the other a flood on a fast core.

### After the fixes

On `676de5a` the mutants were caught 12 times of 12, and `swamped` passed with seeds 1 to 3, at 616 to 654 MiB. Its recovery took up to 28.8 s, of the 30 allowed.
`overload` failed once. We then ran two new seeds on both builds, in turn, to see whether the new bound on bodies was to blame.

| commit | seed | measured capacity, rows/s | verdict | slowest alert | recovery |
|---|---|---|---|---|---|
| `c140370` | 1, 2, 3 | 368,000 to 708,000 | passed | 2.4 to 4.3 s | 22 to 25 s |
| `676de5a` | 1 | 99,000 | `SLOW` | 19.2 s | 12.5 s |
| `676de5a` | 2 | 51,000 | passed | 7.1 s | 5.4 s |
| `676de5a` | 3 | 228,000 | **`FAILED`**: `Answered` | 3.1 s | 33.5 s |
| `676de5a` | 4 | 179,000 | passed | 3.7 s | 1.9 s |
| `c140370` | 4 | 277,000 | `SLOW` | 3.6 s | 34.9 s |
| `676de5a` | 5 | 831,000 | passed | 3.4 s | 15.6 s |
| `c140370` | 5 | 601,000 | passed | 7.6 s | 15.4 s |

On `676de5a`, seeds 1 and 2 shared their three cores with a build of high priority and with another run of the scenario. Seed 3 had no such excuse,
only a load average of 30 to 40. In it, 308 requests of 4,000 rows had no answer within the client's 40 s; the last was to a node on the crowded core.
Nothing saved was lost, and the events equalled the reference. The slow recovery is in both builds. The missing answers were seen only in the new one,
once, which neither blames nor clears the change. We [found the cause](waiting-for-a-parser.md) later.

**The promises, once more.** The first round had listed several as untested without reading the other crates' tests. Most had one: the limit of
vehicles, settings and versions that differ, copies on different machines, and a webhook that hangs. The manual now names those tests, and lists the promises that have none.

## The fifth audit

The promises were listed again from the requirements and the manual. The product's source stayed unread, and of the tests
outside `crates/faults` only the names were read. The manual's table lacked about a dozen promises that have a test, the route and pace rules
themselves among them.

**The checker changed once** since the last audit: `burst` and `swamped` now share one check of a flood's recovery. Its limits, its steps and their order, the instant
that it counts from, the workloads and the seeds are the same.

### By hand

Three nodes from `convoy up`, with keys and `--cores 2`, on six shared cores of a machine whose load average was 45 to 90. The build was a
development one of 0.3.0, from about `d6a22bf`. The clients were Python scripts that recorded each answer.

| check | method | result |
|---|---|---|
| trackers | 24 trackers: OsmAnd as a query, a form and JSON, and Traccar. Each repeats a fix at the next node until it gets a 200, waiting 1 s at most. Each node was killed twice and paused twice, for 5 s, and then two were paused together | 43,016 `saved`, 896 `late` (all sent 2 minutes old on purpose), and 693 requests with no answer. Each node's export had exactly the saved ones. With one node down, the longest stall was 1.1 s. With two, a patient request got 503 and `Retry-After` |
| dispatchers' writes | 30 zones, mutes, ends of mutes and actions, through each node in turn, polling the other two | zones and mutes within 25 ms; an incident moved to its new section after 0.72 s at the median, and 1.008 s at most |
| certificates | A renewal, then the three steps to a new authority, each with a rolling restart by SIGTERM and `convoy up`, not systemd. 100,000 generated vehicles, and four recorded senders | 134,000 fixes saved and exported once. The longest stall was 0.15 s, and the slowest of eight slices 0.10 s; they had no events. A client with only the old authority failed from step 2 on. `verify` passed afterwards |
| exports | Four held open, and a fifth asked for | 429 with `Retry-After`, and a place was free 7 ms after a client hung up. But see below |

**Two unread exports hung a node's readers.** We had held the four open by not reading them, and then could not read the first to its end.
With two unread, a further export got its header row and nothing more. `/v1/groups` on that node gave no answer in 15 s, and nor did an incident's replay, there or on
another node. The feed, status and ingest went on, and all was well once the clients hung up. One unread export did no harm.
`3d9b2de` fixed it. With up to three unread, a further export then took its usual 0.8 to 0.9 s. With two, groups and replays took under 0.1 s.

**`sim --url` and `send --now` need the `read` scope** beside `ingest`, and the manual did not say so. It does now.

**A flood under one token.** Three nodes on one core took the flood for 45 s. Its clients waited 0.5 s after a refusal. Two small senders each sent 100 rows ten times a second, without retries.

| flood's connections | rows a body | saved, under another token | saved, under the flood's token | the other token's wait: median, longest |
|---|---|---|---|---|
| 600 | 4,000 | 316 of 316 | 142 of 316 | 1.5, 2.8 s |
| 1,500 | 4,000 | 318 of 318 | 87 of 318 | 0.6, 1.9 s |
| 300 | 50,000 | 311 of 319 | 160 of 319 | 1.9, 3.4 s |

So a token of its own gets a sender in, but not every time, and not at its usual speed.

We repeated two checks on `3d9b2de`, and the manual has those figures. The trackers had 46,185 fixes saved and exported once, with a stall of 1.1 s at most.
In the three floods, the other token had 315, 317 and 309 of 319 saved, and the flood's token 177, 114 and 153.

### The runs

Each ran once, with `--timed --seed 11`, on 16 cores of the 32. Other work had the rest.

| scenario | commit | verdict | fixes | events | alert: median, slowest | longest stall | recovery | memory |
|---|---|---|---|---|---|---|---|---|
| `full-load`, 30 faults | `3d9b2de` | passed | 119.5M | 405,600 | 0.13, 0.96 s | 1.1 s | | 1,723 MiB |
| `burst` | `b59baa0` | passed | 12.9M | 136 | 0.05, 2.9 s | 31 s | 2.5 and 18.2 s | 543 MiB |
| `swamped` | `b59baa0` | passed | 14.0M | 181 | 0.52, 3.9 s | 44 s | 19.0 s | 591 MiB |
| `overload` | `b59baa0` | passed | 44.2M | 193 | 0.92, 3.9 s | 44 s | 24.1 s | 613 MiB |

`full-load` also had 22 route and pace episodes, 3,158 kept writes and 15,290 webhook messages. The floods' clusters have no tokens,
so their stalls say nothing about shares.

**The million `late` answers** came again: 1,039,383. They are the checker's own doing. `run` lets late trackers deliver up to 10 s beyond the
lateness, and `record` leaves them at 45 s. A tenth of the trackers are late, and with delays of up to 55 s one fix in 11 misses its close: 0.91% of all.

The record's rows are not kept. So we made 20 s of the run's traffic again from its seed, with `convoy sim --late-s-max 55`, and held it against the kept
cluster's export. One of the two closes of those 20 s met a two-way cut.

| the generator delivers it | in the export | not in it |
|---|---|---|
| before its close | 4,963,089 | 218, all due within 57 ms of the close |
| after its close | 354, all due within 0.32 s of it | 45,374 |

Every missing fix had been held back by its tracker for at least 44.99 s. They are 0.91% of these fixes, and `late` answers were 0.86% of the whole run's.
The 354 fit the manual's exception for a shard that is changing its leader, though we did not check their shards.

### On the last code

These are of `08ecb88`, each run once. `full-load --timed --seed 12` passed, with 123.0M fixes, 409,246 events, alerts after 0.12 s at the median and 0.65 s at most, and a stall of 1.1 s.
All 41 scenarios passed with seed 1, on ten cores. `swamped` came nearest to its limits, with 672 MiB of 768 and a recovery of 24.8 s of 30. The mutants were caught 12 times of 12.
