# What became of the faults that were known at 0.6.0

A review of release 0.6.0 (`2c4ad47c`) listed the faults, leads and weak tests that its journal and manual admitted. This page gives the state of each now.
A model that wrote none of the fixes drew it up by reading. One that wrote some has brought it up to date from the fixers' reports, without running their cases again.

Of 98 faults and leads, 23 are fixed, 11 cannot be, 14 are no bugs, 12 are unconfirmed leads, and **38 are open**.
Of the open ones, 36 have an expected failure in CI, some for only a part. T10 and T6 have since got one too.

- A row is **open** while any part of it is, and also if nobody has shown why that part cannot be fixed.
- **Impossible** needs two cases with the same input that demand different answers.
- **Not a bug** breaks no promise of the brief or of 0.6.0's manual, or is only something untried. A limit that was written down later settles no row.
- A **lead** was seen or suspected, but has no reproduction. It may be real.
- *Listed* says whether the known issues of that time named what is left, or only linked to its *rate*. *Test* names an expected failure that CI runs.

## Lost data, or erased data that comes back

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| L1 | [fixed](bugs/L1-erased-repeat-is-saved.md) | An erased fix's repeat gets `erased`. | | |
| L2 | open | A stale control log [resumes](bugs/L2-stale-control-log-never-resumes.md), but some alerts may then [get no end](bugs/N234-stale-control-log-alerts-never-end.md). One with no copy still takes a restore, which loses what the shards have saved since. | yes | `open_l2_*`, for the restore |
| L3 | impossible | Without labels, the same names fit any layout of racks. Partly labelled clusters are [fixed](bugs/L3-two-labels-end-the-spread.md). | | |
| L4 | [fixed](bugs/L4-second-sos-without-gps.md) | A second SOS without GPS is stored and raised. A clock that stands still is [N161](bugs/N161-stuck-clock-hides-a-second-sos.md). | | |
| L5 | [fixed](bugs/L5-alarm-without-any-fix.md) | An alarm needs no earlier fix. A row whose vehicle cannot be read gets `alarm_lost`. | | |
| L6 | [fixed](bugs/L6-take-over-spoils-later-backups.md) | It needs `--accept-loss`, also after [a longer retention](bugs/N166-take-over-deletes-what-original-retains.md), and deletions stop when the original returns. | | |
| L7 | impossible | An erasure is now in the store by its answer. With neither the store nor a machine that took it, [nothing shows that it happened](bugs/N128-restore-on-retired-machines.md). | yes | `open_n128_*` |
| L8 | open | The fork that was shown is [fixed](bugs/L8-cloned-folder-forks-the-logs.md), and that of a log with one copy cannot be. Twins can still fork one that is founded while both run, or one with a rolled-back disk. | yes | `open_l8_*`, for one copy |
| L9 | impossible | Disks that have all forgotten a write are those of a cluster that never took it ([K9](bugs/K9-one-dead-and-one-restarted.md), [F8](bugs/F8-former-members-revive.md)). Emptied seeds that reach nobody are new machines. | | |
| L10 | [fixed](bugs/F147-export-short-after-a-cut.md) | The row was out of date: the bound is in the checkpoint. In a tester's four runs the export broke off. No test restarts all copies. | | |
| L11 | [fixed](bugs/L11-second-set-erases-the-first.md) | A second order keeps the first. | | |
| L12 | impossible | To the broker and to itself, such a bridge is [the holder's restart](bugs/K21-two-bridges-with-one-id.md). | | |
| L13 | not a bug | The bridge promises that an acknowledged message is stored or in its spool on disk, which outlasts a crash. The loss of that disk does lose it; `--no-spool` leaves it with the broker. | | |
| L14 | open | With one typo on all nodes, uploads go to the wrong prefix, and must be [copied by hand](bugs/F122-one-wrong-prefix-loses-the-bucket.md). | yes | `open_l14_*` |
| L15 | not a bug | The refusal is explicit, and 0.6.0's changelog has the step. To guess the key [gives one vehicle two IDs](bugs/F75-json-row-changes-its-key.md). A device that always writes 0 satellites looks like one without a fix. | | |

## Wrong answers

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| G1 | open | About 1% of true convoys are [never reported](bugs/G1-G3-convoys-missed-late-or-twice.md), and more with lost fixes. | yes | `open_g1_*` |
| G2 | open | About 2% are not on time, and more with lost fixes. | yes | `open_g2_*` |
| G3 | open | A member that is unheard for two minutes gives a new ID. | yes | `open_g3_*` |
| G4 | open | With slow trackers, 3% of decoys on parallel roads are [reported](bugs/G4-G6-near-misses-are-reported.md). | yes | `open_g4_*` |
| G5 | open | So are 65% of those with a recurring gap. Proof by a vehicle's own fixes was tried, and lost true convoys. | yes | `open_g5_*` |
| G6 | open | So are 2% of those that are brief, or 80 m apart. | yes | `open_g6_*` |
| G7 | open | Bends about every 40 s can [hide a convoy](bugs/F17-new-id-at-corners.md) with a 30 s tracker. | yes | `open_g7_*` |
| G8 | open | A short break [keeps the ID](bugs/G8-short-break-gives-a-new-id.md). Wild fixes for 60 to 120 s, or a second break, still give a new one. | yes | `open_g8_*` |
| G9 | [fixed](bugs/G9-suspect-convoy-is-muted.md) | A suspect convoy is sent, with its mark. | | |
| G10 | [fixed](bugs/G10-placeholder-group-is-unmarked.md) | A group whose members coincide is `suspect`. | | |
| G11 | open | A group that one member has left looks like [one that will go on](bugs/G11-dispersed-group-stays-listed.md). That has not been shown for one that scatters. | yes | `open_g11_*` |
| W1 | [fixed](bugs/K47-zone-crossed-unseen.md) | A crossing with a fix inside raises `entry`. | | |
| W2 | [fixed](bugs/groups-after-start-empty.md) | A lost partition's alerts end. For groups that were never alerts, webhooks get `groups.restarted`, and no end for each. | | |
| W3 | [fixed](bugs/W3-lost-partition-leaves-ghost-groups.md) | No index names two events. A stale last copy is [N200](bugs/N200-slices-published-twice.md). | | |
| W4 | open | After a loss, untouched groups [get new IDs](bugs/W4-untouched-groups-get-new-ids.md). A lost shard's episodes from 0.5.0 never end. | yes | `open_w4_*`, for the IDs |
| W5 | [fixed](bugs/W5-vans-hide-a-stop.md) | Later arrivals hide no stop. Vans that creep in with the truck are [N146](bugs/N146-vans-crawl-in.md). | | |
| W6 | impossible | It is [fixed](bugs/W6-frozen-slow-tracker.md) where a speed or the last leg tells. The rest send the very fixes of a truck that has parked. | yes | `open_W6_*` |
| W7 | [fixed](bugs/W7-decomposed-owner.md) | Names are compared in composed form. | | |
| W8 | open | [6.3% of tails are missed](bugs/W8-tails-missed-and-false.md), and 1.1% of innocents raised. Large fleets learn places slowly. | yes | `open_W8_*` |
| W9 | open | A halt and a light of equal length are [the same input](bugs/F199-light-after-a-depot.md). That has not been shown for a jam of a few vehicles. | yes | `open_w9_*`, without the jam |
| W10 | open | Triage misses alerts with slow trackers, invents gatherings, and can hold or drop one on a first day. | yes | `open_w10_*`, for the first two |
| W11 | impossible | Without speeds, those are [the fixes of a parked truck](bugs/W11-cut-off-after-setting-off.md) whose last one is wild. | yes | `open_W11_*` |
| W12 | open | Refused trucks are [raised as silent](bugs/W12-refused-trucks-are-silent.md). No fix has been tried. | yes | `open_W12_*` |
| W13 | open | A first trip on a road is [a detour's input](bugs/K13-young-model.md), but that explains only 92 of 137 false alerts, and no miss. | yes | `open_w13_*` |
| W14 | open | Routes miss 11.7% of the corpus's odd trips, and more on real data. | yes | `open_w14_*` |
| W15 | open | Some [hidden stops](bugs/F198-long-gap-hides-a-detour.md) and [roads to a new destination](bugs/N16-declared-destination-silences-alerts.md) raise no detour. | yes | `open_w15_*` |
| W16 | open | Fast clocks [are followed](bugs/K16-fast-clocks-close-slices.md) at the founding, and with `trust_clock_at_boot`. A lying time service cannot be detected. | yes | `open_w16_*`, for the last |
| W17 | not a bug | The close goes by [the cluster's clock](bugs/saved-just-after-the-close.md). Such a row is dated before the close, and is in its slice's events. | | |
| W18 | not a bug | `verify` says that it cannot check slices before [an erasure](bugs/K20-routes-after-an-erasure.md) or just after an upgrade, as promised. It must take the route checkpoint and triage's inputs from the cluster, so it cannot find a fault in those. | | |
| W19 | open | [Three small faults](bugs/W19-small-faults-of-readers-and-seeds.md): a time of day read as 1970, a swallowed line, and a repeated seed. | yes | `open_w19_*` |
| W20 | open | Senseless plans are refused. The log can still [record an order that failed](bugs/W20-senseless-plans-and-false-entries.md), and racing changes out of order. | yes | `open_w20_*` |

## Crashes and hangs

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| H1 | [fixed](bugs/W3-lost-partition-leaves-ghost-groups.md) | The webhook goes on. The panic was never shown, and its look-ups are gone. | | |
| H2 | open | Limits [grow while all peers are late](bugs/K45-busy-nodes-suspect-each-other.md). No slice closes if every round trip takes over 500 ms. | yes | `open_k45_*` |
| H3 | impossible | A restart looks like [a disk that has forgotten a commit](bugs/K9-one-dead-and-one-restarted.md) with the absent node. Pairing sooner trades this wait for H4's. | | |
| H4 | impossible | The model [forks](one-history.md#pairs) if any majority may lift a pair. | | |
| H5 | impossible | The three disks are [those of F8](one-history.md#an-empty-disk-never-counts), in which going on loses saved fixes. | | |
| H6 | not a bug | The wait is promised, and needed, since [nothing shows the time](measured-time.md). A real time service is untried. | | |
| H7 | impossible | It takes two failed machines, but the brief's 10 s make no exception. The survivor cannot tell whether the other two have saved a convoy's fixes, so alerts must wait, to equal the reference. Healthy shards then push back with `retry` once their memory is full, as promised, and lose nothing. | | |
| H8 | [fixed](bugs/F302-follower-uses-up-the-ballast.md) | A node whose disk alone is nearly full withdraws its copies, and stays up. | | |
| H9 | lead | The peak was [89 MiB past `memory`](reservation.md), where 256 are allowed. The route model reserves nothing, but no run has shown it to take a node further. | | |
| H10 | [fixed](bugs/K45-busy-nodes-suspect-each-other.md) | A handshake may take the 5 s that its other side allows. | | |
| H11 | [fixed](bugs/H11-export-waits-for-a-lost-shard.md) | The export names the lost shard within seconds. | | |
| H12 | [fixed](bugs/H12-future-timestamp-stops-the-skip.md) | The skip outlasts a future timestamp, and goes by the cluster's lateness. The wait on tansu is [that broker's](kafka.md#takeovers). | | |
| H13 | open | A [smaller](bugs/F212-small-node-stops-ingest.md) or [returning](bugs/F127-small-node-fast-trackers.md) node can stop its shards' ingest. | yes | `open_h13_*`, for a smaller one |
| H14 | open | No order gives up [a recent file that all copies have lost](bugs/H14-lost-recent-file-stops-a-shard.md). | yes | `open_h14_*` |

## Security

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| S1 | [fixed](bugs/K46-jwt-before-its-time.md) | `nbf` is honoured. | | |
| S2 | open | Tenants' requests and destinations now [have quotas](bugs/K42-tenant-uses-up-what-others-need.md). Their reads scan the fleet, and three can take all places for exports. | yes | `open_k42_*` |
| S3 | open | A change of convoy's roles [ends sessions](bugs/S3-session-outlasts-its-provider.md). One at the provider still waits for the next sign-in. | yes | "open S3", in the browser |
| S4 | [fixed](bugs/S4-cut-off-node-takes-revoked-token.md) | Revoked tokens stay revoked after a restore, but for the case of L7. | | |
| S5 | open | A tenant can [locate strangers](bugs/S5-tenant-learns-of-strangers.md) with made-up trucks, which cannot be fixed. It learns when others' groups began. | yes | `open_s5_*` |
| S6 | impossible | A vehicle that happens to have a new tenant's prefix sends [the same requests](bugs/S6-new-tenant-gets-vehicles-with-its-prefix.md) as that tenant's own. | yes | `open_s6_*` |
| S7 | [fixed](bugs/S7-unreadable-tenant-claim.md) | An unreadable tenant claim gets 403. | | |
| S8 | open | [The log of changes](bugs/S8-log-cuts-long-lists.md) cuts long lists of tags, lacks a destination's former value, and has retention late. | yes | `open_s8_*` |
| S9 | [fixed](bugs/S9-erased-fixes-stay-in-the-log.md) | Erased fixes leave the write-ahead log in about an hour. Revoking certificates and encrypting data are missing features. | | |

## Time, and other promises

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| T1 | open | On shared cores, slices [queue behind a flood](bugs/F221-swamped-slower-after-a-restart.md). A fix was tried and undone. | yes | `open_f221_*`, for the queue |
| T2 | open | Throughput [falls beyond the fleet's limit](bugs/N25-throughput-falls-beyond-the-limit.md), and alerts took 15 s on pinned cores. | N25, without the alerts | `open_n25_*`, for a suspected cause |
| T3 | open | A backlog [makes timely fixes `late`](bugs/K22-backlog-makes-fixes-late.md). | yes | `open_k22_*` |
| T4 | [fixed](bugs/F293-sender-behind-a-balancer.md) | Rows are sent again once later batches have overtaken them. | | |
| T5 | open | A large token [shares a flood's refusals](reservation.md) if it is alone on the third gateway. After a failover it no longer does. | yes | none |
| T6 | open | A slice of a million events [is late](bugs/K25-large-slice-is-late.md). | yes | `open_k25_*`, for the transfer |
| T7 | lead | The fix [held in its one run](bugs/K26-many-nodes-on-few-machines.md) at 990 nodes, which left out the cut-off machine of the worst run. | yes |  |
| T8 | not a bug | A shard that [gives a range away](moving-ranges.md) holds its fixes for up to 1.8 s, and an alert took 4.9 s. The promises are 3 s and 10 s. | | |
| T9 | open | The upgrade from 0.3.0 [converts the model](bugs/K31-upgrade-converts-the-model.md) before it starts. | yes | `routes/conversion.rs` |
| T10 | open | With under a core each, [the slow scenarios](bugs/slow-scenarios-failed-in-ci.md) stalled for up to 64 s. No such run since [K45's fix](bugs/K45-busy-nodes-suspect-each-other.md) is recorded. | yes | `open_t10_*` |
| T11 | lead | Since [K45's fix](bugs/K45-busy-nodes-suspect-each-other.md), two runs of a cut on busy cores had alerts within 7.6 s. Half had failed before, and ingest's stalls were not recorded. | | |
| T12 | not a bug | The coordinator's death in a backlog [delays alerts](alerts-before-fixes.md) by up to 8.5 s, of 10. The dropped hedge is unexplained. | | |
| T13 | not a bug | A leaderless shard [raises the calls](fan-out.md) 2.4 times. That is a cost, with no promise on it. | | |
| T14 | not a bug | An idle node woke [up to 116 times a second](repro-0.6.0.md). The same holds. | | |
| T15 | open | With a small broker window, one leaderless shard [slows the whole bridge](bugs/T15-small-window-slows-the-bridge.md). | yes | `open_t15_*` |
| T16 | not a bug | The image, Kubernetes, Apache Kafka, SASL PLAIN, a provider on HTTPS, `dist` and a long run at the full load are still untried. | | |

## Unexplained leads

| row | state | the reason, or what is left | listed | test |
|---|---|---|---|---|
| U1 | not a bug | The failure was [the check's own](bugs/U1-upgrade-check-lost-no-ids.md). The mended check is untried at 2M vehicles. | | |
| U2 | lead | Convoys were missed or doubled at 16M vehicles, where millions of fixes were late. That has not been run again with `verify`. | | |
| U3 | lead | One timely row ended as `late` in a flood, [for no known reason](bugs/open-at-0.6.0.md). | | |
| U4 | not a bug | The draft [put its flags in the wrong place](bugs/U4-fixture-of-0.6.0.md). | | |
| U5 | lead | The rule for closures would explain why only the first of three trucks was raised. Nobody has confirmed that. | | |
| U6 | lead | Starved nodes did not recover. [A cause that fits](bugs/K45-busy-nodes-suspect-each-other.md) is removed. | | |
| U7 | lead | `burst` took 39 s to recover, with [no cause found](bugs/refusals-starve-on-a-slow-core.md). | | |
| U8 | lead | An alert took 11.7 s with 18 nodes on a busy machine. No rerun is recorded. | | |
| U9 | lead | Late fixes by POST, after two pauses, could not be repeated. It may have been F293. | | |
| U10 | lead | A webhook [missed a message](bugs/catching-up-after-the-upgrade.md) after the upgrade, once. One possible cause is fixed. | | |
| U11 | lead | The cause of [a stall of 78 s](bugs/reconnecting-never-ends.md) is still an inference. | | |
| U12 | not a bug | The first write after a resting leader's pause takes up to 0.69 s, of 3. Why that has doubled is unknown. | | |
| U13 | not a bug | A late row is logged twice. That, copies of tracks and the archive's decoding are [unmeasured costs](bugs/leads-after-the-redesigns.md). | | |

## Tests that were weakened, missing or flaky

Each is compared with its form in 0.5.0 (`0e65cc6`), or in the commit that is named. These IDs are not those of [the manual's contradictions](contradictions-0.6.1.md).

| row | test | verdict | the reason, or what must be restored |
|---|---|---|---|
| X1 | `burst`, `overload`, `swamped` | As strict as in 0.5.0, with a gap | CI judges no scenario with pinned cores by time. It must run these with `--timed`, as expected failures while F221 is open. |
| X2 | scenarios with two faults; `full-load` | As strict, with a gap | The timed promises allow one fault. CI still has nothing at the brief's load. |
| X3 | CI's open bugs | Restored in part | CI runs `open/`, and fails on a pass or a crash. K22, K25 and K27 have expected failures in Rust. The four scripts in `stress/` need the machine to themselves, and are still left out, so nothing in CI measures F50's real memory. |
| X4 | `releases.rs` | Restored in part | 0.6.0 has its folder. The check of routes still compares five slices in which nothing drives. It needs a trip. |
| X5 | `disks`, `losses`, `stories`, `clocks`, `timelines` | As strict | They give `trust-disk` where restarts meet an empty disk, as F8 demands. |
| | `random_faults`, `crowded_faults`, `lose_data` | Restored | They give `trust-disk` only where an emptied disk meets another node's restart, as the guarantees allow. |
| X6 | `Roster::apply` | Restored | The tests assert that each event follows, and the product logs one that does not. |
| X7 | the halts of 80 s and 110 s; the light of 110 s | Restored | They are the expected failures `open_w9_*`. |
| | the latecomer; the halt beside a small depot | As exact, but reversed | Other tests [demand an alert for the same fixes](triage-as-a-function.md#tests-of-050-that-contradict-each-other). |
| X8 | F246's U-turn | Restored in part | It was an expected failure, and `open_W11_*` is one for a truck that sets off. It lacks the U-turn: fixes at 35, 25 and 140 m, 15 s apart. |
| | `a_convoy_that_is_outside_its_zone…`; `the_first_day_does_not_begin_again…`; `first_alerts` | Restored | Triage has both tests again, and its corpus counts false guard alerts. |
| X9 | K13's test | As strict | The old one was an expected failure, which any number of alerts satisfied. The new one allows 1 to 3. |
| X10 | `one_node_that_is_well_within_its_headroom…` | Restored | The 50 reports that 0.5.0 saved are the expected failure `open_h13_*`. |
| X11 | `a_single_copy_becomes_three…`; `like_machines_get_like_loads` | Restored | Both check the spread of leads again. |
| X12 | `a_full_node_tells_a_sender…` | Restored | It has its limit of 120 s again. |
| X13 | F215's, F249's, F250's; `an_odd_row_costs_no_other` | As exact, for a narrower rule | They cannot be restored without F75. See L15. |
| X14 | missing tests | Still missing | The coordinator's death as the version rises; `LOST_MAX`; a collision of digests on a node; receipts across a handover, and their size; `scan --plans`; `bench`'s counts by due time; starved refusals. K44's check of episodes has not been seen to fail. |
| X15 | `tests/kafka/check.py` | Restored | CI demands an unaided takeover on librdkafka's mock. tansu [cannot give one](kafka.md#takeovers). |
| X16 | `a_fix_that_is_sent_between_its_slices_close…` | As strict, and still fragile | It must judge the first milliseconds after the close by `received`. |
| X17 | scenarios near their limits | As strict | No limit has changed. The margins have not been measured again. |
| X18 | earlier testers' scripts | Not confirmed | They are not in the project, and their ten edits were not compared here. |
| X19 | random tests of replication | As strict, with a gap | `twins.rs` adds random splits. The planted bugs in pairs and five voters have not been tried on them. |
| X20 | changes after `2fcd4450` | Closed in part | Independent testers (models) have since tried `2c4ad47c`. They left out lost unsynced writes, a zone's loss, a large fleet's splits, and Kafka with TLS or SASL. |
