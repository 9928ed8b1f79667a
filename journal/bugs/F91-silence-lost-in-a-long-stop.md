# F91: an open silence vanishes after a long stop

State: fixed

**Found by** an independent tester (a model), on wrong answers: the script `answers/long-stop-loses-open-silence.py`.

**How it showed.** After a stop of three hours the alert was in no section, and its end was never sent.

**Cause.** A silence exists only in assessments, and a new board read only the last hour's. Triage works from a board, so it never
looked at the silence again.

**Fix.** Each past hour that a new board reads also yields the silences and episodes that were open at its end. Those that still
are come onto the board, where triage finds and ends them. The hours in which they began are not recorded as settled.

**Test.** `dispatch/src/board/tests/rebuilt.rs`: `an_open_silence_outlasts_a_stop_of_hours`.

**Cost.** It returns once the board has gone back that far, and not with the first answer.
