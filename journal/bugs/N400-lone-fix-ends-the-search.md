# N400: a sleeping truck that sends one fix before its plan raises no `exit`

State: fixed

**Found by** a developer (a model), from a lead, and by an independent tester (a model) with a tracker that sends one fix an hour while parked.

**How it showed.** A truck slept in its yard for hours, sent one fix from there, got a plan that secured the yard, and woke outside. No `exit` came if that fix was sent while it was watched or had another plan,
or in the hour before its guard began.

**Cause.** It takes two fixes to be in a zone. Any fix ended the search for earlier ones, and dropped what that had found. One in the last hour kept it from starting.

**Fix.** The search starts and goes on until the guard has two fixes of its own. A lone one joins those that are found, so one from outside the yard still means that the truck has left (`guard/asleep.rs`).

**Test.** `a_lone_fix_does_not_end_the_search_for_a_sleeper`, in `triage/tests/guard`, now has the fix at eight times, under three kinds of earlier guard. It was seen to fail.
On a real node, the tester's script gave no `exit` before the fix and gives one now, also if the truck is watched or its fix comes just after the plan.

**Cost.** Such trucks are searched for, like those that sent nothing.
