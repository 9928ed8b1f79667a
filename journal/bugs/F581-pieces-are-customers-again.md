# F581: the ends of pieces excuse a jammed truck that comes back on a known street

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F581-pieces-are-customers-again.py`. It was a regression from e54ee0f, the fix of [F521](F521-new-customer-is-no-call.md).

**How it showed.** A depot's only customer was 60 km away, and its first trips were learned in pieces. A truck was jammed for 7 minutes, turned off, and came back on a side street that others drive. Of nine such turns none was raised, against all before.

**Cause.** The search for a call took in pieces again. On a known street the end of any flow is a call, so [F351](F351-pieces-count-as-customers.md) was back there.

**Fix.** The code of e54ee0f is undone, and kept in [more-calls-excuse-a-silence.patch](../experiments/more-calls-excuse-a-silence.patch). Only whole trips are searched.

**Test.** `the_ends_of_pieces_hide_no_detour_by_a_known_street` in `routes/tests/routes/silence.rs`.

**Cost.** The false detours of F521 are back.
