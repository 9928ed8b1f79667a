# Tests that were changed for 0.7.0

The reader was a model who wrote none of the changes. It read the changes to existing tests, scripts, kits and fault scenarios from `ec1ea2b7` to `d48596eb`, and built and ran nothing.
It held them against issues 79 to 83. "Asked" means that one of those asked for the behaviour. The seven rows in bold are weaker without such a reason, and are as they stood at `d48596eb`.

| test | change | verdict |
|---|---|---|
| routes `open_k31_*` | checks only that the model is converted; its ratio of two times is gone | **Weaker.** K31 is open and has no expected failure now, though its entry still names this one |
| `check-upgrade`, the upgrade with mistakes | CI runs it only with `BACK=1`: 300 vehicles at 20 times the speed, was 2,000 at 5 | **A smaller workload.** It gains a store, a way back, dirty traffic and the preview. The upgrade in one stop keeps its 2,000 |
| the scripts in `stress/fixed` | need 8 cores, was 16, but run in a lane of a quarter of the machine | **Weaker on 16 to 31 cores,** where they ran and are now skipped. On 32 they run, with six more |
| `two_packs_*` | `packs_that_leave_*` has six fixed stories without noise, was 16 seeds with it. A pack may be 200 s late, where it was due 240 s after leaving | **Weaker** for packs of 12 to 25. Issue 79 allows the 200 s, but did not ask to drop the seeds of a test of true convoys. Larger and halting packs are new |
| MQTT `a_bridge_that_returns_*` | expects two more pages for presses without a time; its cases with a right and a stuck clock are gone | The two pages were asked (82). **Weaker** for the other two cases, which went with no expectation in their place |
| `swamped`; `only_the_scenarios_of_overload_may_be_slow` | `--timed` and that test are gone. It was judged by time, had an alert after 13.8 s, and may be slow again (F221) | As strict as before in CI. **Weaker** in that no flag can fail it for time, and no test limits which scenarios have `slow_by` |
| triage `skipping_along_a_line_*` | four places, was one; up to 989 of 1,000 places may be inside, was 899 | The comparison is stricter. **The check of its scene is looser** for the old place too, though only 84° S needs that |
| the runner's cores; `burst`, `overload` | each scenario has cores of its own, and a flood's senders keep off its nodes' cores | Stricter: both now fail if slow. Their nodes keep as many cores, but share them with no other work. Limits, faults and seeds stay |
| the proxies' jitter and loss; the kits' `random`; proptest; schemathesis | fixed seeds, where they had none | As strict in one run, but CI no longer meets new cases: `scripts/search` does, outside it. The case that failed, N1100, was fixed and has a test |
| `full-load`, `sos-at-the-full-load` | the hot spot of `peak` is busy | Asked (79) |
| `outages.rs`, six tests of false groups | count them, exactly, on the same stories and seeds. They allowed none, and 78 of 136 now give one | Weaker, as asked (79). New tests allow none in a half-silent jam or standing lanes |
| its check that a silent crowd ends as silent | its own test: 20 crowds without shear or waves, which fall silent at once | Narrower, to what was asked (79). It checks the first end, and no longer that none is `dispersed` |
| `a_queue_that_drives_off_*`; N965's script | gave way to `packs_that_leave_*` | Asked (79): the first required N965. The script's story is kept, on the reference and the shards, and not through `scan` |
| `a_crowd_that_parts_*`; `five_that_leave_*` | reworded; a bound of 200 s | As strict; stricter |
| detect `places.rs` | deleted with its code | Asked (79) |
| cli `releases.rs` | the preview's folder replaces that of a build which was never released; two more events of a cut queue are required | As strict, with the same files. The two events follow from 79, and only their number is checked |
| cli `support.rs`; `check-console` | more clusters at once for each core | As strict: the limits stay |
| N481's script | left CI for `open_n481_*`, on a paused clock | As strict about the cause, but no real node shows it in CI. The test above it asserts the opposite of the same input, so a fix must change that |
| `.ci/run` | lanes, pinned tools, overflow checks and debug assertions | Stricter, but for the rows above. Every step and test program still runs |
| guard `a_lone_fix_*`, `a_sleepers_lone_fix_*`, `a_truck_that_had_driven_off_*` | the honest fix is 3 km out, was 400 m; the tracker of 60 s sends two from outside | Weaker for honest trucks, as asked (82): where two stories agree, raise. `quality.md` counts the cost |
| `a_stop_and_a_blackout_*`; `corpus/guards.rs` | `stop` beside `dark` | Asked (82); as exact |
| `a_failure_of_the_feed_*` | 250 silences in one slice, was three | Stricter (N1071) |
| `any_copies_that_a_sender_makes_*` | marks rows that are dated on arrival | Asked (82). The gateway missed that mark on one path (N1113), which now has tests |
| MQTT `each_press_has_one_delivery_id_*`, `a_restarted_bridge_*`, `a_press_that_a_resumed_session_*` | one more ID for each lost acknowledgement; presses that are not yet acknowledged | Asked (82); as exact, on the same seeds |
| N672's two unit tests and its script; the ledger's three tests of relay times, and the gateway's one | one `open_n672_*`; vehicles in doubt may page twice; deleted with their code | Weaker, as asked (82). No press may be hidden |
| `moves/ranges.rs`, `reads_follow_the_vehicles` | tracks are held against the export, and evidence against the thinned reference | As strict |
| its `a_stated_accuracy_*` | fixes are 1.1 s apart, was 0.1 | Asked (80): evidence is thinned. The assertions stay |
| api `triage.rs` | a problem after two slices, was five; the lag is checked | Asked (80); stricter |
| the three tests of the late lane | moved to `late_lane.rs`. Eight requests may wait, where a full lane refused at once | Follows the lane that 81 asked for. The trickle's pace is the same, and now exact |
| `sleepers/tests.rs` | a part may have 16 more bytes; checkpoints are not forced to be whole | Asked (81): just the size of the room that all copies share. The second is stricter |
| `open_s6_*`, `open_n128_*`, `open_n254_*` | plain tests. N254's fix is `kept` and then deleted, not refused | Asked (83). Each keeps its case, and asserts more |
| `Cluster::is_whole`; two tests in `restored.rs` | overlook the warning of a restore without a store | Asked (83). It is overlooked in every simulation, also where it would be false |
| tests of takeovers; scripts of N373 and N488; tenants' tokens; `timelines.rs` | `--without-journal`; `adopt`; an empty node refuses `trust-disk` | Asked (83); as strict, and the last is stricter |
| `a_restart_reads_no_more_*` | does not count merged files that are gone 36 s after the start | As strict: the limits and the restarts' times stay, and a file that lingers counts |
| `reset_tests.rs` | any start can void an alert; a notice takes 0.5 s | Stricter, with the same seeds and workload |
| browser `guard.test.js` | also expects `stop` of the jammed truck | Asked (82, N1062); as exact |
| browser `changes.test.js`; cli `history.rs` and `admin.rs`; Kafka's tests; `tracker_paths.rs`; the checkpoints of earlier releases; `bench-capacity.py` | more cases or assertions | Stricter |
| `network.rs`, `version.rs`; the two tests that forge 0.6.0's checkpoint; fakes, kits and other tests | new versions, fields, signatures and shared code | As strict |

## What followed

The plain upgrade from 0.6.1 is in CI again. Under 32 cores the steps run in turn, so the stress scripts get every core. The right and stuck clocks of a returning bridge have a test again, which allows one more page for each press from its absence on: the stuck clock gives 7 for 4.
A test holds that only `swamped` may be slow, and the index's wider bound is only for 84° S. K31's entry says why it has no expected failure.
The 16 noisy seeds of `two_packs_*` have not been brought back.

One test changed after that reading. `a_merged_file_that_is_gone_is_not_called_lost` required a failed export of seed 0, which in CI's build had read those files ahead and was whole. It now runs six seeds, each of which must be whole or unavailable, and one of which must fail. Five do.
