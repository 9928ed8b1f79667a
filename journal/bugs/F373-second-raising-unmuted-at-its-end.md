# F373: a convoy's second raising is never sent if only its end is outside the muted yard

State: fixed

**Found by** an independent tester (a model), who was checking the fixes to dispatch, with the script `F373-second-raising-unmuted-at-its-end.py`.

**How it showed.** A convoy was sent, parked in a muted yard, set off again and was jammed before the gate. It was New again, and the webhook got only its end.

**Cause.** The fix of [F268](F268-unmuted-at-its-end-is-never-sent.md) waited for the last ruling only if the endpoint had never been told of the incident.

**Fix.** It waits whenever a raising is held. The end follows in any case (`Next::EventOrEnd`).

**Test.** `a_second_raising_that_was_muted_is_sent_if_its_end_is_outside_and_the_end_in_any_case`, in `api/tests/http/catching_up.rs`.

**Cost.** Such an end has `released`, and waits for triage, for up to 18 slices.
