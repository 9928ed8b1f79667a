# The time that the checks take

## The problem

`.ci/run` took 25 to 30 minutes on 32 cores from a fresh clone, and twice a fix was left out of a release for lack of time to run it.
Its steps ran one after another, and most of them wait for real clocks on a few cores.

**All figures here are from a busy shared machine**, with a load of 100 to 300 on 32 cores. So CPU times mean something, and
the wall times of builds do not.

| step | CPU | wall | what bounds it |
|---|---|---|---|
| the release build, without its dependencies | 900 s | 380 s | `dispatch`, `node` and `cli`, in turn |
| building the tests, after that | 2,000 s | 750 s | they turn on tokio's `test-util`, so little is reused |
| running the tests | 1,240 s | 540 s | 200 s for the real processes, one cluster at a time; 120 s for the simulation |
| clippy | 490 s | 180 s | |
| `console` | | 320 s | four files in turn, each waiting for its cluster's clock |
| `faults` | about a core a scenario | 10 to 20 minutes | twelve at a time |
| `replay` | not measured | | a third build of tokio and `node`, for one test |

## What changed

| change | its own gain |
|---|---|
| All steps start at once on 16 cores or more. | The total is the longest step, not the sum. That is `test`. |
| The tests are built once, with `--cfg tokio_unstable`, in `target/tests`. | The third build is gone, and the other two no longer wait for each other. A replay test of `replica`, which no step had run, now runs. Dependencies that do not use tokio are built twice. |
| The tests with real processes run a cluster for every six cores. | 200 s became 52 s. |
| The browser tests run a file for every ten cores. | 324 s became 116 s. |
| The fault runner plays two scenarios for every three cores, not at most twelve, and starts `routes` early. | By the scenarios' lengths, about 6 minutes on 32 cores, with the twelve new scenarios of slowness. This is an estimate. |

No test's limits, workload or seeds changed. `cargo test` by hand still builds without the flag. Clippy checks that build,
and `api`, `console` and `faults` run the very binary that users do.

From a fresh clone, `test` now takes 4,470 s of CPU. On the busy machine that was 560 s of building and 470 s of running. On an
idle one we expect about 10 minutes for the whole script, but the whole had not been run there when this was written. The script ends
with each step's time.

## What failed

- **Scenarios beside the simulation, at equal priority.** The simulation runs a thread a core for each of its tests. Clusters
  on a fast clock fell a minute behind and were not ready again within 90 s. So `lint`, `test` and `bridge` run at the lowest
  priority. Linux compares priorities only within a session, so this does not protect against work from another terminal.
- **Timing the whole fault suite.** At a load of 300 it got four cores, finished nine scenarios in eight minutes, and six of those failed.
  So the estimate above is unchecked, and the suite needs the machine to itself.
- **Thirty-two scenarios in one process.** Their floods used up its 20,000 open files. Each now has a process of its own.
- **The ports of `api` and `console` overlapped,** since a node also listens 50 above its HTTP port. `api` has moved.

## Not tried

- **`cargo nextest`** would run the test programs side by side, and save most of what is left of `test`'s running time. But the
  script should call the README's own command, and a process for each test would defeat the turns that the real clusters take.
- **One build for tests and scenarios** would save about a quarter of the CPU, but the scenarios would no longer test what users run.
- **Less optimisation** would shorten the builds and lengthen the simulation.

## On two cores

Steps run in turn there, two scenarios at a time, and one cluster at a time in the tests. That has not been measured. The CPU times
above add up to about an hour, and the scenarios to about 40 minutes more, of which those of slowness are 17.

## The fault scenarios need the machine

With all steps at once, the whole run took 715 s and failed. In two runs, the test build and 21 scenarios left round trips of 300 ms on loopback. Slices of one second fell behind, ingest
paused for them, and unrelated scenarios stalled for 10 to 30 s at the same moments. `burst`, whose nodes are pinned, saved nothing while it measured its capacity. Other builds were also using
that machine. The scenarios now run after the other steps, 11 at a time on 32 cores. Their limits, timing and seeds are unchanged.

## A quick gate, and scripts that can fail

The step `known_bugs` ran ten scripts of open bugs, for up to 600 s each, and passed whatever they did. Its check for a crash only changed a word in the output.

| option | verdict |
|---|---|
| Demand that each open bug shows | Most depend on a race, so the gate would fail when the product is lucky. |
| Keep running them, and fail only on a crash | Minutes of every run, with the machine overloaded on purpose, to check only the scripts. |
| **Run the scripts of fixed bugs, which must exit with 0** | Kept. Those of open bugs run on demand, and then fail on a crash, a time-out or a missing scene. |

