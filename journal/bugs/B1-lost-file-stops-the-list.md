# B1: a lost file of the last hour stops the list of alerts

State: fixed

**Found by** a developer (a model) who was mending restores, with the tester's script `tools/restore_with_store_and_retention.py`.

**How it showed.** With a file of alerts or of a ledger lost on every copy, the list and the search answered 503 until that file
was over an hour old. Triage works from the same board, so it stopped too.

**Cause.** A new board reads the last hour, and started again at any error.

**Fix.** Each file of alerts has a file of the groups at its start. `dispatch/src/losses.rs` takes those on both sides of a lost one, and makes
up the events between: a start in the slice that the ID names, and changes and ends in the file's last slice. The board, the search and an
incident's page all read through it. An episode whose end was in the file ends with triage's last assessment. A ledger is read on after a lost
file, whose end is found by bisection. `complete` stays false while an hour lacks a file of alerts, and such an hour is never marked as settled, since the file may be put back.

**Tried first.** A board that met a loss started from the present groups, and put aside the hours that it could not read. Those are read whole, each with
the hour before, so one file of three minutes hid two hours of alerts and stopped every search that came to them.

**Tests.** `a_lost_file_holds_up_neither_new_alerts_nor_those_of_other_hours` and the three after it, in `dispatch/src/board/tests/rebuilt.rs`.

**Cost.** None while no file is lost. What began and ended within a lost file is gone with it. An alert whose actions were in a lost file is New again.
