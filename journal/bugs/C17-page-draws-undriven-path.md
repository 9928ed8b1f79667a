# C17: an open page draws a path that was never driven

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** A truck uploaded a backlog of 200 s while its page was open. A solid line joined the last minute to the old
track.

**Cause.** A live replay read only its last minute again, and any other read nothing. A track was one line, whatever its gaps.

**Fix.** After a slice, a replay reads again from the first pause of over 40 s. It rests ten times as long as that took, and a
minute at most. A silence of over two minutes is dashed.

**Test.** `dispatch/browser/evidence.test.js`: "a live replay draws no way through a silence, and takes its backlog". It was seen
to fail before the fix. The same holds for a past replay.

**Cost.** An open replay with a pause reads up to its whole window after each slice. Late fixes inside a pause of under 40 s still
need a reload.
