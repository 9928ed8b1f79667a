# F67: importing the export of tags changes them

State: fixed

**Found by** an independent tester (a model), on dispatch: the script `dispatch/tags-export-does-not-import.py`.

**How it showed.** The ID `+491701234567` came back with an apostrophe in front, so another vehicle was watched.

**Cause.** The export guards against formulas, and the import did not undo that. Nor could it have: `'=a` and `=a` were exported
alike.

**Fix.** The guard now also goes before text that has apostrophes of its own, so the import can take exactly one off. Two more
texts did not survive: one with a space at an end, which the reader trims, and an ID such as `1E+5`, which it refuses as rounded.
Both get apostrophes too.

**Test.** `dispatch/src/tags/rows.rs`: `an_export_is_imported_as_it_was`, on every text of up to four awkward pieces.

**Cost.** A CSV cell that is meant to start with `'=` needs two apostrophes.
