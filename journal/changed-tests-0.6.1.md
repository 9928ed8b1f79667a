# Tests that were changed for 0.6.1

The reviewer is a model that did not write the changes. It read the changes to existing tests, kits and checks from `2c4ad47c` to `04de5b1a`, and did not run those tests.
One was weaker, and has been mended. No existing fault scenario's limits, timing, workload or seed changed.

| test | change | reason | verdict |
|---|---|---|---|
| cli `releases.rs` | no check of routes for the present version's folder, if its version did not rise | a release's own folder has no upgrade | Was weaker: the folder of 0.6.0 passed without a rise. Since `04de5b1a` every folder must rise, which is stricter |
| api `budget.rs`, stuck reader | patience of 3 s, was 0.1 s | load could drop the working reader | Same assertions, and the wait scales. The code supports the reason, but it was not reproduced |
| replica `disks.rs`, spent term | disks fail after 0 to 39 operations, was 4 | new writes used up the four | Stricter: same six seeds, every run must end whole, and the scene must occur |
| node `stale.rs` | six seeds, was four | N121, N122 | Stricter; the old four are unchanged |
| `check-upgrade`, `groups_in` | selects by `slice_end` | the draft compared no groups | Right. An empty comparison still fails, and the 30 s limit stays |
| the rest of it; `build-last-release` | a second mode; starts from 0.6.0 | new release | As strict. A live upgrade from 0.5.0 is no longer checked there |
| `restored.rs` (two tests); scripts of N4, N35, N40 | `--accept-loss` | takeover's new guard | As strict. N35's second takeover has no flag, and a new test covers the refusal |
| node `ingest/late.rs` | an old erasure refuses only its vehicle | it asserted N39 | Old test wrong; stricter |
| history `journal.rs`, `late.rs` | the statement has an erasure; `covers` | N127; new interface | As strict; a new test has the old input |
| cli `history.rs` | the control log has the drill flag | status reads it there | As strict |
| cli `feeds.rs`, `bridge.rs` | alarms are stored without a place; the lost one is too old | new rule for alarms | Outdated; as exact. Promised behaviour changes |
| triage `guards.rs` | repeats `tow`, not `sos`; one end | each press counts, in one alert | As strict, with `alarms.rs` for repeats of an SOS |
| `policy_tests.rs` | a suspect convoy is sent | true convoys were muted | As exact. Promised behaviour is reversed |
| detect `tracks.rs`, `equivalence.rs` | a fix after a spike stays | cluster version 4 | As strict; the old rule is still tested |
| client `sending.rs` | the final refusal is 400, was 401 | it asserted N109 | Stricter, with two new tests |
| api `settings.rs`, `tenants.rs` | a claim is absent, not null; real time in a stamp | null is refused; N37 | As strict; null has its own test |
| dispatch `tags/tests.rs` (new since 0.6.0) | a tenant may clear a watch from 0.6.0 | such watches have no author | As exact, but the service's old watches are not protected |
| net `network.rs`, node `version.rs` | numbers rise by one | protocol 6, version 4 | As strict |
| fakes, formats' tests, `rows.rs`, `message.rs`, `replaced_plans.rs`, `group/tests.rs`, `losses.rs`, the lab's cuts | signatures, shared code, more assertions | interfaces changed | As strict |
| simulated network; reference | tells of hang-ups; keeps waiting slices' fixes | N44; it forgot fixes too soon | Sound; no hang-up crosses a cut |
| known bugs' `run`, `cluster_kit.py`, `.ci/run` | open bugs must show in three tries; crashes give 2 | expected failures | Stricter; a fixed bug still has one try |
| open scripts of N61, N62, N87 | deleted | N61 and N87 are fixed; N62 has an expected failure in Rust | Acceptable: other tests are named for all three |

The two tests in `api/tests/http/tenants.rs` that N139 changed, and the seeding that C19 moved in `routes.test.js`, are in the last review below.

## From `265b65e6` to `98969248`

A model that wrote none of these changes read each, and compared each deleted script with its successor. It did not run them.
No fault scenario's limits, timing, workload or seed changed, nor any release's folder. Every deleted script has a successor.

### Weaker