`.ci/run quick` runs the linters, the tests and eight fault scenarios. Its goal is ten minutes on 32 cores, and it has not been timed as a whole.

Changes that were tested only in their own crates left two tests red elsewhere: one had the peer protocol's number in it, and one asked `verify` for
slices that another change had made it refuse. Only the whole suite showed them.

## From 33 minutes

A run on 32 cores had grown to 932 s of `test`, with the other steps beside it, then 800 s of `faults`, then 241 s of `known_bugs`.
`bridge`, which shares the tests' build, ended after 333 s. So most of `test` was 55 test programs in turn, on a machine that was mostly idle.

| change | its own gain, estimated |
|---|---|
| Each test program has its own `cargo test --workspace --test NAME`, all at once. Those without a real clock run at the lowest priority. | 300 s |
| `overload` counted as twelve scenarios, which was every slot, and all others queued behind it while it waited for `burst`. It now counts as six, waits only for its pinned cores, and may be passed. | 130 s |
| 14 scenarios at a time on 32 cores, not 11. | 140 s |
| `known_bugs`, whose clusters mostly wait, runs beside `faults`, four scripts at a time. | 240 s |

Left alone: less optimisation in the tests' build, since the longest tests are simulations; and scenarios beside the builds, which failed before.

## From 1,950 s

Version 5 brought more scripts, and a second old release to build. `upgrade` took 785 s and bounded the first phase. `known_bugs` took 1,132 s and bounded the second, beside 905 s of `faults`.

| change | its own gain, estimated |
|---|---|
| The upgrade's two checks and its scripts run side by side. | 80 s, since `kafka` then bounds the phase at 703 s |
| Five scripts run at a time on 32 cores, not four. They use about one core together. | 190 s |

The goal of 20 minutes needs fewer builds. The first phase compiles convoy four times, and a Kafka broker once.

Both gains are unmeasured. In the one run since, the host took up to two thirds of the virtual CPUs' time, and the first phase lasted 1,185 s.

## One commit, one verdict

CI refused a commit that had just passed it: schemathesis drew a new case, and found [a real bug](bugs/N1100-bad-cursor-beside-a-good-one.md). A review then listed all that depended on chance.

| depended on chance | now |
|---|---|
| schemathesis, and the version of Hypothesis under it | seed 1, and every Python package pinned in `.ci/requirements.txt`. One old pin was no valid version |
| ten `proptest!` blocks | `PROPTEST_RNG_SEED` in `.cargo/config.toml`, so that the README's command is fixed too |
| the proxies' jitter and loss; `random` in the scripts' kits | drawn from the scenario's seed; seeded. Which message meets which draw still depends on the interleaving |
| the compiler's lints | `RUSTUP_TOOLCHAIN`. A `rust-toolchain.toml` would have held users to that version too |
| clusters beside builds, and beside each other | every build ends first. Each timed step has a lane of cores, and each scenario cores of its own |
| N481's script, a race | an expected failure on a paused clock |
| K31's test, a ratio of two times | a test of the conversion alone. Only an upgrade from 0.3.0 meets that wait |

`scripts/search` tries other seeds, outside the gate. Chromium, Mosquitto, nginx and promtool are still whatever Debian has, since its archive keeps no old versions to pin.

Dealing out cores replaced the runner's weights, its count of jobs, and its check for two scenarios on one core. A flood's senders now keep off the cores that its nodes are held to. So `burst`, `overload` and `swamped` are judged by time like the rest. On a busy machine the first two passed, and `swamped` had an alert after 13.8 s. That is F221, which shows only in some runs, so `swamped` may be slow or not.
With three cores for the senders and the check, `overload`'s check alone took over seven minutes on a busy machine, so they get five.

The scripts of fixed bugs share their lane's eight cores, six at a time. A core each was not tried: a script's three nodes and its load would take turns on it.

**What the first runs showed.** On 24 cores with a high priority, the 70 scenarios without a flood passed in ten minutes, and the nearest came to 57% of a limit. Beside builds of equal priority, four of the first eleven were too slow, since a scenario can no longer move to an idle core.
So the run needs the machine to itself more than before. Under that load N463's script once had an alert after 15 s. Four more runs each of the new build and the old had at most 6.8 s, and the cause of that one is not known.

`scripts/search` with seed 1032940913, and schemathesis with two more seeds, found nothing in the product. No test overflowed.
