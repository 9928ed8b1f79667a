# V1: an open route alert vanishes after a restart (also K17)

State: fixed

**Found by** an independent tester (a model), on the console, in a browser. The manual had admitted it.

**How it showed.** An unhandled detour of over an hour was in no section and no search, while the list said that it was complete.

**Cause.** A new board started from the roster of an hour ago, which has groups but no episodes.

**Fix.** An assessment now admits its episode, and the backlog finds those that triage has never seen. See [an incident's whole
life](../whole-lives.md).

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `an_open_route_alert_of_hours_is_listed_and_found`.

**Cost.** Reads of the past, as that entry says.
