# G8: a convoy that loses its links for one slice is reported twice

State: open

**Found by** the project's own measurements. Independent testers (models) found the triggers N91 and N92.

**How it shows.** One slice without a link hides a group for 18, and it lingers for 8. So it ends, and starts again under a new ID.
Since [N92's fix](N92-two-wild-fixes-split-convoy.md), wrong fixes do that only if driving could explain them, such as 150 m at a fix every 10 s, or if they last over 30 s. So does a hole of over 65 s.

**Cause.** A group needs a shared cluster in each of its last 18 slices. Cleaning cannot help, since it sees one vehicle.

**Not tried yet.** Lingering for 30 slices would keep the ID, but delays every true end to five minutes. Better may be to let a lingering group go on once most of its members
share a cluster again, and to end it after 8 slices in which they do not.

**Expected failures.** The two `open_g8_` tests in `detect/tests/wild_fixes.rs`.
