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

The two tests in `api/tests/http/tenants.rs` that N139 changed, and the seeding that C19 moved in `routes.test.js`, came after this review.

## From `265b65e6` to `98969248`

A model that wrote none of these changes read each, and compared each deleted script with its successor. It did not run them. The commits from `04de5b1a` to `265b65e6` are in neither review.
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
