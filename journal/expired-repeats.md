# Late repeats whose first copies have expired

**This design was built, and undone within the hour.** A tester (a model) showed that it hides kept positions ([N650](bugs/N650-slow-sifting-hides-late-positions.md)). With one of three nodes down and a retention of 20 minutes,
the sifting stopped, and 540 of about 1,900 late rows that repeated nothing left `export --late` early. That is worse than the repeat that it hides, so N118 is open.
The wrong guess was that only a dead store would leave rows unjudged. The next try should show a row that it cannot judge, and go on sifting while a copy is down.
The code and its tests are in [sifting-late-repeats.patch](experiments/sifting-late-repeats.patch).

**The problem** ([N118](bugs/N118-expired-fix-comes-back.md)). A shard stores every late row, and an export hides the repeats by comparing them with the files that exist.
Once retention had deleted the first copy, its repeat appeared in `export --late`, in a window that had been final. A tester showed it on 0.6.0. The model test in
`node/tests/simulation/compaction/expired.rs` showed it on each of its four seeds, in rounds 4 to 7 of 14.

## Options

Only the last was built, so the others have no numbers.

| option | against it |
|---|---|
| Hide every late row once retention has passed its own time. | Rows that repeat nothing go up to seven days early. |
| Keep a first copy for as long as a repeat may be kept. | Fixes outlast their period by up to seven days. |
| Look each row up as it arrives. | Ingest would read the archive and the store ([K22](bugs/K22-backlog-makes-fixes-late.md)). |
| Retention in rounds: refuse, adopt, sift, and only then delete. | It is the only one that judges every row. But each shard waits for others, and a dead store holds up all retention. |
| Rewrite each late file without its repeats, soon after its adoption. | A mistake deletes kept positions. Repeats with alarms must stay stored, so they would still come back. Adoption takes some 16 minutes. Backups refer to the old objects. |
| **List the repeats in files of their own.** | A repeat takes its room twice. |

## The design

Each founder shard's leader reads its new late rows as an export does (`read/sifter.rs`), and stores those that the sieve strikes as a segment of a third kind, `Repeats`.
The same edit moves a mark in the catalog. Merges, retention, erasures, backups and the store treat the new kind like any other, and needed no code for it.
No late file is changed, so replays, the ledger of alarms and `repeats=true` have every row, and a mistake here can be undone.

- **The lists count only for rows whose first copy may have expired.** For the rest the files decide, as before. So a cluster without retention exports what it did, and a repeat still stands in for a first copy that a fault has lost.
- **A listed row is matched with its `received` time.** Two copies with one stamp can lie in two files, and the sieve strikes one. Listing that one would hide both, so it is not listed.
- **A row waits for at most 1/256 of the retention, or ten minutes,** plus a poll of 4 s. Each step reads the timely files of its vehicles, so steps should be few. It runs without retention too, since one can be ordered at any time.
- **The sifter takes no lease,** so retention never waits for it.
- **A row that is still unsifted when retention comes within 30 s of its own time cannot be judged.** It is left out from then on, and the sifter lists it, so that it does not come back. Ingest refuses such a row about a minute later anyway.
- **Rows that an earlier release kept are spared that doubt,** and are listed only if their first copy is found.
- **An export leaves out late rows that were received before the retained start,** though their file is still there. Their list may have gone first.

## What is left

- The doubt hides true rows too: those that arrive within one wait of their own expiry, or of an order that sets or shortens the period, and those that a dead store leaves unsifted until then. They stay stored, and `repeats=true` and replays have them.
- A row with an alarm is never doubted, since an alarm is better shown twice than never. In those same cases its repeat can still appear ([N523](bugs/N523-unjudged-alarm-comes-back.md)).
- A repeat that had come back before the upgrade stays.
- The cost at a large fleet's rate has not been measured. With a steady trickle of late rows, a step decodes most blocks of the recent timely files once, on the background threads.
