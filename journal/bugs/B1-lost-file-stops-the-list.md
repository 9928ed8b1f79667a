# B1: a lost file of the last hour stops the list of alerts

State: partly fixed

**Found by** a developer (a model) who was mending restores, with the tester's script `tools/restore_with_store_and_retention.py`.

**How it showed.** With a file of alerts or of a ledger lost on every copy, the list and the search answered 503 until that file
was over an hour old. Triage works from the same board, so it stopped too.

**Cause.** A new board reads the last hour, and started again at any error.

**Fix.** If that hour has a lost file, the board starts from the present groups and the pinned actions, and follows the feed from
there. Its backlog puts aside the hours that it cannot read, and goes on to older ones. `complete` stays false.

**What remains.** The backlog and the search read whole hours, each with the hour before. So the alerts that closed in the hour of a
lost file, or in the next, are not listed again by a new board, and a search that comes to those hours stops with the file's name.
Give it an `until` before them. The alert feed still has all but that file's events.

**Test.** `dispatch/src/board/tests/rebuilt.rs`: `a_lost_file_holds_up_neither_new_alerts_nor_those_of_other_hours`. What remains
is shown by `an_alert_of_the_same_hour_as_a_lost_file_is_listed_by_a_new_board`, which is expected to fail.

**Cost.** None while no file is lost.