| test | change | verdict |
|---|---|---|
| scripts of N69 and N70 | exact cases on recorded tracks gave way to rates in a generated town | Restored unchanged, in `a8c6553c` |
| script of N125 | deleted, though no other test saw the mark in a replay | Restored and stricter, in `9211bf40` |
| script of N57 | its successor had a stop of two hours, no restore and no SOS | Restored in `9211bf40`, with the `take-over` that a restore needs. The 10 s stay |
| triage `no_repeat_is_raised_*` | the row of 1980 comes every 100 s, and no longer after a pause of 30 minutes | **Weaker,** since the product raises that repeat again. The old input has returned as an `open_N161_*` |
| script of N124 | asks for words about the loss, and not for the place | **Weaker,** but the old one asked for what no copy has. The alert is still required |
| routes `speeding_through_a_town_*` (new) | allows 14 misses of 30, after failing with 6 | **Loosened.** Such trackers get fewer alerts than on 0.6.0 (N189). `open_n189_*` keeps the bound of 6 |
| routes `a_theft_…`, `a_u_turn_…` (new) | delays were capped and halts lengthened, after they failed | **Loosened,** for trackers slower than the brief's. `open_n95_*` has the delay, but nothing has the shorter halt |
| guard `noise_does_not_hide_*`, `one_wild_fix_neither_*` (new) | their first limits were eased before they landed | **Loosened.** `open_N187_*` is the second's strict form. A third of the noisiest crossings are missed, with no expected failure |

### The others

| test | change | verdict |
|---|---|---|
| `a_press_that_release_0_6_0_has_told_by_a_borrowed_fix_*` | is `open_N164_*`, since its fix was undone | The same input. The bug is open again |
| `a_tracker_that_wavers_while_parked_*` (new) | deleted with its rule (N182) | It asserted a false alert. `open_W6_*` stays |
| expected failures of N62, N143, N148, S4, and one of G8 | are plain tests | As strict or stricter, and each keeps its old case |
| api `triage.rs` | an end has priority 35, was 70 | It asserted N62; as exact |
| api `tenants.rs` | 503 after an outage, was 200; `alert.raised` is sent; one more route and quota | They asserted S4 and N84; stricter |
| cli `alarms.rs`, `feeds.rs` | an alarm keeps the position that was sent; `send` succeeds for a row that is 20 years old | As exact about what is stored. Promised behaviour changes |
| cli `verify.rs` | a warm-up of 19 slices, was 16 | As exact. A group may linger for one more duration, which is 3 slices here (G8) |
| `check_feed`, `stop_and_mute`, `kept.rs`, `lag.rs`; the guard's crossings and company | more cases or assertions | Stricter |
| the simulated cluster; `shard/machine.rs`; the routes' world | a shared processor and a delay, both off by default; a thread for each pool | As strict |
| known bugs' `run`; `.ci/run` | the scripts in `upgrade/` run in the step that has release 0.6.0 | As strict. The other four `fixed` folders are named, so a new one must be added |
| fakes, kits, `stale.rs`, `ranges.rs`; tests of webhooks, the board, Kafka and the sieve; the guard's helpers | signatures and shared code | As strict |

### Deleted scripts

| script | successor | verdict |
|---|---|---|
| K44; W3's stalled webhook, reused ID and muted convoy | `cluster/fixed/W3-*.py`; `lost_log_tests.rs` | As strict, and with a tenant. The limit of 12 slices is gone, since a lost convoy takes 18 to be found. One board is checked, not six |
| W3's renumbered events | the same script | The promise changed: the old cursor must be refused on every node, and no index may name two events |
| W3's ghost groups | `lost_log_tests.rs` | As strict, on one node that stayed up |
| N43; both of L2 | `a_stale_control_log_publishes_and_takes_orders_again` | Stricter, but simulated. No script takes real processes through this |
| both of N161; N162, N163, N165 | triage's `corpus/alarms.rs`; `history/src/late.rs`; `read/tracks.rs` | As exact for the rules, but none goes from a request to a webhook |
| N164 | `open_N164_*` | Still an expected failure |
| N42 | `no_window_is_exported_as_final_*` | Its step is an hour, not 20 s. N195's script covers real processes |
| L11 | `a_setting_that_is_due_later_is_kept_*` | Covers the cause. No test steps the clocks between two orders |
| N77; N155 | `core/src/nearby.rs`; `kafka/tests.rs` | As strict; the second has 200 topics, not 60 |
| N94, N95, N96 | `routes/tests/routes/trackers.rs` | Stricter: more cases, and no miss is allowed |

## From `04de5b1a` to `265b65e6`, and from `98969248` to `6780df11`

