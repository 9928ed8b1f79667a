# A ledger of alarms that waits for no slice

## The problem

On 0.6.1 an SOS that was answered `saved` could reach nobody, or reach somebody minutes late. Testers (models) found these on the release binary.

| situation | what happened |
|---|---|
| the truck is not guarded | nothing, by design |
| it is muted so that its platoon raises no convoy | no webhook, and not in New |
| nobody handles it | after ten minutes it ended, was halved, and fell to place 55 and then 99 |
| another shard has no leader | it waited until that shard was back: 313 s in one run |
| 100,000 are watched | one in five took over 2 s, and the worst 5 s |
| a large tag's plan has been saved 90 times (N465) | 2.6 to 5.2 s |
| its watch lasts less than a slice (N401) | `verify --triage` failed from then on |
| it has no GPS and is over an hour late (N162) | no place |
| `GET /v1/incidents/ID` | `raised` was up to 45 s before the press, and a second press moved the first |

The last six have one cause. An alarm was decided twice: *foreseen* by triage while that was idle and up to date, and decided again at the close. The two had to agree,
so the early path could only be as far as triage was, and the late one had to uphold what the early one had said.

## The design

Each stored row is decided once, into `Ledger::Alarms`. The rule is a pure `Sheet` for each vehicle (`triage/src/ledger`), which a cluster and `scan` share.
The coordinator's keeper (`dispatch/src/alarms`) feeds it:

- **Each shard is read by itself.** Shards seal by their own clocks, so a shard's cursor moves while slices are stalled.
- **A cursor moves only to a seal,** since a row can be stamped before a read and commit after it. The rows taken beyond it are hashes in their vehicle's record.
- **One append commits** entries, sheets and cursors, and swaps a head. Decisions gather in memory while it is under way, so a flood costs few commits, and an SOS waits for at most two.
- **Triage copies the entries,** and takes a slice only when all cursors have passed it. The feed's events, their IDs and the board's history are as before.
- **An alert's presses are a new `Reason`.** So every stored assessment has them, and no stored form needed a conversion.

An end needs all shards, since a later press may lie on any. A press that finds an alert overdue enters that end first, at its proper slice. So alerts are the same with and without a stall.

## Options

| question | chosen | not chosen, and why |
|---|---|---|
| Who decides? | the coordinator | Each shard's leader would spare a hop. But a vehicle's rows lie on two shards, timely ones with its holder and the rest with its founder, and one alert must count both. |
| How does it learn of a row? | the gateway rings *before* it answers an SOS, and waits up to 250 ms | 0.6.1 rang 50 ms after the answer, so a gateway that died left the SOS to the close. Polling every shard each second would also mend that, but each read makes a leader store its backlog, which is otherwise done about every 6 s. |
| Where is the state? | a record for each vehicle | One checkpoint, as triage has, would put its whole save in front of an SOS. |
| What does `verify` do? | takes the ledger as input, and audits it against the rows | Deciding again cannot match: a decision depends on which shard answered first, and on which positions had come. |
| What is refused in a flood? | only the alarm; the position is saved | Refusing the row would hide a whole fleet from detection when it is jammed. A repeat with an alarm was already kept, so the retry needed no new path. |
| How many rates? | four for each token | With one, fifty stuck buttons at 1 Hz would use up their token's rate, and refuse the next true SOS. |
| What does a mute name? | a list of alarms | A flag could not silence a faulty `jamming` and keep the SOS. |
| How does an SOS stay on top? | by the list's order | Points would change every published priority, and could still be outweighed. |

None of the losers was built, so they have no numbers.

## Results

All on a development build, on four cores of a machine whose load was 50 to 130. Each is one run. Times are from the answer `saved`.

