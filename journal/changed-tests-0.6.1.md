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
