# Tests that changed between 0.5.0 and 0.6.0

A test that fails is not to be loosened. So every test that was changed or deleted from `0e65cc6` to `c388ec5` was reviewed by a model that had not made the change,
against the diff and a list of the test names that had gone. Only triage's tests were run for this; the other verdicts come from reading.

- **As strict:** it asks as much as before.
- **Asked for:** the behaviour changed on purpose, and the test follows.
- **Weakened:** it asks less, because the product does less.

## Weakened

| test | what changed | why | verdict |
|---|---|---|---|
| `limits_delay_a_first_days_gatherings…` | 44 slices became 50 | A gathering's hold began only when its turn came, at 64 a slice. | **Mended.** The wait now counts towards the hold. It failed at 44 before, and passes. |
| 21 stories in `dispatch/src/triage/tests.rs` | deleted | Triage no longer has handovers. | **20 are back**, in `tests/halts_and_queues.rs`. 13 are unchanged, F582's sweep among them. Four have a new set-up: a jam has fixes, two wait in another way, and F583's shares a helper (it also passed with the old one). The rest follow below. |
| `a_halt_that_ends_while_fixes_are_refused…`; `a_short_halt_of_trucks_whose_alert_has_lapsed…` | the halt of 80 s is deleted; 110 s became 120 s | A halt needs 105 s between fixes, against lights (F199). With a fix every 10 s, 110 s can show as 100 s. | [No answer in the input](triage-as-a-function.md#tests-of-050-that-contradict-each-other). 0.5.0 raised both, and the lights too. The corpus's recall as a whole [has risen](triage-as-a-function.md). |
| `…wait_at_a_light_are_no_gathering` (F199) | 110 s became 90 s | Other tests demand an alert for the very same 110 s. | A stated limit. F199's own input is still raised. |
| `…a_meeting_that_ended_in_its_wait…` | lost the place where another vehicle comes to stand after the end | A group's end now ends its hold. | [No answer in the input](triage-as-a-function.md#tests-of-050-that-contradict-each-other). The place is back in the test, as a meeting with a latecomer. |
| the corpus's `generated_traffic_raises_few` | its bound rose from 20 to 25 false gatherings | There are 24, where 0.5.0 has 14. They were traced to the same cause. | **Mended.** [There are 2](triage-as-a-function.md#turnover-on-the-first-day), and the bound is 15. |
| `trucks_that_stand_just_outside_a_known_depot…` | the trucks arrive after the depot is learned | A depot is not learned while others stand around it. | [No answer in the input](triage-as-a-function.md#tests-of-050-that-contradict-each-other). The old input is now a test of its own, and is raised. |
| `an_outage_leaves_no_trips_to_search_for` | checks alerts, and no longer bytes | Lost trips are kept (F480). | Asked for, but **no test** has the new bound of 2M trips. |

## The others

| test | what changed | why | verdict |
|---|---|---|---|
| `leaderless` | takes `Repeat` for the 51 fixes at the crash | The gateway resends. A client sees `saved` for both. | As strict: same times, seeds and load. |
| `bench` and `traffic`, planted convoys | due 40 s later | Only for the two new shapes, which have slow trackers. | As strict. The fault runner has no such allowance. |
| the fault lab | a new boot ID after a power cut | A real machine has one. | Asked for (K16). On loopback, `hours-down` trusts the clock at a boot; `K16-booted-hosts…` has the other default. |
| K16's script; `waits.rs`; `clocks.rs` | no whole status under fast clocks; synchronised kernels; stamps | Time moves only on evidence. | Asked for. |
| the fault runner; `promises.rs`; `Late` as `Kept` | late fixes are audited; a 200 may have only kept rows | Late positions are kept. | Stricter. |
| `disks`, `losses`, `stories`, `clocks`, `timelines` | `trust-disk` after restarts beside an empty disk | An empty disk never counts. | Asked for. Every check of the data stays. |
| `random_faults`, `crowded_faults`, `lose_data` | an operator after 11 or 30 s, if a disk was emptied | The same. | Asked for. In those rounds a needless wait for an operator no longer fails. |
| `timelines`, `growth`, `witnesses`, F1's test | seeds are named first; no second cluster to stop | Founding is an order. | Asked for. F1's old set-up, with one seed, is now refused. |
| `…hides_a_call_at_any_customer…` | two of three trucks are `unobserved` | Their input is F198's. | Asked for, and exact. |
| `a_usual_road_that_a_young_model…` (K13) | expects 1 to 3 alerts, not none | Those trips are a detour's input. | A stated limit: K13 is not fixed. |
| `…heard_once_after_turning_round…` (F246) | deleted; the corpus has a U-turn | Without `speed` it cannot be known. | A stated limit. |
| `a_lost_trip_lapses…`; `shards_early_starts…` | 6 hours; trackers with gaps | Trips outlast silences. | As strict. |
| `detect` and `reference` | new slack and reach | The new rule for groups. | Asked for. Their expected failures are plain tests. |
| `catching_up`, `own_clock`, units of silences | webhooks wait for triage, which has no clock | Triage is a function of the input. | Asked for. |
| `releases.rs` | strips an empty `alarm`; `verify` begins after the upgrade | A new column and a new rule. | Asked for. Stored alerts are still compared, and **the folders in `tests/releases` are untouched**. |
| tests of cluster version 1; F470; `next_upgrade` | deleted | The upgrade takes one stop. | Asked for. No test now kills the coordinator as a rolling upgrade raises the version. |
| the sender's and the bridge's | replaced by stories on modelled links | One new sender. | Asked for; compared by name only. `bench`'s counts by due time have no test. |
| the readers' | neighbours no longer decide | A row is judged alone. | Asked for; compared by name only. |
| `restored`, `lost`, F108's script | a takeover deletes; listings leave out `journal/` | They asserted F300 and F108. | Asked for. |

## Changes that their authors had not listed

| test | what changed | verdict |
|---|---|---|
| `a_convoy_that_is_outside_its_zone_when_that_is_muted…`; `the_first_day_does_not_begin_again…` | deleted with the old triage | No successor by name. The second is part of the saved state now. |
| `a_full_node_tells_a_sender…` | lost its limit of 120 s | It bounds the vehicles instead, so a stall would hang it. |
| `the_generator_fails_if…` | no `--give-up-s 1` | Asked for: no row is given up. |
| `a_gathering_that_ended_without_a_coordinator…` | its end is no longer `released` | Asked for: the webhook waits for triage. |
| `the_bounds_are_stored_from_the_second_version_on` | deleted with version 1 | Asked for. |
| `releases.rs`, its check of routes | begins where `verify` begins to compare groups | The check and the new rule for groups were written apart. Together, `verify` refused the window, as the manual says. Five slices are still compared. Not reviewed by another. |
| `check_refuses_what_a_start_would` | gives the store's keys, and expects a refusal without them | Asked for (N33). Not reviewed by another. |
| four tests in `compaction/restored.rs` | their new machines have synchronised clocks | Asked for (K16): the tests and the rule for clocks were written apart. Not reviewed by another. |
| `bridge`'s and `send`'s conflicting rows; `the_days_of_disk_left…`; a story and two slices of triage's corpus; an accuracy in `trackers.rs` | each follows a later fix, and its bug's file says how | Not reviewed by another. |

## From `c81bbb5` to `8b7e30e8`

A model that had made none of these changes read the diff, the test names that had gone, and the later edits to new fault tests. Nothing was built or run.

No existing fault scenario or simulation had its limits, waits, traffic options or seeds edited, but for one added seed. No existing test is newly ignored, no CI step is gone,
and `tests/releases` is untouched.

### The roster's skip can hide a wrong answer

`Roster::apply` panicked on a change to an unknown group, which stopped a log for good after `start-empty`. It now skips that change, always and in silence.

- The feed keeps a `changed` that has no `started`, and `/v1/groups` leaves out that group for the rest of its life. The client's `GroupFold` refuses such a feed.
- The same function serves webhooks, tenants' feeds, `scan` and several tests. An unknown group from any other cause now passes there too.
- The simulation's checker and `verify` still compare each event with the reference's. But the story of `start-empty` checks no groups, also at its new seed 42. The cause is only guessed.

**Open.** The panic should not return to a log. The skip should be logged and counted, tests should use a strict form, and such a group should be published as `started`.

### Weakened

| test | what changed | verdict |
|---|---|---|
| `tests/kafka/check.py` (new) | After it failed, a third bridge starts 12 s after a kill, and the survivor need not resume the alerts alone. One of two clean stops became a kill. | **Open.** [The broker is blamed](kafka.md), but the replacement is not as strict: nothing tests an unaided takeover. |
| three tests of mixed JSON sources (F215, F249, F250); `an_odd_row_costs_no_other`; `id` in other tests' rows | They passed by default, and now need declared keys. Without them, 30,001 of 42,003 rows are refused. | On purpose (F75), but it breaks senders that follow 0.5.0's manual. It needs its upgrade step. |
| `copies_stay_apart_and_even` | 256 cases became 48. From 48 nodes on, the coordinator's whole team is exempt. | **Open:** restore the cases. The exemption is asked for. |
| `a_single_copy_becomes_three…` | At least 3 leads on two nodes at once became at least 2 on all five, after the moves end. | **Open:** nothing checks that the leads spread at once. |
| `like_machines_get_like_loads` (new) | After it failed, unequal teams have only an upper bound. | An idle node in such a team would pass. |
| the corpus's `first_alerts` | It leaves out guard alerts. | Asked for by two stories, but a false guard alert in any other is not counted here. |
| K21's three tests | The second bridge with one ID must fail; before, both were served. | Asked for, and stricter for the first bridge: 100 messages of 100. |

### The others

| test | what changed | verdict |
|---|---|---|
| CI's schedule | 14 scenarios at a time, not 11; `overload` and `known_bugs` beside them; test programs side by side | The load around timed tests has changed, and their limits have not. A failure still fails the run. |
| `tracks.rs`; `crowds_just_out_of_reach…` | new slacks and reach | Asked for. The values are exact, and the margins the same. |
| `equivalence.rs` | one entry in 20 is applied without a verdict | As strict for the state, with a new case. |
| `each_node_has_one_checkpoint_in_each_slice` | Its successor counts distinct turns, so a second checkpoint in a slice is not rejected as such. From 48 nodes on, three nodes are exempt. | The exemption is asked for. The count is as strict: there are only six copies for each holder, so none can have a seventh. |
| `damage_to_anything_but_the_archive…` | skips files that have no byte 9 | As strict. |
| the browser's `parker` | arrives more slowly, and parks in a zone | Asked for: the old input is now an alert. |
| two stories in `halts_and_queues.rs` | a latecomer is back; a halt is back at 155 s, with a boundary moved from 445 to 450 s | They add checks. The halt of 80 s in 0.5.0 is not restored. |
| other tests of placement, the registry, the earlier topology, `slices_at_once`, `acks.rs`, `trackers.rs` | moved, or follow a type or constant | As strict. `a_second_node_takes_no_only_copy` is part of the single copy's story. |
| `verify --triage` and K38's script (not listed) | also compare `muted`; take each slice's rules from the cluster | Stricter, but a wrong record of those inputs would be believed. |
| the reference (not listed) | clusters in bands; `verify` reads an epoch in any order | The comparison is the same, and `clusters.rs` tests the bands. |
| `schemathesis.toml`; `access.rs` (not listed) | two new operations are not fuzzed; new routes need `admin` | No earlier route loses a check. |
| `a_day_of_honest_trips` (new) | ignored | A measurement. |

After that review, the table in `every_documented_route_asks_for_its_scope` gained `POST /v1/nearby`, which only reads and so needs the scope `read`.
`F80-send-keeps-a-late-rival.py` expected the SOS on a conflicting row to be dropped. It now expects that row in `export --late`, and not in the plain export.

## After `2b0f53e`

A model that wrote none of them compared these with the diff. It found no change in a fault scenario's limits, timing, workload or seed.

| test | what changed |
|---|---|
| `tests/kafka/check.py` | The strict takeover is back, on librdkafka's mock. The loosened check had [hidden a fault of ours](kafka.md#takeovers). |
| `a_day_of_honest_trips` | No longer ignored, and it counts every stop. Its fleet is 300, not 3,000, with the same 100 watched. |
| `no_trip_is_scored_beyond_the_bound` | The bound is gone by design, so its successor expects the alert. |
| `one_node_that_is_well_within_its_headroom_stops_no_fixes` | **Weaker:** 44 reports, not 50. The reservation refuses the 45th, which used to be saved, since that pace would overfill the node. By arithmetic, the rule under test would refuse from 40. |
| `ration.rs` | The two middle tokens offer more, for the larger ration. A second test keeps the old amounts, without the flood. |
| `an_archive_is_the_same_in_any_parts`; the allocator's test of gaps | The first went with the parts, and so did a bound on an open row's bytes. **Open:** receipts have no such bound, and no unit test across a handover. The second expects best fit, not first fit. |