A model that wrote none of these changes read the changes to existing tests, and the files of the bugs named under "Labels". It ran only the expected failures of N161, N200, K45 and N25.
No scenario of `convoy-faults` changed. The scripts that moved from `open` to `fixed` are unchanged, but for N234's.

### Weaker

| test | change | verdict |
|---|---|---|
| `open_n200_*` | its successor compares the groups at the latest slice, not at the reader's last event | **Weaker:** the reader is wrong until the restart. The old test is back beside it |
| script of N234 | `groups.restarted` counts as an end; `lost_slices` must rise | **Weaker** for a receiver that follows 0.6.0's manual. That is a known issue, with no expected failure |
| `a_press_of_a_stuck_clock_*` | is `each_press_of_an_unset_clock_counts`; a retry after 1 s now raises the alert anew | **Reversed:** a doubled press in place of a hidden one. Two new `open_N161_*` keep the old demand |
| api `a_node_with_a_fast_clock_*` | the new token must work; its expiry is not checked | **Weaker,** since N139 undid half of N37's fix. Such a token lasts too long again, with no expected failure |
| `busy.rs`, `slack.rs`; three tests of net; one each of `lag.rs` and `shard/machine.rs` | deleted or cut with the fix that was undone | K45 and N25 are open. Their expected failures went too, and have returned |
| detect `tracks.rs` | five expected slacks rise to the new least one | As exact, but the rule is looser: it reports some groups that last only 150 s |

### The others

| test | change | verdict |
|---|---|---|
| `open_n218_*` | asked for 409; the tenant gets 200, and its destination waits | Sound: one successor checks who is firm, and the other the alerts |
| `open_n45_*` | plain; it waits 20 s, not 1, and the fake states its `history_local` | As strict: the stuck readers hang for 60 s |
| `open_N185_*` | plain, with the real stand-in | Stricter: three zones, and other presses must count |
| expected failures of N65, N95, N146, N162, N180, N189, N190, N192, N197, N220, and one of N161 | are plain tests | As strict or stricter; each keeps its case. N189's looser twin is gone |
| routes `world_for` | delays are not capped | Stricter |
| `tests/kafka/check.py` | the first bridge has a node that answers 503, where it had none | Same assertions. A bridge without a node now leaves its group, which has its own test |
| history `a_file_has_the_first_*` | a repeated alarm stays in the file | As exact; the rule changed |
| cli `routes.rs` | the declared truck is a tenant's | As exact, but no plain destination now goes through its failover |
| formats `an_old_alarm_whose_time_*` | a key `installed` is `installed_at`; one more case | As strict. But only keys that are named like times now show that an alarm is old |
| cli `traffic.rs` | a limit of 120 s | Stricter |
| W3's script | `groups.restarted` is required, and has no members | Stricter |
| `restored.rs` | drops journal files that only the backup had | Right: a restore replaces only `data/` |
| triage `the_stories_are_told_apart` | counts the guard's alerts too, but for two stories | Stricter; the limits stay |
| browser `triage.test.js` | the convoy meets again at 390 s, was 330 | Outdated: a group lingers longer (G8) |
| browser `changes.test.js` | a cleared route moves `from`; drafts are cleared before a plan | As exact |
| rosters in tests; placement; accuracies; cli `alarms.rs`; other browser tests | more assertions | Stricter |
| fakes, the stand-in broker, the models of links and admission, `seed` in `routes.test.js` | shared code, and settings that are off by default; the broker keeps to a fetch's limit | As strict |

### Labels

| bug | label at the review | verdict |
|---|---|---|
| N200 | fixed | Partly: see above |
| N65 | fixed, within a limit | Partly: a truck that leaves before the search has found it raises no `exit` |
| N95 | fixed | Not with `rejudge_slices` 0, by its author's account |
| N161, N192 | the rest is impossible | Sound: a retry and a second press have the same bytes |
| N128 | the rest is impossible | Sound for repeating the erasure. A warning at every such restore is possible |
| S6 | impossible | Sound, given the API of 0.6.0 |
| G11 | impossible | Shown only where one member leaves. The argument does not cover a group whose members all scatter |

## From `64912dd9` to `b8f3b736`

A model that wrote none of these changes read the changes to existing tests and checks, and the new expected failures. No scenario of `convoy-faults` changed, nor any release's folder.
The rows that say "mended" or "restored" are its own changes, which nobody else has checked.

### Weaker

