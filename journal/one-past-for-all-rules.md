# One past for all rules

## The problem

A fix is judged 45 to 55 s after its time, and longer if triage is behind. People change the rules meanwhile.
Release 0.6.1 had six mechanisms that each kept a part of the past, each added for one tester's find:

| mechanism | kept | its edge |
|---|---|---|
| pins | any record, while closed slices waited for triage | rounded to the close, and never zones |
| former outlines | a zone's shape, if something named it | halved the size of an import ([N483](bugs/N483-reimport-of-planned-zones-is-refused.md)); risk had no past ([N404](bugs/N404-redrawn-zone-judges-earlier-fixes.md)) |
| replaced plans | inside the plan's record, for two minutes | lost their `alarms` ([N464](bugs/N464-plans-alarms-go-by-arrival.md)) and corridors ([C18](bugs/C18-corridor-alert-draws-todays-plans.md)), and were handed out to every vehicle ([N465](bugs/N465-many-saves-delay-an-sos.md)) |
| former tags | digests, for tags that a webhook named | triage never saw them |
| tenures, and watch spans | in triage's state, between which closes a tag came or went | 10 s of slack, and some rules still asked at the close ([N482](bugs/N482-edges-of-a-watch.md)) |

Zones were known by name, so triage guessed at renames from where a truck stood ([N468](bugs/N468-renamed-zone-whose-name-is-reused.md)).
Three of these bugs came with the fix of another. That was the sign that the mechanism was wrong.

## The design

The commit that changes a rule has the control log keep what it replaces, under `past/VERSION/STAMP/KEY`. Today's records and those give any instant.
Triage always gets today's rules, changes from after its slice included, and every question names a time.

- **The stamp is given when the entry is applied:** the latest logged stamp, or the close of the published slice plus 1 ms if that is later.
  So whoever has seen a slice published and then reads the rules has all its changes. The watermark needs no wait and no message.
  Doubted clocks are never logged, so the special case for pins from wrong clocks went too.
- **A zone has an ID.** An old zone's is its name, so no stored plan, mute, filter or guard had to be rewritten. A rename changes one record.
- **A vehicle finds its plans through its tags.** Only the set of vehicles is gathered, once after a change, on triage's lane.
- **A breach counts if the vehicle was guarded at its time.** A vehicle is followed for two minutes after its guard, since later fixes may bear out a leap or a crossing.
- **`verify`** gets the past's records through the ledger of inputs, like any other record.

## Options

None of the others was built, so they have no numbers.

| question | chosen | not chosen, and why |
|---|---|---|
| who writes the old value | the state machine, from its own copy | The caller: an import of 2.5 MB and its old outlines pass the 4 MiB of one change, which is N483 again. |
| how the stamp gets in | a marker key in an ordinary change | A new command with the leader's clock: every caller has just logged a stamp anyway. A swap on the stamp: it would retry at every close. |
| the past in memory | a list of changes for each bucket of tags, and of versions for each other record | A snapshot for each change: one bucket of a fleet of 2 million is about 260 KB, for each edit of one row. |
| an undo of tags | the changed rows, or the old bucket if that has fewer | Always the rows: a first import would be stored twice. |
| what to forget | the oldest, on four shelves | One budget: a nightly import of tags would push out the outlines of muted zones. |
| a full past | 429, to tenants and imports first | One limit: an import could keep a dispatcher from watching a stolen truck. |
| following after a guard | always, for two minutes | Only while a doubt is open: that needs another stored flag, for vehicles that are few. |

## How it was checked

`rules/model_tests.rs` changes every kind of rule at random while five trucks drive, also several times in one millisecond.
The real rules are read up to five minutes late, have forgotten all that triage may not need, and the machine restarts after each slice.
Every entry must equal that of a model which keeps each version whole. The breaches must not depend on the fixes' delays.
The model shares the machine, so `entry` and `corridor` are also held against the true positions. 330 seeds passed, and CI runs 40.
A second test does the same on a simulated cluster whose coordinators die, and against its ledger of inputs.
The corpus of honest trips passes with its limits unchanged.

## What went wrong on the way

- **The order of a vehicle's plans hung on the future.** Versions are indexed by their end, which a later save sets, and the first secure zone names the alert. That was found by reading, while the model was written. They are now sorted by name.
- **A crossing was still missed** if its plan had gone by the fix that bore it out. A comment said that it counted, but the zone had to be forbidden at both times.
- **A risk zone was entered before a plan's `from`.** Only a watch had an edge.
- **A new coordinator entered the recent past again.** That took the ledger of inputs over a test's bound of 50 KB for an edit of 100 rows. It now skips what the last revision had.
- The model's only mismatch was its own. It drew zones by a plain range, and a place exactly 20 m inside fell on the other side. My first guess, a zone's outline before it was drawn, was wrong.

## Two sides of an exit

[N416](bugs/N416-tenants-tag-widens-the-services-corridor.md) needed one stay with the plans of a tenant's tags, and one without. The proposal was one alert that lasts while either is broken.
That would hide a theft from the tag's zone behind the open alert of the yard, which is [N476](bugs/N476-exit-from-a-declared-zone-is-hidden.md) again. So each side has its own alert, as corridors have, and the two share that code.

## Costs and limits

- A watch or plan no longer reaches back 45 s, so a truck that is already dark or standing is raised that much later after its guard begins.
- Every change is stored and entered twice: as it is, and as it was.
- Stamps come from the control log's leader, and arrivals from a shard's. An alarm other than `sos` that arrives within their skew of a new watch may precede it.
- The upgrade converts pins, outlines, replaced plans and former tags. It drops tenures and watch spans, so a tag that changed in the last minute before the stop counts from the start of that minute, unless a webhook named it.
  A former tag of a vehicle that has no tag left cannot be converted, since only a digest was kept. That matters only to a webhook that is behind, for events that are no alerts.
