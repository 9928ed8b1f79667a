# The journal

Each entry records a design decision: the problem, the options that were tried, their figures, and what failed. An entry
describes the code as it was when the entry was written, so its names and figures may be out of date. The
[manual](../README.md#documentation) describes today's product. [experiments/](experiments/) holds the patches and scripts
of designs that lost, and the entries link to them. [bugs/](bugs/) has a file for each bug that was known in 0.4.0 or found since: its state, who
found it, its cause, the fix and what that cost.

## Groups

| entry | subject |
|---|---|
| [group-definition](group-definition.md) | How "five vehicles within 60 m for 3 minutes" became an exact rule. Extended by judging-again. |
| [slow-trackers](slow-trackers.md) | Mean positions, which find convoys whatever their trackers' rates; suspect groups. |
| [judging-every-fix](judging-every-fix.md) | Why a guarded load is judged by every fix, and not by the two around a slice's end. |
| [judging-again](judging-again.md) | Judging a slice a second time, lingering groups and early warnings. |
| [unheard-is-not-gone](unheard-is-not-gone.md) | Holding back the pieces into which silence cuts a crowd. |
| [outages-on-winding-roads](outages-on-winding-roads.md) | A tester's outages: queues that set off and hairpins still give false convoys. |
| [queues-and-yards](queues-and-yards.md) | More fixes of those that lost, and packs that a silent yard hid. |
| [one-share-a-vehicle](one-share-a-vehicle.md) | Three rules for crowds that fall silent, compared by their cost, their late convoys and their false groups. It replaces the rule of the entries above. |
| [reducers-and-the-reference](reducers-and-the-reference.md) | Four ways in which reducers judged a cut otherwise than the reference. |
| [rates-on-one-page](rates-on-one-page.md) | Holding every rule to its stated error rates. |
| [changing-settings](changing-settings.md) | Changing the detection settings of a running cluster. |
| [vehicle-state](vehicle-state.md) | How a shard holds each vehicle's recent fixes. Extended by packed-entries. |
| [storing-in-bulk](storing-in-bulk.md) | Judging a fix from a short summary, storing in bulk, and checkpoints of trips as outcomes. |
| [the-store](the-store.md) | Inboxes and one merge a slice, in place of storing each fix by itself; quick cleaning. Extended by merging-in-place. |
| [merging-in-place](merging-in-place.md) | Room for the seal's merge, an index of lines, quicker segments, and why the merge stays far above its floor. |
| [last-trims](last-trims.md) | Four small gains in the archive and in triage's counts, prefetches that gave nothing, and why local trims cannot halve a point's cost. |
| [slice-cost](slice-cost.md) | What a slice costs to detect, and each attempt to lower it. |
| [cell-plan](cell-plan.md) | Cutting the map into cells, and what crosses their edges. |
| [clustering-kernel](clustering-kernel.md) | Finding neighbours and clusters within a cell. Extended by strips. |
| [strips](strips.md) | Clustering strip by strip, from parcels that sources have sorted. |
| [hot-spots](hot-spots.md) | Clustering 400,000 vehicles that are all within reach of each other. |
| [crowds](crowds.md) | Measuring what a crowd adds to a slice's work. |
| [chaining](chaining.md) | Turning cluster labels into groups, IDs and events in one round. |
| [replayed-labels](replayed-labels.md) | Keeping only the changes of labels; outcomes that name slots. |
| [quiet-vehicles](quiet-vehicles.md) | Leaving parked vehicles out of that round. |

## Routes and pace

| entry | subject |
|---|---|
| [route-road-model](route-road-model.md) | Today's model, which learns roads from the whole fleet. |
| [route-rules-2](route-rules-2.md) | Changing the route rules in a running cluster, and what the second rules gained and lost. |
| [route-calls-and-gaps](route-calls-and-gaps.md) | Trips across silences, the corpus that judges a change of rule, and checking routes from a checkpoint. |
| [route-model](route-model.md) | The first model, of places and routes. **Replaced** by route-road-model. |
| [route-borrowing](route-borrowing.md) | Using the trips that pass a place. **Replaced** by route-road-model. |
| [route-young-model](route-young-model.md) | False alerts in a model's first hours. **Replaced** by route-road-model. |
| [route-thin-history](route-thin-history.md) | New roads from places with few trips. **Replaced** by route-road-model. |
| [route-shared-trouble](route-shared-trouble.md) | Recognising rush hours and closures on quiet roads. |
| [route-stuck-trackers](route-stuck-trackers.md) | Telling stuck coordinates from real halts. |
| [route-scoring-in-the-cluster](route-scoring-in-the-cluster.md) | Sharing one model between shards, with the same events after a failover. |
| [pace-between-fixes](pace-between-fixes.md) | Timing slow and late trackers by their fixes; editions of the rules. |
| [cheaper-routes](cheaper-routes.md) | Packed states, short cuts for trips without company, and what is left of a look's cost. |
| [routes-for-the-whole-fleet](routes-for-the-whole-fleet.md) | Quotas and partitions of the model, weighed against planted anomalies. Changing its bound, guarded vehicles, and forgetting by area. |
| [route-coverage](route-coverage.md) | Scoring two million vehicles. Its figures are of the first model. |

## Running a slice

| entry | subject |
|---|---|
| [slice-pipeline](slice-pipeline.md) | Stages under a coordinator, run again whole after a failure. Its barriers are **replaced** by dataflow. |
| [dataflow](dataflow.md) | Starting each task as soon as its input has come. Its pause in ingest, the *hush*, is **replaced** by admission. |
| [alerts-first](alerts-first.md) | Running long jobs by their deadlines, and holding heavy ingest until the alerts are out. |
| [the-kills-slice](the-kills-slice.md) | Filling the idle cores when the coordinator dies, and why 12M vehicles fell behind afterwards. |
| [hedging](hedging.md) | Starting a second attempt before a silent node is known to be dead. |
| [uneven-machines](uneven-machines.md) | Giving less work to nodes that are slower, or have just come back. |
| [slow-machines](slow-machines.md) | One measure of lag, which takes a slow node's leads and work away. |
| [peers-and-cliffs](peers-and-cliffs.md) | One table of peers, and the ways in which a cluster added to its own overload. |
| [idle-nodes](idle-nodes.md) | Letting logs and nodes rest. |
| [node-layers](node-layers.md) | Giving each part of the node its own struct. |
| [detours](detours.md) | Taking calls round a link that is cut or congested. |
| [annexes](annexes.md) | Spreading a large cluster's group events over several logs. |
| [large-slices](large-slices.md) | Slices of any size, and readers that stop reading. |

## Replication and storage

| entry | subject |
|---|---|
| [one-loop](one-loop.md) | Today's replication: `raft-rs`, driven by one loop for all groups. |
| [consensus](consensus.md) | The first design of elections and failover. Its choice of `openraft` is **replaced** by one-loop. |
| [transport](transport.md) | Calls between nodes, and deciding that a peer is silent. |
| [log-storage](log-storage.md) | The write-ahead log. Extended by packed-entries. |
| [packed-entries](packed-entries.md) | Making a fix smaller in the log, and cheaper to store on followers. |
| [restart-recovery](restart-recovery.md) | Why an empty or rolled-back disk cannot lose a write. |
| [placement](placement.md) | Founding a cluster, and choosing where copies go. |
| [zones](zones.md) | Placement as a pure function, with zones, teams and new addresses. |
| [five-voters](five-voters.md) | Recovery with five copies. |
| [moving-ranges](moving-ranges.md) | Splitting and merging shards under load. |
| [witnesses](witnesses.md) | Copies that keep only the log. **Not merged.** |
| [one-history](one-history.md) | Why an empty disk never counts, how two survivors vouch for each other, why founding is an order, and going on from a last copy. |
| [one-timeline](one-timeline.md) | Why a seed, a restore or an old disk cannot start a second history, and where a node cannot know. |
| [moving-a-copy-back](moving-a-copy-back.md) | A loss of data when a copy moved away and back, and its fix. |
| [clocks](clocks.md) | Whose clock closes a slice, and what a wrong clock may cost. |
| [measured time](measured-time.md) | Why the time moves ahead only as measured or on evidence, and how stored things are dated. |
| [archive-format](archive-format.md) | Compressing saved fixes. |
| [the-young-archive](the-young-archive.md) | A quicker form for each minute's file, and why it stays in the order of the IDs. |
| [history](history.md) | Keeping old files apart from the logs, merged and indexed. |
| [late-positions](late-positions.md) | Keeping positions that come after their close, each once, and trackers' alarms. |
| [late-backlog](late-backlog.md) | A late backlog's heap profile, and the account that makes late rows give way. |
| [panics-in-the-log](panics-in-the-log.md) | What a panic in applying an entry may cost, and the audit of those that an input could reach. |
| [expired-repeats](expired-repeats.md) | Keeping a late repeat out of exports once its first copy has expired. |
| [alarm-ledger](alarm-ledger.md) | Deciding each alarm once, without waiting for a slice; the defaults for an SOS; floods. |
| [alarm-lane](alarm-lane.md) | A second cursor for each webhook, so that no message holds up an SOS. |
| [voided-comes-first](voided-comes-first.md) | One rule for a webhook's two lanes after a restore. |
| [repeated-alarms](repeated-alarms.md) | One rule for repeats, and where a delivery ID comes from and is stored. |
| [alarms-at-the-door](alarms-at-the-door.md) | Why no request can drop an alarm in silence, whatever its size or shape. |
| [going-back](going-back.md) | The epoch, why a restore turns retention off, expired objects, a lost control log, and a typo in the store. |
| [a-reboot-is-no-loss](a-reboot-is-no-loss.md) | Why history follows a silent node's votes only after a wait, the call-off, and the pace of copying. |
| [one-set-of-orders](one-set-of-orders.md) | Why the coordinator alone copies erasures and revocations, and what an answer waits for. |
| [testing-the-last-fixes](testing-the-last-fixes.md) | Other stores, a late returner's files, `nearby` and a full shard, tried on the real programs. |
| [testing-orders-and-reboots](testing-orders-and-reboots.md) | Orders, restores, reboots and partial reads, tried on the real programs. |
| [erasure-outlasts-a-restore](erasure-outlasts-a-restore.md) | The journal that a restore replays, drills and takeovers, and what explains a missing object. |
| [reset-in-the-feed](reset-in-the-feed.md) | Telling every reader that the cluster has gone back, keeping the groups' IDs, and reading past a lost file. |
| [three-stops](three-stops.md) | A coordinator behind a wrong MTU, a bridge whose node cannot save, and clocks that are slow to read. |
| [lost-files](lost-files.md) | Going on when no copy has an archive file. |

## Ingest and overload

| entry | subject |
|---|---|
| [admission](admission.md) | Today's ingest: one admission window and one batch interval. |
| [alerts before fixes](alerts-before-fixes.md) | A first try at holding fixes back for a large slice. **Replaced** by alerts-first. |
| [beyond-capacity](beyond-capacity.md) | The limits on vehicles, the allocator near its limit, twice the fleet that fits, and a backlog in no special order. |
| [write-path](write-path.md) | What a fix costs from the socket to the log. |
| [the-way-in](the-way-in.md) | Reading rows by their shapes, and what is left between a body and the log. |
| [senders-deal](senders-deal.md) | Sending rows to the leaders of their shards, and what a sender pays that does not. |
| [testing-the-way-in](testing-the-way-in.md) | An independent test of notes, group commit, direct writes and senders that deal. |
| [one-wave](one-wave.md) | One note each way and one fsync for a wave, and files past the page cache. |
| [reservation](reservation.md) | Reserving memory for each token before it is used. |
| [fan-out](fan-out.md) | Hubs in large clusters, and shards without a leader. |
| [changing-the-coordinator](changing-the-coordinator.md) | What a new coordinator costs a large cluster. |
| [ingest-beat](ingest-beat.md) | Batching on one *beat* for the whole cluster. **Replaced** by admission. |
| [partial-reads](partial-reads.md) | The map and the searches while a shard has no leader. |
| [triage-at-eight-million](triage-at-eight-million.md) | Counting the vehicles around alerts, without a cache miss for each. |
| [overload](overload.md) | Keeping alerts on time in an overloaded cluster. Its *gate* is **replaced** by admission. |
| [waiting-for-a-parser](waiting-for-a-parser.md) | Requests that got no answer, and shares for each token. Its queue is **replaced** by admission. |
| [acknowledgement-tail](acknowledgement-tail.md) | The locks and pauses behind the slowest acknowledgements. |
| [client-budget](client-budget.md) | One budget for all that clients make a node hold. |
| [parsing](parsing.md) | One reader for files, bodies and trackers. |
| [misread-input](misread-input.md) | Files and requests that were misread in silence. |
| [mqtt-bridge](mqtt-bridge.md) | Running several MQTT bridges. |
| [kafka](kafka.md) | The Kafka client, offsets, and the broker that tests them. |
| [choosing-a-node](choosing-a-node.md) | One way for every client to get past a node that does not answer. |
| [one-sender](one-sender.md) | One sender for every command and the bridge, its transport, and the spool. |
| [a-row-is-judged-alone](a-row-is-judged-alone.md) | Which key names a JSON row's vehicle, nested keys, and flags of validity. |

## Dispatch

| entry | subject |
|---|---|
| [alert-feed](alert-feed.md) | Cursors that hold on every node, and serving many readers. |
| [console](console.md) | A console that fifty people can keep open. |
| [dispatch-mutes-and-webhooks](dispatch-mutes-and-webhooks.md) | Mutes that hold an alert back, and webhooks without a queue. |
| [ledgers](ledgers.md) | Keeping dispatchers' actions for as long as alerts. |
| [triage](triage.md) | Priorities, tags, and alerts on groups that are not convoys. |
| [triage-as-a-function](triage-as-a-function.md) | Triage as a state machine over the sealed input, and the corpus that scores its rules. |
| [one-past-for-all-rules](one-past-for-all-rules.md) | One stamped past of tags, plans, zones, mutes and weights, in place of six partial ones. |
| [two-changed-tests](two-changed-tests.md) | Whether the tests of long IDs and of fragments are as strict as before. |
| [sleepers](sleepers.md) | A table of where each vehicle fell silent, in place of the guard's search of history. |
| [room-for-sleepers](room-for-sleepers.md) | A bound for that table in the log, so that all copies forget the same rows. |
| [inside-a-secure-zone](inside-a-secure-zone.md) | One definition of "inside", and what it costs honest trips. |
| [triage-at-the-limits](triage-at-the-limits.md) | What bounds a slice's work in triage, with a benchmark of the documented limits. |
| [silences-by-fix-times](silences-by-fix-times.md) | Gaps, outages, refusals and setting off, judged the same for any tracker; and when the first day begins. |
| [stated-accuracy](stated-accuracy.md) | Holding an `exit` against its fixes' accuracy, at no cost to other fixes. |
| [guarding-a-load](guarding-a-load.md) | Plans, alarms, tails and `nearby`. |
| [tails-by-their-way](tails-by-their-way.md) | Telling a tail from a town's other traffic. |
| [tenants](tenants.md) | One door for tenants, tokens and sign-in. |
| [testing-tenants-kafka-sign-in](testing-tenants-kafka-sign-in.md) | Those three jobs, done from the manual alone. |
| [console-says-what-is-true](console-says-what-is-true.md) | Confirmations that cover only what was seen, lost answers, stale pages and exports, and triage from the start. |
| [changes-in-the-log](changes-in-the-log.md) | Logging every change with what it replaced, two lost saves of tags, and nine faults in the console. |
| [standing-groups](standing-groups.md) | Judging a standing group again when its members or its place change. |
| [whole-lives](whole-lives.md) | Deciding an incident's state from its whole life, the same on every node. |
| [webhooks-judge-the-past](webhooks-judge-the-past.md) | Making what a webhook is sent independent of its lag. |

## Operation

| entry | subject |
|---|---|
| [readers-and-tokens](readers-and-tokens.md) | Tokens with odd claims, generated clients, repeated hours, a machine's sleep and large seeds. |
| [runbook](runbook.md) | What failed when the runbook was followed on new machines. |
| [backup](backup.md) | Backing up a running cluster. |
| [rolling-upgrades](rolling-upgrades.md) | The cluster version, which lets nodes be upgraded one at a time. |
| [one-commit-with-the-entry](one-commit-with-the-entry.md) | Orders and destinations share a commit with their entries in the log, which names all that changed. |
| [one-stop](one-stop.md) | Why the upgrade from 0.5.0 takes one stop; the registry of calls; the table of logs. |

## Testing

| entry | subject |
|---|---|
| [simulation](simulation.md) | Simulating whole clusters from a seed. |
| [fault-testing](fault-testing.md) | The fault runner, its checker, and each audit of the promises. |
| [fault-margins](fault-margins.md) | How near each fault scenario comes to its limits. |
| [testing-presses-and-queues](testing-presses-and-queues.md) | A tester's presses by every way in, changed plans, and convoys that leave a silent yard. |
| [dirty-writes](dirty-writes.md) | A tester's repeats, conflicts and late rows against the write path. |
| [testing-the-second-pipeline](testing-the-second-pipeline.md) | Wild traffic, faults and a full route model against the reworked store, slice and routes. |
| [fault-results-0.3.0](fault-results-0.3.0.md) | The fault runs and hand checks that release 0.3.0 reported. |
| [final-check](final-check.md) | Each promise of release 0.4.0, checked at the full load while machines failed. |
| [final-check-0.5.0](final-check-0.5.0.md) | The last checks of release 0.5.0, and the leads that are left. |
| [promises-0.6.0](promises-0.6.0.md) | The promises of release 0.6.0, checked against a record while zones failed and shards moved. |
| [promises-0.6.1](promises-0.6.1.md) | The last check of the promises for release 0.6.1, and what it left out. |
| [promises-after-the-gate](promises-after-the-gate.md) | The promises under load and faults, with the alarm ledger and an outage of 40%. |
| [promises-after-the-new-pipeline](promises-after-the-new-pipeline.md) | The same check on the new store and scheduling, with power losses and light senders beside a heavy load. |
| [promises-after-one-wave](promises-after-one-wave.md) | The same check after the cheaper store and log, with a backlog at every close, old disks, splits and erasures. |
| [promises-0.7.0](promises-0.7.0.md) | The check for release 0.7.0, with mixed and dirty input, merges of history, and an SOS that waited for a file. |
| [loaded-upgrade](loaded-upgrade.md) | The upgrade to 0.6.1 with 2 million vehicles. |
| [rows-of-0.6.0](rows-of-0.6.0.md) | What became of each fault, lead and weak test that was known at release 0.6.0. |
| [changed-tests-0.6.1](changed-tests-0.6.1.md) | Each test that changed since release 0.6.0, and whether it is as strict. |
| [changed-tests-0.7.0](changed-tests-0.7.0.md) | The same for the fixes since the preview of 0.7.0. |
| [changed-tests-0.6.0](changed-tests-0.6.0.md) | Each test that changed since release 0.5.0, and whether it is as strict. |
| [repro-0.6.0](repro-0.6.0.md) | Earlier testers' scripts, guarded loads and the manual, tested before release 0.6.0. |
| [slowness-in-the-fault-runner](slowness-in-the-fault-runner.md) | Faults that slow a machine without stopping it. |
| [traffic-generator](traffic-generator.md) | Computing positions instead of simulating them. |
| [continent](continent.md) | Traffic for 24 million vehicles. |
| [verify-in-pieces](verify-in-pieces.md) | Making `verify` keep up. |
| [measuring](measuring.md) | How the benchmark measures, and how its sender retries. |
| [ci-time](ci-time.md) | Where the time of `.ci/run` goes. |
| [contradictions-0.6.1](contradictions-0.6.1.md) | Nineteen places where the manual of 0.6.0 disagreed with itself. |
| [contradictions](contradictions.md) | Twenty places where the manual disagreed with itself, and how each was settled. |

## Measurements

These are in the order in which they were taken. [Performance](../docs/performance.md) has the current figures.

| entry | subject |
|---|---|
| [cost-of-the-gate](cost-of-the-gate.md) | The fixes after 0.6.1, timed beside it at the brief's load. |
| [where-the-time-goes](where-the-time-goes.md) | A slice's phases at 8M vehicles, beside the hardware's limit. It is made again after each big change. |
| [half-the-cost](half-the-cost.md) | The new pipeline beside 0.6.1, at 8M and 12M vehicles. A point's CPU fell to 0.80, and then to 0.65. |
| [baseline](baseline.md) | Version 0.1.0, which later versions are measured against. |
| [memory](memory.md) | The allocator, and where a node's memory goes. |
| [resident-bytes](resident-bytes.md) | Every byte of a node at its peak, what took fewer, and the reserve for a vehicle. |
| [receipts-and-the-pool](receipts-and-the-pool.md) | A count of every resident byte, and encoding the archive from the tracks. |
| [scan](scan.md) | `convoy scan` against the fastest DBSCAN. |
| [interfaces](interfaces.md) | The speed of every other way in and out. |
| [scaling](scaling.md) | The first runs on many machines. Its figures are **replaced** by scaling-again. |
| [against-the-baseline](against-the-baseline.md) | Each release, timed against earlier ones. |
| [against-0.6.0](against-0.6.0.md) | What the bug fixes of 0.6.1 cost. |
| [against-0.5.0](against-0.5.0.md) | The work on cost, timed against 0.5.0. |
| [performance-0.5.0](performance-0.5.0.md) | The figures of releases 0.5.0 and 0.4.0. |
| [eight-million](eight-million.md) | Eight million vehicles on three small machines. |
| [nine-machines](nine-machines.md) | Nine small machines in three zones, through the death of a zone and a power cut. |
| [scaling-again](scaling-again.md) | Release 0.2.0 on up to 30 machines. Dataflow corrects its diagnosis. |
| [a-thousand-machines](a-thousand-machines.md) | Release 0.2.0 on 1,000 machines. |
| [ingest-and-cells-again](ingest-and-cells-again.md) | A search for more points a core, which found almost nothing. |
| [cpu-at-the-full-load](cpu-at-the-full-load.md) | Winning back the CPU that route scoring had cost. |
| [scaling-on-fast-and-slow-machines](scaling-on-fast-and-slow-machines.md) | Release 0.3.0 on up to 30 machines, and how much machines differ. |
| [capacity-0.4.0](capacity-0.4.0.md) | What the new write path and the new rule did to capacity, on up to 30 machines. |
| [performance-0.3.0](performance-0.3.0.md) | The figures of release 0.3.0. |
| [scaling-profile](scaling-profile.md) | What grows with the cluster, by a profile. |
| [bursts](bursts.md) | Long runs and backlogs, on an unreleased build after 0.4.0. |
| [detection-cost](detection-cost.md) | What detection cost in that build. |
| [wake-ups](wake-ups.md) | What wake-ups cost in it. |
| [memory-and-writes](memory-and-writes.md) | Its memory and its writes to disk. |
| [thirty-minutes](thirty-minutes.md) | 8M vehicles for half an hour, with merges, a retention and a death at the end, and what stops 12M. |
| [release-0.7.0](release-0.7.0.md) | Release 0.7.0 beside 0.6.1 and 0.1.0, and 1,000 nodes with 8M vehicles. |
| [the-release-check](the-release-check.md) | The loaded upgrade to 0.7.0, its dependencies' advisories, and why its manual was not halved. |