| test | change | verdict |
|---|---|---|
| `a_press_of_a_clock_that_is_ahead_*` | the repeat comes within two minutes, not after 1,900 s | **Reversed** by N347's fix. Mended: the old input is an `open_N161_*` |
| `a_last_copy_waits_for_a_dead_store_*` | no longer sends the erased fix again | **Weaker,** since N426 undid that wait. Mended: it is `open_n254_*` |
| `a_lone_fix_does_not_end_the_search_*` | more cases, but `dark` is ignored in all | Weaker for the old case. Mended: that is back beside it |
| `a_record_from_a_fast_clock_*` | 10,000 timely records follow the backlog, where none did | **Another workload,** the only one for which N391's rule is exact. With fewer, up to one poll of old records comes first; `open_n391_*` has more |
| script of N318 | `alerts.voided` counts as an end | **Weaker** for a receiver that follows 0.6.0's manual. That is a known issue, with no expected failure |
| `a_zone_that_was_left_just_before_the_upgrade_*` | is `open_n311_*` | The same input. The bug is open again |

### The others

| test | change | verdict |
|---|---|---|
| `check-upgrade`, the count | sums `late` only on a sender's summary line, and leaves out the guarded truck | Right. The line of reasons repeats the 1,510 late fixes: 111,838,318 + 1,510 + the truck's 4 are exactly the 111,839,832 stored. The truck's rows could have hidden a loss |
| the rest of it | a guard's alert must outlast the upgrade | Stricter |
| `an_alert_that_was_told_*` | also with an open alert; still open at 690 s, was 600 | Stricter |
| `a_restore_warns_of_a_token_*` (new) | requires the revocation, not a warning | Stricter |
| expected failures of N254, N256, N343, N344, N347 | are plain tests | As strict or stricter |
| K31's and N95's tests; `offsets.rs`; cli `alerts.rs`, `alarms.rs`; the routes' world | names, signatures and shared code | As strict |

### Chance

Each of 25 new or moved scripts gave its verdict two or three times on a loaded machine, once with three at a time on two cores. Those in `open` showed their bug's own symptom.
Of six later ones, N432's could not set its scene in about one run of four. It had missed [a second name of the file](bugs/N432-lost-file-of-a-held-start-stops-a-webhook.md), which it now deletes too. Its verdict is unchanged.
The 11 new simulations of nodes, among them `open_t10_*`, `open_k25_*` and `open_n200_*`, passed 21 runs of 21. They vary from run to run only in a build without CI's [flag](simulation.md#replay).

### X3, X5, and three labels of [0.6.0's rows](rows-of-0.6.0.md)

| row | verdict |
|---|---|
| X5 | Restored: the simulations' operator comes only if another node has restarted. 800 seeds of `random_faults` and 200 of `crowded_faults` passed, and 999 of 1,000 of the nodes' simulation. Seed 887 fails without this change too, and is [N440](bugs/N440-stranded-copy-asks-for-no-operator.md) |
| X3 | Still in part. K25 now has an expected failure. F50's script stays out of CI: it is not known to pass reliably, and its load would disturb the steps that are judged by time. It has no expected failure, since it passed its last run |
| L13 | Not a bug. The brief's promise begins with ingest's answer, the spool is synced, and 0.6.0's manual says that it needs a volume |
| W18 | Not a bug. `verify` fails or names what it skips, and the manual states both that and the checkpoint |
| H7 | Impossible, not "not a bug": the brief's 10 s are broken, but no timely answer could equal the reference |

The change to N432's script and X5's were then read by a model that wrote neither. N432's verdict is the same, and only a scene that was not set is tried again. X5 calls the operator in fewer cases, so it is stricter.

## After the refusal of `burst`

Testers (models) who had not written these changes reviewed them, and found each as strict as before.

| test | change |
|---|---|
| N432's script | It deletes both names of the file, and no longer starts over. |
| N395's script | It waits longer for its scene. It does not check the date that is stored. |
| `tests/kafka/check.py` | More convoys form after the kill. It was read, and not run. |
| `open_n311_*`, `a_narrow_zone_that_is_crossed_at_the_upgrade_is_entered` | They strip one more byte, for the checkpoint's new field. They were read. |
| the scripts of N371, N403, N404 and N416 | Three run slower, and wait for triage in place of a sleep. They passed 57 of 57 runs. |

N370's two scripts got a longer period, so that the fix cannot expire during the backup. Their reviewer found that they could then pass with the bug if nodes paused, and gave the remedy: they now check the period too.
One unit test of N470's first fix was replaced when that fix was, and N447's test became an expected failure when its fix was undone. No second reader has seen those two changes.
