# K19: a webhook sends muted events past 4,000, and forgets them when its cursor moves

State: fixed

**Found by** its authors, who wrote it in the manual.

**How it showed.** With 4,200 convoys that had no watched member, an endpoint that filtered by `watched` got 200 from 0.4.0. It now gets none. After a failover and a move of its cursor, it got exactly the two that were then watched.

**Cause.** All held events shared one record. A move cleared the memory, since the ends in the skipped slices would never be seen.

**Fix.** Those past the first 4,000 have a record each. From cluster version 2 a move keeps the memory, and the endpoint then drops what is not open at the new cursor: groups by the roster, and episodes and silences by their assessments.

The test found another fault. With over 4,000 open alerts, triage took those with the oldest assessment, but a look that finds no news leaves none. So the same 4,000 were looked at for a minute while the rest waited. Triage now remembers its looks.

**Test.** `any_number_of_events_are_held_and_stay_so_when_the_cursor_moves`, in `api/tests/http/catching_up.rs`.

**Cost.** Held events take room in the records, as told alerts do. During the upgrade, a coordinator of 0.4.0 sees only the first 4,000.

**Other ways.** Judging the skipped slices in silence would give the exact memory. It was not built, because an operator also moves the cursor to get past slices that cannot be read.
