# What became of the faults that were known at 0.6.0

A review of release 0.6.0 (`2c4ad47c`) listed the faults, leads and weak tests that its journal and manual admitted. This page gives the state of each at `98969248`.
It is by a model that wrote none of the fixes. It read the code, the tests and the journal, and ran only the cases marked *run*.

Of 98 faults and leads, 16 are fixed, 8 cannot be, 3 are no bugs, and **71 are open**.
Of the open ones, 10 have an expected failure in CI. The known issues leave out 37, and cover 12 only by a link to the rules' rates of error.

- A row is **open** while any part of it is, and also if nobody has shown why that part cannot be fixed. A limit in the manual settles no row.
- **Impossible** needs two cases with the same input that demand different answers.
- *Listed* says whether [the known issues](../docs/known-issues.md) name what is left, or only link to its *rate*. *Test* names an expected failure that CI runs.

## Lost data, or erased data that comes back

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| L1 | [fixed](bugs/L1-erased-repeat-is-saved.md) | An erased fix's repeat gets `erased`. | | |
| L2 | open | A stale control log [resumes](bugs/L2-stale-control-log-never-resumes.md), but some alerts then [never end](bugs/N234-stale-control-log-alerts-never-end.md). One with no copy still takes a restore, which loses what the shards have saved since. | in part: N234 | `open/N234-*.py`, for the ends |
| L3 | impossible | Without labels, the same names fit any layout of racks. Partly labelled clusters are [fixed](bugs/L3-two-labels-end-the-spread.md). | | |
| L4 | [fixed](bugs/L4-second-sos-without-gps.md) | A second SOS without GPS is stored and raised. A clock that stands still is [N161](bugs/N161-stuck-clock-hides-a-second-sos.md). | | |
| L5 | [fixed](bugs/L5-alarm-without-any-fix.md) | An alarm needs no earlier fix. A row whose vehicle cannot be read gets `alarm_lost`. | | |
| L6 | [fixed](bugs/L6-take-over-spoils-later-backups.md) | It needs `--accept-loss`, also after [a longer retention](bugs/N166-take-over-deletes-what-original-retains.md), and deletions stop when the original returns. | | |
| L7 | open | A restore with neither the store nor a machine that took an erasure [undoes it](bugs/N128-restore-on-retired-machines.md). One that was still `erasing` may not be in the bucket. | in part: N128 | none |
| L8 | open | The fork that was shown is [fixed](bugs/L8-cloned-folder-forks-the-logs.md). Twins can still fork a log with one copy, one that is founded while both run, or one with a rolled-back disk. | yes | none |
| L9 | impossible | Disks that have all forgotten a write are those of a cluster that never took it ([K9](bugs/K9-one-dead-and-one-restarted.md), [F8](bugs/F8-former-members-revive.md)). Emptied seeds that reach nobody are new machines. | | |
| L10 | [fixed](bugs/F147-export-short-after-a-cut.md) | The row was out of date: the bound is in the checkpoint. In a tester's four runs the export broke off. No test restarts all copies. | | |
| L11 | [fixed](bugs/L11-second-set-erases-the-first.md) | A second order keeps the first. | | |
| L12 | impossible | To the broker and to itself, such a bridge is [the holder's restart](bugs/K21-two-bridges-with-one-id.md). | | |
| L13 | open | An acknowledged message has one copy, in the spool. Only `--no-spool` avoids that. | no | none |
| L14 | open | With one typo on all nodes, uploads go to the wrong prefix, and must be [copied by hand](bugs/F122-one-wrong-prefix-loses-the-bucket.md). | no | none |
| L15 | not a bug | The refusal is explicit, and 0.6.0's changelog has the step. To guess the key [gives one vehicle two IDs](bugs/F75-json-row-changes-its-key.md). A device that always writes 0 satellites looks like one without a fix. | | |

## Wrong answers

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| G1 | open | 0.8% of true convoys are [never reported](slow-trackers.md), and 6.3% with the worst trackers and lost fixes. | rate | none |
| G2 | open | 3.2% are not on time, and up to 39%. | rate | none |
| G3 | open | A convoy has 1.01 to 1.10 IDs. That has not been measured anew. | rate | none |
| G4 | open | 2.3% of decoys on parallel roads are reported. | rate | none |
| G5 | open | 65% of decoys with a recurring gap are reported. A gap between two fixes cannot be seen, but nobody has tried to refuse those that the fixes prove. | rate | none |
| G6 | open | 3 to 5% of near misses are reported. | rate | none |
| G7 | open | Bends or speed waves can [hide a convoy](bugs/F17-new-id-at-corners.md) with a 30 s tracker. | rate | none |
| G8 | open | A short break [keeps the ID](bugs/G8-short-break-gives-a-new-id.md). Wild fixes for 60 to 120 s, or a second break, still give a new one. | yes | `open_g8_*` |
| G9 | [fixed](bugs/G9-suspect-convoy-is-muted.md) | A suspect convoy is sent, with its mark. | | |
| G10 | open | Trackers that drift to a placeholder, or start there, make [an unmarked group](bugs/N13-N14-pairs-and-spoofed-groups.md). | no | none |
| G11 | open | A dispersed group stays listed while it lingers. That links through passing traffic start no group is the rule's intent. | no | none |
| W1 | [fixed](bugs/K47-zone-crossed-unseen.md) | A crossing with a fix inside raises `entry`. | | |
| W2 | open | A lost partition's alerts [end](bugs/groups-after-start-empty.md). A standing group or crowd that was never an alert gets no end at a webhook or in a tenant's feed. | no | none |
| W3 | [fixed](bugs/W3-lost-partition-leaves-ghost-groups.md) | No index names two events. A stale last copy is [N200](bugs/N200-slices-published-twice.md). | | |
| W4 | open | After a loss, untouched groups [get new IDs](bugs/W4-untouched-groups-get-new-ids.md). A lost shard's episodes from 0.5.0 never end. | yes | `open_w4_*`, for the IDs |
| W5 | [fixed](bugs/W5-vans-hide-a-stop.md) | Later arrivals hide no stop. Vans that creep in with the truck are [N146](bugs/N146-vans-crawl-in.md). | | |
| W6 | impossible | It is [fixed](bugs/W6-frozen-slow-tracker.md) where a speed or the last leg tells. The rest send the very fixes of a truck that has parked. | yes | `open_W6_*` |
| W7 | [fixed](bugs/W7-decomposed-owner.md) | Names are compared in composed form. | | |
| W8 | open | [6.3% of tails are missed](bugs/W8-tails-missed-and-false.md), and 1.1% of innocents raised. Large fleets learn places slowly. | yes | none |
| W9 | open | A halt and a light of equal length are [the same input](bugs/F199-light-after-a-depot.md). That has not been shown for a jam of a few vehicles. | rate | none |
| W10 | open | Triage misses alerts with slow trackers, invents gatherings, and can hold or drop one on a first day. | rate | none |
| W11 | impossible | Without speeds, those are [the fixes of a parked truck](bugs/W11-cut-off-after-setting-off.md) whose last one is wild. | yes | `open_W11_*` |
| W12 | open | Refused trucks are [raised as silent](bugs/W12-refused-trucks-are-silent.md). No fix has been tried. | yes | `open_W12_*` |
| W13 | open | A first trip on a road is [a detour's input](bugs/K13-young-model.md), but that explains only 92 of 137 false alerts, and no miss. | rate | none |
| W14 | open | Routes miss 11.7% of the corpus's odd trips, and more on real data. | rate | none |
| W15 | open | Some [hidden stops](bugs/F198-long-gap-hides-a-detour.md) and [roads to a new destination](bugs/N16-declared-destination-silences-alerts.md) raise no detour. | rate | none |
| W16 | open | Fast clocks [are followed](bugs/K16-fast-clocks-close-slices.md) at the founding, and with `trust_clock_at_boot`. A lying time service cannot be detected. | no | none |
| W17 | not a bug | The close goes by [the cluster's clock](bugs/saved-just-after-the-close.md). Such a row is dated before the close, and is in its slice's events. | | |
| W18 | open | `verify` cannot check slices before [an erasure](bugs/K20-routes-after-an-erasure.md) or just after an upgrade, and trusts the cluster's checkpoint and inputs. | no | none |
| W19 | open | *Run:* `scan` reads the time `123519` as [a day in 1970](bugs/F77-ordinary-files.md). The [swallowed line](bugs/F115-multiline-address.md) and the [repeated seed](bugs/F99-late-repeat-of-a-destination.md) have no fix either. | no | none |
| W20 | open | *Run:* a route of two equal points is taken, and so is a zone both secure and forbidden. Racing changes and the log's false entry have no fix. | no | none |

## Crashes and hangs

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| H1 | [fixed](bugs/W3-lost-partition-leaves-ghost-groups.md) | The webhook goes on. The panic was never shown, and its look-ups are gone. | | |
| H2 | open | Limits [grow while all peers are late](bugs/K45-busy-nodes-suspect-each-other.md). No slice closes if every round trip takes over 500 ms. | yes | `open_k45_*` |
| H3 | impossible | A restart looks like [a disk that has forgotten a commit](bugs/K9-one-dead-and-one-restarted.md) with the absent node. Pairing sooner trades this wait for H4's. | | |
| H4 | impossible | The model [forks](one-history.md#pairs) if any majority may lift a pair. | | |
| H5 | impossible | The three disks are [those of F8](one-history.md#an-empty-disk-never-counts), in which going on loses saved fixes. | | |
| H6 | open | The wait is needed, since [nothing shows the time](measured-time.md). But no real time service has been seen to end it. | no | none |
| H7 | open | Alerts must wait for every shard, to equal the reference. Healthy shards need not refuse after 5 to 60 minutes. | no | none |
| H8 | open | A node whose disk alone is full [cannot start](bugs/F302-follower-uses-up-the-ballast.md). | yes | `open/F302-*.py` |
| H9 | open | Too large a fleet takes a node [4% past `memory`](reservation.md). The route model reserves nothing. | no | none |
| H10 | [fixed](bugs/K45-busy-nodes-suspect-each-other.md) | A handshake may take the 5 s that its other side allows. | | |
| H11 | [fixed](bugs/H11-export-waits-for-a-lost-shard.md) | The export names the lost shard within seconds. | | |
| H12 | open | On tansu a dead bridge's partitions [wait](kafka.md). A future timestamp stops the skip past a backlog, whose 45 s are fixed. | no | none |
| H13 | open | A [smaller](bugs/F212-small-node-stops-ingest.md) or [returning](bugs/F127-small-node-fast-trackers.md) node can stop its shards' ingest. | no | none |
| H14 | open | No order gives up [a recent file that all copies have lost](bugs/H14-lost-recent-file-stops-a-shard.md). | yes | `open_h14_*` |

## Security

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| S1 | [fixed](bugs/K46-jwt-before-its-time.md) | `nbf` is honoured. | | |
| S2 | open | Tenants' requests and destinations have [no quota](tenants.md), and their reads scan the fleet. | yes | none |
| S3 | open | Removing the provider [ends its sessions](bugs/S3-session-outlasts-its-provider.md). A change of roles still waits for the next sign-in. | yes | none |
| S4 | open | A node that is cut off [refuses issued tokens](bugs/S4-cut-off-node-takes-revoked-token.md). A restore still brings revoked ones back. | yes | none |
| S5 | open | A tenant can locate strangers with made-up trucks, and risk zones by driving in. It learns when others' groups began. | no | none |
| S6 | open | Making the tenant `acme` gives it any vehicle whose ID begins with `acme::`. Only the manual warns of that. | no | none |
| S7 | [fixed](bugs/S7-unreadable-tenant-claim.md) | An unreadable tenant claim gets 403. | | |
| S8 | open | [The log of changes](changes-in-the-log.md) cuts long lists of tags, lacks a destination's former value, and has retention late. | no | none |
| S9 | open | Revoking certificates and encrypting data are missing features. But erased fixes that stay in the write-ahead log are a fault. | no | none |

## Time, and other promises

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| T1 | open | Slices no longer [queue behind a flood](bugs/F221-swamped-slower-after-a-restart.md), but the one whole run of `swamped` still had an alert after 14.4 s. | yes | none |
| T2 | open | Throughput [falls beyond the fleet's limit](bugs/N25-throughput-falls-beyond-the-limit.md), and alerts took 15 s on pinned cores. | N25, without the alerts | `open_n25_*`, for a suspected cause |
| T3 | open | A backlog [makes timely fixes `late`](bugs/K22-backlog-makes-fixes-late.md). | yes | a script outside CI |
| T4 | open | By POST, a paused node [holds a batch](bugs/F293-sender-behind-a-balancer.md). | yes | `open/F293-*.py` |
| T5 | open | A large token [shares a flood's refusals](reservation.md) after a failover, or alone on the third gateway. | K27, for the failover | none |
| T6 | open | A slice of a million events [is late](bugs/K25-large-slice-is-late.md). | yes | a script outside CI |
| T7 | open | At 990 nodes, a paused or cut-off coordinator is [untested](bugs/K26-many-nodes-on-few-machines.md). | yes | none |
| T8 | open | A shard that [gives a range away](moving-ranges.md) holds its fixes for up to 1.8 s. | yes | none |
| T9 | open | The upgrade from 0.3.0 [converts the model](bugs/K31-upgrade-converts-the-model.md) before it starts. | yes | `routes/conversion.rs` |
| T10 | open | With under a core each, [the slow scenarios](bugs/slow-scenarios-failed-in-ci.md) stalled for up to 64 s. No run since [K45's fix](bugs/K45-busy-nodes-suspect-each-other.md) is recorded. | no | none |
| T11 | open | Since [K45's fix](bugs/K45-busy-nodes-suspect-each-other.md), two runs of a cut on busy cores had alerts within 7.6 s. Half had failed before, and ingest's stalls were not recorded. | no | none |
| T12 | open | The coordinator's death in a backlog [delays alerts](alerts-before-fixes.md). That is within 10 s, but the dropped hedge is unexplained. | no | none |
| T13 | open | A leaderless shard [raises the calls](fan-out.md) 2.4 times. | no | none |
| T14 | open | An idle node woke [up to 116 times a second](repro-0.6.0.md). | no | none |
| T15 | open | With a small broker window, one leaderless shard [slows the whole bridge](one-sender.md). | no | none |
| T16 | open | The image, Kubernetes, Apache Kafka, SASL PLAIN, a provider on HTTPS, `dist` and a long run at the full load are still untried. | no | none |

## Unexplained leads

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| U1 | open | The failure was [the check's own](bugs/U1-upgrade-check-lost-no-ids.md). The mended check has not passed at 2M vehicles. | no | none |
| U2 | open | Convoys were missed or doubled at 16M vehicles. That has not been run again with `verify`. | no | none |
| U3 | open | One timely row ended as `late` in a flood, [for no known reason](bugs/open-at-0.6.0.md). | no | none |
| U4 | not a bug | The draft [put its flags in the wrong place](bugs/U4-fixture-of-0.6.0.md). | | |
| U5 | open | The rule for closures would explain why only the first of three trucks was raised. Nobody has confirmed that. | no | none |
| U6 | open | Starved nodes did not recover. [A cause that fits](bugs/K45-busy-nodes-suspect-each-other.md) is removed, but has no test. | no | none |
| U7 | open | `burst` took 39 s to recover, with [no cause found](bugs/refusals-starve-on-a-slow-core.md). | no | none |
| U8 | open | An alert took 11.7 s with 18 nodes on a busy machine. No rerun is recorded. | no | none |
| U9 | open | Late fixes by POST, after two pauses, could not be repeated. It may be F293. | no | none |
| U10 | open | A webhook [missed a message](bugs/catching-up-after-the-upgrade.md) after the upgrade. One possible cause is fixed. | no | none |
| U11 | open | The cause of [a stall of 78 s](bugs/reconnecting-never-ends.md) is still an inference. | no | none |
| U12 | open | The first write after a resting leader's pause takes twice as long as it did. It breaks no promise, but has no explanation. | no | none |
| U13 | open | A late row is logged twice. Copies of tracks and the archive's decoding [have not been measured](bugs/leads-after-the-redesigns.md). | no | none |

## Tests that were weakened, missing or flaky

Each is compared with its form in 0.5.0 (`0e65cc6`), or in the commit that is named. These IDs are not those of [the manual's contradictions](contradictions-0.6.1.md).

| row | test | verdict | the reason, or what must be restored |
|---|---|---|---|
| X1 | `burst`, `overload`, `swamped` | As strict as in 0.5.0, with a gap | CI judges no scenario with pinned cores by time. It must run these with `--timed`, as expected failures while F221 is open. |
| X2 | scenarios with two faults; `full-load` | As strict, with a gap | The timed promises allow one fault. CI still has nothing at the brief's load. |
| X3 | CI's open bugs | Restored in part | CI runs `open/`, and fails on a pass or a crash. The scripts of K22, K25, K27 and F50 in `stress/` are still left out. The last two pass, and belong in `fixed/`. |
| X4 | `releases.rs` | Restored in part | 0.6.0 has its folder. The check of routes still compares five slices in which nothing drives. It needs a trip. |
| X5 | `disks`, `losses`, `stories`, `clocks`, `timelines` | As strict | They give `trust-disk` where restarts meet an empty disk, as F8 demands. |
| | `random_faults`, `crowded_faults`, `lose_data` | **Weaker** | `heal` calls the operator after any emptied disk. It must do so only if another copy restarted before that one was replaced. |
| X6 | `Roster::apply` | **Weaker** | It drops the answer of `follow`. Tests must assert that answer: `simulation/src/promises.rs`, detect's `stories.rs` and `wild_fixes.rs`, reference's `events.rs`, `policy_tests.rs` and triage's corpus. Webhooks, tenants' feeds, `/v1/groups` and `scan` must log it. |
| X7 | `a_halt_that_ends_while_fixes_are_refused…`; `a_short_halt_of_trucks_whose_alert_has_lapsed…` | **Weaker** | 0.5.0 raised halts of 80 s and 110 s. The tests have 155 s and 120 s. The old inputs cannot pass beside F199's light, so they must return as expected failures of W9. |
| | `…wait_at_a_light_are_no_gathering` | **Weaker** | It was an expected failure at 110 s, and passes at 90 s. The light of 110 s is still raised, so that expected failure must return. |
| | the latecomer; the halt beside a small depot | As exact, but reversed | Other tests [demand an alert for the same fixes](triage-as-a-function.md#tests-of-050-that-contradict-each-other). |
| X8 | F246's U-turn | Restored in part | It was an expected failure, and `open_W11_*` is one for a truck that sets off. It lacks the U-turn: fixes at 35, 25 and 140 m, 15 s apart. |
| | `a_convoy_that_is_outside_its_zone…` | **Weaker** | The board's test is handed its ruling. Triage needs one: a convoy leaves a depot, the depot is muted two slices later, and it is assessed in that very slice. |
| | `the_first_day_does_not_begin_again…` | **Weaker** | The corpus reloads after each slice, but ends within the first day. A test must reload, and see that day end 24 hours after the first start. |
| | `first_alerts` | **Weaker** | It must count a guard alert as false, in all but the two stories that expect one. |
| X9 | K13's test | As strict | The old one was an expected failure, which any number of alerts satisfied. The new one allows 1 to 3. |
| X10 | `one_node_that_is_well_within_its_headroom…` | **Weaker** | It has 44 reports, and 0.5.0 saved 50. The 50 must return, as an expected failure while the reservation refuses them. |
| X11 | `a_single_copy_becomes_three…` | **Weaker** | After the first step, before any move has ended, nodes 0 and 4 must each be given at least 3 leads. |
| | `like_machines_get_like_loads` | **Weaker** | `37059dad` dropped `leads.1 - leads.0 <= 2`. That must return, or a lower bound for each node of an unequal team. |
| X12 | `a_full_node_tells_a_sender…` | **Weaker** | `0ef3b127` dropped its limit. The whole loop needs a timeout of 120 s. |
| X13 | F215's, F249's, F250's; `an_odd_row_costs_no_other` | As exact, for a narrower rule | They cannot be restored without F75. See L15. |
| X14 | missing tests | Still missing | The coordinator's death as the version rises; `LOST_MAX`; a collision of digests on a node; receipts across a handover, and their size; `scan --plans`; `bench`'s counts by due time; starved refusals. K44's check of episodes has not been seen to fail. |
| X15 | `tests/kafka/check.py` | Restored | CI demands an unaided takeover on librdkafka's mock. tansu [cannot give one](kafka.md#takeovers). |
| X16 | `a_fix_that_is_sent_between_its_slices_close…` | As strict, and still fragile | It must judge the first milliseconds after the close by `received`. |
| X17 | scenarios near their limits | As strict | No limit has changed. The margins have not been measured again. |
| X18 | earlier testers' scripts | Not confirmed | They are not in the project, and their ten edits were not compared here. |
| X19 | random tests of replication | As strict, with a gap | `twins.rs` adds random splits. The planted bugs in pairs and five voters have not been tried on them. |
| X20 | changes after `2fcd4450` | Closed in part | Independent testers (models) have since tried `2c4ad47c`. They left out lost unsynced writes, a zone's loss, a large fleet's splits, and Kafka with TLS or SASL. |
