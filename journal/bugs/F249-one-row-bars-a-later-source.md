# F249: one odd JSON row bars a later source for the rest of a file

State: open

**Found by** an independent tester (a model), who read the fixes to the clients: the script `one-row-bars-a-later-source.py`. 0.4.0 does not have it.

**How it showed.** A file began with 10,000 rows that had `vehicle`, one of them with an `imei` too. The 30,000 rows of a second carrier followed, with `imei` alone. All of those were refused, each with its reason.

**Cause.** [F75](F75-json-row-changes-its-key.md)'s count, in `formats/src/text/keys.rs`, ends with the first block. There `imei` was passed over once and never taken, which bars it for good.

**Why it is open.** There was no time, and no fix was tried. The likely one hands a key that the first block never took to [F218](F218-late-keys-give-two-ids.md)'s watch on values. For all such keys, that would parse many ordinary files
on one thread, and let `trip_id` stand in on each new trip. For rare keys only, it needs a threshold, and the first block of a slow pipe may be a single row. A wrong choice saves rows under a false ID, which is worse than refusing them.

**Meanwhile,** give each source a file of its own.

**Test.** `an_odd_row_costs_no_later_source`, in `formats/tests/formats/meaning.rs`, is expected to fail.