| test | before | with the ledger |
|---|---|---|
| unguarded and muted trucks (`N490-*.py`) | told to nobody | told |
| the scenario `sos`: a stall of 16 s, then the coordinator killed and paused | not run | boards within 216 ms. Webhooks 13.8 s with the ledger alone, and 206 ms with [their own lane](alarm-lane.md) |
| N465's script, by then with the rules' one past too | 2.6 to 5.2 s | under 0.1 s |
| 100,000 watched on three nodes, which all begin to report `jamming`; 40 SOS | not run | boards within 0.5 s, with 100,040 open alerts. The webhook did not keep up: [N491](bugs/N491-sos-waits-behind-other-alarms.md) |
| an upgrade from 0.6.1 with two open alerts, one told before its close | | both keep their IDs and counts, and a resent row raises nothing |

The cost of a flood to group alerts was not measured. [The full load](#at-the-full-load) came later.

## What failed, and wrong guesses

- I expected to need a rule for a cursor that is ahead of its shard, as after a restore. Moving it back would have raised old alarms again from the restored archive. It is not needed: a leader seals up to the present before it stamps a row.
- The ledger's appends first had `usize::MAX` as their room in the records, so that no other record could keep an SOS out. That overflowed a sum and stopped the control log, in the first simulation. They have twice the usual room.
- Triage now waits for the keeper. The tests that started triage alone spun on their paused clock for six minutes before I looked.
- Placing a press by the table of sleepers brought back N254's leak, as that table answers before a shard has learnt its erasures. It is now used only if the read of the stored track is not refused.
- I took the ledger's own order, SOS first, to be enough in a flood. It is for boards, which sort, and not for a webhook, which is slower than the ledger.
- `scan` still cannot place an alarm that is much over an hour late, as it keeps an hour of fixes. A cluster can, and `verify` no longer has to agree with `scan` there.

## At the full load

`tests/known-bugs/stress/sos-at-the-full-load.py` ran once, on `3bd1bf76`. Three nodes of two cores, with TLS and tokens, took 2 million vehicles at 251,000 points a second, with 100,000 watched.
The nodes, the load and the script had eight cores to themselves. Half of the 945 presses were a tenant's, and they were in turn timely, late, without a fix and without a time.
Each fault hit the coordinator, for 12 s, amid 20 presses a second. Every healthy node had a board of the service's and one of the tenant's, polled every 0.1 s.

Seconds from the answer, as median and worst:

| phase | presses | webhook | the tenant's | boards | the tenant's | the answer itself |
|---|---|---|---|---|---|---|
| the first four minutes | 504 | 0.01, 0.41 | 0.01, 0.40 | 0.14, 1.28 | 0.15, 1.29 | 0.03, 0.40 |
| healthy, with groups | 260 | 0.02, 0.56 | 0.02, 0.49 | 0.19, 0.72 | 0.21, 0.78 | 0.03, 0.33 |
| killed at a close | 57 | 0.02, 0.42 | 0.02, 0.25 | 0.25, 0.53 | 0.25, 0.50 | 0.05, 0.23 |
| paused at a close | 55 | 0.03, 0.66 | 0.04, 0.46 | 0.23, 0.75 | 0.26, 0.70 | 0.05, 0.23 |
| killed between closes | 54 | 0.02, 0.18 | 0.01, 0.18 | 0.17, 0.43 | 0.16, 0.43 | 0.04, 0.21 |
| the node returns | 15 | 0.02, 0.06 | 0.02, 0.06 | 0.15, 0.40 | 0.20, 0.36 | 0.08, 0.15 |

None was lost, and none had two IDs at a webhook. The cluster used 2.2 cores, and its groups came at most 0.46 s after their close.
The worst times, at the boards in the first minutes, were not traced. A returning node's own boards were not timed until `status --wait` passed.

That run sent JSON alone. A second, on a later build with 200,000 vehicles and three busy cores, took turns with CSV, OsmAnd, Traccar, `convoy send` and two MQTT bridges.
Its 458 presses reached webhooks within 0.59 s and boards within 0.82 s, through the same faults, and none was lost or doubled. Kafka was in neither run.
