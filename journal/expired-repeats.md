# Late repeats whose first copies have expired

**The problem** ([N118](bugs/N118-expired-fix-comes-back.md)). A shard stores every late row, and an export hides the repeats by comparing them with the files that exist.
Once retention had deleted the first copy, its repeat appeared in `export --late`, in a window that had been final. A tester showed it on 0.6.0. The model test in
`node/tests/simulation/compaction/expired.rs` showed it on each of its four seeds, in rounds 4 to 7 of 14.

## Options

The last was built first, and then a bounded form of the rounds was added to it. The others have no numbers.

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
- **A row that has not been shown to be a repeat is never hidden.** Whatever stops the sifter, the worst outcome is a repeat in an export.
- **Deletion waits for the sifter, in rounds** (`history/sifting.rs`). The shard's leader notes each *front*, the instant to which retention is due, and refuses late rows from before it.
  It deletes up to a front once every late row that came before that front is sifted. This needs nothing in the log: a new leader deletes no further until its own first front is cleared.
  Other shards that have held the vehicles get an export's lease meanwhile.
- **The wait ends after 20 minutes,** or when a disk is nearly full. So a dead store delays retention and cannot stop it.
- **Deletion stays 30 s behind the front,** since a tracker's clock may be so far ahead. Otherwise a repeat could be taken whose first copy has just gone.
- **A late export also compares with the 20 minutes before the retained start,** where the first copies of unsifted rows lie. Leasing from where deletion stands was rejected: overlapping exports would then stop retention for good.
- **A step is due** when deletion has been held for 1/256 of the period, or a row has waited ten minutes. Each step reads the timely files of its vehicles, so steps should be few.
  It runs without retention too, since one can be ordered at any time. Each shard has its own loop, and a step takes all that has gathered, up to an hour.
- **An export leaves out late rows that were received before the retained start,** though their file is still there. Their list may have gone first.

## The first try, which was undone

It let deletion wait for nothing, and took a row for a repeat if retention passed its time before it was sifted. A tester (a model) showed that this "doubt" hides kept positions ([N650](bugs/N650-slow-sifting-hides-late-positions.md)).
With one of three nodes down and a retention of 20 minutes, 540 of about 1,900 late rows that repeated nothing left `export --late` early.
The wrong guess was that only a dead store would leave rows unjudged. Each edit waits 2 s for a dead copy, so a busy shard never caught up, and one loop joined all of a node's shards.
The code is in [sifting-late-repeats.patch](experiments/sifting-late-repeats.patch).

## Cost

Without late rows, a shard's leader looks at its catalog and its list of late files every 4 s, and once for each `Advance`. It makes no call, read or edit.

## What is left

- A repeat can still come back if deletion could not wait ([N661](bugs/N661-unsifted-repeat-comes-back.md)).
- The cost at a large fleet's rate has not been measured. With a steady trickle of late rows, a step decodes most blocks of the recent timely files once, on the background threads.
